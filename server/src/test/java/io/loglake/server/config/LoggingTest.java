package io.loglake.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class LoggingTest {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoggingTest.class);

  private Path file;

  @BeforeEach
  void configureFile(@TempDir Path directory) {
    file = directory.resolve("cluster (100%)").resolve("node.log");
    Logging.configureNode(new Settings(Map.of("log.file", file.toString())), "node");
  }

  @AfterEach
  void closeFile() {
    Logging.configureTool();
  }

  @Test
  void omitsRepetitionsOfOneStatement() throws IOException {
    IntStream.range(0, 10_000).forEach(index -> LOGGER.info("Cannot repair: index={}", index));
    LOGGER.info("Another statement");

    assertThat(Files.readAllLines(file))
        .hasSizeLessThan(50)
        .anyMatch(line -> line.contains("Omitting"))
        .last()
        .asString()
        .contains("Another statement");
  }

  @Test
  void rotatesTheFile() throws IOException {
    }
  }

  @Test
  void refusesAFileThatCannotBeWritten() {
    assertThatThrownBy(
            () -> Logging.configureNode(new Settings(Map.of("log.file", file + "/child")), "node"))
        .hasMessageContaining("log.file");
  }
}
