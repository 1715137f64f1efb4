package io.loglake.engine.expression;

import io.loglake.core.type.DataType;
import io.loglake.engine.function.Casts;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Rewrites one resolved call to the canonical form that pruning and the scan kernels match. */
public final class CallSimplifier {
  private static final Map<String, String> MIRRORED_COMPARISONS =
      Map.of(
          "=",
          "=",
          "<>",
          "<>",
          "<",
          ">",
          "<=",
          ">=",
          ">",
          "<",
          ">=",
          "<=",
          "is_distinct_from",
          "is_distinct_from");

  private CallSimplifier() {}

  /**
   * Folds a constant call, and gives a comparison its literal on the right, in the type of its
   * column. The arguments of {@code call} are already simplified. The result has the same type.
   */
  public static Expression simplifyCall(Call call) {
    String function = call.function();
    List<Expression> arguments = call.arguments();
    String mirrored = MIRRORED_COMPARISONS.get(function);
    if (mirrored != null
        && arguments.getFirst() instanceof Literal
        && !(arguments.getLast() instanceof Literal)) {
      function = mirrored;
      arguments = arguments.reversed();
    }
    if (mirrored != null || function.equals("in")) {
      arguments = removeComparisonCasts(arguments);
    }
    return ExpressionCompiler.foldCall(
        TemporalRewrites.rewriteCall(new Call(function, arguments, call.type())));
  }

  /** Compares a column in its own type where that is equivalent, so that scans can prune by it. */
  private static List<Expression> removeComparisonCasts(List<Expression> operands) {
    if (operands.getFirst()
            instanceof Call(String function, List<Expression> arguments, DataType wideType)
        && function.equals("cast")) {
      DataType type = arguments.getFirst().type();
      if (type.isLongBacked()
          && !TypeRules.isDateOrTimestamp(type)
          && !wideType.equals(DataType.DOUBLE)
          && wideType.equals(TypeRules.findCommonType(List.of(type, wideType)))) {
        List<Expression> narrowed = new ArrayList<>(arguments);
        for (Expression operand : operands.subList(1, operands.size())) {
          if (operand instanceof Literal
              && FunctionCatalog.createCast(operand, type) instanceof Literal literal
              && isEqualLiteral(FunctionCatalog.createCast(literal, wideType), operand)) {
            narrowed.add(literal);
          }
        }
        if (narrowed.size() == operands.size()) {
          return narrowed;
        }
      }
    }
    return operands.stream()
        .map(
            operand ->
                operand instanceof Call call
                        && call.function().equals("cast")
                        && Casts.isIdentity(call.arguments().getFirst().type(), call.type())
                    ? call.arguments().getFirst()
                    : operand)
        .toList();
  }

  private static boolean isEqualLiteral(Expression left, Expression right) {
    return left instanceof Literal first
        && right instanceof Literal second
        && ValueOrder.compareBoxed(first.value(), second.value()) == 0;
  }
}
