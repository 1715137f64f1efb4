package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  @ExpectedFailure(value = "CH17", message = "No admitted")
  void acceptsWritesAfterAColdStartWithoutThreeOfSevenNodes() {
    cluster.startNodes(7);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
    cluster.commitObject("a");
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking);

    int[] survivors = Arrays.copyOfRange(ranking, 3, 7);
    Arrays.stream(survivors).forEach(cluster::startNode);
    for (int index : survivors) {
      BlobService service = cluster.getService(index);
      waitUntil(
          () -> service.findWaitReason().map(reason -> reason.contains("paths=[a]")).orElse(true));
    }

    cluster.commitObject("b");
    assertThat(cluster.listHolders("b")).hasSizeGreaterThanOrEqualTo(2);
  }

  /** Merges into daily files start only if their output fits the spare bytes. */
  @Test
  @ExpectedFailure(value = "N394", message = "[spare bytes of five nearly empty disks]")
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
  }
}
