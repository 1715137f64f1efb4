package io.loglake.bench.querynode;

import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.sql.SqlSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session that runs reference scans. Not thread-safe. */
final class ScanClient implements AutoCloseable {
  private final NodeCluster cluster;
  private final QueryGenerator generator;
  private final SqlSession session;
  private final List<PlanExecutor.Execution> executions = new ArrayList<>();

  ScanClient(NodeCluster cluster, QueryGenerator generator) {
    this.cluster = cluster;
    this.generator = generator;
    session = cluster.openSession(executions::add);
  }

  /** Runs a scan of at most {@code maxRange}, adds it to {@code costs} and returns its rows. */
  List<List<@Nullable Object>> runScan(Duration maxRange, ScanCosts costs) {
    long nowMillis = cluster.getNowMillis();
    WorkloadQuery query =
        generator.drawReferenceScan(
            generator.drawRange(
                maxRange.toMillis(),
                QueryGenerator.RANGE_RATIO * maxRange.toMillis() / NodeTable.HISTORY_MILLIS,
                nowMillis),
            nowMillis);
    long startNanos = System.nanoTime();
    SqlSession.Statement statement =
        session.prepareStatement(query.toSql(NodeCluster.TABLE_NAME, ""), List.of());
    List<Batch> batches = statement.execute(List.of()).rows().readAll();
    session.finishRequest();
    costs.addScan(
        query,
        nowMillis,
        executions.stream().mapToLong(execution -> execution.getCount(Counter.CPU_NANOS)).sum(),
        System.nanoTime() - startNanos);
    executions.clear();
    List<DataType> types =
        statement.getColumns().stream().map(SqlSession.ResultColumn::type).toList();
    return batches.stream().flatMap(batch -> Vectors.toRows(types, batch).stream()).toList();
  }

  @Override
  public void close() {
    session.close();
  }
}
