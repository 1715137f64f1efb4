package io.loglake.engine;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves function and operator names. A null argument type is an untyped literal or parameter.
 */
public final class FunctionCatalog {
  private FunctionCatalog() {}

  /** The types that the arguments are cast to, and the result type. */
  public record Signature(String name, List<DataType> argumentTypes, DataType resultType) {}

  public static Set<String> listScalarNames() {
    throw new UnsupportedOperationException();
  }

  public static Set<String> listAggregateNames() {
    throw new UnsupportedOperationException();
  }

  public static Set<String> listWindowNames() {
    throw new UnsupportedOperationException();
  }

  public static Signature resolveScalar(
      String name, List<? extends @Nullable DataType> argumentTypes) {
    throw new UnsupportedOperationException();
  }

  public static Signature resolveAggregate(
      String name, List<? extends @Nullable DataType> argumentTypes) {
    throw new UnsupportedOperationException();
  }

  public static boolean isConstantArgument(String name, int argumentIndex) {
    throw new UnsupportedOperationException();
  }

  public static DataType findCommonType(List<? extends @Nullable DataType> types) {
    throw new UnsupportedOperationException();
  }

  public static Expression createCall(String name, List<Expression> arguments) {
    throw new UnsupportedOperationException();
  }

  public static Expression createCast(Expression argument, DataType type) {
    throw new UnsupportedOperationException();
  }
}
