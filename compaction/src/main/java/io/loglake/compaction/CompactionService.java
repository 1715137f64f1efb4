package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CompactionBacklog;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Setting;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compaction and retention on a writer node. Every writer runs merge tasks; the one with the lease
 * plans them.
 */
public final class CompactionService implements AutoCloseable {
  public static final List<Setting<?>> SETTINGS = CompactionSettings.SETTINGS;
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionService.class);

  private static final Duration PEER_CLOCK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PLANNING_INTERVAL = Duration.ofMillis(500);
  private static final LongSupplier MONOTONIC_MILLIS =
      () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime());

  private final Catalog catalog;
  private final PlannerLease lease;
  private final RetentionClock retentionClock;
  private final PeerTime peerTime;
  private final MergeWorker worker;
  private final Supplier<CompactionPlanner> plannerFactory;

  /** For a writer that does not plan compaction. */
  private final KeyedJobs fallbackJobs;

  /** One thread per step, so that the lease is renewed while the planner loads manifests. */
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("compaction-planner-", 0).factory());

  private volatile @Nullable CompactionPlanner planner;

  private CompactionService(
      NodeContext context,
      Catalog catalog,
      ObjectStore store,
      String localAddress,
      RpcClient client) {
    CompactionSettings settings =
        CompactionSettings.parse(context.settings()).fitToHeap(context.heapBytes());
    this.catalog = catalog;
    lease = new PlannerLease(catalog, context.nodeId(), MONOTONIC_MILLIS);
    worker = new MergeWorker(context, settings, catalog, store);
    retentionClock = new RetentionClock(context.clock()::millis, MONOTONIC_MILLIS);
    peerTime = new PeerTime(catalog, client, localAddress, MONOTONIC_MILLIS);
    fallbackJobs =
        new KeyedJobs(
            catalog,
            store,
            new TaskDispatcher(catalog, client),
            settings,
            new KeyCommitLocks(new FileReservations(MONOTONIC_MILLIS)));
    plannerFactory =
        () ->
            new CompactionPlanner(
                context,
                settings,
                catalog,
                store,
                client,
                MONOTONIC_MILLIS,
                () -> Math.min(retentionClock.readMillis(), peerTime.getMillis()));
  }

  public static CompactionService start(
      NodeContext context, Catalog catalog, ObjectStore store, RpcServer server, RpcClient client) {
    CompactionService service =
        new CompactionService(context, catalog, store, server.getAddress(), client);
    server.registerHandler(MergeWorker.MERGE, service.worker::handleRequest);
    server.registerHandler(MergeWorker.RESOLVE_KEYS, service.worker::handleKeyRequest);
    server.registerHandler(
        FileReservations.RESERVE,
        request ->
            CompletableFuture.completedFuture(
                service.planner instanceof CompactionPlanner current
                    ? current.getReservations().handleRequest(request)
                    : FileReservations.createEmptyReply()));
    if (context.settings().get(CompactionSettings.ENABLED)) {
      catalog.addChangeListener(
          change -> {
            if (service.planner instanceof CompactionPlanner current) {
              current.enqueueChange(change);
            }
          });
      Gauge.builder(
              "loglake.compaction.debt",
              () ->
                  service.planner instanceof CompactionPlanner current
                      ? current.getMaxBacklog()
                      : 0)
          .register(context.meterRegistry());
      service.scheduleStep(service.lease::renewLease, PlannerLease.RENEWAL_INTERVAL);
      service.scheduleStep(service::updatePeerTime, PEER_CLOCK_INTERVAL);
      service.scheduleStep(service::planJobs, PLANNING_INTERVAL);
    } else {
      service.scheduleStep(service::clearBacklogs, PlannerLease.DURATION);
      service.scheduleStep(service::publishStagedRecords, PLANNING_INTERVAL);
      service.scheduleStep(service.fallbackJobs.dispatcher()::dispatchTasks, PLANNING_INTERVAL);
    }
    return service;
  }

  private void scheduleStep(Runnable step, Duration interval) {
    var _ =
        scheduler.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(
                () -> {
                  try {
                    step.run();
                  } catch (LogLakeException exception) {
                    LOGGER.warn("Compaction is delayed: cause={}", exception.getMessage());
                  }
                }),
            0,
            interval.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void updatePeerTime() {
    if (lease.isHeld()) {
      peerTime.updateReading();
    } else {
      peerTime.clearReading();
    }
  }

  private void planJobs() {
    retentionClock.readMillis();
    if (!lease.isHeld()) {
      stopPlanner();
      return;
    }
    CompactionPlanner current = planner;
    if (current == null) {
      current = plannerFactory.get();
      planner = current;
    }
    current.planJobs();
    current.reportProgress(lease);
  }

  /** If no writer compacts, backlogs from an earlier run would slow ingest for ever. */
  private void clearBacklogs() {
    if (!catalog.getProperties(CompactionBacklog.KEY_PREFIX).isEmpty() && lease.renewLease()) {
      BacklogPublisher.publishBacklogs(catalog, Map.of());
      lease.releaseLease();
    }
  }

  /** If no writer compacts, tables with a primary key still need their records published. */
  private void publishStagedRecords() {
    List<Long> tableIds;
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      tableIds =
          snapshot.getTables().stream()
              .filter(table -> !table.getKeyState().stagedBatches().isEmpty())
              .map(table -> table.getDefinition().tableId())
              .toList();
    }
    if (tableIds.isEmpty() || !lease.renewLease()) {
      return;
    }
    try {
      for (long tableId : tableIds) {
        try {
          var _ = fallbackJobs.publishBatches(tableId);
        } catch (LogLakeException failure) {
          LOGGER.warn(
              "Staged records were not published: tableId={}, cause={}",
              tableId,
              failure.getMessage());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      lease.releaseLease();
    }
  }

  private void stopPlanner() {
    if (planner instanceof CompactionPlanner current) {
      planner = null;
      current.close();
    }
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    scheduler.close();
    stopPlanner();
    worker.close();
    if (lease.isHeld()) {
      try {
        lease.releaseLease();
      } catch (LogLakeException exception) {
        LOGGER.info("The compaction lease will expire by itself: cause={}", exception.getMessage());
      }
    }
  }
}
