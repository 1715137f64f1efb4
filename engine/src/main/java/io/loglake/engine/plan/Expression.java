package io.loglake.engine.plan;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of an input batch. */
public sealed interface Expression {
  DataType type();

  /** The input column at {@code index}. */
  record ColumnReference(int index, DataType type) implements Expression {}

  /** A constant, boxed as {@code Vectors} defines. */
  record Literal(@Nullable Object value, DataType type) implements Expression {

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

    /** Byte arrays compare by identity, so they are compared as buffers. */
    private @Nullable Object getComparableValue() {
      return Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.BINARY
          ? wrapBytes(value)
          : value;
    }

    private static @Nullable Object wrapBytes(@Nullable Object value) {
      return switch (value) {
        case byte[] bytes -> ByteBuffer.wrap(bytes);
        case List<?> elements -> elements.stream().map(Literal::wrapBytes).toList();
        case null, default -> value;
      };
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
