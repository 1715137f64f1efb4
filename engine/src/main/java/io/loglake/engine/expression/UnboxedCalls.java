package io.loglake.engine.expression;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.function.Kernels;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.Interval;
import java.util.List;
import java.util.Set;

/**
 * Rewrites nested calls whose intermediate result would be an INTERVAL or NUMERIC object for each
 * row.
 */
final class UnboxedCalls {
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private UnboxedCalls() {}

  /** Returns an equivalent of {@code call}, for evaluation only. */
  static Call rewriteCall(Call call) {
    if (call.function().equals("cast")
        && call.type().equals(DataType.BIGINT)
        && call.arguments().getFirst() instanceof Call floor
        && floor.function().equals("floor")
        && floor.arguments().size() == 1
        && floor.type().equals(DataType.NUMERIC)
        && floor.arguments().getFirst() instanceof Call widening
        && widening.function().equals("cast")
        && Kernels.getArgumentType(widening, 0).kind() == TypeKind.DECIMAL) {
      return new Call("floor_to_bigint", widening.arguments(), call.type());
    }
    return rewriteDifference(call);
  }

  /** Rewrites a use of a difference of timestamps that needs only its length. */
  private static Call rewriteDifference(Call call) {
    if (call.arguments().isEmpty()
        || !(call.arguments().getFirst() instanceof Call difference
            && difference.function().equals("-")
            && difference.type().equals(DataType.INTERVAL)
            && difference.arguments().getFirst().type().kind() == TypeKind.TIMESTAMP)) {
      return call;
    }
    if (call.function().equals("extract_epoch")) {
      return new Call("subtract_to_seconds", difference.arguments(), call.type());
    }
    if (COMPARISONS.contains(call.function())
        && Kernels.findConstant(call, 1) instanceof Interval bound
        && bound.isCompact()) {
      return new Call(
          call.function(),
          List.of(
              new Call("subtract_to_micros", difference.arguments(), DataType.BIGINT),
              new Literal(bound.computeLengthMicros(), DataType.BIGINT)),
          call.type());
    }
    return call;
  }
}
