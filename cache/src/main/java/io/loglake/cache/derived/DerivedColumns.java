package io.loglake.cache.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.table.Column;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The derived columns of one table. Each is a {@link Column} with a field id of its own, which is
 * valid on this node while that instance is reachable. Thread-safe.
 */
public final class DerivedColumns {
  private static final int FIRST_FIELD_ID = 1 << 30;
  private static final int MAX_COLUMN_COUNT = 512;
  private static final int MAX_HEAP_BYTES = 4 << 20;
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

  private final AtomicInteger nextFieldId = new AtomicInteger(FIRST_FIELD_ID);
  private final Cache<Derivation, Column> columnByDerivation =
      Caffeine.newBuilder()
          .maximumWeight(MAX_HEAP_BYTES)
          .<Derivation, Column>weigher(
              (derivation, _) ->
                  Math.clamp(
                      derivation.estimateHeapBytes(),
                      MAX_HEAP_BYTES / MAX_COLUMN_COUNT,
                      Integer.MAX_VALUE))
          .executor(Runnable::run)
          .expireAfterAccess(IDLE_TIMEOUT)
          .<Derivation, Column>evictionListener(
              (_, column, _) -> getState(Objects.requireNonNull(column)).isEvicted = true)
          .build();

  /** Weak keys let a running query keep using a column that has expired. */
  private final Cache<Column, DerivedColumn> stateByColumn;

  /** {@code removalListener} receives the field id of each column that is no longer reachable. */
  public DerivedColumns(IntConsumer removalListener) {
    stateByColumn =
        Caffeine.newBuilder()
            .weakKeys()
            .<Column, DerivedColumn>evictionListener(
                (_, state, _) -> removalListener.accept(Objects.requireNonNull(state).fieldId))
            .build();
  }

  public static boolean isDerived(Column column) {
    return column.fieldId() >= FIRST_FIELD_ID;
  }

  /** Returns the column of {@code derivation}, or null if it has failed on some row. */
  public @Nullable Column findColumn(Derivation derivation) {
    Column column = columnByDerivation.get(derivation, this::createColumn);
    return getState(column).hasFailed() ? null : column;
  }

  /** Returns the column with {@code fieldId}, or null if it {@link #isObsolete}. */
  public @Nullable Column findColumn(int fieldId) {
    return columnByDerivation.asMap().values().stream()
        .filter(column -> column.fieldId() == fieldId && !isObsolete(column))
        .findAny()
        .orElse(null);
  }

  /** Returns the state of a result of {@link #findColumn}. */
  public DerivedColumn getState(Column column) {
    return Objects.requireNonNull(stateByColumn.getIfPresent(column));
  }

  /**
   * Returns whether {@link #findColumn} no longer returns {@code column}. Only running queries may
   * keep such a column: it retains its derivation, which {@link #MAX_HEAP_BYTES} does not count.
   */
  public boolean isObsolete(Column column) {
    return isDerived(column) && (getState(column).hasFailed() || getState(column).isEvicted);
  }

  /** Returns the stored columns from which {@code columns} are read or computed. */
  public List<Column> listStoredColumns(List<Column> columns) {
    return columns.stream()
        .flatMap(
            column -> isDerived(column) ? getState(column).getInputs().stream() : Stream.of(column))
        .distinct()
        .toList();
  }

  /**
   * Returns the groups of two or more of {@code columns} that are parts of one input, such as keys
   * of a map.
   */
  public List<List<Column>> groupPartsOfOneInput(List<Column> columns) {
    return columns.stream()
        .filter(column -> isDerived(column) && getState(column).isPartOfInput())
        .collect(Collectors.groupingBy(column -> getState(column).getInputs()))
        .values()
        .stream()
        .filter(group -> group.size() > 1)
        .toList();
  }

  private Column createColumn(Derivation derivation) {
    int fieldId = nextFieldId.getAndIncrement();
    Column column =
        new Column(fieldId, "derived_" + (fieldId - FIRST_FIELD_ID), derivation.type(), true);
    stateByColumn.put(column, new DerivedColumn(derivation, fieldId));
    return column;
  }
}
