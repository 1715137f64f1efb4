package io.loglake.scan.task;

import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.filter.Cohort;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some shards of one snapshot of a table, as one thread of a query reads them, and the cohorts that
 * restrict their keys.
 */
public record ScanScope(
    TableCache table,
    DictionaryLease dictionaries,
    TableSnapshot snapshot,
    List<Shard> shards,
    List<Cohort> cohorts,
    QueryContext context,
    ScanResources resources) {
  public ScanScope addCohort(Cohort cohort) {
    return new ScanScope(
        table,
        dictionaries,
        snapshot,
        shards,
        Stream.concat(cohorts.stream(), Stream.of(cohort)).toList(),
        context,
        resources);
  }

  public ScanScope selectShard(Shard shard) {
    return new ScanScope(
        table, dictionaries, snapshot, List.of(shard), cohorts, context, resources);
  }

  public TableSchema getSchema() {
    return snapshot.getDefinition().schema();
  }

  public TableDefinition getDefinition() {
    return snapshot.getDefinition();
  }

  /** Returns null unless {@code node} is projections and filters over a scan of this table. */
  public @Nullable ScanPipeline tryMatchPipeline(PlanNode node) {
    return ScanPipeline.tryMatch(node, getDefinition());
  }

  /** Returns a task for {@link KernelDriver#tryRun}. Its pipeline may read derived columns. */
  public ScanTask createTask(TableRead read) {
    return createTask(read, true);
  }

  /** Returns a task whose derived columns cannot fail, for a scan that streams its output. */
  public ScanTask createStreamingTask(TableRead read) {
    return createTask(read, false);
  }

  private ScanTask createTask(TableRead read, boolean allowsFailures) {
    // A lookup reads too few rows to amortize a column.
    ScanPipeline pipeline =
        read.isLookup()
            ? read.pipeline()
            : ExpressionCaching.rewritePipeline(this, read.pipeline(), allowsFailures);
    boolean hasDerivedColumns =
        pipeline.scan().columns().size() > read.pipeline().scan().columns().size();
    return new ScanTask(this, hasDerivedColumns ? TableRead.of(pipeline, getSchema()) : read);
  }

  /** Runs {@code plan} in the engine, with {@code input} as its only leaf. */
  public BatchStream executeOver(PlanNode plan, BatchStream input) {
    // The engine closes only the leaves that it has started to read.
    return new ReleasingStream(
        Engine.execute(plan, node -> node instanceof PlanNode.Input ? input : null, context),
        input::close);
  }
}
