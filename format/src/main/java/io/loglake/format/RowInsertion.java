package io.loglake.format;

import com.google.common.math.LongMath;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.Futures;
import io.loglake.core.OrderedTasks;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.encoding.ParquetSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Stores any number of rows that come from no topic as level-0 files of one table: in parallel, in
 * bounded memory and split by day. The caller commits the files; those that no commit references
 * are collected as orphans.
 *
 * <p>Each row gets the source partition -1 and a source offset that is unique in the catalog and
 * ascends in the order of addition. Not thread-safe, and not usable after an exception.
 */
public final class RowInsertion implements AutoCloseable {

  /** A source offset is a reserved id, followed by a row index of this many bits. */
  private static final int ROW_INDEX_BITS = 23;

  private static final long ROWS_PER_ID = 1L << ROW_INDEX_BITS;

  /** Past this many files, a buffer makes only one, because a commit's size is limited. */
  private static final int MAX_SPLIT_FILE_COUNT = 512;

  private final ObjectStore store;
  private final LongSupplier idReserver;
  private final Supplier<String> pathAllocator;
  private final FileBuffer rowBuffer;
  private final FileBuffer rejectedBuffer;
  private final Resources resources;
  private long nextOffset;

  /** Stored files that await their commit. */
  public record Files(List<DataFile> dataFiles, List<DataFile> rejectedFiles) {}

  /**
   * The memory and the threads of an insertion.
   *
   * @param bufferBytes the decoded size at which buffered rows are sorted, encoded and uploaded
   * @param parallelism the number of buffers that are stored while the next one fills
   */
  public record Resources(long bufferBytes, int parallelism, ThreadFactory threadFactory) {
    /** For the rows that a transaction holds in memory until its commit. */
    public static final Resources COMMIT =
        new Resources(12 << 20, 1, BackgroundThreads.createFactory("insert-"));

    private static final long MIN_BUFFER_BYTES = 256 << 10;
    private static final long MAX_BUFFER_BYTES = 32 << 20;

    /** The rows, their copy by day, the sort entries with one staged column, and the file. */
    private static final int ENCODING_FACTOR = 4;

    /** The empty dictionary, the buffers, the bounds and the metadata of one column chunk. */
    private static final long ENCODER_BYTES_PER_CHUNK = 8 << 10;

    /**
     * Returns resources of at most {@code maxHeapBytes}, or the least. Large files come before
     * threads.
     */
    public static Resources createWithin(
        long maxHeapBytes, int maxParallelism, ThreadFactory threadFactory) {
      long bufferBytes =
          Math.clamp(maxHeapBytes / (1 + 2 * ENCODING_FACTOR), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
      return new Resources(
          bufferBytes,
          Math.clamp((maxHeapBytes / bufferBytes - 1) / ENCODING_FACTOR, 1, maxParallelism),
          threadFactory);
    }

    /** Returns the most heap that an insertion of {@code inputBytes} of decoded rows uses. */
    public long estimateHeapBytes(long inputBytes) {
      return Math.min(
          LongMath.saturatedMultiply(inputBytes, ENCODING_FACTOR),
          bufferBytes * (1 + (long) ENCODING_FACTOR * parallelism));
    }

    /**
     * Returns the heap that the encoders of {@code schema} use in addition to {@link
     * #estimateHeapBytes}, however few rows they encode.
     */
    public long estimateEncoderBytes(TableSchema schema, long inputBytes) {
      long chunkCount =
          schema.columns().stream()
              .mapToLong(column -> ParquetSchema.getLeaves(column).size())
              .sum();
      return ENCODER_BYTES_PER_CHUNK
          * chunkCount
          * (inputBytes <= bufferBytes ? 1 : parallelism + 1);
    }
  }

  /**
   * Nothing is reserved or allocated before the first row.
   *
   * @param idReserver returns ascending ids that the catalog never returns again
   * @param pathAllocator returns the path of a new file of the table, without buckets
   */
  public RowInsertion(
      TableSchema schema,
      ObjectStore store,
      LongSupplier idReserver,
      Supplier<String> pathAllocator,
      Resources resources) {
    this.resources = resources;
    this.store = store;
    this.idReserver = idReserver;
    this.pathAllocator = pathAllocator;
    rowBuffer = new FileBuffer(schema);
    rejectedBuffer = new FileBuffer(TableSchema.REJECTED_RECORDS);
  }

  /**
   * Adds a batch with every column of the schema. Its source partitions and offsets are ignored.
   */
  public void addRows(Batch rows) {
    rowBuffer.addBatch(rows);
  }

  /** As {@link #addRows}, for a batch of {@link TableSchema#REJECTED_RECORDS}. */
  public void addRejectedRows(Batch rejectedRows) {
    rejectedBuffer.addBatch(rejectedRows);
  }

  /** Returns the decoded size of the rows whose encoding has not started. */
  public long getBufferedBytes() {
    return rowBuffer.bufferedBytes + rejectedBuffer.bufferedBytes;
  }

  /** Stores the buffered rows, and returns the files of all rows that were added so far. */
  public Files finishFiles() {
    return new Files(rowBuffer.finishFiles(), rejectedBuffer.finishFiles());
  }

  @Override
  public void close() {
    rowBuffer.tasks.close();
    rejectedBuffer.tasks.close();
  }

  private long allocateOffset() {
    if (nextOffset % ROWS_PER_ID == 0) {
      nextOffset = Math.multiplyExact(idReserver.getAsLong(), ROWS_PER_ID);
    }
    return nextOffset++;
  }

  /** The stored files and the buffered rows of one schema. */
  private final class FileBuffer {
    private final TableSchema schema;
    private final List<Batch> batches = new ArrayList<>();
    private final List<DataFile> files = new ArrayList<>();
    private final OrderedTasks<List<DataFile>> tasks;
    private long bufferedBytes;

    FileBuffer(TableSchema schema) {
      this.schema = schema;
      tasks = new OrderedTasks<>(resources.parallelism, resources.threadFactory, files::addAll);
    }

    void addBatch(Batch batch) {
      int rowCount = batch.rowCount();
      if (rowCount == 0) {
        return;
      }
      // A dictionary can make the decoded rows far larger than their batch.
      long flatBytes = VectorSlice.estimateFlatBytes(List.of(batch));
      if (flatBytes > resources.bufferBytes / 2 && rowCount > 1) {
        addBatch(VectorSlice.sliceBatch(batch, 0, rowCount / 2));
        addBatch(VectorSlice.sliceBatch(batch, rowCount / 2, rowCount));
        return;
      }
      long batchBytes = Math.max(flatBytes, batch.getSizeBytes());
      if (bufferedBytes + batchBytes > resources.bufferBytes && !batches.isEmpty()) {
        List<Batch> rows = takeBatches();
        boolean splitsDays = maySplitDays();
        tasks.submitTask(() -> storeFiles(rows, splitsDays));
      }
      batches.add(assignSourcePositions(batch));
      bufferedBytes += batchBytes;
    }

    /** The last rows are stored on the calling thread, so a small insertion starts no other. */
    List<DataFile> finishFiles() {
      List<DataFile> lastFiles =
          batches.isEmpty() ? List.of() : storeFiles(takeBatches(), maySplitDays());
      tasks.awaitResults();
      files.addAll(lastFiles);
      return List.copyOf(files);
    }

    private boolean maySplitDays() {
      return files.size() < MAX_SPLIT_FILE_COUNT;
    }

    private List<Batch> takeBatches() {
      List<Batch> rows = List.copyOf(batches);
      batches.clear();
      bufferedBytes = 0;
      return rows;
    }

    /** Thread-safe. */
    private List<DataFile> storeFiles(List<Batch> rows, boolean splitsDays) {
      long[] boundaries =
          splitsDays ? InsertionBoundaries.computeBoundaries(schema, rows) : new long[0];
      List<CompletableFuture<DataFile>> uploads = new ArrayList<>();
      for (List<Batch> partition : DayPartitioner.partitionRows(schema, rows, boundaries)) {
        String path = BucketPaths.addBuckets(pathAllocator.get(), BucketRange.ALL);
        EncodedFile encoded = DataFileWriter.writeFile(schema, 0, path, partition);
        uploads.add(store.writeObject(path, encoded.content()).thenApply(_ -> encoded.file()));
      }
      return Futures.await(Futures.collectResults(uploads));
    }

    private Batch assignSourcePositions(Batch batch) {
      int rowCount = batch.rowCount();
      long[] partitions = new long[rowCount];
      Arrays.fill(partitions, Column.INSERTED_PARTITION);
      long[] offsets = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        offsets[row] = allocateOffset();
      }
      List<ColumnVector> columns = new ArrayList<>(batch.columns());
      columns.set(
          schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId()),
          new LongVector(partitions, null, rowCount));
      columns.set(
          schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()),
          new LongVector(offsets, null, rowCount));
      return new Batch(columns, rowCount);
    }
  }
}
