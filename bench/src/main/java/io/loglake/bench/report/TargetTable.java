package io.loglake.bench.report;

import io.loglake.bench.common.Latencies;
import io.loglake.bench.common.MarkdownTable;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The table of measures beside their floors and goals. */
public final class TargetTable {
  /**
   * One value, NaN if the run lacks it. Less is better unless {@code goal} exceeds {@code floor}.
   */
  public record Target(double value, double floor, double goal, DoubleFunction<String> format) {
    public static Target ofSeconds(double value, double floor, double goal) {
      return new Target(value, floor, goal, Latencies::formatSeconds);
    }

    public static Target ofRatio(double value, double floor, double goal) {
      return new Target(
          value,
          floor,
          goal,
          ratio ->
              Double.isInfinite(ratio) ? "infinite" : String.format(Locale.ROOT, "%.2fx", ratio));
    }

    public static Target ofCount(double value, double floor, double goal) {
      return new Target(value, floor, goal, count -> String.format(Locale.ROOT, "%,.0f", count));
    }

    public static Target ofShare(double value, double floor, double goal) {
      return new Target(
          value, floor, goal, share -> String.format(Locale.ROOT, "%.1f%%", 100 * share));
    }

    private boolean meetsLimit(double limit) {
      return goal > floor ? value >= limit : value <= limit;
    }
  }

  private final MarkdownTable table =
      new MarkdownTable("Measure", "Result", "Floor", "Goal", "Meets");

  /** Adds a row, without a result unless {@code isApplicable} and all values were measured. */
  public void addRow(String measure, boolean isApplicable, Target... targets) {
    boolean hasResult =
        isApplicable && Arrays.stream(targets).noneMatch(target -> Double.isNaN(target.value()));
    table.addRow(
        measure,
        hasResult ? formatValues(targets, Target::value) : "not in this run",
        formatValues(targets, Target::floor),
        formatValues(targets, Target::goal),
        hasResult ? formatVerdict(targets) : "");
  }

  private static String formatValues(Target[] targets, ToDoubleFunction<Target> getValue) {
    return Arrays.stream(targets)
        .map(target -> target.format().apply(getValue.applyAsDouble(target)))
        .collect(Collectors.joining(" / "));
  }

  private static String formatVerdict(Target[] targets) {
    if (Arrays.stream(targets).allMatch(target -> target.meetsLimit(target.goal()))) {
      return "goal";
    }
    return Arrays.stream(targets).allMatch(target -> target.meetsLimit(target.floor()))
        ? "floor"
        : "neither";
  }

  @Override
  public String toString() {
    return table.toString();
  }
}
