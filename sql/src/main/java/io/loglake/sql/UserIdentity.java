package io.loglake.sql;

/** An authenticated user. A later user with the same name has another {@code userId}. */
public record UserIdentity(String name, long userId) {
  public static final int MAX_NAME_LENGTH = 63;
  public static final UserIdentity ADMIN = new UserIdentity(UserDirectory.ADMIN_NAME, 0);
}
