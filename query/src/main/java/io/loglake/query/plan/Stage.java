package io.loglake.query.plan;

import java.util.Map;

/**
 * A plan fragment and where it runs. Stages compare by identity, and each runs at most once.
 *
 * @see Fragmenter
 */
public final class Stage {
  private final Fragment fragment;
  private final Placement placement;
  private final Map<Integer, StageInput> inputs;

  Stage(Fragment fragment, Placement placement, Map<Integer, StageInput> inputs) {
    this.fragment = fragment;
    this.placement = placement;
    this.inputs = Map.copyOf(inputs);
  }

  public Fragment getFragment() {
    return fragment;
  }

  public Placement getPlacement() {
    return placement;
  }

  /** Returns the source of each {@code PlanNode.Input} of the fragment, by input id. */
  public Map<Integer, StageInput> getInputs() {
    return inputs;
  }
}
