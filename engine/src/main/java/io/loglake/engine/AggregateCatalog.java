package io.loglake.engine;

import io.loglake.core.type.DataType;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.function.Signature;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.window.WindowFunctions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves aggregate and window functions. A null argument type stands for an untyped value. */
public final class AggregateCatalog {
  private AggregateCatalog() {}

  public static Set<String> listAggregateNames() {
    return AggregateRegistry.listNames();
  }

  /** Returns the functions that need an OVER clause. Aggregates may have one too. */
  public static Set<String> listWindowNames() {
    return WindowFunctions.NAMES;
  }

  /** Resolves an aggregate or window function; WITHIN GROUP keys follow the direct arguments. */
  public static Signature resolveAggregate(
      String name, List<? extends @Nullable DataType> argumentTypes) {
    Signature signature =
        WindowFunctions.NAMES.contains(name)
            ? WindowFunctions.resolve(name, argumentTypes)
            : AggregateRegistry.resolve(name, argumentTypes);
    if (signature == null) {
      throw TypeRules.createUndefinedError(name, argumentTypes);
    }
    return signature;
  }

  /** Returns whether an aggregate's argument belongs in {@code AggregateCall.constants}. */
  public static boolean isConstantArgument(String name, int argumentIndex) {
    return AggregateRegistry.isConstantArgument(name, argumentIndex);
  }
}
