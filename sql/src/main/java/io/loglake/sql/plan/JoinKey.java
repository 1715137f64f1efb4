package io.loglake.sql.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.Interval;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An equality between an expression over a join's left input and one over its right input. */
record JoinKey(Expression left, Expression right, boolean isNullSafe) {
  /** Returns null if {@code conjunct} is no such equality. */
  static @Nullable JoinKey findKey(Expression conjunct, BitSet leftIds, BitSet rightIds) {
    boolean isEquality = ScalarExpressions.isCall(conjunct, "=");
    List<Expression> operands =
        isEquality ? ((Call) conjunct).arguments() : Predicates.findNullSafeOperands(conjunct);
    if (operands.isEmpty()
        || ScalarExpressions.isVolatile(conjunct)
        || !isEquality && findPlaceholder(operands.getFirst().type()) == null) {
      return null;
    }
    for (int side = 0; side < 2; side++) {
      Expression left = operands.get(side);
      Expression right = operands.get(1 - side);
      if (ScalarExpressions.readsOnly(left, leftIds)
          && ScalarExpressions.readsAny(left, leftIds)
          && ScalarExpressions.readsOnly(right, rightIds)
          && ScalarExpressions.readsAny(right, rightIds)) {
        return new JoinKey(left, right, !isEquality);
      }
    }
    return null;
  }

  /**
   * Returns the key columns for one of the two operands. A join never matches NULL, so a null-safe
   * key becomes two columns without NULL.
   */
  List<Expression> listKeyColumns(Expression operand) {
    return isNullSafe
        ? List.of(
            Predicates.createIsNull(operand),
            new Call(
                "coalesce",
                List.of(operand, new Literal(findPlaceholder(operand.type()), operand.type())),
                operand.type()))
        : List.of(operand);
  }

  private static @Nullable Object findPlaceholder(DataType type) {
    return switch (type.kind()) {
      case DOUBLE -> 0.0;
      case NUMERIC -> BigDecimal.ZERO;
      case INTERVAL -> Interval.ZERO;
      case VARCHAR -> "";
      case ARRAY -> List.of();
      default -> type.isLongBacked() ? 0L : null;
    };
  }
}
