package io.loglake.bench.peak;

import io.loglake.bench.common.Benchmarks;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the CPU time of processes with one version 1 control group each, below that of this
 * process. Closing moves them back and removes the groups. Thread-safe.
 */
final class CpuQuotas implements AutoCloseable {
  private static final Path CONTROLLER_DIRECTORY = Path.of("/sys/fs/cgroup/cpu");

  /** A throttled process waits for the next period, so this is far below the latency of a scan. */
  private static final long PERIOD_MICROS = 25_000;

  private static final long MIN_QUOTA_MICROS = 1000;

  private final Path parentDirectory;
  private final Map<String, Path> groupByName = new HashMap<>();
  private final Map<String, Long> pidByName = new HashMap<>();
  private final Thread shutdownHook = new Thread(this::removeGroups);
  private boolean isClosed;

  CpuQuotas() throws IOException {
    parentDirectory =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .filter(line -> line.matches("\\d+:(\\w+,)*cpu(,\\w+)*:/.*"))
            .map(line -> CONTROLLER_DIRECTORY.resolve(line.substring(line.indexOf('/') + 1)))
            .filter(Files::isWritable)
            .findFirst()
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "--node-cpu needs write access to the version 1 control groups in "
                            + CONTROLLER_DIRECTORY));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Limits the process {@code pid}, which replaces any earlier one of {@code name}. */
  synchronized void setQuota(String name, long pid, double coreCount) throws IOException {
    if (isClosed) {
      return;
    }
    Path group =
        parentDirectory.resolve("loglake-bench-" + ProcessHandle.current().pid() + "-" + name);
    if (groupByName.putIfAbsent(name, group) == null) {
      writeNumber(Files.createDirectory(group).resolve("cpu.cfs_period_us"), PERIOD_MICROS);
    }
    writeNumber(
        group.resolve("cpu.cfs_quota_us"),
        Math.max(MIN_QUOTA_MICROS, Math.round(coreCount * PERIOD_MICROS)));
    if (!Long.valueOf(pid).equals(pidByName.put(name, pid))) {
      writeNumber(group.resolve("cgroup.procs"), pid);
    }
  }

  private static void writeNumber(Path file, long value) throws IOException {
    Files.writeString(file, Long.toString(value));
  }

  private synchronized void removeGroups() {
    isClosed = true;
    for (Path group : groupByName.values()) {
      try {
        for (String pid : Files.readAllLines(group.resolve("cgroup.procs"))) {
          Files.writeString(parentDirectory.resolve("cgroup.procs"), pid);
        }
        Files.delete(group);
      } catch (IOException exception) {
        Benchmarks.printProgress(
            "Cannot remove the control group %s: %s".formatted(group, exception));
      }
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    removeGroups();
  }
}
