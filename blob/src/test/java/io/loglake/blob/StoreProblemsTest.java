package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreProblemsTest {
  private BlobCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new BlobCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void reportsTooFewRegisteredNodes() {
    cluster.startNodes(1);

    assertThat(findProblem()).startsWith("nothing is saved, because blob.min_replicas is 2");
  }

  @ParameterizedTest
  @CsvSource({
    "2, 3, 1, false",
    "2, 2, 1, true",
    "2, 5, 2, true",
    "3, 3, 1, true",
    "3, 5, 2, false",
    "1, 3, 1, true"
  })
  void reportsDownNodesByTheDeclaredReplicaCount(
      int minReplicaCount, int nodeCount, int downCount, boolean isProblemExpected) {
    cluster.settings.put("blob.min_replicas", Integer.toString(minReplicaCount));
    cluster.startNodes(nodeCount);

    cluster.stopNodes(IntStream.range(0, downCount).toArray());

    if (isProblemExpected) {
      assertThat(findProblem())
          .contains("%d of %d blob nodes are down".formatted(downCount, nodeCount));
    } else {
      assertThat(findProblem()).isEmpty();
    }
  }

  @ParameterizedTest(name = "isDiskReplaced={0}")
  @ValueSource(booleans = {true, false})
  void reportsALiveNodeThatLacksAnUnavailableObject(boolean isDiskReplaced) throws IOException {
    cluster.settings.put("blob.min_replicas", "1");
    cluster.startNodes(1);
    cluster.waitUntilReady();
    cluster.commitObject("a");
    assertThat(findProblem()).isEmpty();

    if (isDiskReplaced) {
      cluster.replaceDisk(0);
    } else {
      Files.delete(cluster.getReplicaFile(0, "a"));
    }
    cluster.waitForReason(0, BlobService.DATA_LOSS_REASON);

    String expectedSuffix = "[blob-0] are not ready: " + BlobService.DATA_LOSS_REASON;
    BlobCluster.waitUntil(() -> findProblem().endsWith(expectedSuffix));
  }

  private String findProblem() {
    return Futures.await(cluster.store.findProblem()).orElse("");
  }
}
