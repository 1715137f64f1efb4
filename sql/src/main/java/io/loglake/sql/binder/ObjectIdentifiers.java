package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.parser.TypeNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds the conversions of {@code regclass} and its sibling types. A value is an OID, which becomes
 * the object's name wherever it is converted to text. {@code pg_catalog.sql} defines the lookups.
 */
record ObjectIdentifiers(ExpressionBinder expressions) {
  private static final Set<String> COMMON_TYPE_FUNCTIONS =
      Set.of("coalesce", "greatest", "least", "array");

  /** These convert implicitly to an OID alias. */
  private static final Set<DataType> PLAIN_INTEGER_TYPES =
      Set.of(DataType.INTEGER, DataType.BIGINT);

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
    if (COMMON_TYPE_FUNCTIONS.contains(function)
        && arguments.stream().anyMatch(coercion::isQuotedLiteral)) {
      return coercion.createCall(function, resolveQuotedNames(arguments));
    }
    if (function.equals("quote_literal")) {
      return coercion.createCall(function, arguments.stream().map(this::formatName).toList());
    }
    Expression callOnOids =
        coercion.createCall(function, arguments.stream().map(this::removeAlias).toList());
    if (isTextual(callOnOids.type())) {
      return coercion.createCall(function, arguments.stream().map(this::formatName).toList());
    }
    return coercion.createCall(function, arguments);
  }

  /**
   * Reads the quoted literals among {@code values}, which get a common type, as names if all typed
   * values other than plain integers have one OID alias type.
   */
  List<Expression> resolveQuotedNames(List<Expression> values) {
    if (values.stream().noneMatch(value -> value.type().isOidAlias())) {
      return values;
    }
    TypeCoercion coercion = expressions.getCoercion();
    List<DataType> types =
        values.stream()
            .filter(value -> !coercion.isUntyped(value))
            .map(Expression::type)
            .filter(type -> !PLAIN_INTEGER_TYPES.contains(type))
            .distinct()
            .toList();
    return types.size() > 1
        ? values
        : values.stream()
            .map(
                value ->
                    coercion.isQuotedLiteral(value) && isName(((Literal) value).value())
                        ? bindCast(value, types.getFirst())
                        : value)
            .toList();
  }

  /**
   * Reads the names in {@code value} if it is a quoted array and {@code type} has alias elements.
   */
  Expression resolveQuotedArray(Expression value, DataType type) {
    TypeCoercion coercion = expressions.getCoercion();
    if (type.elementType() instanceof DataType elementType
        && elementType.isOidAlias()
        && coercion.isQuotedLiteral(value)
        && ((Literal) coercion.assignType(value, DataType.createArray(DataType.VARCHAR))).value()
            instanceof List<?> elements
        && elements.stream().anyMatch(ObjectIdentifiers::isName)) {
      return coercion.createCall(
          "array",
          elements.stream()
              .map(element -> bindCast(new Literal(element, DataType.VARCHAR), elementType))
              .toList());
    }
    return value;
  }

  /** The text of a number converts to an OID without a lookup. */
  private static boolean isName(@Nullable Object text) {
    return text instanceof String name && !name.matches("[0-9]+");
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
