package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import io.loglake.sql.parser.Command;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The users in the catalog, and the built-in administrator, whose password is a setting. */
final class UserDirectory {
  static final String ADMIN_NAME = "admin";
  private static final UserAccount ADMIN =
      new UserAccount(UserAccount.FORMAT_VERSION, ADMIN_NAME, "", true, 0);
  private static final int MAX_NAME_LENGTH = 63;
  private static final int MAX_PASSWORD_LENGTH = 1024;

  private final Catalog catalog;

  UserDirectory(Catalog catalog) {
    this.catalog = catalog;
  }

  Optional<UserAccount> findAccount(String name) {
    return name.equals(ADMIN_NAME) ? Optional.of(ADMIN) : UserAccount.findUser(catalog, name);
  }

  /**
   * Each statement calls this, so that a dropped or demoted user loses access on open connections
   * too.
   */
  UserAccount getAccount(String name) {
    return findAccount(name)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.INVALID_AUTHORIZATION, "user \"" + name + "\" does not exist"));
  }

  List<UserAccount> listAccounts() {
    return Stream.concat(
            Stream.of(ADMIN),
            catalog.getProperties(UserAccount.KEY_PREFIX).values().stream()
                .map(property -> UserAccount.decode(property.value())))
        .toList();
  }

  static void validateCommand(Command.DefineUser command, boolean userExists) {
    checkNotBuiltIn(command.name());
    if (command.name().length() > MAX_NAME_LENGTH
        || command.name().chars().anyMatch(Character::isISOControl)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a user name has at most " + MAX_NAME_LENGTH + " characters and no control character");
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

    updateAccount(
        command.name(),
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
        });
  }

  void dropUser(Command.DropUser command) {
    updateAccount(
        command.name(),
        current -> {
          validateCommand(command, current != null);
          return null;
        });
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
    String key = UserAccount.KEY_PREFIX + name;
    while (true) {
      // Opening the latest snapshot brings the local replica, and so its properties, up to date.
      catalog.openLatestSnapshot().close();
      Catalog.Property property = catalog.getProperties(key).get(key);
      UserAccount updated =
          update.apply(property == null ? null : UserAccount.decode(property.value()));
      if (catalog.compareAndSetProperty(
          key,
          property == null ? 0 : property.version(),
          updated == null ? null : updated.encode())) {
        return;
      }
    }
  }

  private static LogLakeException createUndefinedUserError(String name) {
    return new LogLakeException(ErrorCode.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist");
  }
}
