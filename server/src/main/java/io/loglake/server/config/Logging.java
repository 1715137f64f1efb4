package io.loglake.server.config;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.RolloverFailure;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.util.FileSize;
import io.loglake.core.DiskTimeout;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.kafka.ProducerAuthorizer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Sends all logs to standard error, or to a file that is rotated. */
public final class Logging {
  private static final long MAX_FILE_BYTES = 10L << 20;
  private static final int ROTATED_FILE_COUNT = 4;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);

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
    if (!appender.isStarted()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "Cannot write to log.file=" + fileName);
    }
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(addWriteTimeout(appender));
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    // Callers report failed loads themselves.
    context.getLogger("com.github.benmanes.caffeine").setLevel(Level.ERROR);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(libraryLevel);
    context.getLogger("io.loglake").setLevel(ownLevel);
    // These repeat a warning for every attempt to reach a catalog member that is down.
    List.of("org.apache.ratis.server.leader", "org.apache.ratis.server.impl.LeaderElection")
        .forEach(name -> context.getLogger(name).setLevel(Level.ERROR));
    // Kafka logs a stack trace for each request that a full disk refuses.
    context.addTurboFilter(
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              ch.qos.logback.classic.Logger logger,
              Level level,
              String format,
              Object[] parameters,
              Throwable failure) {
            return failure instanceof ProducerAuthorizer.DiskFullException
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        });
  }

  /**
   * Drops events while the log's disk hangs, which would otherwise block every thread that logs.
   */
  private static Appender<ILoggingEvent> addWriteTimeout(Appender<ILoggingEvent> target) {
    DiskTimeout disk = new DiskTimeout("log-writer-", WRITE_TIMEOUT);
    Appender<ILoggingEvent> appender =
        new UnsynchronizedAppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            event.prepareForDeferredProcessing();
            disk.tryRun(() -> target.doAppend(event));
          }
        };
    appender.setContext(target.getContext());
    appender.addFilter(new RepetitionFilter());
    appender.start();
    return appender;
  }

  private static OutputStreamAppender<ILoggingEvent> createConsoleAppender() {
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setTarget("System.err");
    return appender;
  }

  private static OutputStreamAppender<ILoggingEvent> createFileAppender(
      LoggerContext context, String fileName) {
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setFile(fileName);

    RollingPolicyBase rolling =
        new RollingPolicyBase() {
          @Override
          public String getActiveFileName() {
            return fileName;
          }

          @Override
          public void rollover() {
            rotateFile(Path.of(fileName));
          }
        };
    SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
    trigger.setMaxFileSize(new FileSize(MAX_FILE_BYTES));
    trigger.setCheckIncrement(new ch.qos.logback.core.util.Duration(0));
    trigger.start();
    appender.setRollingPolicy(rolling);
    appender.setTriggeringPolicy(trigger);
    return appender;
  }

  /** Truncates the file in place, because the process's standard error may append to it too. */
  private static void rotateFile(Path file) {
    for (int index = ROTATED_FILE_COUNT - 1; index > 0; index--) {
      var _ = new File(file + "." + index).renameTo(new File(file + "." + (index + 1)));
    }
    try {
      try {
        Files.copy(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
      } finally {
        Files.write(file, new byte[0]);
      }
    } catch (IOException exception) {
      throw new RolloverFailure("Cannot rotate log.file=" + file, exception);
    }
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
