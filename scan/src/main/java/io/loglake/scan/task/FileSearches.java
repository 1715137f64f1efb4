package io.loglake.scan.task;

import com.google.common.collect.Iterables;
import io.loglake.cache.derived.DerivedColumns;
import io.loglake.cache.shard.ValueSegments;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.engine.plan.Expressions;
import io.loglake.format.ValueSearch;
import io.loglake.scan.filter.Condition;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the conditions of a scan for which the secondary indexes of uncached files may find the
 * rows.
 */
public final class FileSearches {
  private static final int MAX_VALUE_COUNT = 1000;

  private FileSearches() {}

  /** Returns those with the fewest values first, and {@code partition_by} columns last. */
  static List<Condition> selectConditions(TableSchema schema, List<Condition> conditions) {
    return conditions.stream()
        .filter(FileSearches::isSearchable)
        .sorted(
            Comparator.<Condition, Boolean>comparing(
                    condition -> isOnPartitionColumn(schema, condition))
                .thenComparingInt(
                    condition -> Objects.requireNonNull(condition.getValues()).size()))
        .toList();
  }

  /**
   * A cached id column locates its few rows, but the rows of a partition value are in most pages.
   */
  static ValueSegments.Request createRequest(
      TableSchema schema, Condition condition, List<Column> expectedColumns) {
    List<Column> requiredColumns =
        isOnPartitionColumn(schema, condition) ? expectedColumns : List.of();
    return new ValueSegments.Request(
        condition.getColumns().getFirst(),
        Objects.requireNonNull(condition.getValues()),
        requiredColumns,
        reader -> condition.isInCache(reader) && Iterables.all(requiredColumns, reader::isCached));
  }

  /** Returns the columns that the expressions of {@code pipeline} refer to. */
  public static List<Column> listReferencedColumns(ScanPipeline pipeline) {
    return Stream.concat(pipeline.conjuncts().stream(), pipeline.outputs().stream())
        .flatMapToInt(expression -> Expressions.findColumns(expression).stream())
        .distinct()
        .mapToObj(pipeline.scan().columns()::get)
        .toList();
  }

  private static boolean isOnPartitionColumn(TableSchema schema, Condition condition) {
    return schema.partitionFieldIds().contains(condition.getColumns().getFirst().fieldId());
  }

  private static boolean isSearchable(Condition condition) {
    Set<@Nullable Object> values = condition.getValues();
    return values != null && isSearchable(condition.getColumns().getFirst(), values);
  }

  /** Returns whether a {@link ValueSearch} can look for {@code values} in {@code column}. */
  public static boolean isSearchable(Column column, Set<@Nullable Object> values) {
    if (values.isEmpty() || values.size() > MAX_VALUE_COUNT) {
      return false;
    }
    Class<?> boxedClass = column.type().isLongBacked() ? Long.class : String.class;
    return !DerivedColumns.isDerived(column)
        && ValueSearch.isSearchable(column.type())
        && values.stream().allMatch(value -> value == null || boxedClass.isInstance(value));
  }
}
