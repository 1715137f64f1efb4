package io.loglake.engine.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of an input batch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expression {
  DataType type();

  /** The input column at {@code index}. */
  record ColumnReference(int index, DataType type) implements Expression {}

  /** A constant, boxed as {@code Vectors} defines. */
  record Literal(@Nullable Object value, DataType type) implements Expression {}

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
