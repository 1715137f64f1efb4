package io.loglake.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockAgentTest {
  /** Prints the three clocks once the first has jumped past {@code arguments[0]}. */
  static final class ClockPrinter {
    public static void main(String[] arguments) throws InterruptedException {
      for (int attempt = 0;
          attempt < 200 && System.currentTimeMillis() < Long.parseLong(arguments[0]);
          attempt++) {
        Thread.sleep(50);
      }
      System.out.print(
          System.currentTimeMillis()
              + "|"
              + Instant.now().toEpochMilli()
              + "|"
              + Clock.systemUTC().millis());
    }
  }

  @Test
  void shiftsWallClocksOfChildProcess(@TempDir Path directory) throws IOException {
    Path offsetFile =
        Files.writeString(
            directory.resolve("offset"), Long.toString(Duration.ofDays(3).toMillis()));
    AgentTransformer.writeJar(directory.resolve("agent.jar"), ClockAgent.class);
    long expectedMillis = System.currentTimeMillis() + Duration.ofDays(3).toMillis();

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + directory.resolve("agent.jar") + "=" + offsetFile,
                "-cp",
                System.getProperty("java.class.path"),
                ClockPrinter.class.getName(),
                Long.toString(expectedMillis))
            .start();

    long[] clocks =
        HistoryChecker.parseNumbers(
            new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    assertThat(LongStream.of(clocks).boxed())
        .hasSize(3)
        .allSatisfy(
            millis ->
                assertThat(millis)
                    .isBetween(expectedMillis, expectedMillis + Duration.ofHours(1).toMillis()));
  }
}
