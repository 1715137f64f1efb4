package io.loglake.engine.aggregate;

/**
 * The step of a function with mergeable states. A call names it by a suffix, as in {@code
 * stddev:merge}.
 */
public enum AggregateStep {
  /** From rows to the result. */
  COMPLETE(""),
  /** From rows to a BYTEA state. */
  PARTIAL(":partial"),
  /**
   * From states to a state. The last constant of the call is a NULL of the original argument type.
   */
  MERGE(":merge"),
  /** From states to the result, with the same last constant. */
  FINAL(":final");
  private static final AggregateStep[] SUFFIXED_STEPS = {PARTIAL, MERGE, FINAL};

  private final String suffix;

  AggregateStep(String suffix) {
    this.suffix = suffix;
  }

  /** Returns the name of this step of {@code function}, which may itself name a step. */
  public String createName(String function) {
    return removeSuffix(function) + suffix;
  }

  public static String removeSuffix(String function) {
    return function.substring(0, function.length() - parseStep(function).suffix.length());
  }

  public static AggregateStep parseStep(String function) {
    for (AggregateStep step : SUFFIXED_STEPS) {
      if (function.endsWith(step.suffix)) {
        return step;
      }
    }
    return COMPLETE;
  }

  public boolean readsStates() {
    return this == MERGE || this == FINAL;
  }

  public boolean writesStates() {
    return this == PARTIAL || this == MERGE;
  }
}
