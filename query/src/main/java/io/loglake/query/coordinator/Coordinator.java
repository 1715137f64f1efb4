package io.loglake.query.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.query.layout.LayoutService;
import io.loglake.query.plan.Fragmenter;
import io.loglake.query.plan.StageEvaluator;
import io.loglake.query.plan.StagePrinter;
import io.loglake.query.worker.MemoryPool;
import io.loglake.query.worker.Worker;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** Admits and runs the queries of this node's clients. */
public final class Coordinator implements PlanExecutor {
  private static final int MAX_CONCURRENT_HEDGE_COUNT = 2;

  /** Absorbs bursts, and keeps clients that retry at once from spending the node on refusals. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(1);

  private final Services services;
  private final int maxQueryCount;
  private final Semaphore scanPermits;
  private final Semaphore lookupPermits;

  /** What all queries of a coordinator share. */
  record Services(
      Catalog catalog,
      LayoutService layouts,
      WorkerRouter router,
      CombinerRouter combiners,
      RpcClient rpc,
      MemoryPool memory,
      Executor threads,
      Semaphore hedgePermits) {}

  public Coordinator(
      Catalog catalog,
      LayoutService layouts,
      WorkerRouter router,
      CombinerRouter combiners,
      RpcClient rpc,
      MemoryPool memory,
      int maxQueryCount) {
    services =
        new Services(
            catalog,
            layouts,
            router,
            combiners,
            rpc,
            memory,
            Executors.newVirtualThreadPerTaskExecutor(),
            new Semaphore(MAX_CONCURRENT_HEDGE_COUNT));
    this.maxQueryCount = maxQueryCount;
    scanPermits = new Semaphore(maxQueryCount, true);
    lookupPermits = new Semaphore(maxQueryCount, true);
  }

  /** Returns the combiner of this node, which shares this coordinator's view of the workers. */
  public Combiner createCombiner(Worker localWorker) {
    return new Combiner(services, localWorker);
  }

  public int getRunningQueryCount() {
    return 2 * maxQueryCount - scanPermits.availablePermits() - lookupPermits.availablePermits();
  }

  @Override
  public Execution startQuery(Request request) {
    boolean isLookup;
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot(request.snapshotId())) {
      isLookup = Fragmenter.isLookup(request.plan(), snapshot);
    }
    Semaphore permits = isLookup ? lookupPermits : scanPermits;
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, ADMISSION_TIMEOUT)) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "Too many queries are running on this node; retry later: query.max_concurrency="
              + maxQueryCount);
    }
    return new QueryExecution(request, services, isLookup, permits::release);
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
