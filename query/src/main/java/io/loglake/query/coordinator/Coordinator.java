package io.loglake.query.coordinator;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.plan.Fragmenter;
import io.loglake.query.plan.StageEvaluator;
import io.loglake.query.plan.StagePrinter;
import io.loglake.query.routing.CombinerRounds;
import io.loglake.query.routing.CombinerRouter;
import io.loglake.query.routing.WorkerRouter;
import io.loglake.query.trace.TraceLog;
import io.loglake.query.worker.CostClass;
import io.loglake.query.worker.DictionaryImports;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.Worker;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Admits and runs the queries of this node's clients. */
public final class Coordinator implements PlanExecutor {

  /** Absorbs bursts, and keeps clients that retry at once from spending the node on refusals. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(1);

  private final Services services;
  private final int maxQueryCount;
  private final QueryAdmission scanAdmission;
  private final QueryAdmission lookupAdmission;

  private final QueryClassifier classifier;

  /** What all queries of a coordinator share. */
  record Services(
      Catalog catalog,
      LayoutReader layouts,
      WorkerRouter router,
      CombinerRouter combiners,
      RpcClient rpc,
      MemoryPool memory,
      Executor threads,
      Set<String> runningAttemptIds,
      Worker localWorker,
      RowEstimator rows,
      SelectiveFilters filters,
      SlackPolicy slack,
      UncachedScanAdmission uncachedScans,
      HedgeBudget scanHedges,
      HedgeBudget lookupHedges,
      DictionaryImports dictionaries,
      TraceLog traces) {}

  public Coordinator(
      Catalog catalog,
      LayoutReader layouts,
      WorkerRouter router,
      CombinerRouter combiners,
      RpcClient rpc,
      MemoryPool memory,
      Worker localWorker,
      Duration targetLatency,
      int maxQueryCount) {
    services =
        new Services(
            catalog,
            layouts,
            router,
            combiners,
            rpc,
            memory,
            // A stage that computes on a virtual thread would keep its carrier from all others.
            Executors.newCachedThreadPool(
                Thread.ofPlatform().name("query-stage-", 0).daemon().factory()),
            ConcurrentHashMap.newKeySet(),
            localWorker,
            new RowEstimator(),
            new SelectiveFilters(localWorker::estimateBacklogNanos),
            new SlackPolicy(targetLatency),
            new UncachedScanAdmission(maxQueryCount, System::nanoTime),
            new HedgeBudget(),
            new HedgeBudget(),
            new DictionaryImports(),
            new TraceLog(System::nanoTime));
    this.maxQueryCount = maxQueryCount;
    scanAdmission = new QueryAdmission(maxQueryCount);
    lookupAdmission = new QueryAdmission(maxQueryCount);

    classifier =
        new QueryClassifier(
            services.rows(), localWorker::getRecentStartMillis, localWorker::evictsOldRows);
  }

  /** Returns the combiner of this node, which shares this coordinator's view of the workers. */
  public Combiner createCombiner(CombinerRounds rounds) {
    return new Combiner(services, rounds);
  }

  /** Handles {@link Protocol#FIND_RUNNING_QUERIES}. */
  public CompletableFuture<byte[]> findRunningQueries(byte[] message) {
    Set<String> queryIds = Json.decode(message, Protocol.QueryIds.class).queryIds();
    return CompletableFuture.completedFuture(
        Json.encode(
            new Protocol.QueryIds(
                queryIds.stream()
                    .filter(services.runningAttemptIds()::contains)
                    .collect(Collectors.toSet()))));
  }

  public TraceLog getTraces() {
    return services.traces();
  }

  public int getRunningQueryCount() {
    return scanAdmission.getRunningQueryCount() + lookupAdmission.getRunningQueryCount();
  }

  @Override
  public Execution startQuery(Request request) {
    boolean isLookup;
    CostClass costClass;
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot(request.snapshotId())) {
      isLookup = Fragmenter.isLookup(request.plan(), snapshot);
      costClass = isLookup ? CostClass.ORDINARY : classifier.classifyScan(request.plan(), snapshot);
    }
    String userName = request.userName();

    QueryAdmission admission = isLookup ? lookupAdmission : scanAdmission;
    if (!admission
        .requestPermit(userName)
        .completeOnTimeout(false, ADMISSION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "Too many queries are running on this node; retry later: query.max_concurrency="
              + maxQueryCount);
    }
    return new QueryExecution(
        request, services, isLookup, costClass, () -> admission.releasePermit(userName));
  }

  @Override
  public List<String> explainQuery(Request request) {
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot(request.snapshotId())) {
      return StagePrinter.formatStages(
          Fragmenter.createRootStage(
              request,
              snapshot,
              StageEvaluator.DRY_RUN,
              shards ->
                  !services
                      .layouts()
                      .getLayout(shards.getTableId())
                      .selectEntries(shards)
                      .isEmpty()));
    }
  }
}
