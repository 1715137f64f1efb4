package io.loglake.bench.peers;

import com.google.common.io.MoreFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Reads the CPU clock of a Linux process. {@link ProcessHandle} rounds it to 10 ms. */
@SuppressWarnings("restricted")
final class ProcessClock {
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS));

  private ProcessClock() {}

  /**
   * Returns the CPU seconds of each JIT compiler thread of a JVM, by its directory in {@code
   * /proc}.
   */
  static Map<Path, Double> readCompilerSeconds(long pid) throws IOException {
    Map<Path, Double> secondsByThread = new HashMap<>();
    for (Path thread : MoreFiles.listFiles(Path.of("/proc", Long.toString(pid), "task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).contains(" CompilerThre")) {
          secondsByThread.put(
              thread,
              Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]) / 1e9);
        }
      } catch (IOException _) {
        // The thread has exited.
      }
    }
    return secondsByThread;
  }

  static double readCpuSeconds(long pid) {
    // The id that clock_getcpuclockid(3) returns: the complement of the pid, then the clock type.
    int clockId = ~(int) pid << 3 | 2;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocate(ValueLayout.JAVA_LONG, 2);
      if ((int) CLOCK_GETTIME.invokeExact(clockId, time) != 0) {
        throw new LogLakeException(ErrorCode.UNAVAILABLE, "A node has exited: pid=" + pid);
      }
      return time.getAtIndex(ValueLayout.JAVA_LONG, 0)
          + time.getAtIndex(ValueLayout.JAVA_LONG, 1) / 1e9;
    } catch (Throwable failure) {
      throw LogLakeException.from(failure);
    }
  }
}
