package io.loglake.scan.filter;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the predicates that only compare one column with literals. */
public final class Comparisons {
  private static final Set<String> CONNECTIVES = Set.of("and", "or", "not", "is_true", "is_false");
  private static final Set<String> EQUALITY_TESTS =
      Set.of("=", "<>", "in", "is_distinct_from", "is_null", "is_not_null");
  private static final Set<String> ORDER_TESTS = Set.of("<", "<=", ">", ">=");

  private Comparisons() {}

  /**
   * Returns the boxed values, with null for NULL, for which {@code predicate} is true, if it only
   * compares the column {@code columnIndex} with literals for equality; otherwise null.
   */
  public static @Nullable Set<@Nullable Object> extractValues(
      Expression predicate, int columnIndex) {
    if (!(predicate instanceof Call call)) {
      return null;
    }
    List<Expression> arguments = call.arguments();
    Set<@Nullable Object> values = new HashSet<>();
    if (call.function().equals("or")) {
      for (Expression argument : arguments) {
        Set<@Nullable Object> alternatives = extractValues(argument, columnIndex);
        if (alternatives == null) {
          return null;
        }
        values.addAll(alternatives);
      }
      return values;
    }
    if (!Set.of("=", "in", "is_null").contains(call.function())
        || !isColumn(arguments.getFirst(), columnIndex)) {
      return null;
    }
    if (call.function().equals("is_null")) {
      values.add(null);
    }
    for (Expression candidate : arguments.subList(1, arguments.size())) {
      if (!(candidate instanceof Literal literal)) {
        return null;
      }
      if (literal.value() != null) {
        values.add(literal.value());
      }
    }
    return values;
  }

  /**
   * Returns the literals other than NULL of a predicate that consists of comparisons between column
   * 0 and literals, or else null. Such a predicate has one result for all values between two
   * adjacent literals, and without {@code allowsOrder} for all other values.
   */
  static @Nullable Set<@Nullable Object> findLiterals(Expression predicate, boolean allowsOrder) {
    Set<@Nullable Object> literals = new HashSet<>();
    boolean isComparison = collectLiterals(predicate, allowsOrder, literals);
    literals.remove(null);
    return isComparison ? literals : null;
  }

  /** Joins the {@code conjuncts} that bound one column, so that a range takes one scan. */
  public static List<Expression> mergeBounds(List<Expression> conjuncts) {
    List<Expression> merged = new ArrayList<>();
    Map<Expression, Integer> positionByColumn = new HashMap<>();
    for (Expression conjunct : conjuncts) {
      Integer position =
          conjunct instanceof Call call
                  && ORDER_TESTS.contains(call.function())
                  && removeWideningCasts(call.arguments().getFirst())
                      instanceof ColumnReference column
                  && call.arguments().getLast() instanceof Literal
              ? positionByColumn.putIfAbsent(column, merged.size())
              : null;
      if (position == null) {
        merged.add(conjunct);
      } else {
        merged.set(
            position,
            new Call(
                "and",
                Stream.concat(
                        Expressions.splitConjuncts(merged.get(position)).stream(),
                        Stream.of(conjunct))
                    .toList(),
                DataType.BOOLEAN));
      }
    }
    return merged;
  }

  /** Returns whether {@code predicate} is {@code IS NOT NULL} of column 0. */
  static boolean isNotNullTest(Expression predicate) {
    return predicate instanceof Call call
        && ((call.function().equals("is_not_null") && isColumn(call.arguments().getFirst(), 0))
            || (call.function().equals("not")
                && call.arguments().getFirst() instanceof Call negated
                && negated.function().equals("is_null")
                && isColumn(negated.arguments().getFirst(), 0)));
  }

  /**
   * Returns the numbers, or for {@code DOUBLE} their bits, that pass a predicate with the given
   * result of {@link #findLiterals}. The engine evaluates one number of each interval, so its
   * semantics are not repeated here.
   */
  static IntegerSet findNumbers(
      DataType type, Set<@Nullable Object> literals, Evaluator predicate) {
    boolean isDouble = type.kind() == TypeKind.DOUBLE;
    // Between the zeros and the infinities, doubles are monotonic in their bits.
    LongStream points =
        isDouble
            ? Stream.concat(
                    literals.stream(),
                    Stream.of(0.0, -0.0, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY))
                .map(Double.class::cast)
                .mapToLong(Double::doubleToRawLongBits)
            : literals.stream().mapToLong(Long.class::cast);
    long[] starts = IntegerSet.listIntervalStarts(Long.MIN_VALUE, points);
    VectorBuilder samples = new VectorBuilder(type);
    for (long start : starts) {
      if (isDouble) {
        samples.appendDouble(Double.longBitsToDouble(start));
      } else {
        samples.appendLong(start);
      }
    }
    samples.appendNull();
    BitSet matches = selectPositions(predicate, samples.build());
    return IntegerSet.uniteIntervals(starts, matches::get, matches.get(starts.length));
  }

  /** Returns the positions of {@code values} that pass a {@code predicate} on one column. */
  static BitSet selectPositions(Evaluator predicate, ColumnVector values) {
    int[] positions = new int[values.size()];
    BitSet matches = new BitSet();
    Arrays.stream(
            positions,
            0,
            predicate.selectRows(new Batch(List.of(values), values.size()), positions))
        .forEach(matches::set);
    return matches;
  }

  /** Replaces each cast of a column that keeps its integers by a reference of the wider type. */
  static Expression removeWideningCasts(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> arguments =
        call.arguments().stream().map(Comparisons::removeWideningCasts).toList();
    return isWideningCast(call) && arguments.getFirst() instanceof ColumnReference column
        ? new ColumnReference(column.index(), call.type())
        : new Call(call.function(), arguments, call.type());
  }

  private static boolean collectLiterals(
      Expression predicate, boolean allowsOrder, Set<@Nullable Object> literals) {
    if (!(predicate instanceof Call call)) {
      return false;
    }
    if (CONNECTIVES.contains(call.function())) {
      return call.arguments().stream()
          .allMatch(argument -> collectLiterals(argument, allowsOrder, literals));
    }
    for (Expression argument : call.arguments()) {
      if (argument instanceof Literal literal) {
        literals.add(literal.value());
      } else if (!isColumn(argument, 0)) {
        return false;
      }
    }
    return EQUALITY_TESTS.contains(call.function())
        || (allowsOrder && ORDER_TESTS.contains(call.function()));
  }

  /** Returns whether {@code expression} is the column, possibly cast to a wider type. */
  private static boolean isColumn(Expression expression, int columnIndex) {
    return expression instanceof Call call && isWideningCast(call)
        ? isColumn(call.arguments().getFirst(), columnIndex)
        : expression instanceof ColumnReference column && column.index() == columnIndex;
  }

  private static boolean isWideningCast(Call call) {
    if (!call.function().equals("cast")) {
      return false;
    }
    DataType source = call.arguments().getFirst().type();
    DataType target = call.type();
    return source.kind() == TypeKind.DECIMAL
        ? target.kind() == TypeKind.DECIMAL
            && target.scale() == source.scale()
            && target.precision() >= source.precision()
        : source.equals(DataType.INTEGER) && target.equals(DataType.BIGINT);
  }
}
