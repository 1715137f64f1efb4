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
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Binds casts and typed literals. */
final class CastBinder {

  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  CastBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  /**
   * Binds the operand of a construct that reads only the keys of a JSON object and the text of its
   * values.
   */
  Expression bindEntrySource(SqlNode node) {
    return getTypeName(node).matches("jsonb?")
        ? bindJsonCast((SqlCall) node, false)
        : expressions.bindExpression(node);
  }

  private Expression bindJsonCast(SqlCall call, boolean requiresStrings) {
    Expression value = expressions.bindExpression(call.operand(0));
    return !value.type().equals(DataType.VARCHAR)
            || (call.operand(0) instanceof SqlDynamicParam && coercion.isUntyped(value))
        ? coercion.castExpression(value, DataType.MAP)
        : coercion.createCall(
            "cast_to_json",
            value,
            getTypeName(call).equals("jsonb") ? Predicates.TRUE : Predicates.FALSE,
            requiresStrings ? Predicates.TRUE : Predicates.FALSE);
  }

  Expression bindCast(SqlCall call) {
    Expression value = bindConversion(call);
    DeclaredTypes.Type type =
        switch (getTypeName(call)) {
          case "int2" -> DeclaredTypes.Type.SMALLINT;
          case "json", "jsonb" -> DeclaredTypes.Type.JSON;
          case String name when name.startsWith("bpchar") -> DeclaredTypes.Type.CHAR;
          default -> DeclaredTypes.Type.OTHER;
        };
    return coercion.getDeclaredTypes().declareType(value, type);
  }

  private Expression bindConversion(SqlCall call) {
    String typeName = getTypeName(call);
    if (typeName.matches("jsonb?")) {
      return bindJsonCast(call, true);
    }
    DataType type = TypeNames.resolveType(typeName);
    if (!type.equals(DataType.MAP)) {
      rejectJsonCast(call.operand(0));
    }
    if (type.equals(DataType.VARCHAR) && getTypeName(call.operand(0)).startsWith("reg")) {
      return bindObjectName(
          getTypeName(call.operand(0)), expressions.bindExpression(call.operand(0)));
    }
    Expression value = expressions.bindExpression(call.operand(0));
    if (!type.equals(DataType.MAP)
        && coercion.getDeclaredTypes().hasType(value, DeclaredTypes.Type.JSON)) {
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

  /** Refuses an operand whose result would show that it is held as a map, and not as JSON text. */
  static void rejectJsonCast(SqlNode operand) {
    if (getTypeName(operand).matches("jsonb?")) {
      throw BindErrors.createUnsupportedError(operand, "this use of a JSON value");
    }
  }

  /** Returns the target of a cast, or an empty string for any other node. */
  static String getTypeName(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator().equals(PostgresOperators.CAST)
        ? call.<SqlIdentifier>operand(1).getSimple()
        : "";
  }
}
