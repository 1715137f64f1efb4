package io.loglake.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundThreadsTest {
  /** The index of the nice value among the fields of proc_pid_stat(5) that follow the name. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersOnlyThePriorityOfItsOwnThreads() throws IOException {
    int callerNice = readNiceValue();

    int backgroundNice = runInBackground(BackgroundThreadsTest::readNiceValue);

    assertThat(backgroundNice).isEqualTo(Math.min(19, callerNice + 10));
    assertThat(readNiceValue()).isEqualTo(callerNice);
  }

  @Test
  void givesDeferredThreadsTheLowestPriority() throws IOException {
    FutureTask<Integer> task = new FutureTask<>(BackgroundThreadsTest::readNiceValue);

    BackgroundThreads.createDeferredFactory("test-").newThread(task).start();

    assertThat(Futures.await(task)).isEqualTo(Math.min(19, readNiceValue() + 19));
  }

  @Test
  void givesNestedThreadsTheSamePriority() {
    int nestedNice = runInBackground(() -> runInBackground(BackgroundThreadsTest::readNiceValue));

    assertThat(nestedNice).isEqualTo(runInBackground(BackgroundThreadsTest::readNiceValue));
  }

  @Test
  void lowersThePriorityOfTheOptimizingCompiler() throws IOException {
    BackgroundThreads.lowerCompilerPriority();

    // The JVM starts its first C2 thread before any application thread, and never ends it.
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      Path compiler =
          threads.filter(BackgroundThreadsTest::isCompilerThread).findFirst().orElseThrow();
      assertThat(readNiceValue(compiler)).isEqualTo(Math.min(19, readNiceValue() + 5));
    }
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2");
    } catch (IOException _) {
      return false;
    }
  }

  private static int runInBackground(Callable<Integer> action) {
    FutureTask<Integer> task = new FutureTask<>(action);
    BackgroundThreads.createFactory("test-").newThread(task).start();
    return Futures.await(task);
  }

  private static int readNiceValue() throws IOException {
    return readNiceValue(Path.of("/proc/thread-self"));
  }

  private static int readNiceValue(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
