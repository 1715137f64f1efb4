package io.loglake.query.plan;

import io.loglake.engine.plan.PlanNode;
import java.util.Map;

/**
 * A plan fragment and where it runs. Stages compare by identity, and each runs at most once.
 *
 * @see Fragmenter
 */
public final class Stage {
  private final Fragment fragment;
  private final StagePlacement placement;
  private final Map<Integer, StageInput> inputs;

  Stage(Fragment fragment, StagePlacement placement, Map<Integer, StageInput> inputs) {
    this.fragment = fragment;
    this.placement = placement;
    this.inputs = Map.copyOf(inputs);
  }

  /** Returns another stage whose {@code plan} has the same inputs and output types. */
  Stage replacePlan(PlanNode plan) {
    return new Stage(
        new Fragment(plan, fragment.combinePlan(), fragment.rowLimit()), placement, inputs);
  }

  public Fragment getFragment() {
    return fragment;
  }

  public StagePlacement getPlacement() {
    return placement;
  }

  /** Returns the source of each {@code PlanNode.Input} of the fragment, by input id. */
  public Map<Integer, StageInput> getInputs() {
    return inputs;
  }
}
