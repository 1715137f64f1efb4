package io.loglake.ingest;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.slices.SliceSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns column batches into one sorted level-0 file and commits it with its source ranges.
 * Thread-safe. It never deletes a file: the catalog collects those that no commit references.
 */
public final class CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

  /** How long an uploaded file waits for its slices to reach the query nodes. */
  private static final Duration MAX_PUSH_DELAY = Duration.ofSeconds(1);

  private static final int MAX_THREADS_PER_FILE = 4;
  private static final long MIN_BYTES_PER_THREAD = 16 << 20;

  /** Twice the buffers of one more thread, so that they stay below half the size of the rows. */
  private static final int MIN_ROW_BYTES_PER_THREAD = 50;

  private final Catalog catalog;
  private final ObjectStore objectStore;
  private final long targetFileBytes;
  private final SliceSink slices;
  private final int coreCount;
  private final Map<String, String> uploadFailuresByPath = new ConcurrentHashMap<>();

  /** A checkpoint whose file would exceed twice {@code targetFileBytes} gets several files. */
  public CheckpointWriter(Catalog catalog, ObjectStore objectStore, long targetFileBytes) {
    this(catalog, objectStore, targetFileBytes, SliceSink.NONE, 1);
  }

  public CheckpointWriter(
      Catalog catalog,
      ObjectStore objectStore,
      long targetFileBytes,
      SliceSink slices,
      int coreCount) {
    this.coreCount = coreCount;
    this.slices = slices;
    this.targetFileBytes = targetFileBytes;
    this.catalog = catalog;
    this.objectStore = objectStore;
  }

  /**
   * Sorts, encodes and stores rows, retrying until the object store accepts them.
   *
   * @param rows batches with every column of the table's schema, hidden columns included
   * @param rejectedRows batches of {@link TableSchema#REJECTED_RECORDS}
   */
  public Checkpoint writeFiles(
      TableDefinition table,
      List<Checkpoint.SourceRange> ranges,
      List<Batch> rows,
      List<Batch> rejectedRows) {
    return writeFiles(table, ranges, rows, rejectedRows, List.of());
  }

  /** As the other overload, with batches of {@link PrimaryKey#createTombstoneSchema}. */
  public Checkpoint writeFiles(
      TableDefinition table,
      List<Checkpoint.SourceRange> ranges,
      List<Batch> rows,
      List<Batch> rejectedRows,
      List<Batch> tombstones) {
    PrimaryKey key = PrimaryKey.findKey(table).orElse(null);
    return new Checkpoint(
        table.tableId(),
        ranges,
        writeFile(table.tableId(), table.schema(), rows, key == null),
        writeFile(table.tableId(), TableSchema.REJECTED_RECORDS, rejectedRows, false),
        Checkpoint.computeParsingFingerprint(table),
        key == null
            ? List.of()
            : writeFile(
                table.tableId(), key.createTombstoneSchema(table.schema()), tombstones, false));
  }

  /**
   * Commits {@code checkpoint}, retrying until the outcome is known or the thread is interrupted.
   */
  public CommitResult commitCheckpoint(Checkpoint checkpoint) {
    return retryWhileUnavailable("commit", () -> catalog.commitCheckpoint(checkpoint));
  }

  /** Returns the last error of an upload that is being retried. */
  public Optional<String> findUploadFailure() {
    return uploadFailuresByPath.values().stream().findAny();
  }

  /** Repeats an idempotent {@code operation} while it fails with a transient error. */
  public static <T> T retryWhileUnavailable(String operationName, Supplier<T> operation) {
    for (long delayMillis = MIN_RETRY_DELAY.toMillis();
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY.toMillis())) {
      try {
        return operation.get();
      } catch (LogLakeException exception) {
        if (!Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.DISK_FULL)
            .contains(exception.getErrorCode())) {
          throw exception;
        }
        LOG.warn("Retrying {} in {} ms: {}", operationName, delayMillis, exception.getMessage());
      }
      try {
        Thread.sleep(delayMillis);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw LogLakeException.from(exception);
      }
    }
  }

  /** Splits into at most {@code partCount} parts; a single batch is split by rows. */
  private static List<List<Batch>> splitBatches(List<Batch> batches, int partCount) {
    if (batches.size() > 1) {
      return Lists.partition(batches, Math.ceilDiv(batches.size(), partCount));
    }
    Batch batch = batches.getFirst();
    List<Integer> positions = IntStream.range(0, batch.rowCount()).boxed().toList();
    return Lists.partition(positions, Math.ceilDiv(positions.size(), partCount)).stream()
        .map(part -> List.of(batch.gather(Ints.toArray(part), part.size())))
        .toList();
  }

  /** {@code isScanned} is whether query nodes read the file, and so receive its slices. */
  private List<DataFile> writeFile(
      long tableId, TableSchema schema, List<Batch> batches, boolean isScanned) {
    if (batches.stream().allMatch(batch -> batch.rowCount() == 0)) {
      return List.of();
    }
    String path =
        retryWhileUnavailable(
            "path allocation",
            () -> BucketPaths.addBuckets(catalog.allocateFilePath(tableId), BucketRange.ALL));
    EncodedFile encoded =
        encodeFile(schema, path, batches.stream().filter(batch -> batch.rowCount() > 0).toList());
    // Splitting cannot shrink a file that consists of one row, or mostly of its footer.
    if (encoded.content().length > 2 * targetFileBytes
        && batches.stream().mapToLong(Batch::rowCount).sum() > 1
        && batches.stream().mapToLong(Batch::getSizeBytes).sum() > targetFileBytes) {
      int partCount = (int) (encoded.content().length / targetFileBytes);
      return splitBatches(batches, partCount).stream()
          .flatMap(part -> writeFile(tableId, schema, part, isScanned).stream())
          .toList();
    }
    CompletableFuture<Void> push =
        isScanned ? slices.pushSlices(tableId, encoded) : CompletableFuture.completedFuture(null);
    uploadFile(path, encoded.content());
    Futures.await(push.completeOnTimeout(null, MAX_PUSH_DELAY.toMillis(), TimeUnit.MILLISECONDS));
    return List.of(encoded.file());
  }

  private EncodedFile encodeFile(TableSchema schema, String path, List<Batch> batches) {
    long sizeBytes = batches.stream().mapToLong(Batch::getSizeBytes).sum();
    long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
    long usefulThreadCount =
        1 + sizeBytes / Math.max(MIN_BYTES_PER_THREAD, MIN_ROW_BYTES_PER_THREAD * rowCount);
    int threadCount = Math.clamp(usefulThreadCount, 1, Math.min(coreCount, MAX_THREADS_PER_FILE));
    return DataFileWriter.writeLevel0File(
        schema, slices.countReaders(), threadCount, path, batches);
  }

  private void uploadFile(String path, byte[] content) {
    try {
      retryWhileUnavailable(
          "file upload",
          () -> {
            try {
              return Futures.await(objectStore.writeObject(path, content));
            } catch (LogLakeException exception) {
              uploadFailuresByPath.put(path, "Cannot store a file: " + exception.getMessage());
              throw exception;
            }
          });
    } finally {
      uploadFailuresByPath.remove(path);
    }
  }
}
