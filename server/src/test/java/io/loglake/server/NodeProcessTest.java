package io.loglake.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.loglake.core.BackgroundThreads;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.xerial.snappy.Snappy;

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

  /** A process that uses each codec and ends without its shutdown hooks, as a killed one does. */
  static final class HaltingProcess {
    static void main() throws IOException {
      NativeLibraries.loadAll();
      byte[] data = LZ4Factory.fastestInstance().fastCompressor().compress(new byte[100]);
      var _ = Zstd.compress(Snappy.compress(data));
      System.out.println("compressed");
      Runtime.getRuntime().halt(1);
    }
  }

  @Test
  void leavesNoLibraryInTheTemporaryDirectoryAfterACrash() throws Exception {
    assertThat(runFailingProcess(HaltingProcess.class, directory)).contains("compressed");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void exitsWhenABackgroundTaskThrowsAnError() throws Exception {
    assertThat(runFailingProcess(FailingProcess.class, directory))
        .contains("NoClassDefFoundError: Codec");
  }

  @Test
  void namesAnUnusableTemporaryDirectoryAtStart() throws Exception {
    Path unusable = Files.createFile(directory.resolve("file")).resolve("child");

    assertThat(runFailingProcess(FailingProcess.class, unusable))
        .contains("java.io.tmpdir=" + unusable);
  }

  private static String runFailingProcess(Class<?> mainClass, Path temporaryDirectory)
      throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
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
