package io.loglake.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One object for each table, written before any backup has the table. Deleting it records a {@code
 * DROP TABLE}, even in a full store, which accepts only deletions.
 */
record TableSeals(ObjectStore objectStore, String storageId) {
  /** No table has this id. Its seal states that the tables of earlier versions have theirs. */
  private static final long SENTINEL_ID = 0;

  private static final int CONCURRENT_WRITE_COUNT = 16;
  private static final Pattern PATH = Pattern.compile(".*/(\\d{1,18})-\\w+\\.seal");

  void writeMissingSeals(Set<Long> tableIds) {
    Set<Long> sealedIds = listSealedIds();
    for (List<Long> group :
        Iterables.partition(Sets.difference(tableIds, sealedIds), CONCURRENT_WRITE_COUNT)) {
      group.stream().map(this::writeSeal).toList().forEach(Futures::await);
    }
    if (!sealedIds.contains(SENTINEL_ID)) {
      Futures.await(writeSeal(SENTINEL_ID));
    }
  }

  /** Returns whether {@link #findDroppedTableIds} finds {@code tableIds} afterwards. */
  boolean deleteSeals(Set<Long> tableIds) {
    new SealDirectory(objectStore, getPrefix())
        .deleteSeals(path -> parseTableId(path).filter(tableIds::contains).isPresent());
    return listSealedIds().contains(SENTINEL_ID);
  }

  /** {@code tableIds} are those of a backup. */
  Set<Long> findDroppedTableIds(Set<Long> tableIds) {
    Set<Long> sealedIds = listSealedIds();
    return sealedIds.contains(SENTINEL_ID) ? Sets.difference(tableIds, sealedIds) : Set.of();
  }

  private CompletableFuture<Void> writeSeal(long tableId) {
    String name = tableId + "-" + ObjectPaths.createRandomId(ThreadLocalRandom.current());
    return objectStore.writeObject(
        getPrefix() + name + ".seal", new byte[] {CatalogCodec.FORMAT_VERSION});
  }

  private Set<Long> listSealedIds() {
    return new SealDirectory(objectStore, getPrefix())
        .listSeals().stream()
            .flatMap(path -> parseTableId(path).stream())
            .collect(Collectors.toSet());
  }

  private static Optional<Long> parseTableId(String path) {
    Matcher matcher = PATH.matcher(path);
    return matcher.matches() ? Optional.of(Long.parseLong(matcher.group(1))) : Optional.empty();
  }

  private String getPrefix() {
    return ObjectPaths.TABLE_SEAL_PREFIX + storageId + "/";
  }
}
