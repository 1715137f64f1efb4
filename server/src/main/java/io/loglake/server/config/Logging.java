package io.loglake.server.config;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import io.loglake.core.Json;
import io.loglake.core.config.Settings;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends all logs to standard error. */
public final class Logging {
  private Logging() {}

  /** Configures the logs of a node. */
  public static void configureNode(Settings settings, String nodeId) {
    configure(
        Level.toLevel(settings.get(ServerSettings.LOG_LEVEL)),
        Level.WARN,
        settings.get(ServerSettings.LOG_FORMAT).equals("json")
            ? event -> formatJson(event, nodeId)
            : Logging::formatText);
  }

  /**
   * Configures a command-line tool, which reports its own failure and so hides those of libraries.
   */
  public static void configureTool() {
    configure(Level.WARN, Level.OFF, Logging::formatText);
  }

  private static void configure(
      Level ownLevel, Level libraryLevel, Function<ILoggingEvent, String> formatter) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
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
