package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.parser.TypeNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Binds the conversions of {@code regclass} and its sibling types. A value is an OID, which becomes
 * the object's name wherever it is converted to text. {@code pg_catalog.sql} defines the lookups.
 */
record ObjectIdentifiers(ExpressionBinder expressions) {
  /** Returns whether {@code value} is an OID alias or an array of them. */
  static boolean hasAliasType(Expression value) {
    return getScalarType(value.type()).isOidAlias();
  }

  /** Returns whether the values of {@code type}, or its elements, are text or JSON. */
  static boolean isTextual(DataType type) {
    TypeKind kind = getScalarType(type).kind();
    return kind == TypeKind.VARCHAR || kind == TypeKind.MAP;
  }

  /** Converts the OID aliases among the outputs of a statement to names. */
  static BoundQuery formatOutputs(Binder binder, BoundQuery query) {
    if (query.columns().stream().noneMatch(ObjectIdentifiers::hasAliasType)) {
      return query;
    }
    DeferredColumns deferred = new DeferredColumns(binder.getAllocator());
    ObjectIdentifiers identifiers =
        new ObjectIdentifiers(
            new ExpressionBinder(binder, Scope.ROOT, deferred, Clause.SELECT_LIST, Map.of()));
    List<Expression> values =
        query.columns().stream()
            .map(column -> binder.getCoercion().simplifyValue(identifiers.formatName(column)))
            .toList();
    return new BoundQuery(
            deferred.attachSelectList(query.relation(), values), query.names(), values)
        .renameColumns(binder.getAllocator());
  }

  /** Casts a name or a number to the OID alias {@code type}. */
  Expression bindCast(Expression value, DataType type) {
    return expressions
        .getCoercion()
        .castExpression(
            value.type().equals(DataType.VARCHAR) ? bindLookup(type, "in", value) : value, type);
  }

  /** Returns the name of an OID alias, and any other {@code value} unchanged. */
  Expression formatName(Expression value) {
    return hasAliasType(value)
        ? bindLookup(getScalarType(value.type()), "out", removeAlias(value))
        : value;
  }

  /** Resolves a scalar call. A function that returns text receives the names of OID aliases. */
  Expression createCall(String function, List<Expression> arguments) {
    TypeCoercion coercion = expressions.getCoercion();
    if (arguments.stream().noneMatch(ObjectIdentifiers::hasAliasType)) {
      return coercion.createCall(function, arguments);
    }
    Expression callOnOids =
        coercion.createCall(function, arguments.stream().map(this::removeAlias).toList());
    if (isTextual(callOnOids.type())) {
      return coercion.createCall(function, arguments.stream().map(this::formatName).toList());
    }
    return coercion.createCall(function, arguments);
  }

  /** Casts an OID alias to {@code oid}, and returns any other {@code value} unchanged. */
  Expression removeAlias(Expression value) {
    if (!hasAliasType(value)) {
      return value;
    }
    return expressions
        .getCoercion()
        .castExpression(
            value, value.type().isOidAlias() ? DataType.OID : DataType.createArray(DataType.OID));
  }

  private Expression bindLookup(DataType type, String suffix, Expression value) {
    return BuiltinDefinitions.bindFunction(
            expressions, TypeNames.formatPostgresName(type) + suffix, List.of(value))
        .orElseThrow();
  }

  /** Refuses an implicit cast to text, which would yield the number instead of the name. */
  static void checkImplicitCast(Expression value, DataType type) {
    if (hasAliasType(value) && isTextual(type)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "an implicit cast of %s to text is not supported; write ::text"
              .formatted(TypeNames.formatPostgresName(value.type())));
    }
  }

  private static DataType getScalarType(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type);
  }
}
