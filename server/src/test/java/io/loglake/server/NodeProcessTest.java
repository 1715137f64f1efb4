package io.loglake.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.BackgroundThreads;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeProcessTest {
  @TempDir Path directory;

  /** A process whose periodic task throws an error, after it has loaded the native libraries. */
  static final class FailingProcess {
    static void main() {
      NativeLibraries.loadAll();
      Thread.setDefaultUncaughtExceptionHandler(NodeProcess::handleUncaughtFailure);
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(
                  BackgroundThreads.reportFailures(
                      () -> {
                        throw new NoClassDefFoundError("Codec");
                      }),
                  0,
                  1,
                  TimeUnit.HOURS);
    }
  }

  @Test
  void exitsWhenABackgroundTaskThrowsAnError() throws Exception {
    assertThat(runFailingProcess(directory)).contains("NoClassDefFoundError: Codec");
  }

  @Test
  void namesAnUnusableTemporaryDirectoryAtStart() throws Exception {
    Path unusable = Files.createFile(directory.resolve("file")).resolve("child");

    assertThat(runFailingProcess(unusable)).contains("java.io.tmpdir=" + unusable);
  }

  private static String runFailingProcess(Path temporaryDirectory) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.waitFor()).isEqualTo(1);
      return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } finally {
      process.destroyForcibly();
    }
  }
}
