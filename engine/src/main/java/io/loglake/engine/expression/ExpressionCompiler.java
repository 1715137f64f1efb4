package io.loglake.engine.expression;

import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.ValueScope;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles expressions to evaluators, and folds their constant parts. */
public final class ExpressionCompiler {
  private static final Batch SINGLE_ROW = new Batch(List.of(), 1);

  /** Keeps the constants of a plan proportional to the statement, whose memory is reserved. */
  private static final long MAX_FOLDING_GROWTH = 1024;

  private static final long MAX_BYTES_PER_CHARACTER = 64;

  private ExpressionCompiler() {}

  /**
   * A function of one text column is evaluated once per dictionary entry. CASE, COALESCE, AND and
   * OR evaluate their operands in order and raise no error for rows that an earlier operand
   * decided.
   */
  public static Evaluator compile(Expression expression) {
    return NodeFactory.createNode(expression);
  }

  /**
   * Replaces constant subexpressions with literals. One that fails is kept, to fail only if a row
   * reaches it, and so is one whose value is much longer than its arguments.
   */
  public static Expression foldConstants(Expression expression) {
    return expression instanceof Call call
        ? foldCall(
            new Call(
                call.function(),
                call.arguments().stream().map(ExpressionCompiler::foldConstants).toList(),
                call.type()))
        : expression;
  }

  /** Folds a call whose arguments are already folded. */
  static Expression foldCall(Call call) {
    if (call.function().equals("and") || call.function().equals("or")) {
      long decidingValue = call.function().equals("or") ? 1 : 0;
      Literal deciding = new Literal(decidingValue, DataType.BOOLEAN);
      Literal neutral = new Literal(1 - decidingValue, DataType.BOOLEAN);
      List<Expression> operands =
          call.arguments().stream()
              .flatMap(
                  operand ->
                      operand instanceof Call nested && nested.function().equals(call.function())
                          ? nested.arguments().stream()
                          : Stream.of(operand))
              .filter(operand -> !operand.equals(neutral))
              .toList();
      if (operands.contains(deciding)) {
        return deciding;
      }
      return operands.isEmpty()
          ? neutral
          : operands.size() == 1
              ? operands.getFirst()
              : evaluateIfConstant(new Call(call.function(), operands, call.type()));
    }
    return evaluateIfConstant(call);
  }

  private static Expression evaluateIfConstant(Call call) {
    if (Expressions.isVolatileFunction(call.function())
        || !call.arguments().stream().allMatch(Literal.class::isInstance)) {
      return call;
    }
    try {
      long maxLength =
          MAX_FOLDING_GROWTH
              + call.arguments().stream()
                  .mapToLong(argument -> 1 + measureLength(((Literal) argument).value()))
                  .sum();
      ColumnVector result =
          ValueScope.evaluateCall(
              MAX_BYTES_PER_CHARACTER * maxLength, () -> compile(call).evaluate(SINGLE_ROW));
      Object value = Vectors.getValue(result, call.type(), 0);
      return measureLength(value) <= maxLength ? new Literal(value, call.type()) : call;
    } catch (LogLakeException _) {
      return call;
    }
  }

  /** Returns about the number of characters that {@code value} takes in a statement. */
  private static long measureLength(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case byte[] bytes -> bytes.length;
      case Long number -> (Long.SIZE - Long.numberOfLeadingZeros(Math.abs(number))) / 4;
      case Collection<?> elements ->
          elements.stream().mapToLong(element -> 1 + measureLength(element)).sum();
      case Map<?, ?> entries -> measureLength(entries.keySet()) + measureLength(entries.values());
      case null, default -> 1;
    };
  }
}
