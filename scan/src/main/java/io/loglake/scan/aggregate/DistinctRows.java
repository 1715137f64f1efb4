package io.loglake.scan.aggregate;

import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.DistinctPairs;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression;
import io.loglake.scan.group.ExpressionReader;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ScanTask;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a SELECT DISTINCT whose last column has many integers: a set of pairs of that value
 * and the group of the other columns.
 */
final class DistinctRows {
  private static final int RECENT_PAIR_BITS = 13;

  /** Each slot is a value and then one more than its group. */
  private final long[] recentPairs;

  private final Grouping leadingColumns;
  private final ExpressionReader lastColumn;

  /** The group of a pair is twice the group id, plus 1 if the value is NULL. */
  private final DistinctPairs pairs;

  private int partition = -1;
  private int partitionSize;
  private int nextPair;

  private DistinctRows(ScanTask task, List<Expression> columns, MemoryAccount memory) {
    leadingColumns = new Grouping(task, columns.subList(0, columns.size() - 1), memory);
    lastColumn = new ExpressionReader(task.pipeline, columns.getLast());
    pairs = new DistinctPairs(memory);
    recentPairs = memory.grow(new long[0], 2 << RECENT_PAIR_BITS);
  }

  /** Returns null if a {@link Grouping} of all {@code columns} serves better. */
  static @Nullable DistinctRows tryCreate(
      ScanTask task, List<Expression> columns, MemoryAccount memory) {
    return !columns.isEmpty()
            && task.pipeline.findColumn(columns.getLast()) instanceof Column last
            && last.type().isLongBacked()
            && last.fieldId() != task.schema.bucketFieldId()
            && hasManyValues(task.getDictionaries().getDictionary(last))
        ? new DistinctRows(task, columns, memory)
        : null;
  }

  private static boolean hasManyValues(ValueDictionary dictionary) {
    return !dictionary.isSmall() || !dictionary.expectsCodes();
  }

  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    leadingColumns.bind(ordinals, reader);
    lastColumn.bind(reader);
  }

  /** All columns must be constant in each range of {@code batch}. */
  void addBatch(RangeBatch batch) {
    leadingColumns.findGroups(batch);
    LongVector values = (LongVector) lastColumn.readValues(batch);
    long[] integers = values.values();
    int[] groups = batch.groups;
    for (int index = 0; index < batch.count; index++) {
      int nullBit = values.isNull(index) ? 1 : 0;
      groups[index] = 2 * groups[index] + nullBit;
      integers[index] *= 1 - nullBit;
    }
    for (int index = 0, count = removeRecentPairs(groups, integers, batch.count);
        index < count;
        index++) {
      pairs.addPair(groups[index], integers[index]);
    }
  }

  /**
   * Removes the pairs that a small cache has, which is most repetitions, and returns how many are
   * left.
   */
  private int removeRecentPairs(int[] groups, long[] values, int count) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      long tag = groups[index] + 1L;
      int slot = 2 * (int) (Hashes.mix(value + (tag << 40)) >>> (Long.SIZE - RECENT_PAIR_BITS));
      long difference = (recentPairs[slot] ^ value) | (recentPairs[slot + 1] ^ tag);
      recentPairs[slot] = value;
      recentPairs[slot + 1] = tag;
      groups[keptCount] = groups[index];
      values[keptCount] = value;
      keptCount += Long.signum(difference) & 1;
    }
    return keptCount;
  }

  /** Returns the next rows, or null after the last. */
  @Nullable Batch readBatch() {
    for (; nextPair == partitionSize; nextPair = 0) {
      if (partition == DistinctPairs.PARTITION_COUNT - 1) {
        return null;
      }
      partitionSize = pairs.compactPartition(++partition);
    }
    int count = Math.min(partitionSize - nextPair, Batches.MAX_ROW_COUNT);
    int[] groups = Arrays.copyOfRange(pairs.getGroups(partition), nextPair, nextPair + count);
    boolean[] nulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = groups[index] % 2 == 1;
      groups[index] /= 2;
    }
    List<ColumnVector> columns = leadingColumns.decodeGroups(groups);
    columns.add(
        new LongVector(
            Arrays.copyOfRange(pairs.getValues(partition), nextPair, nextPair + count),
            nulls,
            count));
    nextPair += count;
    return new Batch(columns, count);
  }
}
