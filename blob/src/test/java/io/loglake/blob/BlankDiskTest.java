package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replaced disk registers with an emptied catalog before any of its peers. */
class BlankDiskTest {
  private static final String PREFIX = "catalog-backups/";
  private static final String NEWEST_PATH = PREFIX + "2";

  private BlobCluster cluster;
  private Map<String, String> diskIdsByNodeId;

  /** Only nodes 0 and 1 had the newest backup, and node 0 is blank. */
  @BeforeEach
  void startBlankDisk(@TempDir Path directory) throws IOException {
    cluster = new BlobCluster(directory);
    cluster.startNodes(3);
    cluster.waitUntilCaughtUp();
    diskIdsByNodeId = cluster.getDiskIdsByNodeId();
    cluster.commitObject(PREFIX + "1");
    cluster.stopNodes(2);
    cluster.commitObject(NEWEST_PATH);
    cluster.stopNodes(0, 1);
    cluster.emptyCatalog();
    MoreFiles.deleteRecursively(cluster.getDirectory(0));
    cluster.startNode(0);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void doesNotCountForTheListingOfARestore() {
    cluster.startNode(2);
    cluster.waitUntilReady();
    Supplier<List<ObjectInfo>> listing =
        () -> Futures.await(cluster.store.listObjectsFromQuorum(PREFIX, diskIdsByNodeId));

    assertThatThrownBy(listing::get).hasMessageContaining("[blob-0, blob-1]");

    cluster.startNode(1);
    assertThat(listing.get()).extracting(ObjectInfo::path).contains(NEWEST_PATH);
  }

  /** This listing is what tells an emptied catalog from a new one. */
  @Test
  void doesNotReportAStoreWithoutBackups() {
    assertThat(failsOrListsABackup())
        .as("the listing of a blank disk alone fails or has a backup")
        .isTrue();
  }

  @Test
  @ExpectedFailure(value = "N382", message = "[the listing of two blank disks")
  void doesNotReportAStoreWithoutBackupsBesideASecondBlankDisk() throws IOException {
    MoreFiles.deleteRecursively(cluster.getDirectory(2));
    cluster.startNode(2);
    cluster.waitUntilCaughtUp();

    assertThat(failsOrListsABackup())
        .as("the listing of two blank disks fails or has a backup")
        .isTrue();
  }

  private boolean failsOrListsABackup() {
    return cluster
        .store
        .listObjectsFromQuorum(PREFIX)
        .handle((objects, failure) -> failure != null || !objects.isEmpty())
        .join();
  }
}
