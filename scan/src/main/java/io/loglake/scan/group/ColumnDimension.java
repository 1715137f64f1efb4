package io.loglake.scan.group;

import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.List;

/** An expression of one column. Its cache key is the column's stored integer. */
final class ColumnDimension extends GroupDimension {
  /** Without codes, only values up to this distance from the segment's minimum are cached. */
  private static final int MAX_CACHED_OFFSET = 1 << 18;

  /**
   * An array for all codes of a larger dictionary would cost most queries more than hashing.
   * Frequent values have low codes.
   */
  private static final int MAX_CACHED_CODE = 1 << 20;

  private final RangeBatch missedRanges = new RangeBatch();
  private final IdCache cache;
  private final HashedValues values;

  /** What the cached stored integers refer to: codes, or else a base value. */
  private boolean isCoded;

  private long base;

  ColumnDimension(ExpressionReader expression, MemoryAccount memory) {
    super(expression, memory);
    cache = new IdCache(memory);
    values = new HashedValues(List.of(expression.getType()), memory);
  }

  @Override
  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    super.bind(ordinals, reader);
    if (expression.getFirstInput().getFixedColumn() instanceof FixedColumn fixed
        && (isCoded != fixed.isCoded() || base != fixed.getBase())) {
      cache.clear();
      isCoded = fixed.isCoded();
      base = fixed.getBase();
    }
  }

  @Override
  int getIdLimit() {
    return values.getCount();
  }

  @Override
  void findIds(RangeBatch batch, int[] target) {
    ColumnReader input = expression.getFirstInput();
    if (!input.hasStoredInts()) {
      System.arraycopy(insertValues(batch), 0, target, 0, batch.count);
      return;
    }
    int[] stored = getBuffer(batch.count);
    input.readStored(batch, stored);
    cache.findIds(
        stored,
        batch.count,
        isCoded ? MAX_CACHED_CODE : MAX_CACHED_OFFSET,
        target,
        (indexes, count) -> {
          missedRanges.selectRanges(batch, indexes, count);
          return insertValues(missedRanges);
        });
  }

  private int[] insertValues(RangeBatch batch) {
    return values.insertRows(List.of(expression.readValues(batch)), batch.count);
  }

  @Override
  ColumnVector decodeIds(int[] valueIds) {
    return values.getRows(valueIds).getFirst();
  }
}
