package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.parser.TypeNames;
import io.loglake.sql.plan.DeclaredTypes;
import io.loglake.sql.plan.Predicates;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Binds casts and typed literals. */
final class CastBinder {

  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  /** What a construct reads of a JSON object, which decides whether a map can stand for it. */
  private enum JsonUsage {
    ONE_ENTRY,
    ALL_ENTRIES,
    VALUE
  }

  CastBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  /**
   * Binds the operand of a construct that reads only the keys of a JSON object and the text of its
   * values.
   */
  Expression bindEntrySource(SqlNode node) {
    boolean isCast = getTypeName(node).matches("jsonb?");
    Expression value = bindJsonOperand(isCast ? ((SqlCall) node).operand(0) : node);
    return isCast || isJson(value)
        ? convertToJson(value, getTypeName(node).equals("jsonb"), JsonUsage.ONE_ENTRY)
        : value;
  }

  /** Binds the arguments of a set-returning function. */
  List<Expression> bindRowSourceArguments(SqlCall call) {
    String name = FunctionBinder.getFunctionName(call);
    if (!name.startsWith("json") || call.operandCount() != 1) {
      return expressions.bindExpressions(call.getOperandList());
    }
    boolean isCast = getTypeName(call.operand(0)).matches("jsonb?");
    Expression value =
        bindJsonOperand(isCast ? call.<SqlCall>operand(0).operand(0) : call.operand(0));
    return List.of(
        isCast || isJson(value) || coercion.isUntyped(value)
            ? convertToJson(value, name.startsWith("jsonb"), JsonUsage.ALL_ENTRIES)
            : value);
  }

  Expression bindParameter(SqlDynamicParam parameter) {
    Expression value = coercion.bindParameter(parameter.getIndex());
    return isJson(value) ? convertToJson(value, false, JsonUsage.VALUE) : value;
  }

  /** Leaves a json parameter as its text. */
  private Expression bindJsonOperand(SqlNode node) {
    return node instanceof SqlDynamicParam parameter
        ? coercion.bindParameter(parameter.getIndex())
        : expressions.bindExpression(node);
  }

  private boolean isJson(Expression value) {
    return coercion.getDeclaredTypes().hasType(value, DeclaredTypes.Type.JSON);
  }

  private Expression convertToJson(Expression value, boolean isBinary, JsonUsage usage) {
    coercion.inferParameterType(value, DataType.JSON);
    // The conversion from json to jsonb sorts the keys.
    if (!value.type().equals(DataType.VARCHAR) && !(isBinary && isJson(value))) {
      return coercion.castExpression(value, DataType.MAP);
    }
    List<Expression> arguments =
        new ArrayList<>(
            List.of(
                coercion.castExpression(value, DataType.VARCHAR),
                isBinary ? Predicates.TRUE : Predicates.FALSE,
                usage == JsonUsage.VALUE ? Predicates.TRUE : Predicates.FALSE));
    if (!isBinary && usage != JsonUsage.ONE_ENTRY) {
      // A json value keeps repeated keys, which a map cannot.
      arguments.add(Predicates.TRUE);
    }
    return coercion
        .getDeclaredTypes()
        .declareType(coercion.resolveCall("cast_to_json", arguments), DeclaredTypes.Type.JSON);
  }

  Expression bindCast(SqlCall call) {
    Expression value = bindConversion(call);
    DeclaredTypes.Type type =
        switch (getTypeName(call)) {
          case "int2", "int2[]" -> DeclaredTypes.Type.SMALLINT;
          case "json", "jsonb" -> DeclaredTypes.Type.JSON;
          case "json[]", "jsonb[]" ->
              throw BindErrors.createUnsupportedError(call, "a cast to an array of JSON values");
          case String name when TypeNames.isSinglePrecision(name) -> DeclaredTypes.Type.REAL;
          case String name when name.startsWith("bpchar") -> DeclaredTypes.Type.CHAR;
          default -> DeclaredTypes.Type.OTHER;
        };
    return coercion.getDeclaredTypes().declareType(value, type);
  }

  private Expression bindConversion(SqlCall call) {
    String typeName = getTypeName(call);
    if (typeName.matches("jsonb?")) {
      return convertToJson(
          bindJsonOperand(call.operand(0)), typeName.equals("jsonb"), JsonUsage.VALUE);
    }
    DataType type = TypeNames.resolveType(typeName);

    if (type.equals(DataType.VARCHAR) && getTypeName(call.operand(0)).startsWith("reg")) {
      return bindObjectName(
          getTypeName(call.operand(0)), expressions.bindExpression(call.operand(0)));
    }
    if (type.equals(DataType.MAP)) {
      return coercion.castExpression(bindJsonOperand(call.operand(0)), type);
    }
    Expression value = expressions.bindExpression(call.operand(0));
    if (isJson(value)) {
      throw BindErrors.createUnsupportedError(call, "a cast of a JSON value to " + typeName);
    }
    if (type.equals(DataType.INTERVAL) || type.kind() == TypeKind.TIMESTAMP) {
      return new TemporalBinder(expressions).bindCast(value, typeName);
    }
    if (typeName.startsWith("reg") && !typeName.endsWith("[]")) {
      // As a result, an object identifier shows as its name; a name is cast in order to compare it
      // with identifiers.
      return value.type().equals(DataType.VARCHAR)
          ? BuiltinDefinitions.bindFunction(expressions, "to_" + typeName, List.of(value))
              .orElseThrow(() -> BindErrors.createUnsupportedError(call, "a cast to " + typeName))
          : bindObjectName(typeName, value);
    }
    return NarrowTypes.applyLimits(
        coercion, coercion.castExpression(value, type.widenToMicros()), typeName);
  }

  private Expression bindObjectName(String typeName, Expression identifier) {
    return identifier.type().equals(DataType.VARCHAR)
        ? identifier
        : BuiltinDefinitions.bindFunction(expressions, typeName + "out", List.of(identifier))
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "a cast to " + typeName + " is not supported"));
  }

  /** Returns the target of a cast, or an empty string for any other node. */
  static String getTypeName(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator().equals(PostgresOperators.CAST)
        ? call.<SqlIdentifier>operand(1).getSimple()
        : "";
  }
}
