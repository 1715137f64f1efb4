package io.loglake.catalog;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.ErrorCode;
import io.loglake.core.storage.ObjectStore;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class CatalogRecoveryTest {
  private static final Map<String, String> SHORT_TIMEOUT = Map.of("catalog.request_timeout", "5s");

  @TempDir Path directory;

  enum Damage {
    EMPTY,
    EMPTY_WITH_THIRD_MEMBER,
    OLD_COPY
  }

  /**
   * Members 0 and 1 acknowledge 20 commits, member 2 holds 10. Unguarded, Ratis loses commits here.
   */
  @ParameterizedTest(name = "damage={0}, isRebooted={1}")
  @CsvSource({
    "EMPTY,false",
    "EMPTY,true",
    "EMPTY_WITH_THIRD_MEMBER,false",
    "EMPTY_WITH_THIRD_MEMBER,true",
    "OLD_COPY,false",
    "OLD_COPY,true"
  })
  void keepsCommitsWhenDamagedMemberRestartsWithStaleMember(Damage damage, boolean isRebooted)
      throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 10);
      waitUntil(() -> cluster.getSnapshotId(1) == 11 && cluster.getSnapshotId(2) == 11);
      cluster.stopMember(1);
      cluster.copyDisk(1);
      cluster.startMember(1);
      cluster.stopMember(2);
      appendRows(client, tableId, 10, 20);
      cluster.stopAll();
      if (damage == Damage.OLD_COPY) {
        cluster.rollBackDisk(1);
      } else {
        cluster.wipeDisk(1);
      }
      if (damage == Damage.EMPTY_WITH_THIRD_MEMBER) {
        cluster.wipeDisk(2);
      }
      for (int index = 0; isRebooted && index < 3; index++) {
        cluster.deleteWitness(index);
      }

      cluster.startMember(1);
      cluster.startMember(2);
      assertFailsWith(
          ErrorCode.UNAVAILABLE, cluster.startClient("reader", SHORT_TIMEOUT)::openLatestSnapshot);
      cluster.startMember(0);

      assertThat(readTable(cluster.startClient("late-reader"), tableId).getRowCount())
          .isEqualTo(20);
      waitUntil(() -> cluster.getSnapshotId(1) == 21 && cluster.getSnapshotId(2) == 21);
      cluster.stopMember(0);
      appendRows(client, tableId, 20, 21);
    }
  }

  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {1, 3, 5})
  void recoversAfterAllMachinesReboot(int memberCount) throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, memberCount)) {
      cluster.settings.put("catalog.log_snapshot_entries", "8");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 20);
      cluster.stopAll();
      for (int index = 0; index < memberCount; index++) {
        cluster.deleteWitness(index);
      }

      cluster.startAll();

      appendRows(client, tableId, 20, 21);
      try (CatalogSnapshot snapshot = cluster.startClient("reader").openSnapshot(5)) {
        assertThat(snapshot.findTable(tableId).orElseThrow().getRowCount()).isEqualTo(4);
      }
    }
  }

  @Test
  void recoversRestartedProcessesWhileMinorityStaysDown() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 5);
      waitUntil(() -> cluster.getSnapshotId(1) == 6 && cluster.getSnapshotId(2) == 6);
      cluster.stopAll();

      cluster.startMember(1);
      cluster.startMember(2);

      appendRows(client, tableId, 5, 6);
    }
  }

  @Test
  void needsOperatorAfterRebootWhileMinorityStaysDown() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      waitUntil(() -> cluster.getSnapshotId(1) == 1 && cluster.getSnapshotId(2) == 1);
      cluster.stopMember(0);
      cluster.stopMember(1);
      cluster.deleteWitness(1);
      cluster.startMember(1);
      assertFailsWith(
          ErrorCode.UNAVAILABLE, cluster.startClient("reader", SHORT_TIMEOUT)::openLatestSnapshot);

      cluster.stopMember(1);
      cluster.startMember(1, Map.of("catalog.trust_local_state", "true"));

      appendRows(client, tableId, 0, 1);
    }
  }

  @Test
  @ExpectedFailure(value = "B7", message = "waits for the other members after a restart")
  void recoversRebootedMemberOfThreeWhileAnotherStaysDown() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      long tableId = createTable(cluster.startClient("admin"), "events");
      waitUntil(() -> cluster.getSnapshotId(1) == 1 && cluster.getSnapshotId(2) == 1);
      cluster.stopMember(0);
      cluster.stopMember(1);
      cluster.deleteWitness(1);

      cluster.startMember(1);

      CatalogClient reader =
          cluster.startClient("reader", Map.of("catalog.request_timeout", "15s"));
      assertThat(readTable(reader, tableId).getRowCount()).isZero();
    }
  }

  @Test
  void recoversRebootedMemberOfFiveWhileAnotherStaysDown() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 5).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      waitUntil(() -> Stream.of(1, 2, 3, 4).allMatch(index -> cluster.getSnapshotId(index) == 1));
      cluster.stopMember(0);
      cluster.stopMember(1);
      cluster.deleteWitness(1);
      appendRows(client, tableId, 0, 1);

      cluster.startMember(1);

      waitUntil(() -> cluster.getSnapshotId(1) == 2);
      cluster.stopMember(2);
      appendRows(client, tableId, 1, 2);
    }
  }

  @Test
  void electsLeaderWhenVotesAreSlowerThanElectionTimeout() {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3)) {
      cluster.voteReplyDelay = Duration.ofMillis(700);

      createTable(cluster.startAll().startClient("writer"), "events");

      waitUntil(() -> cluster.getSnapshotId(cluster.awaitLeader()) == 1);
    }
  }

  /** A pre-vote that times out starts no term. */
  @Test
  void electsLeaderWhenPreVotesAreSlowerThanElectionTimeout() {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3)) {
      cluster.voteReplyDelay = Duration.ofMillis(700);
      cluster.delaysPreVotes = true;

      createTable(
          cluster.startAll().startClient("writer", Map.of("catalog.request_timeout", "120s")),
          "events");

      waitUntil(() -> cluster.getSnapshotId(cluster.awaitLeader()) == 1);
    }
  }

  enum FollowerDamage {
    EMPTY,
    OLD_COPY,
    FLIPPED_LOG_AT_20,
    FLIPPED_LOG_AT_40,
    FLIPPED_SNAPSHOT_AT_20,
    FLIPPED_SNAPSHOT_AT_40,
    FLIPPED_DIGEST,
    FLIPPED_METADATA
  }

  /** The leader stays in office, so it still believes that the follower has the whole log. */
  @ParameterizedTest
  @EnumSource(FollowerDamage.class)
  void catchesUpDamagedFollowerFromSnapshot(FollowerDamage damage) throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3)) {
      cluster.settings.put("catalog.log_snapshot_entries", "10");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      int follower = (cluster.awaitLeader() + 1) % 3;
      waitUntil(() -> cluster.getSnapshotId(follower) == 1);
      cluster.stopMember(follower);
      cluster.copyDisk(follower);
      cluster.startMember(follower);
      for (int round = 0; round < 3; round++) {
        appendRows(client, tableId, round * 15, round * 15 + 15);
        // A new term starts a new log segment, so that the older ones can be purged.
        int other = (follower + 1 + round % 2) % 3;
        cluster.stopMember(other);
        cluster.startMember(other);
      }
      appendRows(client, tableId, 45, 60);
      waitUntil(() -> cluster.getSnapshotId(follower) == 61);
      cluster.stopMember(follower);
      Path dataDirectory = cluster.getDataDirectory(follower);
      switch (damage) {
        case EMPTY -> cluster.wipeDisk(follower);
        case OLD_COPY -> cluster.rollBackDisk(follower);
        case FLIPPED_DIGEST -> flipBits(dataDirectory, ".*\\.md5", 20, 16);
        case FLIPPED_METADATA -> flipBits(dataDirectory, "raft-meta.*", 20, 16);
        case FLIPPED_LOG_AT_20 -> flipBits(dataDirectory, "log_.*", 20, 16);
        case FLIPPED_LOG_AT_40 -> flipBits(dataDirectory, "log_.*", 40, 4);
        case FLIPPED_SNAPSHOT_AT_20 -> flipBits(dataDirectory, "snapshot\\.[0-9_]+", 20, 16);
        case FLIPPED_SNAPSHOT_AT_40 -> flipBits(dataDirectory, "snapshot\\.[0-9_]+", 40, 4);
      }

      cluster.startMember(follower);

      waitUntil(() -> cluster.getSnapshotId(follower) == 61);
      cluster.awaitRecovery();
      cluster.stopMember((follower + 1) % 3);
      appendRows(client, tableId, 60, 61);
      assertThat(readTable(client, tableId).getRowCount()).isEqualTo(61);
    }
  }

  @Test
  void reportsNoRecoveryForStateLoadedFromUnprovenDisk() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3)) {
      cluster.settings.put("catalog.log_snapshot_entries", "1");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      // A member writes its Raft snapshot before it applies further entries.
      waitUntil(() -> cluster.getSnapshotId(1) == 1);
      appendRows(client, tableId, 0, 1);
      waitUntil(() -> cluster.getSnapshotId(1) == 2);
      cluster.stopMember(1);
      cluster.deleteWitness(1);
      cluster.cutLink("member1", 0);

      cluster.startMember(1);

      waitUntil(() -> cluster.getSnapshotId(1) >= 1);
      appendRows(client, tableId, 1, 2);
      assertThat(cluster.hasRecovered(1)).isFalse();
      cluster.healLinks();
      cluster.awaitRecovery();
      cluster.stopMember(0);
      appendRows(client, tableId, 2, 3);
    }
  }

  @Test
  void restoresBackupAfterAllDisksAreLost() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3)) {
      cluster.settings.put("catalog.backup_interval", "100ms");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      client.compareAndSetProperty("user/ada", 0, "verifier");
      Checkpoint checkpoint = TestTables.createCheckpoint(client, tableId, 0, 0, 10);
      Checkpoint lateCheckpoint = TestTables.createCheckpoint(client, tableId, 0, 10, 20);
      client.commitCheckpoint(checkpoint);
      waitUntil(() -> client.getBackupSnapshotId() == 2);
      cluster.stopAll();
      for (int index = 0; index < 3; index++) {
        cluster.wipeDisk(index);
      }
      cluster.startAll();
      CatalogClient tool = cluster.startClient("tool");
      assertThatThrownBy(() -> tool.restoreBackup(null)).hasMessageContaining("missing object");
      cluster.objectStore.writeObject(checkpoint.dataFiles().getFirst().path(), new byte[1]).join();

      tool.restoreBackup(null);

      assertThat(TestTables.listFiles(client, tableId)).isEqualTo(checkpoint.dataFiles());
      assertThat(client.getProperties("user/")).containsOnlyKeys("user/ada");
      assertThat(client.commitCheckpoint(lateCheckpoint)).isInstanceOf(CommitResult.Conflict.class);
      appendRows(client, tableId, 10, 11);
      assertFailsWith(
          ErrorCode.DUPLICATE_OBJECT,
          () ->
              tool.restoreBackup(
                  cluster.objectStore.listObjects("catalog-backups/").join().stream()
                      .map(ObjectStore.ObjectInfo::path)
                      .min(Comparator.naturalOrder())
                      .orElseThrow()));
    }
  }

  @ParameterizedTest(name = "isRebooted={0}")
  @ValueSource(booleans = {false, true})
  void replacesDiskFromBeforeTheMembersWereEmptied(boolean isRebooted) throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      // A node of the backup that registers in the new catalog would make it wait for a restore.
      try (CatalogClient earlier = cluster.startClient("earlier")) {
        createTable(earlier, "earlier");
      }
      // The election raises the term above that of a new catalog.
      cluster.stopAll();
      try (CatalogClient restarted = cluster.startAll().startClient("restarted")) {
        createTable(restarted, "restarted");
      }
      waitUntil(() -> cluster.getSnapshotId(1) == 2);
      cluster.stopAll();
      cluster.copyDisk(1);
      for (int index = 0; index < 3; index++) {
        cluster.wipeDisk(index);
      }
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      waitUntil(() -> IntStream.range(0, 3).allMatch(index -> cluster.getSnapshotId(index) == 1));

      cluster.stopMember(1);
      cluster.rollBackDisk(1);
      if (isRebooted) {
        cluster.deleteWitness(1);
      }
      cluster.startMember(1);

      appendRows(client, tableId, 0, 5);
      waitUntil(() -> cluster.getSnapshotId(1) == 6);
      assertThat(cluster.getDataDirectory(1).resolve("raft.damaged")).exists();
      cluster.stopMember(0);
      appendRows(client, tableId, 5, 6);
    }
  }

  private static void flipBits(Path dataDirectory, String namePattern, int offset, int mask)
      throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      List<Path> files =
          paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        byte[] content = Files.readAllBytes(file);
        content[Math.min(offset, content.length - 1)] ^= (byte) mask;
        Files.write(file, content);
      }
    }
  }
}
