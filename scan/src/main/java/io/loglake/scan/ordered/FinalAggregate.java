package io.loglake.scan.ordered;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * An aggregation of the rows of all keys. Each {@code count(DISTINCT key)} becomes the count of a
 * mark column, which is NULL except in one row of each key and group, so it needs no set of keys.
 */
final class FinalAggregate {
  /**
   * The aggregation over an input of the original columns, and two more for each such call: the
   * mark, and the key of the rows that the generic engine computes instead, which have no marks.
   */
  final PlanNode.Aggregate plan;

  /** Adds the two counts of each such call. */
  final PlanNode result;

  private final KeyColumns keys;
  private final List<DataType> inputTypes;
  private final List<AggregateCall> keyCounts = new ArrayList<>();

  /** {@code keys} describes the input of {@code node}. */
  FinalAggregate(PlanNode.Aggregate node, KeyColumns keys) {
    this.keys = keys;
    inputTypes = node.input().getOutputTypes();
    List<DataType> types = new ArrayList<>(inputTypes);
    List<AggregateCall> calls = new ArrayList<>();
    List<AggregateCall> fallbackCalls = new ArrayList<>();
    List<Expression> outputs = new ArrayList<>(Expressions.createReferences(node.getOutputTypes()));
    for (AggregateCall call : node.calls()) {
      if (keys.isDistinctCount(call)) {
        int output = node.groupColumns().size() + calls.size();
        outputs.set(
            output,
            new Call(
                "+",
                List.of(
                    outputs.get(output),
                    new ColumnReference(outputs.size() + keyCounts.size(), call.type())),
                call.type()));
        keyCounts.add(call);
        calls.add(createCount(types.size(), false));
        types.add(DataType.BOOLEAN);
        fallbackCalls.add(createCount(types.size(), true));
        types.add(inputTypes.get(call.arguments().getFirst()));
      } else {
        calls.add(call);
      }
    }
    calls.addAll(fallbackCalls);
    plan = new PlanNode.Aggregate(new PlanNode.Input(0, types), node.groupColumns(), calls);
    result = new PlanNode.Project(plan, outputs);
  }

  private static AggregateCall createCount(int column, boolean isDistinct) {
    return new AggregateCall(
        "count", List.of(column), List.of(), isDistinct, -1, List.of(), DataType.BIGINT);
  }

  /** Extends the original {@code input} to that of {@link #plan}, with keys and without marks. */
  PlanNode appendKeys(PlanNode input) {
    List<Expression> columns = new ArrayList<>(Expressions.createReferences(inputTypes));
    for (AggregateCall call : keyCounts) {
      Expression key = columns.get(call.arguments().getFirst());
      columns.add(new Literal(null, DataType.BOOLEAN));
      columns.add(
          call.filterColumn() < 0
              ? key
              : Expressions.createGuardedValue(columns.get(call.filterColumn()), key));
    }
    return new PlanNode.Project(input, columns);
  }

  /** Returns the columns that the input of {@link #appendMarks} must have. */
  BitSet findInputColumns() {
    BitSet columns = CallInput.findColumns(keyCounts);
    keys.exact().forEach(columns::clear);
    keyCounts.stream()
        .map(AggregateCall::filterColumn)
        .filter(column -> column >= 0)
        .forEach(columns::set);
    columns.or(CallInput.findColumns(plan.calls()).get(0, inputTypes.size()));
    plan.groupColumns().forEach(columns::set);
    return columns;
  }

  /** Extends the original {@code input} to that of {@link #plan}, with marks and without keys. */
  KeyedOperator appendMarks(KeyedOperator input) {
    return keyCounts.isEmpty()
        ? input
        : new KeyedOperator.Unary(input) {
          private final Evaluator nullKeys =
              ExpressionCompiler.compile(
                  new Literal(null, plan.input().getOutputTypes().getLast()));

          @Override
          KeyedRows transformRows(KeyedRows rows, MemoryAccount memory) {
            RowGroups groups = RowGroups.create(rows, plan.groupColumns(), inputTypes, memory);
            List<ColumnVector> marks = new ArrayList<>();
            for (AggregateCall call : keyCounts) {
              marks.add(markRows(call, rows, groups, memory));
              memory.reserve((Long.BYTES + 1L) * rows.getRowCount());
              marks.add(nullKeys.evaluate(rows.batch()));
            }
            return new KeyedRows(Batches.appendColumns(rows.batch(), marks), rows.keyIds());
          }
        };
  }

  private ColumnVector markRows(
      AggregateCall call, KeyedRows rows, RowGroups groups, MemoryAccount memory) {
    int argument = call.arguments().getFirst();
    boolean[] nullKeys =
        keys.exact().contains(argument) ? null : Batches.getNulls(rows.batch().getColumn(argument));
    LongVector filter =
        call.filterColumn() < 0 ? null : (LongVector) rows.batch().getColumn(call.filterColumn());
    boolean[] nulls = memory.grow(new boolean[0], rows.getRowCount());
    boolean[] isMarked = memory.grow(new boolean[0], groups.count());
    int[] ids = groups.ids();
    for (int row = 0; row < nulls.length; row++) {
      boolean isCounted = rows.keyIds()[row] != KeyedSplit.NULL_KEY_ID;
      if (nullKeys != null) {
        isCounted &= !nullKeys[row];
      }
      if (filter != null) {
        isCounted &= filter.values()[row] != 0 && !filter.isNull(row);
      }
      nulls[row] = isMarked[ids[row]];
      nulls[row] |= !isCounted;
      isMarked[ids[row]] |= isCounted;
    }
    return new LongVector(memory.grow(new long[0], nulls.length), nulls, nulls.length);
  }
}
