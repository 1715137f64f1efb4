package io.loglake.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.server.config.Configuration;
import io.loglake.server.config.Logging;
import io.loglake.server.config.ServerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link Node} until the process is signaled. */
public final class NodeProcess {
  /** Starts the line with which a process reports why it failed. */
  public static final String FAILURE_PREFIX = "loglake: ";

  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private NodeProcess() {}

  /**
   * The entry point of a local cluster's nodes. The arguments are a comma-separated list of roles
   * and a configuration file.
   */
  public static void main(String[] arguments) {
    try {
      run(
          Arrays.stream(arguments[0].split(","))
              .map(Role::valueOf)
              .collect(Collectors.toUnmodifiableSet()),
          Configuration.load(Path.of(arguments[1]), System.getenv(), Map.of()));
    } catch (RuntimeException | LinkageError failure) {
      System.err.println(FAILURE_PREFIX + LogLakeException.from(failure).getMessage());
      System.exit(1);
    }
  }

  /** Returns only by throwing, if the node cannot start. */
  public static void run(Set<Role> roles, Settings settings) {
    Logging.configureNode(settings, Node.getNodeId(settings));
    if (roles.contains(Role.QUERY)) {
      BackgroundThreads.lowerCompilerPriority();
    }
    Node node = new Node(roles, settings);
    Thread.setDefaultUncaughtExceptionHandler(NodeProcess::handleUncaughtFailure);
    Duration exitTimeout = settings.get(ServerSettings.SHUTDOWN_TIMEOUT).plusSeconds(30);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    Uninterruptibles.joinUninterruptibly(
                        Thread.ofPlatform().name("shutdown").daemon().start(node::close),
                        exitTimeout)));
    try {
      NativeLibraries.loadAll();
      node.start();
    } catch (RuntimeException | LinkageError failure) {
      if (LogLakeException.from(failure).getErrorCode() == ErrorCode.INTERNAL_ERROR) {
        LOG.error("The node failed to start", failure);
      }
      throw failure;
    }
    Uninterruptibles.awaitUninterruptibly(new CountDownLatch(1));
  }

  /** Ends the process as a crash would, without closing its services. */
  static void haltProcess(LogLakeException failure) {
    LOG.error("The node exits: {}", failure.getMessage());
    System.err.println(FAILURE_PREFIX + failure.getMessage());
    Runtime.getRuntime().halt(1);
  }

  /**
   * After an error such as a class that cannot load, only a restart brings the thread's work back.
   */
  static void handleUncaughtFailure(Thread thread, Throwable failure) {
    LOG.error("Uncaught exception in thread {}", thread.getName(), failure);
    if (failure instanceof Error && !(failure instanceof StackOverflowError)) {
      // The shutdown hook may wait for the failed thread.
      Thread.ofPlatform().name("exit").start(() -> System.exit(1));
    }
  }
}
