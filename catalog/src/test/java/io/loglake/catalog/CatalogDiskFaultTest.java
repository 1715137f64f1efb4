package io.loglake.catalog;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.loglake.catalog.client.CatalogClient;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class CatalogDiskFaultTest {
  @TempDir Path directory;

  /** On a full disk, Ratis renames the empty temporary file of each of these. */
  @ParameterizedTest(name = "memberCount={0}, isRebooted={1}")
  @CsvSource({"1,false", "1,true", "3,false", "3,true"})
  void startsAfterFailedWritesLeftEmptyFiles(int memberCount, boolean isRebooted)
      throws IOException {
    try (var cluster = new TestCluster(directory, memberCount)) {
      cluster.settings.put("catalog.log_snapshot_entries", "8");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 20);
      waitUntil(
          () ->
              IntStream.range(0, memberCount)
                  .allMatch(index -> cluster.getSnapshotId(index) == 21));
      cluster.stopAll();
      for (int index = 0; index < memberCount; index++) {
        for (String name :
            List.of(
                "current/raft-meta",
                "current/raft-meta.conf",
                "current/raft-meta.bootstrap",
                "sm/snapshot.1_9999",
                "sm/snapshot.1_9999.md5")) {
          Files.write(findGroupDirectory(cluster, index).resolve(name), new byte[0]);
        }
        if (isRebooted) {
          cluster.deleteWitness(index);
        }
      }

      cluster.startAll();

      appendRows(client, tableId, 20, 21);
      assertThat(readTable(client, tableId).getRowCount()).isEqualTo(21);
    }
  }

  @Test
  void electsLeaderAfterWriteOfVoteFileFailed() throws IOException {
    try (var cluster = new TestCluster(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      waitUntil(() -> IntStream.range(0, 3).allMatch(index -> cluster.getSnapshotId(index) == 1));
      int leader = cluster.awaitLeader();
      int follower = (leader + 1) % 3;
      int staleMember = (leader + 2) % 3;
      cluster.stopMember(staleMember);
      appendRows(client, tableId, 0, 1);
      cluster.stopMember(leader);
      Files.createSymbolicLink(
          findGroupDirectory(cluster, follower).resolve("current/raft-meta.tmp"),
          Path.of("/dev/full"));

      // Only the follower has the log to win the election.
      cluster.startMember(staleMember);

      waitUntil(() -> cluster.awaitLeader() == follower);
      appendRows(client, tableId, 1, 2);
    }
  }

  @Test
  void replacesLeaderWhoseDiskHangs() throws IOException, InterruptedException {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (var cluster = new TestCluster(directory, 3)) {
      cluster.settings.put("catalog.log_snapshot_entries", "4");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 5);
      cluster.awaitRecovery();
      int leader = cluster.awaitLeader();
      Path snapshotDirectory = findGroupDirectory(cluster, leader).resolve("sm");
      List<Path> links = new ArrayList<>();
      try {
        waitUntil(
            () -> {
              redirectNextSnapshots(snapshotDirectory, pipe, links);
              return cluster.findWaitReason(leader).orElse("").contains("disk makes no progress");
            });

        appendRows(client, tableId, 5, 6);
        assertThat(readTable(client, tableId).getRowCount()).isEqualTo(6);
      } finally {
        try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
          for (Path link : links) {
            Files.deleteIfExists(link);
          }
        }
      }
      waitUntil(() -> cluster.hasRecovered(leader) && cluster.getSnapshotId(leader) == 7);
    }
  }

  /** Opening {@code pipe} for writing blocks until it has a reader. */
  private static void redirectNextSnapshots(Path snapshotDirectory, Path pipe, List<Path> links) {
    try {
      for (Path path : MoreFiles.listFiles(snapshotDirectory)) {
        Matcher name =
            SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(path.getFileName().toString());
        for (int distance = 12; name.matches() && distance > 0; distance--) {
          Path link =
              path.resolveSibling(
                  "snapshot.%s_%d.tmp"
                      .formatted(name.group(1), Long.parseLong(name.group(2)) + distance));
          if (!Files.isSymbolicLink(link)) {
            links.add(Files.createSymbolicLink(link, pipe));
          }
        }
      }
    } catch (FileAlreadyExistsException | NoSuchFileException _) {
      // A snapshot is being written or installed. The next call redirects its successor.
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Path findGroupDirectory(TestCluster cluster, int index) throws IOException {
    return MoreFiles.listFiles(cluster.getDataDirectory(index).resolve("raft")).getFirst();
  }
}
