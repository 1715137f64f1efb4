package io.loglake.query.plan;

import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * The work of a task.
 *
 * @param plan runs once per shard, or once per hash partition
 * @param combinePlan reduces the outputs of {@code plan}, read from {@link #COMBINE_INPUT_ID}, to
 *     fewer rows of the same types
 * @param rowLimit the number of output rows after which a task may skip its remaining shards
 */
public record Fragment(PlanNode plan, @Nullable PlanNode combinePlan, long rowLimit) {
  public static final int COMBINE_INPUT_ID = -1;

  public byte[] encode() {
    return RecordCodec.encode(this);
  }

  public static Fragment decode(byte[] bytes) {
    return RecordCodec.decode(bytes, Fragment.class);
  }

  static Fragment of(PlanNode plan) {
    return new Fragment(plan, null, Long.MAX_VALUE);
  }

  static PlanNode createCombineInput(PlanNode plan) {
    return new PlanNode.Input(COMBINE_INPUT_ID, plan.getOutputTypes());
  }
}
