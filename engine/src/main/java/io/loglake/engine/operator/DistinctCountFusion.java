package io.loglake.engine.operator;

import io.loglake.core.type.DataType;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The two aggregations that finish a distributed {@code count(DISTINCT x)}: one by the groups and
 * x, and one that counts x by group. A DISTINCT call does the same without a hash table row per
 * value.
 *
 * @param perPass replaces the inner aggregation in each pass over a hash partition of its groups
 * @param total replaces the outer aggregation, and adds up the passes
 */
record DistinctCountFusion(PlanNode.Aggregate perPass, PlanNode.Aggregate total) {
  private static final Set<String> COMBINING_FUNCTIONS = Set.of("sum", "min", "max");

  /** Returns null unless {@code outer} and its input are such aggregations. */
  static @Nullable DistinctCountFusion tryMatch(PlanNode.Aggregate outer) {
    int groupCount = outer.groupColumns().size();
    if (!(outer.input() instanceof PlanNode.Aggregate inner
        && inner.input() instanceof PlanNode.Input
        && inner.groupColumns().size() == groupCount + 1
        && AggregateRegistry.hasPartitionedDistinctCount(inner.getOutputTypes().get(groupCount))
        && outer.groupColumns().equals(IntStream.range(0, groupCount).boxed().toList()))) {
      return null;
    }
    List<AggregateCall> passCalls = new ArrayList<>();
    List<AggregateCall> totalCalls = new ArrayList<>();
    for (AggregateCall call : outer.calls()) {
      AggregateCall passCall = findPassCall(call, inner);
      if (passCall == null) {
        return null;
      }
      totalCalls.add(
          createCall(
              call.function().equals("count") ? "sum" : call.function(),
              groupCount + passCalls.size(),
              false,
              call.type()));
      passCalls.add(passCall);
    }
    PlanNode.Aggregate perPass =
        new PlanNode.Aggregate(
            inner.input(), inner.groupColumns().subList(0, groupCount), passCalls);
    return new DistinctCountFusion(
        perPass, new PlanNode.Aggregate(perPass, outer.groupColumns(), totalCalls));
  }

  /**
   * Returns the call over the input of {@code inner} that equals the outer {@code call}, or null.
   */
  private static @Nullable AggregateCall findPassCall(
      AggregateCall call, PlanNode.Aggregate inner) {
    if (call.distinct() || call.filterColumn() >= 0 || call.arguments().size() != 1) {
      return null;
    }
    int callIndex = call.arguments().getFirst() - inner.groupColumns().size();
    if (callIndex == -1 && call.function().equals("count")) {
      return createCall("count", inner.groupColumns().getLast(), true, call.type());
    }
    AggregateCall innerCall = callIndex < 0 ? null : inner.calls().get(callIndex);
    return innerCall != null
            && COMBINING_FUNCTIONS.contains(call.function())
            && innerCall.function().equals(call.function())
            && innerCall.type().equals(call.type())
            && !innerCall.distinct()
        ? innerCall
        : null;
  }

  private static AggregateCall createCall(
      String function, int column, boolean distinct, DataType type) {
    return new AggregateCall(function, List.of(column), List.of(), distinct, -1, List.of(), type);
  }
}
