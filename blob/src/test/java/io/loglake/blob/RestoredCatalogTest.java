package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rebooted disks that started before the catalog's restore. */
class RestoredCatalogTest {
  private static final String PATH = "catalog-claims/1";

  private BlobCluster cluster;

  @BeforeEach
  void rebootNodes(@TempDir Path directory) throws IOException {
    cluster = new BlobCluster(directory);
    cluster.startNodes(3);
    cluster.waitUntilReady();
    cluster.commitObject(PATH);
    cluster.stopNodes(0, 1, 2);
    cluster.deleteWitnesses();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void disksBecomeCurrentAfterTheRestoreOfAnEmptiedCatalog() {
    cluster.catalog.requiredPaths.clear();
    cluster.startNodes(3);
    cluster.waitUntilReady();
    cluster.stopNodes(2);
    assertThat(isListingComplete()).isFalse();

    cluster.catalog.requiredPaths.add(PATH);
    cluster.catalog.incarnationId = "restored";

    waitUntil(this::isListingComplete);
  }

  @Test
  void disksBecomeCurrentAfterTheFirstBackupOfANewCatalog() {
    cluster.catalog.requiredPaths.clear();
    cluster.startNodes(3);
    cluster.waitUntilReady();
    cluster.stopNodes(2);
    assertThat(isListingComplete()).isFalse();

    cluster.catalog.requiredPaths.add(PATH);

    waitUntil(this::isListingComplete);
  }

  @Test
  void disksAreCheckedAgainAfterTheRestoreOfARolledBackCatalog() {
    cluster.catalog.isSuspended = true;
    cluster.startNodes(3);
    cluster.waitUntilReady();
    cluster.stopNodes(2);
    var checkCount = new AtomicInteger();
    cluster.catalog.backupPathSource = _ -> checkCount.incrementAndGet();

    cluster.catalog.requiredPaths.add("unreachable");
    cluster.catalog.incarnationId = "restored";
    cluster.catalog.isSuspended = false;

    waitUntil(() -> checkCount.get() >= 4 || isListingComplete());
    assertThat(isListingComplete()).isFalse();
    cluster.catalog.requiredPaths.remove("unreachable");
    waitUntil(this::isListingComplete);
  }

  /** With one of three nodes down, this needs two current disks. */
  private boolean isListingComplete() {
    return cluster
        .store
        .listObjectsFromQuorum("catalog-claims/", Map.of())
        .handle((_, failure) -> failure == null)
        .join();
  }
}
