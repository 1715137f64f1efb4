package io.loglake.compaction;

import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.IndexRebuilder;
import io.loglake.format.RowChecksum;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one {@link MergeTask} on the calling thread. */
final class MergeRunner {
  /**
   * The decoded size of the rows that are sorted at once. A smaller chunk stays in the CPU cache,
   * but the end of each chunk cuts one page of every input.
   */
  private static final long CHUNK_BYTES_PER_INPUT = 256 << 10;

  private static final long MIN_CHUNK_BYTES = 16 << 20;

  /**
   * A file up to this part of the target size is copied whole, which takes twice its size in heap.
   */
  private static final double MAX_COPY_FILL = 1.5;

  private static final String RETURNED_PATH = "returned";
  private final MergeTask task;
  private final ObjectStore inputStore;
  private final ObjectStore outputStore;
  private final Supplier<String> pathAllocator;
  private final BooleanSupplier isCanceled;
  private final List<DataFile> storedFiles = new ArrayList<>();
  private CompletableFuture<Void> upload = CompletableFuture.completedFuture(null);
  private long droppedRowCount;
  private long droppedChecksum;

  MergeRunner(
      MergeTask task,
      ObjectStore inputStore,
      ObjectStore outputStore,
      Supplier<String> pathAllocator,
      BooleanSupplier isCanceled) {
    this.task = task;
    this.inputStore = inputStore;
    this.outputStore = outputStore;
    this.pathAllocator = pathAllocator;
    this.isCanceled = isCanceled;
  }

  MergeTask.Result runTask() {
    try (MergeInputs inputs =
        new MergeInputs(task, inputStore, outputStore, pathAllocator, this::checkCancellation)) {
      if (tryCopyInput(inputs) instanceof EncodedFile copy) {
        Futures.await(outputStore.writeObject(copy.file().path(), copy.content()));
        return new MergeTask.Result(List.of(copy.file()), List.of(), 0, 0);
      }
      return mergeInputs(inputs);
    }
  }

  private void checkCancellation() {
    if (isCanceled.getAsBoolean()) {
      throw new LogLakeException(
          ErrorCode.QUERY_CANCELED, "Merge was canceled: tableId=" + task.tableId());
    }
  }

  /**
   * Levels 1 and 2 differ only in their indexes, so a whole file that is merged with no other keeps
   * its pages. So does a file that only lacks its stored segment.
   */
  private @Nullable EncodedFile tryCopyInput(MergeInputs inputs) {
    DataFile file = task.inputs().getFirst();
    boolean keepsAllRows =
        task.deletedRows() == null
            && task.omittedRows() == null
            && task.expiryMillis() == Long.MIN_VALUE
            && task.mainTimes().equals(TimeRange.ALL)
            && task.timeBoundaries().isEmpty();
    boolean keepsEncodings =
        file.level() == 1
            ? task.outputLevel() == CompactionPolicy.INDEXED_LEVEL
            : task.outputLevel() == file.level() && SegmentEncoder.needsConversion(file);
    if (task.inputs().size() > 1
        || !keepsAllRows
        || !keepsEncodings
        || file.sizeBytes() > MAX_COPY_FILL * task.targetFileBytes()
        || inputs.exceedsHeapLimit()
        || inputs.countRows() != file.rowCount()) {
      return null;
    }
    byte[] content =
        Futures.await(
                inputStore.readRanges(
                    file.path(),
                    List.of(new ByteRange(0, Math.toIntExact(file.sizeBytes()))),
                    ReadPriority.BACKGROUND))
            .getFirst();
    return new IndexRebuilder(new EncodedFile(file, content))
        .tryCopyFile(
            task.schema(),
            task.outputLevel(),
            SegmentEncoder.selectEncoder(task.outputLevel()),
            pathAllocator);
  }

  private MergeTask.Result mergeInputs(MergeInputs inputs) {
    long chunkBytes =
        Math.min(
            Math.max(MIN_CHUNK_BYTES, CHUNK_BYTES_PER_INPUT * task.inputs().size()),
            task.targetFileBytes() / 3);
    ChunkMerger merger =
        new ChunkMerger(
            task.schema(), inputs.openStreams(chunkBytes, this::skipDroppedRows), chunkBytes);
    long rowCount = inputs.countRows();
    PartitionedWriter mainWriter =
        new PartitionedWriter(task, rowCount, chunkBytes, this::storeFile);
    RollingWriter outlierWriter =
        new RollingWriter(task, TimeRange.ALL, rowCount, chunkBytes, this::storeFile);
    for (List<Batch> chunk = merger.readChunk(); !chunk.isEmpty(); chunk = merger.readChunk()) {
      checkCancellation();
      List<Batch> mainRows = new ArrayList<>();
      List<Batch> outliers = new ArrayList<>();
      chunk.forEach(batch -> routeRows(batch, mainRows, outliers));
      mainWriter.addChunk(mainRows);
      outlierWriter.addChunk(outliers);
    }
    mainWriter.finish();
    List<EncodedFile> returnedFiles = new ArrayList<>();
    outlierWriter
        .finish()
        .ifPresent(
            writer -> {
              if (task.returnsOutliers() && writer.getSizeBytes() < task.targetFileBytes() / 16) {
                returnedFiles.add(
                    writer.finishFile(RETURNED_PATH + "/" + task.buckets().getFirst().start()));
              } else {
                storeFile(writer);
              }
            });
    Futures.await(upload);
    return new MergeTask.Result(storedFiles, returnedFiles, droppedRowCount, droppedChecksum);
  }

  /**
   * Copies the outliers of {@code batch}, which the main writer skips. Expired rows are removed, so
   * that none of their values reaches a dictionary.
   */
  private void routeRows(Batch batch, List<Batch> mainRows, List<Batch> outliers) {
    LongVector times =
        (LongVector) batch.getColumn(task.schema().getColumnIndex(task.schema().timeFieldId()));
    IntStream.Builder outlierPositions = IntStream.builder();
    BitSet expired = new BitSet();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!times.isNull(row) && times.values()[row] < task.expiryMillis()) {
        expired.set(row);
      } else if (!RollingWriter.containsTime(task.mainTimes(), times, row)) {
        outlierPositions.add(row);
      }
    }
    gatherRows(batch, outlierPositions.build().toArray()).ifPresent(outliers::add);
    dropRows(batch, expired).ifPresent(mainRows::add);
  }

  private BatchStream skipDroppedRows(DataFile input, PageCursor pages) {
    BitSet droppedRows = task.readDroppedRows(inputStore, input);
    return () -> {
      for (Batch page = pages.readBatch(); page != null; page = pages.readBatch()) {
        Optional<Batch> remaining = dropRows(page, pages.selectBatchBits(droppedRows));
        if (remaining.isPresent()) {
          return remaining.get();
        }
      }
      return null;
    };
  }

  /** Accounts for the rows at {@code dropped}, and returns the others if there are any. */
  private Optional<Batch> dropRows(Batch batch, BitSet dropped) {
    if (dropped.isEmpty()) {
      return Optional.of(batch);
    }
    int[] positions = dropped.stream().toArray();
    droppedRowCount += positions.length;
    droppedChecksum +=
        RowChecksum.computeChecksum(
            task.schema().columns(), batch.gather(positions, positions.length));
    int[] kept = new int[batch.rowCount() - positions.length];
    for (int index = 0, row = -1; index < kept.length; index++) {
      row = dropped.nextClearBit(row + 1);
      kept[index] = row;
    }
    return gatherRows(batch, kept);
  }

  private static Optional<Batch> gatherRows(Batch batch, int[] positions) {
    return positions.length == 0
        ? Optional.empty()
        : Optional.of(batch.gather(positions, positions.length));
  }

  private void storeFile(DataFileWriter writer) {
    Futures.await(upload);
    EncodedFile encoded =
        writer.finishFile(pathAllocator.get(), SegmentEncoder.selectEncoder(task.outputLevel()));
    upload =
        task.freesSpace()
            ? outputStore.writeReplacement(encoded.file().path(), encoded.content())
            : outputStore.writeObject(encoded.file().path(), encoded.content());
    storedFiles.add(encoded.file());
  }
}
