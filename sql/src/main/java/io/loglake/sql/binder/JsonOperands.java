package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.plan.DeclaredTypes;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * JSON values are held as text. This class keeps them from the operations for which text and JSON
 * differ.
 */
final class JsonOperands {
  static final Set<String> PATH_FUNCTIONS =
      Set.of(
          "json_extract_path",
          "json_extract_path_text",
          "jsonb_extract_path",
          "jsonb_extract_path_text");
  private static final String MAP_INDEX_FUNCTION = "jsonb_index_map_value";
  private static final Set<String> EQUALITY_FUNCTIONS = Set.of("=", "<>", "in", "is_distinct_from");

  /** The functions that read JSON, or pass a value on without comparing it. */
  private static final Pattern ACCEPTING_FUNCTIONS =
      Pattern.compile(
          "(jsonb?|map)_.*|[-#]>>?|\\?[|&]?|case|coalesce|is_null|num_(non)?nulls|array|element_at|cardinality|array_(length|to_string)|concat(_ws)?|format|try_cast|(un)?pack_value|raise_unsupported");

  private JsonOperands() {}

  static boolean hasJsonType(Expression expression) {
    return Objects.requireNonNullElse(expression.type().elementType(), expression.type()).isJson();
  }

  /** Returns {@code expression}, which is about to be sorted or grouped. */
  static <T extends Expression> T requireComparable(T expression) {
    if (hasJsonType(expression)) {
      throw createUnsupportedError("sorting or grouping");
    }
    return expression;
  }

  /** Returns {@code expression} as a key that is tested only for equality. */
  static Expression createGroupKey(TypeCoercion coercion, Expression expression) {
    if (!expression.type().equals(DataType.JSONB)) {
      return requireComparable(expression);
    }
    // After CASE or UNION, a key from a map can also hold other JSON, which it is compared with.
    DeclaredTypes.Type origin = getOrigin(coercion, expression);
    Expression key =
        origin.isFromMap() ? checkMapOperand(coercion, expression, origin) : expression;
    return coercion
        .getDeclaredTypes()
        .declareType(ScalarExpressions.createCall("jsonb_check_group_key", key), origin);
  }

  /**
   * Returns the replacement of a call that has a JSON argument, or null if the call is right as it
   * is.
   */
  static @Nullable Expression rewriteCall(
      TypeCoercion coercion, String function, List<Expression> arguments) {
    Expression first = arguments.getFirst();
    if (function.equals("element_at") && first.type().equals(DataType.JSONB)) {
      return coercion.createCall(
          "#>",
          first,
          coercion.createCall(
              "array", coercion.castExpression(arguments.getLast(), DataType.VARCHAR)));
    }
    if (ACCEPTING_FUNCTIONS.matcher(function).matches()) {
      return null;
    }
    boolean hasArray =
        arguments.stream().anyMatch(argument -> argument.type().elementType() != null);
    if (!hasArray && (function.equals("@>") || function.equals("<@"))) {
      return null;
    }
    if (!hasArray && EQUALITY_FUNCTIONS.contains(function)) {
      return coercion.createCall(
          function,
          arguments.stream()
              .map(argument -> coercion.createCall("jsonb_equality_key", argument))
              .toList());
    }
    if (function.equals("nullif") && arguments.size() == 2) {
      return ScalarExpressions.checkSize(
          coercion.createCall(
              "case",
              coercion.createCall("=", arguments),
              new Expression.Literal(null, first.type()),
              PredicateBinder.requireStable(first)));
    }
    throw createUnsupportedError(function);
  }

  /**
   * A map does not record whether a value was a JSON string, number or boolean. If {@code function}
   * compares a map or one of its values as JSON, this makes the other operands fail where the
   * result depends on that.
   */
  static List<Expression> checkMapComparison(
      TypeCoercion coercion, String function, List<Expression> operands) {
    if (!function.equals("@>")
        && !function.equals("<@")
        && !(EQUALITY_FUNCTIONS.contains(function)
            && operands.stream().anyMatch(JsonOperands::hasJsonType))) {
      return operands;
    }
    long mapOperandCount =
        operands.stream().filter(operand -> getOrigin(coercion, operand).isFromMap()).count();
    if (mapOperandCount == 0) {
      return operands;
    }
    DeclaredTypes.Type commonOrigin = findCommonOrigin(coercion, operands);
    return operands.stream()
        .map(
            operand -> {
              // After CASE or UNION, an operand from a map can also hold other JSON.
              if (operand.type().equals(DataType.MAP)
                  || (mapOperandCount == 1 && getOrigin(coercion, operand).isFromMap())) {
                return operand;
              }
              return checkMapOperand(coercion, operand, commonOrigin);
            })
        .toList();
  }

  /** Makes {@code operand} fail for a value that a map of {@code origin} would hold as another. */
  static Expression checkMapOperand(
      TypeCoercion coercion, Expression operand, DeclaredTypes.Type origin) {
    Expression checked = coercion.createCall("jsonb_check_map_value", operand);
    return origin == DeclaredTypes.Type.MAP_OBJECT
        ? coercion.createCall("jsonb_check_map", checked)
        : checked;
  }

  /** Returns the origin whose checks include those of all {@code values}. */
  static DeclaredTypes.Type findCommonOrigin(
      TypeCoercion coercion, List<? extends Expression> values) {
    return Stream.of(DeclaredTypes.Type.MAP_OBJECT, DeclaredTypes.Type.MAP_VALUE)
        .filter(origin -> values.stream().anyMatch(value -> getOrigin(coercion, value) == origin))
        .findFirst()
        .orElse(DeclaredTypes.Type.OTHER);
  }

  /** Returns whether {@code value}, or its elements, are maps, values of maps, or {@code OTHER}. */
  static DeclaredTypes.Type getOrigin(TypeCoercion coercion, Expression value) {
    if (value.type().equals(DataType.MAP)) {
      return DeclaredTypes.Type.MAP_OBJECT;
    }
    DeclaredTypes.Type type = coercion.getDeclaredTypes().getType(value);
    return hasJsonType(value) && type.isFromMap() ? type : DeclaredTypes.Type.OTHER;
  }

  /** Records the origin of {@code result}, a call of {@code ->} or {@code #>} on {@code source}. */
  static Expression declareEntry(TypeCoercion coercion, Expression.Call result, Expression source) {
    DeclaredTypes.Type origin = getOrigin(coercion, source);
    if (!origin.isFromMap()) {
      return result;
    }
    if (result.type().equals(DataType.JSONB)
        && result.arguments().getLast().type().equals(DataType.INTEGER)) {
      return new Expression.Call(MAP_INDEX_FUNCTION, result.arguments(), result.type());
    }
    int stepCount =
        ExpressionSimplifier.simplifyExpression(result.arguments().getLast())
                instanceof Expression.Literal(List<?> steps, _)
            ? steps.size()
            : 1;
    if (stepCount == 0) {
      return coercion.getDeclaredTypes().declareType(result, origin);
    }
    return stepCount == 1 && origin == DeclaredTypes.Type.MAP_OBJECT
        ? coercion.getDeclaredTypes().declareType(result, DeclaredTypes.Type.MAP_VALUE)
        : result;
  }

  /** Binds {@code ->} or {@code ->>}, which read a map's entry without converting the map. */
  static Expression bindArrow(TypeCoercion coercion, String operator, List<Expression> operands) {
    Expression source = removeMapCast(operands.getFirst());
    // No scalar has a field, so the JSON type of the element does not matter.
    if (source instanceof Expression.Call call
        && call.function().equals(MAP_INDEX_FUNCTION)
        && operands.getLast().type().equals(DataType.VARCHAR)) {
      source = new Expression.Call("->", call.arguments(), call.type());
    }
    if (!source.type().equals(DataType.MAP)) {
      // As a path step, a JSON number is a key in an object and an index in an array.
      return coercion.isJsonNumber(operands.getLast())
          ? coercion.createCall(
              operator.replace('-', '#'),
              source,
              coercion.createCall(
                  "array", coercion.castExpression(operands.getLast(), DataType.VARCHAR)))
          : coercion.createCall(operator, source, operands.getLast());
    }
    Expression value = coercion.createCall("element_at", source, operands.getLast());
    return operator.equals("->>")
        ? value
        : coercion
            .getDeclaredTypes()
            .declareType(
                convertMapEntry(coercion, value, source, operands.getLast()),
                DeclaredTypes.Type.MAP_VALUE);
  }

  /** The value of a map's entry is NULL both for a JSON null and for an absent key. */
  private static Expression convertMapEntry(
      TypeCoercion coercion, Expression value, Expression map, Expression key) {
    if (ScalarExpressions.isVolatile(value)) {
      return coercion.resolveCall("->", List.of(coercion.castExpression(map, DataType.JSONB), key));
    }
    return ScalarExpressions.checkSize(
        coercion.createCall(
            "coalesce",
            coercion.createCall("jsonb_from_map_value", value),
            coercion.createCall(
                "case",
                coercion.createCall("map_contains_key", map, key),
                new Expression.Literal("null", DataType.JSONB),
                new Expression.Literal(null, DataType.JSONB))));
  }

  /**
   * Binds {@code json_extract_path} and its variants, whose arguments after the first are the path.
   */
  static Expression bindExtractPath(
      TypeCoercion coercion, String name, List<Expression> arguments) {
    return coercion.createCall(
        name.endsWith("_text") ? "#>>" : "#>",
        coercion.castExpression(
            arguments.getFirst(), name.startsWith("jsonb") ? DataType.JSONB : DataType.JSON),
        coercion.createCall("array", arguments.subList(1, arguments.size())));
  }

  private static Expression removeMapCast(Expression value) {
    return value instanceof Expression.Call call
            && call.function().equals("cast")
            && call.type().isJson()
            && call.arguments().getFirst().type().equals(DataType.MAP)
        ? call.arguments().getFirst()
        : value;
  }

  private static LogLakeException createUnsupportedError(String operation) {
    return new LogLakeException(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        operation + " of JSON values is not supported: read them as text with ->> or ::text");
  }
}
