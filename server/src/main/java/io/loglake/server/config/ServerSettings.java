package io.loglake.server.config;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.query.QueryService;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** The settings of the process and of its SQL and HTTP listeners. */
public final class ServerSettings {
  public static final Setting<String> NODE_ID =
      Setting.ofString(
          "node.id",
          "",
          "Unique name of the node, which must not change across restarts. Empty: `<advertised host>-<rpc.port>`.");
  public static final Setting<String> DATA_DIRECTORY =
      Setting.ofString(
          "node.data_dir",
          "loglake-data",
          "Directory of the node's data. Each role has a subdirectory.");
  public static final Setting<Integer> CORES =
      Setting.ofInteger(
              "node.cores",
              "0",
              "Cores that the process may keep busy. 0: all of the machine or container.")
          .requireRange("0", "4096");
  public static final Setting<Long> MEMORY =
      Setting.ofBytes(
          "node.memory",
          "0",
          "Memory of the process, divided into heap, native memory and page cache. 0: all of the machine or container.");
  public static final Setting<String> ADMIN_PASSWORD =
      Setting.ofString(
          "auth.admin_password",
          "",
          "Password of the built-in user `admin`. Required; at least 8 characters.");
  public static final Setting<Integer> SQL_PORT =
      Setting.ofPort("sql.port", "5432", "Port of the PostgreSQL wire protocol on a query node.");
  public static final Setting<Integer> HTTP_PORT =
      Setting.ofPort(
          "http.port",
          "8080",
          "Port of health, readiness and metrics; on a query node also of the HTTP API and the console.");
  public static final Setting<Long> MAX_HTTP_RESULT_SIZE =
      Setting.ofBytes(
              "http.max_result_size",
              "32MiB",
              "Largest response of `POST /v1/query`. The wire protocol streams results of any size.")
          .requireRange("1KiB", "1TiB");
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInteger(
              "server.max_connections",
              "5000",
              "Most open connections on each of the SQL and HTTP listeners.")
          .requirePositive();
  public static final Setting<Long> MAX_REQUEST_SIZE =
      Setting.ofBytes(
              "server.max_request_size",
              "2MiB",
              "Largest HTTP request body, or wire protocol message other than the data of COPY.")
          .requireRange("1KiB", "1GiB");
  public static final Setting<Duration> SHUTDOWN_TIMEOUT = QueryService.SHUTDOWN_TIMEOUT;
  public static final Setting<Duration> WARM_UP_TIMEOUT =
      Setting.ofDuration(
          "server.warm_up_timeout",
          "30s",
          "Longest time for which a starting query node runs synthetic queries, so that its code is compiled before it reports ready. A local cluster defaults to `0s`.");
  public static final Setting<String> LOG_FORMAT =
      ofChoice("log.format", List.of("json", "text"), "`json` (one object a line) or `text`.");
  public static final Setting<String> LOG_FILE =
      Setting.ofString(
          "log.file",
          "",
          "A file for the log, which is rotated at 10 MiB; four older files are kept. Empty: standard error.");
  public static final Setting<String> LOG_LEVEL =
      ofChoice(
          "log.level",
          List.of("info", "debug", "warn", "error"),
          "`debug`, `info`, `warn` or `error`. Libraries log from `warn` up.");
  public static final List<Setting<?>> SETTINGS =
      List.of(
          NODE_ID,
          DATA_DIRECTORY,
          CORES,
          MEMORY,
          ADMIN_PASSWORD,
          SQL_PORT,
          HTTP_PORT,
          MAX_HTTP_RESULT_SIZE,
          MAX_CONNECTIONS,
          MAX_REQUEST_SIZE,
          SHUTDOWN_TIMEOUT,
          WARM_UP_TIMEOUT,
          LOG_FORMAT,
          LOG_FILE,
          LOG_LEVEL);

  private ServerSettings() {}

  /** Throws {@code INVALID_CONFIGURATION} if {@code auth.admin_password} is too short. */
  public static void checkAdminPassword(Settings settings) {
    if (settings.get(ADMIN_PASSWORD).length() < 8) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "The setting auth.admin_password needs at least 8 characters; loglake config generate makes one");
    }
  }

  private static Setting<String> ofChoice(String key, List<String> choices, String description) {
    return new Setting<>(
        key,
        choices.getFirst(),
        text -> {
          if (!choices.contains(text)) {
            throw new IllegalArgumentException(
                "expected one of %s, got '%s'".formatted(choices, text));
          }
          return text;
        },
        description);
  }

  public static LogLakeException createBindFailure(
      Setting<Integer> port, InetSocketAddress address, Throwable cause) {
    return new LogLakeException(
        ErrorCode.INVALID_CONFIGURATION,
        "Cannot listen on %s:%d (%s): %s"
            .formatted(address.getHostString(), address.getPort(), port.key(), cause.getMessage()),
        cause);
  }
}
