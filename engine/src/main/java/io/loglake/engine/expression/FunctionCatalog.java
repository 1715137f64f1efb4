package io.loglake.engine.expression;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.function.Casts;
import io.loglake.engine.function.ScalarRegistry;
import io.loglake.engine.function.Signature;
import io.loglake.engine.function.TemporalCasts;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.ValueText;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves function and operator names by PostgreSQL's rules. In a list of argument types, null
 * stands for an untyped value: NULL, a quoted literal or a parameter. A name that has no overload
 * for the types is an {@code UNDEFINED_FUNCTION} error.
 */
public final class FunctionCatalog {

  /** The functions that convert arguments of any type to text. */
  private static final Set<String> FORMATTING_FUNCTIONS =
      Set.of("concat", "concat_ws", "format", "array_to_string");

  private FunctionCatalog() {}

  /** Returns the names of scalar functions and operators. */
  public static Set<String> listScalarNames() {
    return ScalarRegistry.listNames();
  }

  public static Signature resolveScalar(
      String name, List<? extends @Nullable DataType> argumentTypes) {
    return ScalarRegistry.resolve(name, argumentTypes);
  }

  /** Returns the type of a UNION column, VALUES column or join key with values of {@code types}. */
  public static DataType findCommonType(List<? extends @Nullable DataType> types) {
    DataType common = TypeRules.findResultType(types);
    if (common == null) {
      throw new LogLakeException(
          ErrorCode.DATATYPE_MISMATCH,
          "Types cannot be matched: "
              + types.stream().filter(Objects::nonNull).distinct().toList());
    }
    return common;
  }

  /**
   * Resolves a call and casts its arguments, without simplifying either. VARCHAR literals count as
   * untyped if no overload accepts them as text. A call or a cast that depends on the session's
   * {@code zone} gets it as a last, literal argument.
   */
  public static Call resolveCall(String name, List<Expression> arguments, @Nullable ZoneId zone) {
    Signature signature = resolveWithLiterals(name, arguments);
    List<Expression> coerced = new ArrayList<>();
    for (DataType type : signature.argumentTypes()) {
      coerced.add(
          coerced.size() == arguments.size()
              ? createZoneLiteral(zone)
              : resolveCast(
                  arguments.get(coerced.size()),
                  FORMATTING_FUNCTIONS.contains(name) ? replaceInstantsWithText(type) : type,
                  zone));
    }
    return new Call(name, List.copyOf(coerced), signature.resultType());
  }

  /** Resolves and simplifies a call whose {@code arguments} are already simplified. */
  public static Expression createCall(
      String name, List<Expression> arguments, @Nullable ZoneId zone) {
    Call call = resolveCall(name, arguments, zone);
    return CallSimplifier.simplifyCall(
        new Call(
            name, call.arguments().stream().map(FunctionCatalog::foldCast).toList(), call.type()));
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

  private static Expression foldCast(Expression value) {
    return value instanceof Call call && call.function().equals("cast")
        ? ExpressionCompiler.foldCall(call)
        : value;
  }

  /** Creates a cast that does not depend on a time zone. */
  public static Expression createCast(Expression argument, DataType type) {
    return createCast(argument, type, null);
  }

  /** Like {@link #resolveCast}, but folds the cast of a constant. */
  public static Expression createCast(Expression argument, DataType type, @Nullable ZoneId zone) {
    return foldCast(resolveCast(argument, type, zone));
  }

  /** Casts {@code argument}; a quoted literal is parsed at once. */
  public static Expression resolveCast(Expression argument, DataType type, @Nullable ZoneId zone) {
    if (argument.type().equals(type)) {
      return argument;
    }
    if (argument instanceof Literal(Object value, _)
        && (value == null || (value instanceof String && !argument.type().isJson()))) {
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
    return new Call(
        "cast",
        TemporalCasts.needsZone(argument.type(), type)
            ? List.of(argument, createZoneLiteral(zone))
            : List.of(argument),
        type);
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
}
