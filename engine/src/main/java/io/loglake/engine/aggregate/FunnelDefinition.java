package io.loglake.engine.aggregate;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.plan.AggregateCall;
import java.util.Set;

/**
 * The constants of a call of {@code window_funnel} or {@code window_funnel_times}.
 *
 * @param window in the unit of the time argument
 * @param stepCount the maximum if the call reads states, which do not have the count
 */
public record FunnelDefinition(long window, Set<FunnelMode> modes, int stepCount) {
  static final int MAX_STEP_COUNT = Integer.SIZE;

  /** The constants of {@code call} are the window and, optionally, the names of the modes. */
  public static FunnelDefinition parseCall(AggregateCall call) {
    if (!(call.constants().getFirst().value() instanceof Long window) || window < 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "The window of window_funnel must not be negative or NULL");
    }
    return new FunnelDefinition(
        window,
        call.constants().size() > 1 && call.constants().get(1).value() instanceof String names
            ? FunnelMode.parseModes(names)
            : Set.of(),
        AggregateStep.parseStep(call.function()).readsStates()
            ? MAX_STEP_COUNT
            : call.arguments().size() - 1);
  }

  /** Returns whether rows that satisfy no step affect the result. */
  public boolean readsAllRows() {
    return modes.contains(FunnelMode.STRICT_ORDER);
  }
}
