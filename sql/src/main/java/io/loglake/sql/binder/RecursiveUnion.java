package io.loglake.sql.binder;

import com.google.common.collect.AbstractIterator;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.value.ValueOrder;
import io.loglake.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a recursive query on the coordinator. Each iteration runs one plan over the rows of the
 * previous iteration.
 */
final class RecursiveUnion {
  private static final long ROW_OVERHEAD_BYTES = 64;

  private final Supplier<SubplanRunner> runner;
  private final List<DataType> types;
  private final boolean isDistinct;

  /** Not null while an iteration runs. */
  private @Nullable List<List<@Nullable Object>> workingRows;

  RecursiveUnion(Supplier<SubplanRunner> runner, List<DataType> types, boolean isDistinct) {
    this.runner = runner;
    this.types = types;
    this.isDistinct = isDistinct;
  }

  Iterator<List<@Nullable Object>> iterateWorkingRows() {
    return Objects.requireNonNull(workingRows).iterator();
  }

  /** Runs an iteration only when its rows are needed, so that LIMIT ends an unbounded recursion. */
  Iterator<List<@Nullable Object>> iterateRows(QueryPlan anchorPlan, QueryPlan stepPlan) {
    Set<List<@Nullable Object>> distinctRows = new TreeSet<>(ValueOrder::compareBoxed);
    return new AbstractIterator<>() {
      private List<List<@Nullable Object>> rows = runIteration(anchorPlan, List.of(), distinctRows);
      private int index;

      @Override
      protected @Nullable List<@Nullable Object> computeNext() {
        if (index > 0 && index == rows.size()) {
          rows = runIteration(stepPlan, rows, distinctRows);
          index = 0;
        }
        return rows.isEmpty() ? endOfData() : rows.get(index++);
      }
    };
  }

  private List<List<@Nullable Object>> runIteration(
      QueryPlan plan,
      List<List<@Nullable Object>> previousRows,
      Set<List<@Nullable Object>> distinctRows) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    workingRows = previousRows;
    try (BatchStream batches = runner.get().openPlan(plan)) {
      for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
        for (List<@Nullable Object> row : Vectors.toRows(types, batch)) {
          if (!isDistinct || distinctRows.add(row)) {
            runner.get().reserveMemory(ROW_OVERHEAD_BYTES + ObjectVector.estimateBytes(row));
            rows.add(row);
          }
        }
      }
    } finally {
      workingRows = null;
    }
    return rows;
  }
}
