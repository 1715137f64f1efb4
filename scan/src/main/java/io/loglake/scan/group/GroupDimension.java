package io.loglake.scan.group;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;

/** One GROUP BY expression. It gives each of its values an id, a non-negative int. */
abstract sealed class GroupDimension
    permits CodeDimension, ColumnDimension, KeyDimension, TimeBinDimension, ValueDimension {
  /** The result of {@link #getIdLimit} if some ids below the largest have no value. */
  static final int NOT_DENSE = -1;

  final ExpressionReader expression;
  final MemoryAccount memory;
  private int[] buffer = new int[0];

  GroupDimension(ExpressionReader expression, MemoryAccount memory) {
    this.expression = expression;
    this.memory = memory;
  }

  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    expression.bind(reader);
  }

  /**
   * Sets the mark of each of {@code runs[0..count)} whose rows may differ to {@link
   * Grouping#MIXED}.
   */
  void markMixedRuns(int[] runs, int count, int[] marks) {
    expression.markMixedRuns(runs, count, marks);
  }

  boolean hasConstantRuns() {
    return expression.hasConstantRuns();
  }

  boolean hasMixedRuns() {
    return expression.hasMixedRuns();
  }

  /**
   * Returns the number of values so far if they are numbered as they appear, or {@link #NOT_DENSE}.
   */
  abstract int getIdLimit();

  /** Writes the id of each range to {@code target}. */
  abstract void findIds(RangeBatch batch, int[] target);

  /** May overwrite {@code valueIds}. */
  abstract ColumnVector decodeIds(int[] valueIds);

  /** Returns working memory for {@code count} ranges. */
  final int[] getBuffer(int count) {
    buffer = memory.grow(buffer, (long) count + RowLister.PADDING);
    return buffer;
  }
}
