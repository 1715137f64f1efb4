package io.loglake.bench.common;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The CPU time that the threads of this process use after the construction. */
public final class ThreadTimes {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private final Map<Long, Long> startNanosByThreadId = new HashMap<>();

  public ThreadTimes() {
    listThreads()
        .forEach(thread -> startNanosByThreadId.put(thread.threadId(), getCpuNanos(thread)));
  }

  public static Set<Thread> listThreads() {
    Thread[] threads = new Thread[2 * THREADS.getThreadCount()];
    // The threads that a virtual thread starts are in another group than the main thread.
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    return Set.of(Arrays.copyOf(threads, root.enumerate(threads)));
  }

  /** Sums over the live threads that pass {@code filter}. */
  public long sumNanos(Predicate<Thread> filter) {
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
