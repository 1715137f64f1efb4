package io.loglake.catalog.service;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.TestCluster;
import io.loglake.catalog.client.CatalogClient;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResignationTest {
  @ParameterizedTest(name = "memberCount={0}, isPeerDown={1}")
  @CsvSource({"3,false", "5,true"})
  void replacesLeaderThatIsCutOnlyFromObjectStore(
      int memberCount, boolean isPeerDown, @TempDir Path directory) {
    try (var cluster = new TestCluster(directory, memberCount)) {
      cluster.settings.put("catalog.backup_interval", "1s");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      cluster.awaitRecovery();
      int leaderIndex = cluster.awaitLeader();

      if (isPeerDown) {
        cluster.stopMember((leaderIndex + 1) % memberCount);
      }
      cluster.cutObjectStore(leaderIndex);
      appendRows(client, tableId, 0, 1);
      waitUntil(() -> cluster.awaitLeader() != leaderIndex);

      createTable(client, "metrics");
      assertThat(readTable(client, tableId).getRowCount()).isEqualTo(1);
    }
  }

  @Test
  void resignsOnlyIfHealthyPeersAreMajority() {
    assertThat(hasResigned(3, true, 2)).isTrue();
    assertThat(hasResigned(5, true, 3)).isTrue();
    assertThat(hasResigned(3, false, 2)).isFalse();
    assertThat(hasResigned(1, true, 0)).isFalse();
    assertThat(hasResigned(3, true, 0)).isFalse();
    assertThat(hasResigned(3, true, 1)).isFalse();
    assertThat(hasResigned(5, true, 2)).isFalse();
  }

  @Test
  void ignoresIntermittentFault() {
    var policy = new ResignationPolicy(3);
    for (int index = 0; index < 100; index++) {
      assertThat(policy.recordCheck(index % ResignationPolicy.REQUIRED_CHECK_COUNT != 0, () -> 2))
          .isFalse();
    }
  }

  private static boolean hasResigned(int memberCount, boolean isDegraded, int healthyPeerCount) {
    var policy = new ResignationPolicy(memberCount);
    return IntStream.range(0, 100)
        .anyMatch(_ -> policy.recordCheck(isDegraded, () -> healthyPeerCount));
  }
}
