package io.loglake.engine.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of an input batch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Expression.ColumnReference.class),
  @JsonSubTypes.Type(Expression.Literal.class),
  @JsonSubTypes.Type(Expression.Call.class)
})
public sealed interface Expression {
  DataType type();

  /** The input column at {@code index}. */
  record ColumnReference(int index, DataType type) implements Expression {}

  /** A constant, boxed as {@code Vectors} defines. */
  @JsonIgnoreProperties("value")
  record Literal(@Nullable Object value, DataType type) implements Expression {
    @JsonCreator
    static Literal decodeJson(
        @JsonProperty("json") @Nullable Object json, @JsonProperty("type") DataType type) {
      return new Literal(LiteralJson.decode(json, type), type);
    }

    @JsonProperty("json")
    @Nullable Object encodeJson() {
      return LiteralJson.encode(value);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Literal literal
          && type.equals(literal.type)
          && Objects.equals(getComparableValue(), literal.getComparableValue());
    }

    @Override
    public int hashCode() {
      return Objects.hash(getComparableValue(), type);
    }

    /** Byte arrays compare by identity, so they are compared as text. */
    private @Nullable Object getComparableValue() {
      return Objects.requireNonNullElse(type.elementType(), type).equals(DataType.BINARY)
          ? encodeJson()
          : value;
    }
  }

  /**
   * A function call; the planner has already cast the arguments to the function's signature.
   * Functions have their lower-case PostgreSQL names. Operators are {@code and, or} (n-ary), {@code
   * not, =, <>, <, <=, >, >=, is_distinct_from, is_null, in} (value, then candidates), {@code +, -,
   * *, /, %, negate, ||, cast} (to {@code type}), {@code case} (condition and result pairs, then
   * the default), {@code coalesce, like, ilike} and {@code element_at} (map, key). Both sides of a
   * comparison have the same vector class and scale, and a literal is on the right.
   */
  record Call(String function, List<Expression> arguments, DataType type) implements Expression {}
}
