package io.loglake.core;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
   * a preempted thread holds a lock or delays a safepoint; see journal/design/lookups.md.
   */
  private static final int NICE_INCREMENT = 10;

  /** Gives about an eighth of a core that a background thread also uses. */
  private static final int DEFERRED_NICE_INCREMENT = 19;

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
    return createFactory(namePrefix, NICE_INCREMENT);
  }

  /** As {@link #createFactory(String)}, for work that no query waits for, which yields to scans. */
  public static ThreadFactory createDeferredFactory(String namePrefix) {
    return createFactory(namePrefix, DEFERRED_NICE_INCREMENT);
  }

  private static ThreadFactory createFactory(String namePrefix, int niceIncrement) {
    ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
    return task ->
        factory.newThread(
            () -> {
              lowerPriority(CALLING_THREAD_ID, niceIncrement);
              task.run();
            });
  }

  /**
   * Wraps a periodic task, which a scheduled executor would end silently at its first failure. The
   * failure goes to the thread's uncaught exception handler instead, and the task runs again.
   */
  public static Runnable reportFailures(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      }
    };
  }

  /**
   * Places the JVM's optimizing compiler between lookups and background threads. It is busy for a
   * node's first minutes, and scans gain from letting it finish. Its later threads inherit this.
   */
  public static void lowerCompilerPriority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (readThreadName(thread).startsWith("C2 Compiler")) {
          lowerPriority(Integer.parseInt(thread.getFileName().toString()), NICE_INCREMENT / 2);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns an empty name if the thread has ended. */
  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }

  private static void lowerPriority(int threadId, int niceIncrement) {
    try {
      int processNice =
          (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
      // The kernel clamps the value, and refuses it only if the thread has a higher one already.
      int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, processNice + niceIncrement);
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
