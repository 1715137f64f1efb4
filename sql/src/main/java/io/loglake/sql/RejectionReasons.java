package io.loglake.sql;

import com.google.common.cache.CacheBuilder;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.format.RowRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads one reason from a file of rejected records and caches it. Thread-safe. */
public final class RejectionReasons {
  private static final Column REASON = TableSchema.REJECTED_RECORDS.columns().getFirst();

  private final ObjectStore store;
  private final Map<String, CompletableFuture<String>> reasonsByPath =
      CacheBuilder.newBuilder()
          .maximumSize(10_000)
          .<String, CompletableFuture<String>>build()
          .asMap();

  public RejectionReasons(ObjectStore store) {
    this.store = store;
  }

  /** Returns the reason of the first record of {@code file}. A later call retries a failed read. */
  public CompletableFuture<String> readReason(DataFile file) {
    return reasonsByPath.compute(
        file.path(),
        (_, cached) ->
            cached == null || cached.isCompletedExceptionally() ? fetchReason(file) : cached);
  }

  private CompletableFuture<String> fetchReason(DataFile file) {
    return DataFileReader.open(store, file, ReadPriority.BACKGROUND)
        .thenCompose(
            reader ->
                reader.fetchRows(
                    List.of(REASON), List.of(new RowRange(0, 1)), ReadPriority.BACKGROUND))
        .thenApply(
            rows -> String.valueOf(Vectors.getValue(rows.decodeColumn(0), REASON.type(), 0)));
  }
}
