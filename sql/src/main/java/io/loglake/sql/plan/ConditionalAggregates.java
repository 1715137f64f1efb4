package io.loglake.sql.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an aggregate over {@code CASE WHEN c THEN x END} to one over {@code x} with {@code
 * FILTER (WHERE c)}, which scans answer from indexes.
 */
final class ConditionalAggregates {
  private static final Set<String> NULL_IGNORING_FUNCTIONS =
      Set.of("count", "sum", "avg", "min", "max", "approx_count_distinct");

  private final Predicate<Expression> canFail;
  private final List<AggregateFunction> calls = new ArrayList<>();

  /**
   * {@code canFail} tests an operand together with the definitions of the columns that it reads.
   */
  ConditionalAggregates(Predicate<Expression> canFail) {
    this.canFail = canFail;
  }

  /** Returns the calls that the results of {@link #rewriteCall} refer to by index. */
  List<AggregateFunction> getCalls() {
    return calls;
  }

  /** Returns an expression for the result of {@code call}. */
  Expression rewriteCall(AggregateFunction call) {
    if (!(NULL_IGNORING_FUNCTIONS.contains(call.name())
            && call.arguments().size() == 1
            && call.arguments().getFirst() instanceof Call conditional
            && conditional.function().equals("case")
            && conditional.arguments().size() == 3
            && conditional.arguments().getLast() instanceof Literal otherwise)
        || call.isVolatile()
        || (call.filter() != null && canFail.test(conditional.arguments().getFirst()))) {
      return addCall(call);
    }
    Expression condition = conditional.arguments().getFirst();
    Expression filter =
        call.filter() == null
            ? condition
            : new Call("and", List.of(call.filter(), condition), DataType.BOOLEAN);
    Expression value = conditional.arguments().get(1);
    boolean countsRows =
        call.name().equals("count")
            && !call.distinct()
            && value instanceof Literal literal
            && literal.value() != null;
    AggregateFunction filtered =
        new AggregateFunction(
            call.name(),
            countsRows ? List.of() : List.of(value),
            call.constants(),
            call.distinct(),
            filter,
            List.of(),
            call.type());
    if (otherwise.value() == null) {
      return rewriteCall(filtered);
    }
    // A NUMERIC zero with decimal places would raise the scale of the sum, and is not equal to
    // BigDecimal.ZERO.
    if (!call.name().equals("sum")
        || !Set.of(0L, 0.0, BigDecimal.ZERO).contains(otherwise.value())) {
      return addCall(call);
    }
    if (!call.distinct() && value.equals(new Literal(1L, DataType.INTEGER))) {
      Expression hasRows =
          FunctionCatalog.createCall(
              ">",
              List.of(addCall(createRowCount(call.filter())), new Literal(0L, DataType.BIGINT)));
      return Expressions.createGuardedValue(hasRows, addCall(createRowCount(filter)));
    }
    // Where the filtered sum is NULL, the result is 0 only if a row reaches ELSE.
    Expression reachesElse =
        FunctionCatalog.createCall(
            ">", List.of(addCall(createRowCount(call.filter())), addCall(createRowCount(filter))));
    Expression sum = rewriteCall(filtered);
    Expression zero =
        Expressions.createGuardedValue(
            reachesElse, FunctionCatalog.createCast(otherwise, call.type()));
    // Adding 0 changes a sum of -0.
    return new Call(
        "coalesce",
        call.type().equals(DataType.DOUBLE)
            ? List.of(FunctionCatalog.createCall("+", List.of(sum, zero)), sum, zero)
            : List.of(sum, zero),
        call.type());
  }

  /** Returns a reference to {@code call}, which it appends unless one has the same result. */
  private Expression addCall(AggregateFunction call) {
    AggregateFunction guarded = call.guardOperands(canFail);
    if (guarded.isVolatile() || !calls.contains(guarded)) {
      calls.add(guarded);
    }
    return new Expression.ColumnReference(calls.lastIndexOf(guarded), guarded.type());
  }

  private static AggregateFunction createRowCount(@Nullable Expression filter) {
    return new AggregateFunction(
        "count", List.of(), List.of(), false, filter, List.of(), DataType.BIGINT);
  }
}
