package io.loglake.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManifestStoreTest {
  private static final BucketRange SHARD_BUCKETS = new BucketRange(0, 2);

  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final ManifestStore store = new ManifestStore(() -> objects, 1 << 20, Runnable::run);

  @Test
  void listsTheLiveFilesOfEachVersionAndReusesAnUnchangedListing() {
    DataFile first = createFile("first", 0);
    DataFile second = createFile("second", 1);
    DataFile added = createFile("added", 1);
    ManifestReference manifest =
        store.writeManifest("a", List.of(first, createFile("other", 5), second));
    Map<String, ManifestReference> older = Map.of("a", manifest);
    Map<String, ManifestReference> newer =
        Map.of(
            "a", manifest.removeEntries(List.of(0)), "b", store.writeManifest("b", List.of(added)));

    List<DataFile> listing = store.listFiles(1, older, SHARD_BUCKETS);

    assertThat(store.listFiles(1, older, SHARD_BUCKETS)).isSameAs(listing);
    assertThat(store.listFiles(1, newer, SHARD_BUCKETS)).containsExactlyInAnyOrder(second, added);
    assertThat(store.listFiles(1, older, SHARD_BUCKETS)).containsExactly(first, second);
  }

  private static DataFile createFile(String path, int bucket) {
    return new DataFile(
        path, 2, 1, 1, 1, new BucketRange(bucket, bucket + 1), new TimeRange(0, 1), 0, Map.of());
  }
}
