package io.loglake.server.config;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.FileSize;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends all logs to standard error, or to a file that is rotated. */
public final class Logging {
  private static final long MAX_FILE_BYTES = 10L << 20;
  private static final int ROTATED_FILE_COUNT = 4;

  private Logging() {}

  /** Configures the logs of a node. */
  public static void configureNode(Settings settings, String nodeId) {
    configure(
        Level.toLevel(settings.get(ServerSettings.LOG_LEVEL)),
        Level.WARN,
        settings.get(ServerSettings.LOG_FORMAT).equals("json")
            ? event -> formatJson(event, nodeId)
            : Logging::formatText,
        settings.get(ServerSettings.LOG_FILE));
  }

  /**
   * Configures a command-line tool, which reports its own failure and so hides those of libraries.
   */
  public static void configureTool() {
    configure(Level.WARN, Level.OFF, Logging::formatText, "");
  }

  private static void configure(
      Level ownLevel,
      Level libraryLevel,
      Function<ILoggingEvent, String> formatter,
      String fileName) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    OutputStreamAppender<ILoggingEvent> appender =
        fileName.isEmpty() ? createConsoleAppender() : createFileAppender(context, fileName);
    appender.setContext(context);
    appender.setLayout(
        new LayoutBase<>() {
          @Override
          public String doLayout(ILoggingEvent event) {
            return formatter.apply(event) + "\n";
          }
        });
    appender.start();
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(libraryLevel);
    context.getLogger("io.loglake").setLevel(ownLevel);
    // These repeat a warning for every attempt to reach a catalog member that is down.
    List.of("org.apache.ratis.server.leader", "org.apache.ratis.server.impl.LeaderElection")
        .forEach(name -> context.getLogger(name).setLevel(Level.ERROR));
  }

  private static String formatText(ILoggingEvent event) {
    String line =
        "%s %-5s [%s] %s: %s"
            .formatted(
                Instant.ofEpochMilli(event.getTimeStamp()),
                event.getLevel(),
                event.getThreadName(),
                event.getLoggerName(),
                event.getFormattedMessage());
    return event.getThrowableProxy() == null
        ? line
        : line + "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy());
  }

  private static String formatJson(ILoggingEvent event, String nodeId) {
    var fields =
        Json.MAPPER
            .createObjectNode()
            .put("time", Instant.ofEpochMilli(event.getTimeStamp()).toString())
            .put("level", event.getLevel().toString())
            .put("node", nodeId)
            .put("logger", event.getLoggerName())
            .put("thread", event.getThreadName())
            .put("message", event.getFormattedMessage());
    if (event.getThrowableProxy() != null) {
      fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return fields.toString();
  }
}
