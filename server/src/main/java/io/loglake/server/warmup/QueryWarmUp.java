package io.loglake.server.warmup;

import com.google.common.base.Stopwatch;
import io.loglake.cache.CacheSettings;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.EncodedFile;
import io.loglake.query.QueryService;
import io.loglake.query.balance.LayoutMaintainer;
import io.loglake.rpc.RelayingRpcClient;
import io.loglake.server.auth.Authenticator;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link SampleQueries} on a private two-node cluster inside this process. It shares nothing
 * with the real node except the JVM's compiled code. See journal/design/cold-start.md.
 */
public final class QueryWarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueryWarmUp.class);
  private static final int QUERIES_PER_FILE = 12;
  private static final long MAX_CACHE_BYTES = 64L << 20;

  /** The warm-up ends after a round in which the compilers were busy for less than this share. */
  private static final double MIN_COMPILATION_SHARE = 0.25;

  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              LayoutMaintainer.MIN_SHARD_ROWS.key(),
              "50000",
              CacheSettings.DISK_SIZE.key(),
              "0",
              CacheSettings.SEGMENT_ROWS.key(),
              Integer.toString(SampleTable.SEGMENT_ROWS)));

  private final LocalCatalog catalog = new LocalCatalog();
  private final ObjectStore store = new MemoryObjectStore();
  private final InProcessRpc rpc = new InProcessRpc();
  private final List<QueryService> services = new ArrayList<>();
  private final List<SqlSession> sessions = new ArrayList<>();
  private List<EncodedFile> files = List.of();
  private int queryCount;

  QueryWarmUp(NodeContext node) {
    for (String nodeId : List.of("warm-up-1", "warm-up-2")) {
      catalog.updateNode(
          new NodeInfo(nodeId, Set.of(Role.QUERY), "", nodeId, 1, NodeInfo.State.UP, Map.of()));
      NodeContext context =
          new NodeContext(
              nodeId,
              node.dataDirectory().resolve(nodeId),
              SETTINGS,
              1,
              node.heapBytes() / 4,
              MAX_CACHE_BYTES,
              node.clock(),
              new SimpleMeterRegistry());
      QueryService service =
          QueryService.start(
              context,
              catalog.createClient(nodeId),
              store,
              rpc.createServer(nodeId),
              new RelayingRpcClient(rpc));
      services.add(service);
      sessions.add(
          new SqlService(catalog, service, store, SETTINGS)
              .openSession(Authenticator.ADMIN_USER, Map.of()));
    }
  }

  /** Blocks until the JIT compilers are nearly idle, or for about {@code timeout}. */
  public static void runWarmUp(NodeContext node, Duration timeout) {
    long startNanos = System.nanoTime();
    BooleanSupplier isExpired = () -> System.nanoTime() - startNanos > timeout.toNanos();
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    try (QueryWarmUp warmUp = new QueryWarmUp(node)) {
      boolean isCompiling = true;
      for (int round = 0; isCompiling && !isExpired.getAsBoolean(); round++) {
        Stopwatch roundTime = Stopwatch.createStarted();
        long compilationMillis = compilers.getTotalCompilationTime();
        warmUp.runRound(round, isExpired);
        isCompiling =
            compilers.getTotalCompilationTime() - compilationMillis
                > MIN_COMPILATION_SHARE * roundTime.elapsed().toMillis();
      }
      LOG.info(
          "Warmed up: queryCount={}, elapsedMillis={}",
          warmUp.queryCount,
          (System.nanoTime() - startNanos) / 1_000_000);
    } catch (LogLakeException failure) {
      LOG.warn("The warm-up failed, so the first queries will be slower", failure);
    }
  }

  /**
   * Queries a new table, which is cold, while its files are committed one by one. Returns the
   * number of result rows.
   */
  long runRound(int round, BooleanSupplier isExpired) {
    String tableName = "samples_" + round;
    runStatement(SampleTable.formatCreateTable(tableName));
    TableDefinition table;
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      table = snapshot.getTable(tableName).getDefinition();
    }
    if (files.isEmpty()) {
      files = SampleTable.generateFiles(table.schema());
    }
    SampleQueries queries = new SampleQueries(tableName, round);
    long rowCount = 0;
    for (int index = 0; index < files.size(); index++) {
      commitFile(table.tableId(), index, files.get(index));
      for (int query = 0; query < QUERIES_PER_FILE && !isExpired.getAsBoolean(); query++) {
        rowCount += runStatement(queries.drawQuery());
        queryCount++;
      }
    }
    catalog.dropTable(tableName);
    return rowCount;
  }

  private void commitFile(long tableId, int sourcePartition, EncodedFile encoded) {
    DataFile file = encoded.file().withPath(catalog.allocateFilePath(tableId));
    Futures.await(store.writeObject(file.path(), encoded.content()));
    catalog.commitCheckpoint(
        new Checkpoint(
            tableId,
            List.of(
                new Checkpoint.SourceRange(
                    sourcePartition, 0, new SourcePosition("samples", file.rowCount(), -1))),
            List.of(file),
            List.of()));
  }

  /** Alternates between the coordinators, so that tasks run both locally and through calls. */
  private long runStatement(String sql) {
    SqlSession session = sessions.get(queryCount % sessions.size());
    try (BatchStream rows = session.prepareStatement(sql, List.of()).execute(List.of()).rows()) {
      return rows.readAll().stream().mapToLong(Batch::rowCount).sum();
    } finally {
      session.finishRequest();
    }
  }

  @Override
  public void close() {
    sessions.forEach(SqlSession::close);
    services.forEach(QueryService::close);
  }
}
