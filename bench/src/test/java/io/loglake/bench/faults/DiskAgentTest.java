package io.loglake.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskAgentTest {
  /** Prints the state of a thread that uses files, with the marker and after its deletion. */
  static final class FileUser {
    public static void main(String[] arguments) throws InterruptedException {
      var isRunning = new AtomicBoolean(true);
      Thread thread =
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    while (isRunning.get() && Files.isDirectory(Path.of("."))) {
                      Thread.onSpinWait();
                    }
                  });
      for (int attempt = 0;
          attempt < 1200 && thread.getState() != Thread.State.WAITING;
          attempt++) {
        Thread.sleep(50);
      }
      System.out.print(thread.getState() + "|" + new File(arguments[0]).delete());
      isRunning.set(false);
      thread.join(Duration.ofMinutes(1));
      System.out.print("|" + thread.getState());
    }
  }

  @Test
  void blocksFileCallsWhileTheMarkerExists(@TempDir Path directory) throws IOException {
    Path marker = Files.createFile(directory.resolve("marker"));
    AgentTransformer.writeJar(directory.resolve("agent.jar"), DiskAgent.class);

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + directory.resolve("agent.jar") + "=" + marker,
                "-cp",
                System.getProperty("java.class.path"),
                FileUser.class.getName(),
                marker.toString())
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("WAITING|true|TERMINATED");
  }
}
