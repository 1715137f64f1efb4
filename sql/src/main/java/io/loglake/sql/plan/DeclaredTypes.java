package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.IdentityHashMap;

/**
 * Records the PostgreSQL types of the values of one statement that the engine holds in another
 * type. The type of an array is that of its elements.
 */
public final class DeclaredTypes {
  private final IdentityHashMap<Expression, Type> typeByValue = new IdentityHashMap<>();

  /** A type for which some operations differ from those of the engine's type. */
  public enum Type {
    SMALLINT,
    /** A smallint parameter. psycopg sends every small integer as one. */
    SMALLINT_PARAMETER,
    /** A column declared smallint. Ingest accepts any INTEGER for it. */
    SMALLINT_COLUMN,
    CHAR,

    REAL,
    /** A map that was cast to jsonb. Its numbers and booleans are JSON strings. */
    MAP_OBJECT,
    /** One value of a map as JSON. A number or boolean is a JSON string. */
    MAP_VALUE,
    /** A type that the engine implements itself. */
    OTHER;

    public boolean isFromMap() {
      return this == MAP_OBJECT || this == MAP_VALUE;
    }

    public boolean isSmallint() {
      return this == SMALLINT || this == SMALLINT_PARAMETER || this == SMALLINT_COLUMN;
    }
  }

  /** Returns the type of the instance {@code value}; an equal expression may have another. */
  public Type getType(Expression value) {
    return typeByValue.getOrDefault(value, Type.OTHER);
  }

  /** Gives {@code column} the declared type of {@code source}, if that has one. */
  void copyType(Expression source, ColumnReference column) {
    Type type = getType(source);
    if (type != Type.OTHER) {
      typeByValue.put(column, type);
    }
  }

  /** Returns an instance equal to {@code value} that has {@code type}. */
  public Expression declareType(Expression value, Type type) {
    if (hasType(value, type)) {
      return value;
    }
    Expression copy =
        switch (value) {
          case Literal literal -> new Literal(literal.value(), literal.type());
          case ColumnReference column -> new ColumnReference(column.index(), column.type());
          case Call call -> new Call(call.function(), call.arguments(), call.type());
        };
    typeByValue.put(copy, type);
    return copy;
  }

  /** Returns an instance equal to {@code value} that has the type of {@code source}. */
  public Expression inheritType(Expression value, Expression source) {
    return declareType(value, getType(source));
  }

  public boolean hasType(Expression value, Type type) {
    return getType(value) == type;
  }
}
