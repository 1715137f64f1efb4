package io.loglake.format;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts rows into the table's total order: one radix pass distributes them by bucket, and a natural
 * merge sort orders each bucket. A bucket has either few rows or long ascending runs.
 */
public final class RowSorter {
  private static final int MIN_RUN_LENGTH = 16;

  /** An entry is the key prefix, the time and the row position. */
  private static final int STRIDE = 3;

  private final SortKeys keys;
  private final boolean isKeyPrefixExact;
  private final long[] entries;
  private long[] buffer = new long[0];
  private int[] runEnds = new int[16];

  private RowSorter(SortKeys keys) {
    this.keys = keys;
    isKeyPrefixExact = keys.isKeyPrefixExact();
    entries = new long[Math.multiplyExact(STRIDE, keys.size())];
  }

  /**
   * Returns the row positions in sort order. Positions count through all {@code batches}, which
   * have all columns of {@code schema}.
   */
  public static int[] sortRows(TableSchema schema, List<Batch> batches) {
    return batches.isEmpty() ? new int[0] : new RowSorter(new SortKeys(schema, batches)).sort();
  }

  private int[] sort() {
    int rowCount = keys.size();
    int[] positions = new int[rowCount];
    int[] bucketEnds = new int[Buckets.BUCKET_COUNT + 1];
    for (int row = 0; row < rowCount; row++) {
      positions[row] = keys.computeBucket(row);
      bucketEnds[positions[row] + 1] += STRIDE;
    }
    for (int bucket = 1; bucket < Buckets.BUCKET_COUNT; bucket++) {
      bucketEnds[bucket] += bucketEnds[bucket - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      int entry = bucketEnds[positions[row]];
      bucketEnds[positions[row]] = entry + STRIDE;
      entries[entry] = keys.getKeyPrefix(row);
      entries[entry + 1] = keys.getTime(row);
      entries[entry + 2] = row;
    }
    for (int bucket = 0, start = 0; bucket < Buckets.BUCKET_COUNT; start = bucketEnds[bucket++]) {
      if (bucketEnds[bucket] - start > STRIDE) {
        sortBucket(start, bucketEnds[bucket]);
      }
    }
    for (int row = 0; row < rowCount; row++) {
      positions[row] = (int) entries[STRIDE * row + 2];
    }
    return positions;
  }

  private void sortBucket(int start, int end) {
    int runCount = 0;
    for (int runStart = start; runStart < end; runStart = runEnds[runCount++]) {
      if (runCount == runEnds.length) {
        runEnds = Arrays.copyOf(runEnds, 2 * runCount);
      }
      runEnds[runCount] = extendRun(runStart, end);
    }
    for (; runCount > 1; runCount = (runCount + 1) / 2) {
      for (int run = 0; run < runCount; run += 2) {
        int mergedEnd = runEnds[Math.min(run + 1, runCount - 1)];
        mergeRuns(run == 0 ? start : runEnds[run / 2 - 1], runEnds[run], mergedEnd);
        runEnds[run / 2] = mergedEnd;
      }
    }
  }

  /**
   * Returns the end of the ascending run at {@code start}, after lengthening a short one by
   * insertion.
   */
  private int extendRun(int start, int end) {
    int next = start + STRIDE;
    for (; next < end; next += STRIDE) {
      long key = entries[next];
      long time = entries[next + 1];
      long row = entries[next + 2];
      if (!isBefore(key, time, row, entries, next - STRIDE)) {
        continue;
      }
      if (next - start >= STRIDE * MIN_RUN_LENGTH) {
        break;
      }
      int target = next;
      do {
        copyEntry(entries, target - STRIDE, target);
        target -= STRIDE;
      } while (target > start && isBefore(key, time, row, entries, target - STRIDE));
      entries[target] = key;
      entries[target + 1] = time;
      entries[target + 2] = row;
    }
    return next;
  }

  private void mergeRuns(int start, int middle, int end) {
    if (middle == end) {
      return;
    }
    while (start < middle
        && !isBefore(entries[middle], entries[middle + 1], entries[middle + 2], entries, start)) {
      start += STRIDE;
    }
    int leftEnd = middle - start;
    if (buffer.length < leftEnd) {
      buffer = new long[Math.max(leftEnd, 2 * buffer.length)];
    }
    System.arraycopy(entries, start, buffer, 0, leftEnd);
    int left = 0;
    int right = middle;
    int target = start;
    for (; left < leftEnd && right < end; target += STRIDE) {
      if (isBefore(entries[right], entries[right + 1], entries[right + 2], buffer, left)) {
        copyEntry(entries, right, target);
        right += STRIDE;
      } else {
        copyEntry(buffer, left, target);
        left += STRIDE;
      }
    }
    System.arraycopy(buffer, left, entries, target, leftEnd - left);
  }

  private void copyEntry(long[] source, int entry, int target) {
    entries[target] = source[entry];
    entries[target + 1] = source[entry + 1];
    entries[target + 2] = source[entry + 2];
  }

  private boolean isBefore(long key, long time, long row, long[] others, int entry) {
    if (key != others[entry]) {
      return key < others[entry];
    }
    if (isKeyPrefixExact && time != others[entry + 1]) {
      return time < others[entry + 1];
    }
    return keys.compareWithinBucket((int) row, keys, (int) others[entry + 2]) < 0;
  }
}
