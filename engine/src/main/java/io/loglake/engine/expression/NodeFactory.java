package io.loglake.engine.expression;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.function.Kernel;
import io.loglake.engine.function.ScalarRegistry;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.ValueScope;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.value.Numbers;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Translates expressions to trees of {@link ExpressionNode}. */
public final class NodeFactory {
  private static final ColumnReference TEXT_PARAMETER = new ColumnReference(0, DataType.VARCHAR);
  private static final Set<String> EQUALITY_FUNCTIONS = Set.of("=", "<>", "in");

  private NodeFactory() {}

  public static ExpressionNode createNode(Expression expression) {
    return createNode(expression, true);
  }

  private static ExpressionNode createNode(Expression expression, boolean usesDictionaries) {
    return switch (expression) {
      case ColumnReference reference -> rows -> rows.getColumn(reference.index());
      case Literal literal -> new LiteralNode(literal);
      case Call call -> {
        Set<Expression> sources = new HashSet<>();
        if (usesDictionaries
            && !isTextSource(call)
            && !call.function().endsWith("_null")
            && collectTextSources(call, sources)
            && sources.size() == 1) {
          Expression source = sources.iterator().next();
          // A map lookup raises no error for any row, so it may be evaluated ahead of a CASE.
          ExpressionNode function = createNode(replaceSource(call), false);
          yield isEqualityTest(call)
              ? new DictionaryTestNode(createNode(source), function)
              : new DictionaryNode(createNode(source), function, call.type());
        }
        yield createCallNode(UnboxedCalls.rewriteCall(call), usesDictionaries);
      }
    };
  }

  private static boolean isEqualityTest(Call call) {
    return EQUALITY_FUNCTIONS.contains(call.function())
        && isTextSource(call.arguments().getFirst())
        && call.arguments().stream()
            .skip(1)
            .allMatch(argument -> argument instanceof Literal literal && literal.value() != null);
  }

  private static boolean isTextSource(Expression expression) {
    return expression.type().kind() == TypeKind.VARCHAR
        && (expression instanceof ColumnReference
            || (expression instanceof Call call
                && call.function().equals("element_at")
                && call.arguments().get(0) instanceof ColumnReference
                && call.arguments().get(1) instanceof Literal));
  }

  /** Returns false if {@code expression} depends on anything but text sources and literals. */
  private static boolean collectTextSources(Expression expression, Set<Expression> sources) {
    if (isTextSource(expression)) {
      sources.add(expression);
      return sources.size() == 1;
    }
    return expression instanceof Call call
        ? !Expressions.isVolatileFunction(call.function())
            && call.arguments().stream().allMatch(argument -> collectTextSources(argument, sources))
        : expression instanceof Literal;
  }

  private static Expression replaceSource(Expression expression) {
    if (isTextSource(expression)) {
      return TEXT_PARAMETER;
    }
    return expression instanceof Call call
        ? new Call(
            call.function(),
            call.arguments().stream().map(NodeFactory::replaceSource).toList(),
            call.type())
        : expression;
  }

  private static ExpressionNode createCallNode(Call call, boolean usesDictionaries) {
    List<Expression> arguments = call.arguments();
    if (call.function().equals(Expressions.LOOKUP_FUNCTION)) {
      return new LookupNode(
          call,
          arguments.stream()
              .limit(arguments.size() / 2)
              .map(key -> createNode(key, usesDictionaries))
              .toList());
    }
    boolean isMembershipTest = call.function().equals("in");
    if (isMembershipTest && !arguments.stream().skip(1).allMatch(Literal.class::isInstance)) {
      return createNode(
          new Call(
              "or",
              arguments.stream()
                  .skip(1)
                  .<Expression>map(
                      candidate ->
                          new Call("=", List.of(arguments.getFirst(), candidate), DataType.BOOLEAN))
                  .toList(),
              DataType.BOOLEAN),
          usesDictionaries);
    }
    List<ExpressionNode> operands =
        arguments.stream()
            .limit(isMembershipTest ? 1 : arguments.size())
            .map(argument -> createNode(argument, usesDictionaries))
            .toList();
    if (ChoiceNode.canEvaluate(call)) {
      return new ChoiceNode(operands.get(0), operands.get(1), operands.get(2));
    }
    return switch (call.function()) {
      case "and", "or" -> new LogicalNode(operands, call.function().equals("or"));
      case "case", "coalesce" ->
          new ConditionalNode(operands, call.type(), call.function().equals("coalesce"));
      default -> createKernelNode(call, operands);
    };
  }

  private static ExpressionNode createKernelNode(Call call, List<ExpressionNode> operands) {
    Kernel kernel = ScalarRegistry.createKernel(call);
    ExpressionNode node =
        rows -> {
          BatchTooLargeException.checkSize((long) Long.BYTES * operands.size() * rows.count());
          ColumnVector[] arguments = new ColumnVector[operands.size()];
          for (int index = 0; index < arguments.length; index++) {
            arguments[index] = operands.get(index).evaluateRows(rows);
          }
          Cancellation.checkQuery();
          try {
            return kernel.apply(Arrays.asList(arguments), rows.count());
          } catch (ArithmeticException _) {
            throw Numbers.createOverflowError(call.type());
          } catch (DateTimeException exception) {
            throw new LogLakeException(
                ErrorCode.DATETIME_OVERFLOW,
                "Date or time field is out of range in %s: %s"
                    .formatted(call.function(), exception.getMessage()),
                exception);
          }
        };
    return rows ->
        ValueScope.evaluateCall(ValueScope.MAX_LIVE_BYTES, () -> node.evaluateRows(rows));
  }
}
