package io.loglake.scan.filter;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A deterministic {@link Condition} without the state of its query, as a part of an index type. */
public final class ConditionDefinition {
  private final BlockName name;
  private final List<Integer> fieldIds;

  /** No budget counts a large predicate, so the garbage collector may drop it. */
  private final Supplier<@Nullable Expression> predicate;

  private final long predicateBytes;

  ConditionDefinition(BlockName name, List<Column> columns, Expression predicate) {
    this.name = name;
    fieldIds = mapList(columns, Column::fieldId);
    long sizeBytes = ExpressionSizes.estimateHeapBytes(predicate);
    boolean isLarge = sizeBytes > BlockName.MAX_PART_BYTES;
    this.predicate = isLarge ? new SoftReference<>(predicate)::get : () -> predicate;
    predicateBytes = isLarge ? 0 : sizeBytes;
  }

  /** Returns a name that is equal for equal predicates. */
  public BlockName getName() {
    return name;
  }

  public List<Integer> getFieldIds() {
    return fieldIds;
  }

  /** Returns the heap that this takes besides its name. */
  public long getPredicateBytes() {
    return predicateBytes;
  }

  /** Returns the condition for the build of an index in the segment of {@code reader}. */
  public Condition createCondition(SegmentReader reader) {
    if (!(predicate.get() instanceof Expression expression)) {
      throw new KernelDeclinedException(
          Counter.DECLINED_MEMORY, "The predicate of the index was garbage collected");
    }
    return new Condition(
        FilterContext.getBuildContext(reader),
        mapList(fieldIds, reader::getInput),
        expression,
        false);
  }
}
