package io.loglake.sql.binder;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.List;
import java.util.Set;

/** Makes a comparison of a uuid with text independent of the text's letter case and hyphens. */
final class UuidOperands {
  private static final Set<String> COMPARISONS =
      Set.of(
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "is_distinct_from",
          "in",
          "nullif",
          "array_contains",
          "array_position");

  private UuidOperands() {}

  /**
   * Casts the text operands of a comparison to uuid. A text column that is compared with uuid
   * constants stays text, because drivers send uuid parameters for such columns.
   */
  static List<Expression> castTextOperands(
      TypeCoercion coercion, String function, List<Expression> operands) {
    if (!COMPARISONS.contains(function)
        || operands.stream().noneMatch(operand -> hasType(operand, DataType.UUID))) {
      return operands;
    }
    if (operands.stream()
            .noneMatch(operand -> hasType(operand, DataType.UUID) && !isConstant(operand))
        && operands.stream()
            .anyMatch(operand -> hasType(operand, DataType.VARCHAR) && !isConstant(operand))) {
      return operands;
    }
    return operands.stream()
        .map(
            operand ->
                hasType(operand, DataType.VARCHAR) && !coercion.isUntyped(operand)
                    ? coercion.castExpression(
                        operand,
                        operand.type().elementType() == null
                            ? DataType.UUID
                            : DataType.createArray(DataType.UUID))
                    : operand)
        .toList();
  }

  private static boolean hasType(Expression operand, DataType scalarType) {
    return operand.type().getScalarType().equals(scalarType);
  }

  private static boolean isConstant(Expression operand) {
    return ScalarExpressions.findColumns(List.of(operand)).isEmpty();
  }
}
