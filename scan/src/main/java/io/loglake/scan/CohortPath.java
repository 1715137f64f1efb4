package io.loglake.scan;

import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.plan.JoinInliner;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SemiJoins;
import io.loglake.scan.filter.Cohort;
import io.loglake.scan.filter.CohortFilter;
import io.loglake.scan.task.KernelDriver;
import io.loglake.scan.task.ReleasingStream;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TableRead;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code key IN (subquery)} and its variants as a filter of the scan, and a join to one row
 * per key as an expression, so that the operators above the join can use their kernels.
 */
final class CohortPath {
  /** A boxed value of an inlined join, and its share of a hash table. */
  private static final long INLINED_VALUE_BYTES = 96;

  private CohortPath() {}

  /** Returns null unless {@code node} is a chain of single-input operators over such a join. */
  static ScanPlan.@Nullable Cohort tryPlan(PlanNode node, TableDefinition table) {
    PlanNode bottom = node;
    while (isPartOfChain(bottom)) {
      bottom = bottom.getChildren().getFirst();
    }
    return bottom instanceof PlanNode.Join join && tryRemoveCohorts(table, join) != null
        ? new ScanPlan.Cohort(node, join)
        : null;
  }

  /** Returns null if the subquery exceeds the query's memory. */
  static @Nullable BatchStream tryOpen(ShardSource source, ScanPlan.Cohort plan) {
    ScanScope scope = source.scope();
    PlanNode.Join join = plan.join();
    MemoryAccount memory = MemoryAccount.createForKernel(scope.context());
    try {
      ScanScope leftScope = scope;
      PlanNode replacement;
      boolean isMembershipTest = SemiJoins.isMembershipTest(join);
      // A streamed scan has no key ordinals.
      if (isMembershipTest && source.selector().trySelectStreaming(scope, join) == null) {
        leftScope = scope.addCohort(computeCohort(source, join, memory));
        replacement = SemiJoins.createOutput(join, join.left());
      } else {
        PlanNode.Join inlined =
            isMembershipTest
                ? new PlanNode.Join(
                    join.type(),
                    join.left(),
                    SemiJoins.selectRightKeys(join),
                    join.leftKeys(),
                    List.of(0),
                    null)
                : join;
        Batch rows = materializeRows(source, inlined.right(), memory);
        memory.reserve(
            rows.getSizeBytes() + INLINED_VALUE_BYTES * rows.rowCount() * rows.columns().size());
        replacement =
            Objects.requireNonNull(JoinInliner.tryInline(inlined, join.left(), List.of(rows)));
      }
      scope.context().addCount(Counter.PATH_COHORT, 1);
      return new ReleasingStream(
          execute(
              new ShardSource(leftScope, source.selector(), source.usesKeyOrder()),
              replaceJoin(plan.node(), replacement)),
          memory::close);
    } catch (LogLakeException failure) {
      memory.close();
      if (failure.getErrorCode() != ErrorCode.OUT_OF_MEMORY) {
        throw failure;
      }
      scope.context().addCount(Counter.DECLINED_MEMORY, 1);
      return null;
    }
  }

  private static Cohort computeCohort(
      ShardSource source, PlanNode.Join join, MemoryAccount memory) {
    ScanScope scope = source.scope();
    boolean isExcluded = join.type() == PlanNode.JoinType.ANTI;
    PlanNode right = SemiJoins.selectRightKeys(join);
    if (right instanceof PlanNode.Aggregate distinct
        && source.selector().trySelectStreaming(scope, right) == null
        && scope.tryMatchPipeline(distinct.input()) instanceof ScanPipeline pipeline
        && pipeline.isColumn(
            pipeline.outputs().get(distinct.groupColumns().getFirst()),
            scope.getSchema().bucketFieldId())) {
      ScanTask task = scope.createTask(TableRead.of(pipeline, scope.getSchema()));
      Map<Shard, CohortFilter> filters =
          task.isLookup()
              ? null
              : KernelDriver.tryRun(
                  task,
                  Counter.PATH_AGGREGATE,
                  () -> KernelDriver.runKernel(task, new CohortKernel(task, isExcluded, memory)));
      if (filters != null) {
        return (shard, ordinals) ->
            filters.getOrDefault(shard, new CohortFilter(ordinals, isExcluded));
      }
    }
    ColumnVector keys = KeyOrder.flattenKeys(materializeRows(source, right, memory).getColumn(0));
    return (shard, ordinals) -> {
      CohortFilter filter = new CohortFilter(ordinals, isExcluded);
      filter.addKeys(keys, shard.buckets());
      return filter;
    };
  }

  private static Batch materializeRows(ShardSource source, PlanNode plan, MemoryAccount memory) {
    return RowBuffer.materialize(execute(source, plan), plan.getOutputTypes(), memory);
  }

  private static boolean isPartOfChain(PlanNode node) {
    return node instanceof PlanNode.Filter
        || node instanceof PlanNode.Project
        || node instanceof PlanNode.Aggregate
        || node instanceof PlanNode.Sort;
  }

  private static BatchStream execute(ShardSource source, PlanNode plan) {
    return Engine.execute(plan, source, source.scope().context());
  }

  private static PlanNode replaceJoin(PlanNode node, PlanNode replacement) {
    return node instanceof PlanNode.Join
        ? replacement
        : node.withChildren(List.of(replaceJoin(node.getChildren().getFirst(), replacement)));
  }

  /** Returns a pipeline without its joins, or null if one of them is no cohort. */
  private static @Nullable PlanNode tryRemoveCohorts(TableDefinition table, PlanNode node) {
    if (!(node instanceof PlanNode.Join || isPartOfChain(node))) {
      return node;
    }
    PlanNode input = tryRemoveCohorts(table, node.getChildren().getFirst());
    if (input == null) {
      return null;
    }
    if (!(node instanceof PlanNode.Join join)) {
      return node.withChildren(List.of(input));
    }
    ScanPipeline pipeline = ScanPipeline.tryMatch(input, table);
    if (pipeline == null
        || join.leftKeys().size() != 1
        || !pipeline.isColumn(
            pipeline.outputs().get(join.leftKeys().getFirst()), table.schema().bucketFieldId())
        || !readsOnlyThisTable(table, join.right())) {
      return null;
    }
    if (SemiJoins.isMembershipTest(join)) {
      return SemiJoins.createOutput(join, input);
    }
    return JoinInliner.isCandidate(join)
            && SemiJoins.isUnique(join.right(), join.rightKeys().getFirst())
        ? JoinInliner.tryInline(join, input, List.of())
        : null;
  }

  private static boolean readsOnlyThisTable(TableDefinition table, PlanNode node) {
    return ScanPipeline.tryMatch(node, table) != null
        || ((isPartOfChain(node)
                || node instanceof PlanNode.Join
                || node instanceof PlanNode.UnionAll)
            && node.getChildren().stream().allMatch(child -> readsOnlyThisTable(table, child)));
  }
}
