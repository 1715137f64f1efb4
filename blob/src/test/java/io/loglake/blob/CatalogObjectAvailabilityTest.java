package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.testing.ExpectedFailure;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogObjectAvailabilityTest {
  @Test
  @ExpectedFailure(
      value = "N9",
      message = "A majority of the blob nodes must record a catalog object")
  void storesBackupWhileHalfOfTheNodesAreDown(@TempDir Path directory) {
    try (var cluster = new BlobCluster(directory)) {
      cluster.startNodes(6);
      cluster.waitUntilCaughtUp();
      for (int index = 0; index < 3; index++) {
        cluster.stopNode(index);
        cluster.setState(index, NodeInfo.State.DOWN);
      }

      Futures.await(cluster.store.writeObject("catalog-backups/1", new byte[1]));

      assertThat(Futures.await(cluster.store.listObjectsFromQuorum("catalog-backups/"))).hasSize(1);
    }
  }
}
