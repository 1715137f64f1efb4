package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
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
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users and roles in the catalog, and the built-in administrator, whose password is a setting.
 */
final class UserDirectory {
  static final String ADMIN_NAME = "admin";
  private static final UserAccount ADMIN = UserAccount.createEmpty(ADMIN_NAME, 0, true);
  static final UserAccount READ_ALL_DATA =
      UserAccount.createEmpty(UserAccount.READ_ALL_DATA, 0, false);
  private static final PropertyLimit LIMIT =
      new PropertyLimit(UserAccount.KEY_PREFIX, "users and grants", 32 << 20);
  private static final int MAX_PASSWORD_LENGTH = 1024;

  private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

  private final Catalog catalog;
  private final boolean isLdapEnabled;

  UserDirectory(Catalog catalog, boolean isLdapEnabled) {
    this.isLdapEnabled = isLdapEnabled;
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
    return resolveAccount(user, name -> UserAccount.findUser(catalog, name));
  }

  UserAccount getLatestAccount(UserIdentity user) {
    return resolveAccount(user, name -> UserAccount.findLatestUser(catalog, name));
  }

  static UserAccount getAccount(CatalogReader catalog, UserIdentity user) {
    return resolveAccount(user, name -> findStoredAccount(catalog, name));
  }

  /** Returns a user or role, or throws {@code UNDEFINED_OBJECT}. */
  static UserAccount getRole(CatalogReader catalog, String name) {
    return name.equals(ADMIN_NAME)
        ? ADMIN
        : findStoredAccount(catalog, name)
            .orElseThrow(
                () ->
                    name.equals(UserAccount.READ_ALL_DATA)
                        ? createReservedNameError(name)
                        : createUndefinedUserError(name));
  }

  /** As {@link #findStoredAccount}, with the built-in role. */
  static Optional<UserAccount> findGrantableRole(CatalogReader catalog, String name) {
    return name.equals(UserAccount.READ_ALL_DATA)
        ? Optional.of(READ_ALL_DATA)
        : findStoredAccount(catalog, name);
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

  static List<UserAccount> listAccounts(CatalogReader catalog) {
    return Stream.concat(
            Stream.of(ADMIN, READ_ALL_DATA),
            catalog.findProperties(UserAccount.KEY_PREFIX).values().stream()
                .map(UserAccount::decode))
        .toList();
  }

  static boolean isWellFormedName(String name) {
    return name.length() <= UserIdentity.MAX_NAME_LENGTH
        && name.chars().noneMatch(Character::isISOControl);
  }

  static boolean isReservedName(String name) {
    return name.equals("public") || name.equals("none") || name.startsWith("pg_");
  }

  private static boolean makesLdapUser(Command.DefineUser command) {
    return command.removesPassword() || (command.isNew() && command.password() == null);
  }

  private static void validateName(String name) {
    checkNotBuiltIn(name);
    if (!isWellFormedName(name)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a user name has at most "
              + UserIdentity.MAX_NAME_LENGTH
              + " characters and no control character");
    }
  }

  private void validateCommand(Command.DefineUser command, boolean userExists) {
    validateName(command.name());
    if (command.isNew() && command.name().equals(UserAccount.READ_ALL_DATA)) {
      throw createReservedNameError(command.name());
    }
    if (makesLdapUser(command) && !isLdapEnabled) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a user requires PASSWORD unless auth.ldap_url is set");
    }
    if (makesLdapUser(command) && !LdapAccounts.isValidName(command.name())) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a user without PASSWORD signs in through LDAP, so its name must be in lower case and not reserved");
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
      throw createDuplicateError(command.name());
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
          if (current != null && !current.canLogIn()) {
            throw new LogLakeException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "role \"%s\" cannot log in, so it has no password, limit or ROLE attribute"
                    .formatted(command.name()));
          }
          UserAccount base = current == null ? createAccount(command.name()) : current;
          if (command.isRestricted() instanceof Boolean isRestricted) {
            base =
                base.withMembership(UserAccount.READ_ALL_DATA, !isRestricted)
                    .withGrants(isRestricted ? base.grants() : Grants.NONE);
          }
          if (verifier != null) {
            base = base.withLdapRoleNames(null);
          } else if (makesLdapUser(command) && !base.isLdapUser()) {
            base = base.withLdapRoleNames(Set.of());
          }
          return new UserAccount(
              UserAccount.FORMAT_VERSION,
              command.name(),
              base.isLdapUser() ? "" : Objects.requireNonNullElse(verifier, base.scramVerifier()),
              Objects.requireNonNullElse(command.isAdmin(), base.isAdmin()),
              Objects.requireNonNullElse(
                  command.maxConcurrentQueries(), base.maxConcurrentQueries()),
              Objects.requireNonNullElse(command.timeLimitMillis(), base.timeLimitMillis()),
              Objects.requireNonNullElse(command.memoryLimitBytes(), base.memoryLimitBytes()),
              base.userId(),
              base.grants(),
              base.writeGrants(),
              base.schemaGrants(),
              base.roleNames(),
              base.ldapRoleNames());
        });
    if (Boolean.TRUE.equals(command.isRestricted())) {
      CatalogReader reader = CatalogReader.of(batch);
      if (!new Privileges(reader, getRole(reader, command.name())).isRestricted()
          && !getRole(reader, command.name()).isAdmin()) {
        throw new SqlException(
            ErrorCode.INVALID_GRANT_OPERATION,
            "user \"%s\" inherits pg_read_all_data from one of its roles".formatted(command.name()),
            0,
            "Revoke that role first. system.roles lists the memberships.");
      }
    }
  }

  static void createRole(DefinitionBatch batch, String name) {
    validateName(name);
    if (isReservedName(name)) {
      throw createReservedNameError(name);
    }
    if (findStoredAccount(batch, name).isPresent()) {
      throw createDuplicateError(name);
    }
    putAccount(batch, createAccount(name), true);
  }

  /** The built-in administrator has every privilege and is not stored. */
  static void putAccount(DefinitionBatch batch, UserAccount account, boolean checksLimit) {
    if (!account.name().equals(ADMIN_NAME)) {
      updateAccount(batch, account.name(), checksLimit, _ -> account);
    }
  }

  /** Returns false if IF EXISTS skips {@code command}. */
  static boolean dropUser(DefinitionBatch batch, Command.DropUser command) {
    String name = command.name();
    UserAccount account = findStoredAccount(batch, name).orElse(null);
    if (account == null && name.equals(UserAccount.READ_ALL_DATA)) {
      throw createReservedNameError(name);
    }
    validateCommand(command, account != null);
    if (account == null) {
      batch.recordSkippedDrop(DefinitionKind.USER, name);
      return false;
    }
    // Only the views of an administrator gain no privilege from the new owner.
    if (account.isAdmin()) {
      Ownership.reassignObjects(batch, name, ADMIN_NAME);
    }
    if (Ownership.ownsObjects(batch, name)) {
      throw createDependencyError(
          name, "owns a schema, table or view", "Drop them, or use REASSIGN OWNED.");
    }
    if (!account.canLogIn()) {
      if (GrantExecutor.hasGrants(batch, account)
          || DefaultPrivileges.refersTo(CatalogReader.of(batch), name)) {
        throw createDependencyError(
            name,
            "has privileges",
            "Revoke those that system.privileges and system.default_privileges list.");
      }
      for (UserAccount member : listAccounts(CatalogReader.of(batch))) {
        if (member.roleNames().contains(name)) {
          putAccount(batch, member.withMembership(name, false), false);
        }
      }
    }
    DefaultPrivileges.deleteReferences(batch, name);
    updateAccount(batch, name, false, _ -> null);
    return true;
  }

  static UserAccount createAccount(String name) {
    return UserAccount.createEmpty(name, new SecureRandom().nextLong(1, Long.MAX_VALUE), false);
  }

  /** Derives the verifier once, because a transaction validates its statements repeatedly. */
  static Command.DefineUser replacePasswordWithVerifier(Command.DefineUser command) {
    String verifier = command.password() == null ? null : createVerifier(command.password());
    return new Command.DefineUser(
        command.name(),
        command.isNew(),
        verifier,
        command.removesPassword(),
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
    return findStoredAccount(CatalogReader.of(batch), name);
  }

  static Optional<UserAccount> findStoredAccount(CatalogReader catalog, String name) {
    return catalog.findProperty(UserAccount.KEY_PREFIX + name).map(UserAccount::decode);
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
    return new LogLakeException(
        ErrorCode.UNDEFINED_OBJECT, "role or user \"" + name + "\" does not exist");
  }

  private static LogLakeException createReservedNameError(String name) {
    return new LogLakeException(
        ErrorCode.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
  }

  private static LogLakeException createDuplicateError(String name) {
    return new LogLakeException(
        ErrorCode.DUPLICATE_OBJECT, "role or user \"" + name + "\" already exists");
  }

  private static SqlException createDependencyError(String name, String reason, String hint) {
    return new SqlException(
        ErrorCode.DEPENDENT_OBJECTS_EXIST,
        "role \"%s\" cannot be dropped, because it %s".formatted(name, reason),
        0,
        hint);
  }
}
