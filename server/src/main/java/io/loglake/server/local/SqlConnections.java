package io.loglake.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.auth.Authenticator;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** Opens JDBC connections from the URLs that psql takes. */
public final class SqlConnections {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^@/?]+)(?:/[^?]*)?(\\?.*)?");

  private SqlConnections() {}

  /**
   * {@code url} is {@code postgresql://user:password@host:port[,host:port]/loglake[?options]}. A
   * missing password is read from {@code PGPASSWORD}. The session's time zone is UTC or that of
   * {@code options}, as with psql, whereas the driver sets the JVM's.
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
    String jdbcUrl =
        "jdbc:postgresql://"
            + matcher.group(3)
            + "/loglake"
            + Objects.requireNonNullElse(matcher.group(4), "?");
    String options =
        Objects.requireNonNullElse(Driver.parseURL(jdbcUrl, properties), properties)
            .getProperty("options", "");
    // The last URL parameter of a name wins, as does the last setting in options.
    return DriverManager.getConnection(
        jdbcUrl + "&options=" + URLEncoder.encode("-c timezone=UTC " + options, UTF_8), properties);
  }

  private static String decodeUrlPart(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }
}
