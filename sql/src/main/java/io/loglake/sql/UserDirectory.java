package io.loglake.sql;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.PropertyLimit;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The users in the catalog, and the built-in administrator, whose password is a setting. */
final class UserDirectory {
  static final String ADMIN_NAME = "admin";
  private static final UserAccount ADMIN =
      new UserAccount(UserAccount.FORMAT_VERSION, ADMIN_NAME, "", true, 0, 0, 0, 0, null, Set.of());
  private static final PropertyLimit LIMIT =
      new PropertyLimit(UserAccount.KEY_PREFIX, "users and grants", 32 << 20);
  private static final int MAX_PASSWORD_LENGTH = 1024;

  private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

  private final Catalog catalog;

  /** Keyed by identity: an entry lasts until the catalog replaces its property. */
  private final LoadingCache<Catalog.Property, UserAccount> decodedAccounts =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(property -> UserAccount.decode(property.value())));

  UserDirectory(Catalog catalog) {
    this.catalog = catalog;
  }

  UserIdentity getLatestIdentity(String name) {
    return name.equals(ADMIN_NAME)
        ? UserIdentity.ADMIN
        : UserAccount.findLatestUser(catalog, name)
            .orElseThrow(() -> createUndefinedUserError(name))
            .getIdentity();
  }

  /** Reads the local replica, which the caller must have synchronized. */
  UserAccount getLocalAccount(UserIdentity user) {
    return readAccount(catalog::getProperties, user);
  }

  /** {@code propertyReader} returns the properties that have a key prefix. */
  UserAccount readAccount(
      Function<String, Map<String, Catalog.Property>> propertyReader, UserIdentity user) {
    String key = UserAccount.KEY_PREFIX + user.name();
    return resolveAccount(
        user,
        _ ->
            Optional.ofNullable(propertyReader.apply(key).get(key))
                .map(decodedAccounts::getUnchecked));
  }

  UserAccount getLatestAccount(UserIdentity user) {
    return resolveAccount(user, name -> UserAccount.findLatestUser(catalog, name));
  }

  /** {@code batch} commits only if the returned account is still unchanged. */
  static UserAccount getAccount(DefinitionBatch batch, UserIdentity user) {
    return resolveAccount(user, name -> findStoredAccount(batch, name));
  }

  private static UserAccount resolveAccount(
      UserIdentity user, Function<String, Optional<UserAccount>> storedAccounts) {
    return user.equals(UserIdentity.ADMIN)
        ? ADMIN
        : storedAccounts
            .apply(user.name())
            .filter(account -> account.userId() == user.userId())
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.INVALID_AUTHORIZATION,
                        "the session's user \"" + user.name() + "\" does not exist any more"));
  }

  List<UserAccount> listAccounts(CatalogSnapshot snapshot) {
    return Stream.concat(
            Stream.of(ADMIN),
            snapshot.getProperties(UserAccount.KEY_PREFIX).values().stream()
                .map(property -> UserAccount.decode(property.value())))
        .toList();
  }

  static void validateCommand(Command.DefineUser command, boolean userExists) {
    checkNotBuiltIn(command.name());
    if (command.name().length() > UserIdentity.MAX_NAME_LENGTH
        || command.name().chars().anyMatch(Character::isISOControl)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a user name has at most "
              + UserIdentity.MAX_NAME_LENGTH
              + " characters and no control character");
    }
    if (command.isNew() && command.password() == null) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "CREATE USER requires PASSWORD");
    }
    String password = command.password();
    if (password != null && (password.isEmpty() || password.length() > MAX_PASSWORD_LENGTH)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a password has 1 to " + MAX_PASSWORD_LENGTH + " characters");
    }
    if (password != null && MD5_HASH.matcher(password).matches()) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "MD5 password hashes are not supported",
          0,
          "Specify the password itself, or its SCRAM-SHA-256 verifier.");
    }
    if (command.isNew() && userExists) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT, "user \"" + command.name() + "\" already exists");
    }
    if (!command.isNew() && !userExists) {
      throw createUndefinedUserError(command.name());
    }
  }

  static void validateCommand(Command.DropUser command, boolean userExists) {
    checkNotBuiltIn(command.name());
    if (!userExists && !command.ifExists()) {
      throw createUndefinedUserError(command.name());
    }
  }

  void defineUser(DefinitionBatch batch, Command.DefineUser command) {
    updateAccount(
        batch,
        command.name(),
        command.isNew(),
        current -> {
          validateCommand(command, current != null);
          String verifier = command.password() == null ? null : createVerifier(command.password());
          UserAccount base =
              current == null
                  ? new UserAccount(
                      UserAccount.FORMAT_VERSION,
                      command.name(),
                      "",
                      false,
                      0,
                      0,
                      0,
                      new SecureRandom().nextLong(1, Long.MAX_VALUE),
                      null,
                      Set.of())
                  : current;
          return new UserAccount(
              UserAccount.FORMAT_VERSION,
              command.name(),
              Objects.requireNonNullElse(verifier, base.scramVerifier()),
              Objects.requireNonNullElse(command.isAdmin(), base.isAdmin()),
              Objects.requireNonNullElse(
                  command.maxConcurrentQueries(), base.maxConcurrentQueries()),
              Objects.requireNonNullElse(command.timeLimitMillis(), base.timeLimitMillis()),
              Objects.requireNonNullElse(command.memoryLimitBytes(), base.memoryLimitBytes()),
              base.userId(),
              Objects.requireNonNullElse(command.isRestricted(), base.grants() != null)
                  ? Objects.requireNonNullElse(base.grants(), Grants.NONE)
                  : null,
              base.writeGrants());
        });
  }

  static void changeGrants(
      DefinitionBatch batch,
      Command.ChangeGrants command,
      ViewSchema schema,
      Consumer<String> noticeConsumer) {
    for (String name : command.userNames()) {
      if (name.equals(ADMIN_NAME)) {
        // The built-in user is not stored; this only yields the notice or the error.
        Grants.applyCommand(ADMIN, command, schema, noticeConsumer);
      } else {
        UserAccount account =
            findStoredAccount(batch, name).orElseThrow(() -> createUndefinedUserError(name));
        updateAccount(
            batch,
            name,
            command.isGrant(),
            _ -> Grants.applyCommand(account, command, schema, noticeConsumer));
      }
    }
  }

  void dropUser(DefinitionBatch batch, Command.DropUser command) {
    updateAccount(
        batch,
        command.name(),
        false,
        current -> {
          validateCommand(command, current != null);
          return null;
        });
  }

  /** Derives the verifier once, because a transaction validates its statements repeatedly. */
  static Command.DefineUser replacePasswordWithVerifier(Command.DefineUser command) {
    String verifier = command.password() == null ? null : createVerifier(command.password());
    return new Command.DefineUser(
        command.name(),
        command.isNew(),
        verifier,
        command.isAdmin(),
        command.isRestricted(),
        command.maxConcurrentQueries(),
        command.timeLimitMillis(),
        command.memoryLimitBytes());
  }

  /** psql's password command sends a verifier in place of the password. */
  private static String createVerifier(String password) {

    return ScramVerifier.parse(password).orElseGet(() -> ScramVerifier.create(password)).format();
  }

  private static void checkNotBuiltIn(String name) {
    if (name.equals(ADMIN_NAME)) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "user \"admin\" is built in; its password is a setting of the nodes");
    }
  }

  static Optional<UserAccount> findStoredAccount(DefinitionBatch batch, String name) {
    return batch.findProperty(UserAccount.KEY_PREFIX + name).map(UserAccount::decode);
  }

  /** {@code checksLimit} must be false for a change that may take a privilege away. */
  private static void updateAccount(
      DefinitionBatch batch,
      String name,
      boolean checksLimit,
      Function<@Nullable UserAccount, @Nullable UserAccount> update) {
    UserAccount current = findStoredAccount(batch, name).orElse(null);
    UserAccount updated = update.apply(current);
    if (checksLimit && updated != null) {
      LIMIT.setProperties(batch, Map.of(UserAccount.KEY_PREFIX + name, updated.encode()));
    } else if (current != null || updated != null) {
      batch.setProperty(UserAccount.KEY_PREFIX + name, updated == null ? null : updated.encode());
    }
  }

  private static LogLakeException createUndefinedUserError(String name) {
    return new LogLakeException(ErrorCode.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist");
  }
}
