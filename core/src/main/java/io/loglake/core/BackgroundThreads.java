package io.loglake.core;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Threads for scans and other bulk work, which Linux runs at a lower priority than the threads that
 * serve lookups and heartbeats.
 *
 * <p>A thread inherits the nice value of the thread that starts it, and cannot lower it without
 * privileges. A pool of normal priority that receives tasks from these threads must therefore start
 * its threads in advance.
 */
public final class BackgroundThreads {
  /**
   * Gives a ninth of the weight of a normal thread. A lower weight would prolong the time for which
   * a preempted thread holds a lock or delays a safepoint; see journal/lookups.md.
   */
  private static final int NICE_INCREMENT = 10;

  private static final int PRIO_PROCESS = 0;

  /** On Linux, the id 0 names the calling thread, and the process id names the main thread. */
  private static final int CALLING_THREAD_ID = 0;

  private static final MethodHandle GET_PRIORITY =
      linkFunction("getpriority", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
  private static final MethodHandle SET_PRIORITY =
      linkFunction("setpriority", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);

  private BackgroundThreads() {}

  /** Returns a factory of daemon threads whose names are {@code namePrefix} and a number. */
  public static ThreadFactory createFactory(String namePrefix) {
    ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
    return task ->
        factory.newThread(
            () -> {
              lowerPriority();
              task.run();
            });
  }

  private static void lowerPriority() {
    try {
      int processNice =
          (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
      // The kernel clamps the value, and refuses it only if the thread has a higher one already.
      int _ =
          (int)
              SET_PRIORITY.invokeExact(
                  PRIO_PROCESS, CALLING_THREAD_ID, processNice + NICE_INCREMENT);
    } catch (Throwable failure) {
      throw LogLakeException.from(failure);
    }
  }

  private static MethodHandle linkFunction(String name, ValueLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, arguments));
  }
}
