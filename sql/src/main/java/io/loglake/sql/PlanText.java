package io.loglake.sql;

import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** Formats a plan that runs on the coordinator for EXPLAIN. */
final class PlanText {
  private PlanText() {}

  static List<String> formatPlan(PlanNode node) {
    List<String> lines =
        new ArrayList<>(List.of(node.getClass().getSimpleName() + " on the coordinator"));
    node.getChildren().forEach(child -> formatPlan(child).forEach(line -> lines.add("  " + line)));
    return lines;
  }
}
