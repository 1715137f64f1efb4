package io.loglake.server.local;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The states of node processes on this machine. */
final class NodeProcesses {
  private NodeProcesses() {}

  static boolean isPaused(ProcessHandle process) {
    return readProcessState(process) == 'T';
  }

  static void waitForExit(List<ProcessHandle> processes, Duration timeout) {
    Instant deadline = Instant.now().plus(timeout);
    while (Instant.now().isBefore(deadline)
        && !processes.stream().allMatch(NodeProcesses::hasExited)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  static boolean hasExited(ProcessHandle process) {
    // A zombie's other threads may still hold its sockets.
    return !process.isAlive() || (readProcessState(process) == 'Z' && countThreads(process) <= 1);
  }

  private static int countThreads(ProcessHandle process) {
    String[] threadIds = Path.of("/proc/" + process.pid(), "task").toFile().list();
    return threadIds == null ? 0 : threadIds.length;
  }

  /** Returns the state letter of proc(5): T is paused, Z has exited. */
  private static char readProcessState(ProcessHandle process) {
    try {
      String statistics =
          Files.readString(Path.of("/proc/" + process.pid(), "stat"), StandardCharsets.ISO_8859_1);
      return statistics.charAt(statistics.lastIndexOf(')') + 2);
    } catch (IOException exited) {
      return 'Z';
    }
  }
}
