package io.loglake.scan.task;

import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;

/**
 * How a node of a query plan is computed from a table. It depends only on that node and the table's
 * definition, and is immutable, so threads, tasks and {@code EXPLAIN} can share it. Whether its
 * rows come from the cache or from pages, and which indexes serve them, is decided when it is
 * opened.
 */
public sealed interface ScanPlan {
  /** Returns the node whose output this computes. */
  PlanNode node();

  /** Filtered and projected rows. */
  record Rows(PlanNode node, TableRead read) implements ScanPlan {}

  /**
   * The first rows in the {@code order} of the time, found by a search for the time of the last
   * one.
   */
  record LatestRows(PlanNode.Sort node, TableRead read, SortKey order) implements ScanPlan {}

  /** An aggregate directly over {@code read}. */
  record Aggregate(PlanNode.Aggregate node, TableRead read) implements ScanPlan {}

  /** {@code node} is {@code funnel}, or the projection or aggregate above it. */
  record Funnel(PlanNode node, PlanNode.Aggregate funnel, TableRead read) implements ScanPlan {}

  /**
   * Single-input operators over a {@code join} on the bucket key, which becomes a filter or a
   * lookup.
   */
  record Cohort(PlanNode node, PlanNode.Join join) implements ScanPlan {}

  /**
   * Windows, joins and aggregates within each bucket key.
   *
   * @param isOptional whether it only joins or aggregates the results of aggregates by key, for
   *     which the aggregate kernel is faster on long cached runs
   * @param otherPlan computes {@code node} where this plan is not used
   */
  record KeyOrder(PlanNode node, boolean isOptional, ScanPlan otherPlan) implements ScanPlan {}

  /** The engine runs the operator of {@code node}, and its inputs have plans of their own. */
  record EngineOperator(PlanNode node) implements ScanPlan {}
}
