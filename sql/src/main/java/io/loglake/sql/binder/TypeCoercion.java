package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.ExpressionCompiler;
import io.loglake.engine.FunctionCatalog;
import io.loglake.engine.ValueText;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.ScalarExpressions;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives types to quoted literals, NULL and parameters from the context in which they appear. */
final class TypeCoercion {
  private static final int NOT_A_PARAMETER = -1;
  private static final List<String> RELATIVE_DAYS = List.of("yesterday", "today", "tomorrow");

  private final List<@Nullable DataType> parameterTypes;
  private final @Nullable List<@Nullable Object> parameterValues;
  private final IdentityHashMap<Expression, Integer> parameterIndexByUntypedLiteral =
      new IdentityHashMap<>();

  private final Literal currentTime;
  private final ZoneId zone;
  private boolean hasSkippedValue;

  TypeCoercion(
      List<@Nullable DataType> parameterTypes,
      @Nullable List<@Nullable Object> parameterValues,
      BindEnvironment environment) {
    currentTime = new Literal(environment.getTransactionTimeMillis(), DataType.TIMESTAMPTZ);
    zone = environment.getTimeZone();
    this.parameterTypes = new ArrayList<>(parameterTypes);
    this.parameterValues = parameterValues;
  }

  /**
   * Returns whether a value that is not known yet may be skipped, which is so while describing. The
   * plan is then not executable.
   */
  boolean trySkipUnknownValue() {
    hasSkippedValue |= parameterValues == null;
    return parameterValues == null;
  }

  /** Returns the value of {@code now()}. */
  Literal getCurrentTime() {
    return currentTime;
  }

  boolean hasSkippedValue() {
    return hasSkippedValue;
  }

  List<DataType> getParameterTypes() {
    return parameterTypes.stream()
        .map(type -> Objects.requireNonNullElse(type, DataType.VARCHAR))
        .toList();
  }

  Literal createUntypedLiteral(@Nullable String text) {
    Literal literal = new Literal(text, DataType.VARCHAR);
    parameterIndexByUntypedLiteral.put(literal, NOT_A_PARAMETER);
    return literal;
  }

  /** Returns the value of a parameter, or NULL while describing. */
  Literal bindParameter(int index) {
    if (parameterValues != null && index >= parameterValues.size()) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION, "there is no value for parameter $" + (index + 1));
    }
    while (parameterTypes.size() <= index) {
      parameterTypes.add(null);
    }
    DataType type = parameterTypes.get(index);
    Literal literal =
        new Literal(
            trySkipUnknownValue() ? null : Objects.requireNonNull(parameterValues).get(index),
            Objects.requireNonNullElse(type, DataType.VARCHAR));
    if (type == null) {
      parameterIndexByUntypedLiteral.put(literal, index);
    }
    return literal;
  }

  /** Returns the type of each expression, with null for an untyped one. */
  List<@Nullable DataType> listTypes(List<? extends Expression> expressions) {
    List<@Nullable DataType> types = new ArrayList<>(expressions.size());
    expressions.forEach(expression -> types.add(isUntyped(expression) ? null : expression.type()));
    return types;
  }

  boolean isUntyped(Expression expression) {
    return parameterIndexByUntypedLiteral.containsKey(expression);
  }

  Expression castExpression(Expression expression, DataType type) {
    return FunctionCatalog.createCast(assignType(expression, type), type, zone);
  }

  /**
   * Gives {@code type} to an untyped expression. A decimal or a timestamp keeps all its digits,
   * because rounding would change a comparison.
   */
  Expression assignType(Expression expression, DataType type) {
    Integer parameterIndex = parameterIndexByUntypedLiteral.get(expression);
    if (parameterIndex == null) {
      return expression;
    }
    Object text = ((Literal) expression).value();
    boolean isParameter = parameterIndex != NOT_A_PARAMETER;
    DataType exactType =
        type.kind() == TypeKind.DECIMAL && (isParameter || text != null)
            ? DataType.NUMERIC
            : type.widenToMicros();
    if (isParameter && parameterTypes.get(parameterIndex) == null) {
      parameterTypes.set(parameterIndex, exactType);
    }
    return new Literal(text == null ? null : parseText((String) text, exactType), exactType);
  }

  /** Parses a literal, which may name a time relative to {@code now()}. */
  private Object parseText(String text, DataType type) {
    String word = TypeRules.isDateOrTimestamp(type) ? text.strip().toLowerCase(Locale.ROOT) : "";
    int dayIndex = RELATIVE_DAYS.indexOf(word);
    if (dayIndex < 0 && !word.equals("now")) {
    }
    Expression time =
        dayIndex < 0
            : createCall(
                "+",
                new Literal(dayIndex - 1L, DataType.INTEGER));
    return Objects.requireNonNull(
  }

  /** Resolves a scalar function or operator. */
  Expression createCall(String function, List<Expression> arguments) {
    if (arguments.stream().noneMatch(this::isUntyped)) {
      return FunctionCatalog.createCall(function, arguments, zone);
    }
    // An untyped literal is added to or subtracted from an interval as another interval.
    boolean isIntervalSum =
        (function.equals("+") || function.equals("-"))
            && listTypes(arguments).contains(DataType.INTERVAL)
            && arguments.stream()
                .anyMatch(
                    argument ->
                        Objects.equals(
                            parameterIndexByUntypedLiteral.get(argument), NOT_A_PARAMETER));
    List<DataType> types =
        isIntervalSum
            ? Collections.nCopies(arguments.size(), DataType.INTERVAL)
            : FunctionCatalog.resolveScalar(function, listTypes(arguments)).argumentTypes();
    return FunctionCatalog.createCall(
        function,
        IntStream.range(0, arguments.size())
            .mapToObj(index -> assignType(arguments.get(index), types.get(index)))
            .toList(),
        zone);
  }

  Expression createCall(String function, Expression... arguments) {
    return createCall(function, List.of(arguments));
  }

  /** Casts all expressions to their common type. */
  List<Expression> unifyTypes(List<? extends Expression> expressions) {
    DataType guessedType = FunctionCatalog.findCommonType(listTypes(expressions));
    List<Expression> typed =
        expressions.stream().map(expression -> assignType(expression, guessedType)).toList();
    DataType type = FunctionCatalog.findCommonType(listTypes(typed));
    return typed.stream().map(expression -> castExpression(expression, type)).toList();
  }

  Expression requireBoolean(Expression expression, String construct) {
    Expression typed = assignType(expression, DataType.BOOLEAN);
    if (typed.type().kind() != TypeKind.BOOLEAN) {
      throw new LogLakeException(
          ErrorCode.DATATYPE_MISMATCH,
          "argument of %s must be type BOOLEAN, not type %s".formatted(construct, typed.type()));
    }
    return typed;
  }

  /**
   * Returns {@code expression} as a literal of {@code type}; any other expression is unsupported in
   * {@code construct}.
   */
  Literal requireConstant(Expression expression, DataType type, String construct) {
    Expression typed = castExpression(expression, type);
    if (typed instanceof Literal literal) {
      return literal;
    }
    if (!ScalarExpressions.findColumns(List.of(typed)).isEmpty()) {
      if (trySkipUnknownValue()) {
        return new Literal(null, type);
      }
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, construct + " must be a constant");
    }
    // Constant folding leaves an expression that fails; evaluating it raises the error.
    return new Literal(
        Vectors.getValue(
            ExpressionCompiler.compile(typed).evaluate(new Batch(List.of(), 1)), type, 0),
        type);
  }
}
