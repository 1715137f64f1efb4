package io.loglake.engine;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.function.Casts;
import io.loglake.engine.function.ScalarRegistry;
import io.loglake.engine.function.TemporalCasts;
import io.loglake.engine.function.TemporalRewrites;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.ValueOrder;
import io.loglake.engine.window.WindowFunctions;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves function and operator names by PostgreSQL's rules. In a list of argument types, null
 * stands for an untyped value: NULL, a quoted literal or a parameter. A name that has no overload
 * for the types is an {@code UNDEFINED_FUNCTION} error.
 */
public final class FunctionCatalog {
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

  /** The functions that convert arguments of any type to text. */
  private static final Set<String> FORMATTING_FUNCTIONS =
      Set.of("concat", "concat_ws", "format", "array_to_string");

  private FunctionCatalog() {}

  /** The types that the arguments are cast to, and the result type. */
  public record Signature(String name, List<DataType> argumentTypes, DataType resultType) {}

  /** Returns the names of scalar functions and operators. */
  public static Set<String> listScalarNames() {
    return ScalarRegistry.listNames();
  }

  public static Set<String> listAggregateNames() {
    return AggregateRegistry.listNames();
  }

  /** Returns the functions that need an OVER clause. Aggregates may have one too. */
  public static Set<String> listWindowNames() {
    return WindowFunctions.NAMES;
  }

  public static Signature resolveScalar(
      String name, List<? extends @Nullable DataType> argumentTypes) {
    return ScalarRegistry.resolve(name, argumentTypes);
  }

  /** Resolves an aggregate or window function; WITHIN GROUP keys follow the direct arguments. */
  public static Signature resolveAggregate(
      String name, List<? extends @Nullable DataType> argumentTypes) {
    Signature signature =
        WindowFunctions.NAMES.contains(name)
            ? WindowFunctions.resolve(name, argumentTypes)
            : AggregateRegistry.resolve(name, argumentTypes);
    if (signature == null) {
      throw TypeRules.createUndefinedError(name, argumentTypes);
    }
    return signature;
  }

  /** Returns whether an aggregate's argument belongs in {@code AggregateCall.constants}. */
  public static boolean isConstantArgument(String name, int argumentIndex) {
    return AggregateRegistry.isConstantArgument(name, argumentIndex);
  }

  /** Returns the type of a UNION column, VALUES column or join key with values of {@code types}. */
  public static DataType findCommonType(List<? extends @Nullable DataType> types) {
    DataType common = TypeRules.findCommonType(types);
    if (common == null) {
      throw new LogLakeException(
          ErrorCode.DATATYPE_MISMATCH,
          "Types cannot be matched: "
              + types.stream().filter(Objects::nonNull).distinct().toList());
    }
    return common;
  }

  /**
   * Resolves a call, casts its arguments and folds constants. VARCHAR literals count as untyped if
   * no overload accepts them as text. A comparison gets its literal on the right. A call or a cast
   * that depends on the session's {@code zone} gets it as a last, literal argument.
   */
  public static Expression createCall(
      String name, List<Expression> arguments, @Nullable ZoneId zone) {
    String mirrored = MIRRORED_COMPARISONS.get(name);
    if (mirrored != null
        && arguments.size() == 2
        && arguments.get(0) instanceof Literal
        && !(arguments.get(1) instanceof Literal)) {
      return createCall(mirrored, List.copyOf(arguments.reversed()), zone);
    }
    Signature signature = resolveWithLiterals(name, arguments);
    List<Expression> coerced = new ArrayList<>();
    for (DataType type : signature.argumentTypes()) {
      coerced.add(
          coerced.size() == arguments.size()
              ? createZoneLiteral(zone)
              : createCast(
                  arguments.get(coerced.size()),
                  FORMATTING_FUNCTIONS.contains(name) ? replaceInstantsWithText(type) : type,
                  zone));
    }
    boolean isComparison = mirrored != null || name.equals("in");
    Call call =
        TemporalRewrites.rewriteCall(
            new Call(
                name,
                isComparison ? removeComparisonCasts(coerced) : List.copyOf(coerced),
                signature.resultType()));
    return ExpressionCompiler.foldCall(call);
  }

  /** Resolves a call that does not depend on a time zone. */
  public static Expression createCall(String name, List<Expression> arguments) {
    return createCall(name, arguments, null);
  }

  private static DataType replaceInstantsWithText(DataType type) {
    return !TemporalCasts.hasTimeZone(type)
        ? type
        : type.elementType() == null ? DataType.VARCHAR : DataType.createArray(DataType.VARCHAR);
  }

  private static Literal createZoneLiteral(@Nullable ZoneId zone) {
    return new Literal(TimeZones.formatArgument(requireZone(zone)), DataType.VARCHAR);
  }

  private static ZoneId requireZone(@Nullable ZoneId zone) {
    return Objects.requireNonNull(zone, "The expression depends on a time zone, but zone is null");
  }

  /** Creates a cast that does not depend on a time zone. */
  public static Expression createCast(Expression argument, DataType type) {
    return createCast(argument, type, null);
  }

  /** Casts {@code argument}; a quoted literal is parsed at once. */
  public static Expression createCast(Expression argument, DataType type, @Nullable ZoneId zone) {
    if (argument.type().equals(type)) {
      return argument;
    }
    if (argument instanceof Literal(Object value, _)
        && (value == null || value instanceof String)) {
      return new Literal(
          value instanceof String text
              ? ValueText.parse(
                  text, type, TemporalCasts.hasTimeZone(type) ? requireZone(zone) : ZoneOffset.UTC)
              : null,
          type);
    }
    if (!Casts.isSupported(argument.type(), type)) {
      throw new LogLakeException(
          ErrorCode.DATATYPE_MISMATCH,
          "Cannot cast type %s to %s".formatted(argument.type(), type));
    }
    return ExpressionCompiler.foldCall(
        new Call(
            "cast",
            TemporalCasts.needsZone(argument.type(), type)
                ? List.of(argument, createZoneLiteral(zone))
                : List.of(argument),
            type));
  }

  private static Signature resolveWithLiterals(String name, List<Expression> arguments) {
    try {
      return resolveScalar(name, arguments.stream().map(Expression::type).toList());
    } catch (LogLakeException exception) {
      if (exception.getErrorCode() != ErrorCode.UNDEFINED_FUNCTION) {
        throw exception;
      }
      return resolveScalar(
          name,
          arguments.stream()
              .<@Nullable DataType>map(
                  argument ->
                      argument instanceof Literal && argument.type().equals(DataType.VARCHAR)
                          ? null
                          : argument.type())
              .toList());
    }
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
              && createCast(operand, type) instanceof Literal literal
              && isEqualLiteral(createCast(literal, wideType), operand)) {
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
