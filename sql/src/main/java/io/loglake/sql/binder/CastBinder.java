package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.parser.TypeNames;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** Binds casts and typed literals. */
final class CastBinder {

  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  CastBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  Expression bindCast(SqlCall call) {
    String typeName = getTypeName(call);
    DataType type = TypeNames.resolveType(typeName);
    if (type.equals(DataType.VARCHAR) && getTypeName(call.operand(0)).startsWith("reg")) {
      return bindObjectName(
          getTypeName(call.operand(0)), expressions.bindExpression(call.operand(0)));
    }
    Expression value = expressions.bindExpression(call.operand(0));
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
  private static String getTypeName(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator().equals(PostgresOperators.CAST)
        ? PostgresOperators.getCastTypeName(call)
        : "";
  }
}
