package io.loglake.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.auth.Authenticator;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens JDBC connections from the URLs that psql takes. */
public final class SqlConnections {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^@/?]+)(?:/[^?]*)?(\\?.*)?");

  private SqlConnections() {}

  /**
   * {@code url} is {@code postgresql://user:password@host:port[,host:port]/loglake[?options]}. A
   * missing password is read from {@code PGPASSWORD}. The session's time zone is UTC, as with psql,
   * whereas the driver sets the JVM's.
   */
  public static Connection connect(String url) throws SQLException {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Expected a URL such as postgresql://user:password@host:5432/loglake");
    }
    Properties properties = new Properties();
    properties.setProperty(
        "user",
        decodeUrlPart(Objects.requireNonNullElse(matcher.group(1), Authenticator.ADMIN_USER)));
    String password =
        matcher.group(2) == null ? System.getenv("PGPASSWORD") : decodeUrlPart(matcher.group(2));
    if (password != null) {
      properties.setProperty("password", password);
    }
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://"
                + matcher.group(3)
                + "/loglake"
                + Objects.requireNonNullElse(matcher.group(4), ""),
            properties);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'");
    }
    return connection;
  }

  private static String decodeUrlPart(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }
}
