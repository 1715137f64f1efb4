package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault of a minority of the nodes must not stop writes that the other nodes can take. */
class MinorityFaultTest {
  private BlobCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new BlobCluster(directory);
    cluster.settings.put("blob.repair_delay", "1h");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "isRebooted={0}")
  @ValueSource(booleans = {true, false})
  void acceptsWritesAfterAColdStartWithoutThreeOfSevenNodes(boolean isRebooted) throws IOException {
    startSevenNodes();
    cluster.commitObject("a");
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking);
    if (isRebooted) {
      cluster.deleteWitnesses();
    }

    startSurvivors(ranking);
    for (int index : Arrays.copyOfRange(ranking, 3, 7)) {
      BlobService service = cluster.getService(index);
      waitUntil(
          () -> service.findWaitReason().map(reason -> reason.contains("paths=[a]")).orElse(true));
    }

    cluster.commitObject("b");
    assertThat(cluster.listHolders("b")).hasSizeGreaterThanOrEqualTo(2);
  }

  /** The copies have the same replicas as the current disks, and so match the witnesses. */
  @Test
  void refusesWritesAfterAColdStartOnCopiesThatAreOlderThanAnUnavailableObject()
      throws IOException {
    startSevenNodes();
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking);
    Map<Path, byte[]> copies = new HashMap<>();
    for (int index : ranking) {
      Path file = cluster.getReplicaFile(index, ".catalog-position");
      copies.put(file, Files.readAllBytes(file));
    }
    startSevenNodes();
    cluster.commitObject("a");
    cluster.stopNodes(ranking);
    for (Map.Entry<Path, byte[]> copy : copies.entrySet()) {
      Files.write(copy.getKey(), copy.getValue());
    }

    // A start that is not admitted must not make the copies look newer.
    for (int startCount = 0; startCount < 2; startCount++) {
      startSurvivors(ranking);
      Arrays.stream(ranking, 3, 7).forEach(index -> cluster.waitForReason(index, "paths=[a]"));

      assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("No admitted");
      cluster.stopNodes(Arrays.copyOfRange(ranking, 3, 7));
    }
  }

  private void startSevenNodes() {
    cluster.startNodes(7);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
  }

  private void startSurvivors(int[] ranking) {
    Arrays.stream(ranking, 3, 7).forEach(cluster::startNode);
  }

  /** Merges into daily files start only if their output fits the spare bytes. */
  @Test
  void reportsSpareBytesWhileOneOfSixDisksIsNearlyFull() {
    for (int index = 0; index < 6; index++) {
      cluster.settings.put("blob.max_size", index == 0 ? "3000000" : "100000000");
      cluster.startNode(index);
    }
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
    String path =
        IntStream.range(0, 1000)
            .mapToObj(index -> "object-" + index)
            .filter(candidate -> cluster.rankNodes(candidate)[0] == 0)
            .findFirst()
            .orElseThrow();
    assertThat(Futures.await(cluster.store.fetchSpareBytes())).isPositive();

    Futures.await(cluster.store.writeObject(path, new byte[2_600_000]));
    waitUntil(() -> cluster.listHolders(path).contains(0));

    assertThat(Futures.await(cluster.store.fetchSpareBytes()))
        .as("spare bytes of five nearly empty disks")
        .isPositive();

    Predicate<String> filter = Futures.await(cluster.store.fetchSparePathFilter());
    for (int index = 0; index < 20; index++) {
      String outputPath = "output-" + index;
      assertThat(filter.test(outputPath))
          .as("the filter rejects exactly the paths on the full disk: path=%s", outputPath)
          .isEqualTo(
              Arrays.stream(cluster.rankNodes(outputPath), 0, 3).noneMatch(node -> node == 0));
    }
  }
}
