package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four of seven blob nodes start without the three that hold an object. */
class ColdStartTest {
  @Test
  @ExpectedFailure(value = "CH17", message = "No admitted")
  void acceptsWritesOnDisksThatWereStoppedBeforeTheUnavailableObject(@TempDir Path directory) {
    try (var cluster = new BlobCluster(directory)) {
      cluster.settings.put("blob.repair_delay", "1h");
      cluster.startNodes(7);
      cluster.waitUntilCaughtUp();
      cluster.waitUntilReady();
      int[] ranking = cluster.rankNodes("a");
      int[] otherIndexes = Arrays.copyOfRange(ranking, 3, 7);
      cluster.stopNodes(otherIndexes);
      cluster.commitObject("a");
      cluster.stopNodes(Arrays.copyOf(ranking, 3));

      Arrays.stream(otherIndexes).forEach(cluster::startNode);
      for (int index : otherIndexes) {
        BlobService service = cluster.getService(index);
        waitUntil(
            () ->
                service.findWaitReason().map(reason -> reason.contains("paths=[a]")).orElse(true));
      }

      cluster.commitObject("b");
      assertThat(cluster.listHolders("b")).hasSizeGreaterThanOrEqualTo(2);
    }
  }
}
