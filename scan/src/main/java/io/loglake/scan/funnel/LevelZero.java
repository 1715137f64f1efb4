package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;

import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What an {@link OuterAggregate} needs of the units of level 0. */
enum LevelZero {
  /** Their number in each group. */
  COUNTS,
  /**
   * Only their groups, which appear in the result. More units of level 0 in them would change
   * nothing.
   */
  GROUPS,
  NOTHING;

  /** {@code levelColumn} is in the funnel's output, and has values up to {@code stepCount}. */
  static LevelZero analyzeAggregate(OuterAggregate aggregate, int levelColumn, int stepCount) {
    if (aggregate.conjuncts().stream()
        .flatMap(predicate -> Expressions.splitConjuncts(predicate).stream())
        .anyMatch(conjunct -> rejectsLevel(conjunct, levelColumn, 0))) {
      return NOTHING;
    }
    boolean groupsDependOnLevel =
        Stream.concat(
                aggregate.conjuncts().stream(),
                aggregate.outer().groupColumns().stream().map(aggregate.outputs()::get))
            .anyMatch(expression -> Expressions.findColumns(expression).get(levelColumn));
    return !groupsDependOnLevel
            && allMatch(
                aggregate.outer().calls(),
                call -> ignoresLevelZero(call, aggregate.outputs(), levelColumn, stepCount))
        ? GROUPS
        : COUNTS;
  }

  private static boolean ignoresLevelZero(
      AggregateCall call, List<Expression> inputs, int levelColumn, int stepCount) {
    if (call.filterColumn() >= 0) {
      return rejectsLevel(inputs.get(call.filterColumn()), levelColumn, 0);
    }
    if (call.arguments().size() != 1
        || call.distinct()
        || !Set.of("count", "sum").contains(call.function())) {
      return false;
    }
    Expression argument = inputs.get(call.arguments().getFirst());
    // Adding 0 changes a sum only if it has no other value.
    return substituteLevel(argument, levelColumn, 0) instanceof Literal atZero
        && (atZero.value() == null
            || (call.function().equals("sum")
                && atZero.value().equals(0L)
                && IntStream.rangeClosed(1, stepCount)
                    .allMatch(
                        level ->
                            substituteLevel(argument, levelColumn, level) instanceof Literal literal
                                && literal.value() != null)));
  }

  static boolean rejectsLevel(Expression predicate, int levelColumn, int level) {
    return substituteLevel(predicate, levelColumn, level) instanceof Literal literal
        && !Objects.equals(literal.value(), 1L);
  }

  static Expression substituteLevel(Expression expression, int levelColumn, long level) {
    return ExpressionCompiler.foldConstants(
        Expressions.replaceColumns(
            expression,
            column -> column.index() == levelColumn ? new Literal(level, column.type()) : column));
  }
}
