package io.loglake.bench.fresh;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The CPU time that the threads of this process use after the construction. */
final class ThreadTimes {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private final Map<Long, Long> startNanosByThreadId = new HashMap<>();

  ThreadTimes() {
    listThreads()
        .forEach(thread -> startNanosByThreadId.put(thread.threadId(), getCpuNanos(thread)));
  }

  static Set<Thread> listThreads() {
    Thread[] threads = new Thread[2 * THREADS.getThreadCount()];
    return Set.of(Arrays.copyOf(threads, Thread.enumerate(threads)));
  }

  /** Sums over the live threads that pass {@code filter}. */
  long sumNanos(Predicate<Thread> filter) {
    return listThreads().stream()
        .filter(filter)
        .mapToLong(
            thread ->
                Math.max(
                    0,
                    getCpuNanos(thread) - startNanosByThreadId.getOrDefault(thread.threadId(), 0L)))
        .sum();
  }

  private static long getCpuNanos(Thread thread) {
    return THREADS.getThreadCpuTime(thread.threadId());
  }
}
