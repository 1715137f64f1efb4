package io.loglake.catalog.client;

import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;

import io.loglake.catalog.TestCluster;
import io.loglake.catalog.state.CatalogState;
import io.loglake.core.ErrorCode;
import io.loglake.core.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmptiedCatalogCheckTest {
  @Test
  void refusesANodeOfTheBackupBeforeItIsRegistered(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      NodeInfo self;
      try (CatalogClient client = cluster.startClient("client")) {
        client.awaitReady(Duration.ofSeconds(40));
        createTable(client, "events");
        self = client.getNodes().getFirst();
      }
      cluster.stopAll();
      cluster.wipeDisk(0);
      CatalogClient other = cluster.startAll().startClient("other");
      other.synchronizeReplica();
      CatalogState state = other.getState();
      String storageId = state.getHeader().storageId();

      new EmptiedCatalogCheck(state, null, () -> cluster.objectStore).checkNewCluster(storageId);
      var check = new EmptiedCatalogCheck(state, self, () -> cluster.objectStore);
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> check.checkNewCluster(storageId));

      assertFailsWith(ErrorCode.INVALID_PARAMETER_VALUE, () -> other.openSnapshot(1));
      CatalogClient restarted = cluster.startClient("client");
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> restarted.openSnapshot(1));
    }
  }
}
