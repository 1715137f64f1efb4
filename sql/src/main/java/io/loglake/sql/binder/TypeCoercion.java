package io.loglake.sql.binder;

import com.google.common.collect.Iterables;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.ValueText;
import io.loglake.sql.plan.DeclaredTypes;
import io.loglake.sql.plan.ScalarExpressions;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives types to quoted literals, NULL and parameters from the context in which they appear. */
final class TypeCoercion {
  private static final int NOT_A_PARAMETER = -1;
  private static final List<String> RELATIVE_DAYS = List.of("yesterday", "today", "tomorrow");
  private static final Set<String> ORDERING_FUNCTIONS =
      Set.of("<", "<=", ">", ">=", "least", "greatest");
  private static final Map<DataType, DeclaredTypes.Type> DECLARED_PARAMETER_TYPES =
      Map.of(
          DataType.REAL,
          DeclaredTypes.Type.REAL,
          DataType.SMALLINT,
          DeclaredTypes.Type.SMALLINT_PARAMETER,
          DataType.BPCHAR,
          DeclaredTypes.Type.CHAR);

  private final List<@Nullable DataType> parameterTypes;
  private final @Nullable List<@Nullable Object> parameterValues;
  private final IdentityHashMap<Expression, Integer> parameterIndexByUntypedLiteral =
      new IdentityHashMap<>();

  /** The parameters that are JSON numbers or arrays of them. */
  private final IdentityHashMap<Expression, Integer> parameterIndexByJsonNumber =
      new IdentityHashMap<>();

  private final boolean hasJsonParameters;
  private final DeclaredTypes declaredTypes;
  private final Literal currentTime;
  private final ZoneId zone;
  private ZoneId literalZone;
  private Literal literalTime;
  private boolean hasSkippedValue;

  TypeCoercion(
      List<@Nullable DataType> parameterTypes,
      @Nullable List<@Nullable Object> parameterValues,
      BindEnvironment environment,
      DeclaredTypes declaredTypes) {
    this.declaredTypes = declaredTypes;
    currentTime = new Literal(environment.getTransactionTimeMillis(), DataType.TIMESTAMPTZ);
    hasJsonParameters = environment.hasJsonParameters();
    zone = environment.getTimeZone();
    literalZone = zone;
    literalTime = currentTime;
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

  DeclaredTypes getDeclaredTypes() {
    return declaredTypes;
  }

  /** Runs {@code action} with quoted literals read as in {@code newZone} at {@code timeMillis}. */
  <T> T bindWithLiteralTime(ZoneId newZone, long timeMillis, Supplier<T> action) {
    ZoneId outerZone = literalZone;
    Literal outerTime = literalTime;
    literalZone = newZone;
    literalTime = new Literal(timeMillis, DataType.TIMESTAMPTZ);
    try {
      return action.get();
    } finally {
      literalZone = outerZone;
      literalTime = outerTime;
    }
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
  Expression bindParameter(int index) {
    if (parameterValues != null && index >= parameterValues.size()) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION, "there is no value for parameter $" + (index + 1));
    }
    while (parameterTypes.size() <= index) {
      parameterTypes.add(null);
    }
    DataType declaredType = parameterTypes.get(index);
    Literal literal =
        new Literal(
            trySkipUnknownValue() ? null : Objects.requireNonNull(parameterValues).get(index),
            Objects.requireNonNullElse(declaredType, DataType.VARCHAR).toExpressionType());
    if (declaredType == null) {
      parameterIndexByUntypedLiteral.put(literal, index);
      return literal;
    }
    DataType scalarType = Objects.requireNonNullElse(declaredType.elementType(), declaredType);
    if (hasJsonParameters && TypeRules.isNumber(scalarType)) {
      parameterIndexByJsonNumber.put(literal, index);
    }
    return declaredTypes.declareType(
        literal, DECLARED_PARAMETER_TYPES.getOrDefault(scalarType, DeclaredTypes.Type.OTHER));
  }

  boolean isJsonNumber(Expression expression) {
    return parameterIndexByJsonNumber.containsKey(expression);
  }

  /** Returns a JSON number parameter as its untyped text, and any other expression unchanged. */
  Expression quoteJsonNumber(Expression expression) {
    Integer index = parameterIndexByJsonNumber.get(expression);
    if (index == null) {
      return expression;
    }
    Object value = ((Literal) expression).value();
    Literal literal =
        new Literal(
            value == null ? null : ValueText.format(value, expression.type()), DataType.VARCHAR);
    parameterIndexByUntypedLiteral.put(literal, index);
    return literal;
  }

  /**
   * Applies {@code resolver} to {@code operands}, and after a type error to their quoted JSON
   * numbers.
   */
  private <T> T resolveOperands(List<Expression> operands, Function<List<Expression>, T> resolver) {
    try {
      return resolver.apply(operands);
    } catch (LogLakeException exception) {
      boolean isTypeError =
          exception.getErrorCode() == ErrorCode.UNDEFINED_FUNCTION
              || exception.getErrorCode() == ErrorCode.DATATYPE_MISMATCH;
      if (!isTypeError || !Iterables.any(operands, this::isJsonNumber)) {
        throw exception;
      }
      return resolver.apply(operands.stream().map(this::quoteJsonNumber).toList());
    }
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

  /** Returns whether {@code expression} is untyped text, and neither NULL nor a parameter. */
  boolean isQuotedLiteral(Expression expression) {
    return Objects.equals(parameterIndexByUntypedLiteral.get(expression), NOT_A_PARAMETER)
        && !isNullConstant(expression);
  }

  /**
   * Returns whether {@code expression} is NULL, and not a parameter whose type is being inferred.
   */
  boolean isNullConstant(Expression expression) {
    return expression instanceof Literal literal
        && literal.value() == null
        && parameterIndexByUntypedLiteral.getOrDefault(expression, NOT_A_PARAMETER)
            == NOT_A_PARAMETER;
  }

  Expression castExpression(Expression expression, DataType type) {
    ObjectIdentifiers.checkImplicitCast(expression, type);
    if (declaredTypes.hasType(expression, DeclaredTypes.Type.REAL)) {
      return castReal(expression, type);
    }
    Expression result =
        resolveOperands(
            List.of(expression),
            operands ->
                FunctionCatalog.resolveCast(assignType(operands.getFirst(), type), type, zone));
    return type.isJson()
        ? declaredTypes.declareType(result, JsonOperands.getOrigin(this, expression))
        : result;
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
    inferParameterType(expression, exactType);
    return new Literal(text == null ? null : parseText((String) text, exactType), exactType);
  }

  /** Gives {@code type} to {@code expression} if that is a parameter that has none yet. */
  void inferParameterType(Expression expression, DataType type) {
    int index = parameterIndexByUntypedLiteral.getOrDefault(expression, NOT_A_PARAMETER);
    if (index != NOT_A_PARAMETER && parameterTypes.get(index) == null) {
      parameterTypes.set(index, type);
    }
  }

  /** A real has six decimal digits, which its value as a double does not show. */
  private Expression castReal(Expression value, DataType type) {
    TypeKind kind = type.getScalarType().kind();
    if (kind != TypeKind.VARCHAR && kind != TypeKind.NUMERIC && kind != TypeKind.DECIMAL) {
      return FunctionCatalog.resolveCast(value, type, zone);
    }
    if (value.type().elementType() != null) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "a cast of real[] to %s is not supported; cast to double precision[] first"
              .formatted(type));
    }
    return FunctionCatalog.resolveCast(
        resolveCall(kind == TypeKind.VARCHAR ? "real_to_text" : "real_to_numeric", List.of(value)),
        type,
        zone);
  }

  /** Parses a literal, which may name a time relative to {@code now()}. */
  private Object parseText(String text, DataType type) {
    String word = TypeRules.isDateOrTimestamp(type) ? text.strip().toLowerCase(Locale.ROOT) : "";
    int dayIndex = RELATIVE_DAYS.indexOf(word);
    if (dayIndex < 0 && !word.equals("now")) {
      return ValueText.parse(text, type, literalZone);
    }
    Expression time =
        dayIndex < 0
            ? literalTime
            : createCall(
                "+",
                FunctionCatalog.resolveCast(literalTime, DataType.DATE, literalZone),
                new Literal(dayIndex - 1L, DataType.INTEGER));
    return Objects.requireNonNull(
        requireConstant(FunctionCatalog.resolveCast(time, type, literalZone), type, word).value());
  }

  /** Resolves a scalar function or operator. */
  Expression createCall(String function, List<Expression> arguments) {
    // As text, the number 10 would be less than 9.
    return ORDERING_FUNCTIONS.contains(function) && listTypes(arguments).contains(DataType.VARCHAR)
        ? createTypedCall(function, arguments)
        : resolveOperands(arguments, operands -> createTypedCall(function, operands));
  }

  Expression createCall(String function, Expression... arguments) {
    return createCall(function, List.of(arguments));
  }

  private Expression createTypedCall(String function, List<Expression> arguments) {
    List<Expression> operands = JsonOperands.checkMapComparison(this, function, arguments);
    if (Iterables.any(operands, JsonOperands::hasJsonType)
        && JsonOperands.rewriteCall(this, function, operands) instanceof Expression rewritten) {
      return rewritten;
    }
    return new DeclaredTypeRules(this)
        .createCall(function, UuidOperands.castTextOperands(this, function, operands));
  }

  /** Like {@link #createCall}, but by the engine's types alone. */
  Expression.Call resolveCall(String function, List<Expression> arguments) {
    if (arguments.stream().noneMatch(this::isUntyped)) {
      return BoundExpressions.distinguishImplicitCasts(
          this, FunctionCatalog.resolveCall(function, arguments, zone), arguments);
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
    return FunctionCatalog.resolveCall(
        function,
        IntStream.range(0, arguments.size())
            .mapToObj(index -> assignType(arguments.get(index), types.get(index)))
            .toList(),
        zone);
  }

  /** Casts all expressions to their common type. */
  List<Expression> unifyTypes(List<? extends Expression> expressions) {
    return resolveOperands(List.copyOf(expressions), this::castToCommonType);
  }

  private List<Expression> castToCommonType(List<Expression> expressions) {
    DeclaredTypeRules rules = new DeclaredTypeRules(this);
    DeclaredTypes.Type declaredType = rules.findCommonType(expressions);
    List<Expression> converted = rules.convertValues(expressions, declaredType);
    DataType guessedType = FunctionCatalog.findCommonType(listTypes(converted));
    List<Expression> typed =
        converted.stream().map(expression -> assignType(expression, guessedType)).toList();
    DataType type = FunctionCatalog.findCommonType(listTypes(typed));
    return typed.stream()
        .map(
            expression -> declaredTypes.declareType(castExpression(expression, type), declaredType))
        .toList();
  }

  /** Simplifies {@code value} and keeps its declared type. */
  Expression simplifyValue(Expression value) {
    return declaredTypes.inheritType(ExpressionSimplifier.simplifyExpression(value), value);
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
    Expression typed = ExpressionSimplifier.simplifyExpression(castExpression(expression, type));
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
