package io.loglake.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A killed process can leave log entries that are readable but not durable. */
class LogFlushTest {
  @Test
  void flushesTheSegmentsOfThePreviousRun(@TempDir Path directory) throws IOException {
    Path recordingFile = directory.resolve("recording.jfr");
    List<String> segmentPaths;
    try (var cluster = new TestCluster(directory, 1).startAll();
        var recording = new Recording()) {
      var client = cluster.startClient("client");
      TestTables.createTable(client, "before");
      cluster.stopAll();
      try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(0))) {
        segmentPaths =
            paths
                .filter(path -> path.getFileName().toString().startsWith("log_"))
                .map(Path::toString)
                .toList();
      }
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();

      cluster.startAll();
      TestTables.createTable(client, "after");

      recording.dump(recordingFile);
    }

    assertThat(segmentPaths).isNotEmpty();
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .filteredOn(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .extracting(event -> event.getString("path"))
        .containsAll(segmentPaths);
  }
}
