package io.loglake.core.table;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A hash index over batches of {@link RowIds}, with the time range of each bucket. Immutable. */
public final class RowIdSet {
  private final List<Batch> batches;
  private final long rowCount;

  /**
   * Linear probing. A slot is 0, or has 1 + a batch index in its upper half and a row in its lower.
   */
  private final long[] slots;

  private final NavigableMap<Integer, TimeRange> timesByBucket;

  public RowIdSet(List<Batch> batches) {
    this.batches = List.copyOf(batches);
    rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
    slots = new long[Math.toIntExact(rowCount * 3 / 2 + 1)];
    Map<Integer, TimeRange> times = new HashMap<>();
    for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      Batch ids = batches.get(batchIndex);
      for (int row = 0; row < ids.rowCount(); row++) {
        slots[findSlot(ids, row)] = (batchIndex + 1L) << Integer.SIZE | row;
        long time = getValue(ids, RowIds.TIME_INDEX, row);
        times.merge(
            (int) getValue(ids, RowIds.BUCKET_INDEX, row),
            new TimeRange(time, time),
            RowIdSet::uniteTimes);
      }
    }
    timesByBucket = new TreeMap<>(times);
  }

  /** Counts an id once for each row that was selected with it. */
  public long getRowCount() {
    return rowCount;
  }

  /** The set must not be empty. */
  public BucketRange getBuckets() {
    return new BucketRange(timesByBucket.firstKey(), timesByBucket.lastKey() + 1);
  }

  /** The set must not be empty. */
  public TimeRange getTimes() {
    return timesByBucket.values().stream().reduce(RowIdSet::uniteTimes).orElseThrow();
  }

  public long countDistinctIds() {
    return Arrays.stream(slots).filter(slot -> slot != 0).count();
  }

  /** Returns a number that no other id of this set has, or -1 if the set lacks the id. */
  public int findIndex(Batch ids, int row) {
    int index = findSlot(ids, row);
    return slots[index] == 0 ? -1 : index;
  }

  /** Returns the rows of {@code ids} that this set lacks. */
  public Batch filterAbsentIds(Batch ids) {
    int[] rows =
        IntStream.range(0, ids.rowCount()).filter(row -> findIndex(ids, row) < 0).toArray();
    return ids.gather(rows, rows.length);
  }

  /**
   * Returns the ascending bucket ranges in which {@code file} may have rows of this set, with their
   * times.
   */
  public Map<BucketRange, TimeRange> findCandidateRanges(DataFile file) {
    LinkedHashMap<BucketRange, TimeRange> ranges = new LinkedHashMap<>();
    timesByBucket
        .subMap(file.buckets().start(), file.buckets().end())
        .forEach(
            (bucket, times) -> {
              if (!times.overlaps(file.times())) {
                return;
              }
              Map.Entry<BucketRange, TimeRange> last = ranges.lastEntry();
              if (last != null && last.getKey().end() == bucket) {
                ranges.pollLastEntry();
                ranges.put(
                    new BucketRange(last.getKey().start(), bucket + 1),
                    uniteTimes(last.getValue(), times));
              } else {
                ranges.put(new BucketRange(bucket, bucket + 1), times);
              }
            });
    return ranges;
  }

  /** Returns the index of the slot that has the id, or of the empty one where it belongs. */
  private int findSlot(Batch ids, int row) {
    long hash = 0;
    for (int column = 0; column < ids.columns().size(); column++) {
      hash =
          Long.rotateLeft((hash + getValue(ids, column, row)) * 0x9E3779B97F4A7C15L, Integer.SIZE);
    }
    int index = Math.floorMod(hash, slots.length);
    while (slots[index] != 0 && !hasId(slots[index], ids, row)) {
      index = (index + 1) % slots.length;
    }
    return index;
  }

  private boolean hasId(long slot, Batch ids, int row) {
    Batch stored = batches.get((int) (slot >>> Integer.SIZE) - 1);
    for (int column = 0; column < ids.columns().size(); column++) {
      if (getValue(stored, column, (int) slot) != getValue(ids, column, row)) {
        return false;
      }
    }
    return true;
  }

  private static long getValue(Batch ids, int column, int row) {
    return ((LongVector) ids.getColumn(column)).values()[row];
  }

  private static TimeRange uniteTimes(TimeRange left, TimeRange right) {
    return new TimeRange(
        Math.min(left.minMillis(), right.minMillis()),
        Math.max(left.maxMillis(), right.maxMillis()));
  }
}
