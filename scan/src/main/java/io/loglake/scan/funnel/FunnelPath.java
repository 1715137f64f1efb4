package io.loglake.scan.funnel;

import com.google.common.collect.Iterables;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.task.KernelDriver;
import io.loglake.scan.task.ResultMemory;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TableRead;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens an aggregate that has a funnel over a scan, or the aggregate or projection above such a
 * one.
 */
public final class FunnelPath {
  private FunnelPath() {}

  /** Returns whether {@code node} has one of those forms. */
  public static boolean matches(PlanNode node) {
    return findFunnel(node) != null;
  }

  /**
   * Returns null unless {@code node} {@link #matches}, and its funnel is directly over {@code
   * table}.
   */
  public static ScanPlan.@Nullable Funnel tryPlan(PlanNode node, TableDefinition table) {
    return findFunnel(node) instanceof PlanNode.Aggregate funnel
            && TableRead.tryMatch(funnel.input(), table) instanceof TableRead read
        ? new ScanPlan.Funnel(node, funnel, read)
        : null;
  }

  /** Returns null if the engine must compute {@code plan}. */
  public static @Nullable BatchStream tryOpen(ScanScope scope, ScanPlan.Funnel plan) {
    ScanTask task = scope.createTask(plan.read());
    return task.isLookupOnWideColumns()
        ? null
        : KernelDriver.tryRun(
            task, Counter.PATH_FUNNEL, () -> runKernel(scope, task, plan.node(), plan.funnel()));
  }

  private static PlanNode.@Nullable Aggregate findFunnel(PlanNode node) {
    if (node instanceof PlanNode.Aggregate aggregate
        && OuterAggregate.tryMatch(aggregate) instanceof OuterAggregate outer) {
      return outer.funnel();
    }
    PlanNode input = node instanceof PlanNode.Project project ? project.input() : node;
    return input instanceof PlanNode.Aggregate aggregate && FunnelQuery.hasFunnel(aggregate)
        ? aggregate
        : null;
  }

  private static BatchStream runKernel(
      ScanScope scope, ScanTask task, PlanNode node, PlanNode.Aggregate funnel) {
    OuterAggregate outer =
        node instanceof PlanNode.Aggregate aggregate ? OuterAggregate.tryMatch(aggregate) : null;
    List<Expression> outputs =
        node instanceof PlanNode.Project project
            ? project.expressions()
            : Expressions.createReferences(funnel.getOutputTypes());
    BitSet readColumns = new BitSet();
    (outer == null ? outputs : Iterables.concat(outer.conjuncts(), outer.outputs()))
        .forEach(expression -> readColumns.or(Expressions.findColumns(expression)));
    try (MemoryAccount memory = MemoryAccount.createForKernel(task.context);
        MemoryAccount bufferMemory = MemoryAccount.createForKernel(task.context);
        ResultMemory resultMemory = new ResultMemory(task.context)) {
      FunnelQuery query = new FunnelQuery(task, funnel, readColumns::get, outer != null, memory);
      WeightedAggregate weighted = outer == null ? null : WeightedAggregate.tryCreate(outer, query);
      FunnelOutput output =
          weighted == null
              ? new UnitRows(query, resultMemory)
              : new LevelCounts(query, weighted, memory, resultMemory);
      PlanNode plan =
          weighted != null
              ? weighted.createPlan()
              : outer != null
                  ? outer.createPlan()
                  : new PlanNode.Project(new PlanNode.Input(0, funnel.getOutputTypes()), outputs);
      FunnelKernel kernel = new FunnelKernel(task, query, output, memory, bufferMemory);
      return scope.executeOver(plan, resultMemory.openStream(KernelDriver.runKernel(task, kernel)));
    }
  }
}
