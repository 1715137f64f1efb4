package io.loglake.scan.ordered;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.funnel.BucketParts;
import io.loglake.scan.group.ColumnReader;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the cached segments of a shard by key ordinal, in splits that fit the CPU cache. */
final class CachedSplits implements SplitCursor {
  private static final int MIN_SPLIT_ROWS = 1 << 13;

  /** Amortizes the fixed cost of reading from a segment. */
  private static final int SPLIT_ROWS_PER_SEGMENT = 512;

  private final List<ScanInput> scans;

  private final BucketRange buckets;
  private final MemoryAccount memory;
  private final List<Runnable> closeActions = new ArrayList<>();

  /** By scan, the segments that have selected rows, oldest first. */
  private final List<List<SegmentRows>> segmentsByScan = new ArrayList<>();

  private final long[] splitRowCounts;
  private long shardRowCount;
  private int targetRowCount = MIN_SPLIT_ROWS;
  private int endPart;
  private final RangeBatch listedRows = new RangeBatch();

  /**
   * Keys are numbered as they appear. A key is in one split only, so no split clears this array.
   */
  private int[] numberByOrdinal = new int[1];

  private int firstNumber;
  private int lastNumber;

  CachedSplits(List<ScanInput> scans, Shard shard, QueryContext context) {
    this.scans = scans;
    buckets = shard.buckets();
    memory = MemoryAccount.createForKernel(context);
    splitRowCounts = new long[scans.size()];
    try {
      for (ScanInput scan : scans) {
        segmentsByScan.add(openSegments(scan, shard));
      }
    } catch (RuntimeException | Error failure) {
      close();
      throw failure;
    }
  }

  private List<SegmentRows> openSegments(ScanInput scan, Shard shard) {
    ScanTask task = Objects.requireNonNull(scan.task());
    if (!task.shards.contains(shard)) {
      return List.of();
    }

    List<Column> columns =
        Stream.concat(
                scan.columns().stream(),
                task.getConditions().stream().flatMap(condition -> condition.getColumns().stream()))
            .distinct()
            .toList();
    task.getSplitLoader().recordColumnUse(columns);
    Split split = task.getSplitLoader().loadSplit(shard, columns);
    closeActions.add(
        () -> {
          split.close();
          split.recordFiles();
        });
    KeyOrdinals ordinals = split.getOrdinals();
    List<SegmentRows> segments = new ArrayList<>();
    for (SegmentReader segment : split.getSegments()) {
      Selection selection = split.getFilter().selectForRowBitmap(segment);
      task.recordRows(segment, selection);
      if (selection.isEmpty()) {
        segment.close();
        continue;
      }
      memory.reserve(segment.getRuns().getRowCount() / Byte.SIZE);
      long[] bitmap =
          selection.findRowBitmap() instanceof long[] rows
              ? rows
              : selection.createRowBitmap(segment);
      shardRowCount += Bitmaps.countBits(bitmap);
      segments.add(new SegmentRows(segment, bitmap, ordinals, scan.columns()));
    }
    numberByOrdinal = memory.grow(numberByOrdinal, ordinals.getLimit());
    targetRowCount =
        Math.clamp(
            (long) SPLIT_ROWS_PER_SEGMENT * segments.size(),
            targetRowCount,
            KeyedOperator.MAX_CHUNK_ROWS * 3 / 4);
    return segments.reversed();
  }

  @Override
  public int advance() {
    int partCount =
        Math.clamp(
            (long) BucketParts.COUNT * targetRowCount / Math.max(1, shardRowCount),
            1,
            BucketParts.COUNT - endPart);
    while (countNextRows(endPart + partCount) > 2L * targetRowCount && partCount > 1) {
      partCount /= 2;
    }
    endPart += partCount;
    segmentsByScan.forEach(segments -> segments.forEach(segment -> segment.advanceSplit(endPart)));
    firstNumber = ++lastNumber;
    numberByOrdinal[KeyOrdinals.NULL_ORDINAL] = firstNumber + NULL_KEY_ID;
    return BucketParts.getFirstBucket(buckets, endPart);
  }

  /**
   * Fills {@link #splitRowCounts} for a split that ends before {@code part}, and returns their sum.
   */
  private long countNextRows(int part) {
    long totalCount = 0;
    for (int scanIndex = 0; scanIndex < splitRowCounts.length; scanIndex++) {
      long rowCount = 0;
      for (SegmentRows segment : segmentsByScan.get(scanIndex)) {
        rowCount += segment.countNextRows(part);
      }
      splitRowCounts[scanIndex] = rowCount;
      totalCount += rowCount;
    }
    return totalCount;
  }

  @Override
  public long estimateRowCount(int scanIndex) {
    return splitRowCounts[scanIndex];
  }

  @Override
  public KeyedRows readRows(
      int scanIndex, @Nullable KeySet requiredKeys, MemoryAccount splitMemory) {
    KeyedRowsBuilder builder = new KeyedRowsBuilder(scans.get(scanIndex).columns(), splitMemory);

    for (SegmentRows segment : segmentsByScan.get(scanIndex)) {
      IntUnaryOperator runFilter =
          requiredKeys == null
              ? null
              : run ->
                  requiredKeys.countKey(
                      numberByOrdinal[NativeMemory.getInt(segment.runOrdinals, run)] - firstNumber);
      while (segment.listNextRows(runFilter, listedRows)) {
        List<ColumnVector> vectors = new ArrayList<>(segment.columns.size());
        for (ColumnReader column : segment.columns) {
          vectors.add(column.readValues(listedRows));
        }
        builder.addRows(new Batch(vectors, listedRows.count), assignKeyIds(segment));
      }
    }
    return builder.build();
  }

  /**
   * Returns the key id of each of {@link #listedRows}, in an array that the next call overwrites.
   */
  private int[] assignKeyIds(SegmentRows segment) {
    int[] keyIds = listedRows.groups;
    int[] runs = listedRows.runs;
    int[] numbers = numberByOrdinal;
    int last = lastNumber;
    for (int index = 0, count = listedRows.count; index < count; index++) {
      int ordinal = NativeMemory.getInt(segment.runOrdinals, runs[index]);
      int number = numbers[ordinal];
      // The mask is -1 for a key without a number, and 0 otherwise.
      int newKeyMask = (number - 1) >> 31;
      last -= newKeyMask;
      number |= last & newKeyMask;
      numbers[ordinal] = number;
      keyIds[index] = number - firstNumber;
    }
    lastNumber = last;
    return keyIds;
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
    closeActions.clear();
    memory.close();
  }
}
