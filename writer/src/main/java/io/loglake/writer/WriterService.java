package io.loglake.writer;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.FileSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.BrokerProbe;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.SourceTopics;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.slices.SlicePublisher;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ingest half of the {@code writer} role. It follows the catalog's tables and assignments, and
 * stands by as the coordinator that makes the assignments.
 */
public final class WriterService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriterService.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  /** Converted rows take this share of the heap; sorting and encoding them needs as much again. */
  private static final double ROW_HEAP_FRACTION = 0.4;

  private static final int MIN_CHECKPOINTS_IN_MEMORY = 3;

  /** Limits the threads and connections of the quiet tables that become due together. */
  private static final int MIN_READS_PER_MAINTENANCE = 5;

  private static final int MAX_QUEUED_MAINTENANCE_COUNT = 200;

  private final WriterContext context;
  private final IngestCoordinator coordinator;
  private final StallPublisher stallPublisher;
  private final ScheduledExecutorService supervisor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("ingest-supervisor").factory());
  private final OffsetPoller poller;
  private final Map<Long, TableSupervisor> tables = new HashMap<>();
  private final SequencedSet<TableSupervisor> readQueue = new LinkedHashSet<>();
  private volatile int taskCount;

  private WriterService(WriterContext context) {
    this.context = context;
    coordinator = new IngestCoordinator(context);
    poller = new OffsetPoller(context);
    stallPublisher = new StallPublisher(context);
  }

  /** Starts the service without blocking. */
  public static WriterService start(
      NodeContext node,
      Catalog catalog,
      ObjectStore objectStore,
      RpcServer rpcServer,
      RpcClient rpcClient) {

    Settings settings = node.settings();
    long rowBytes = (long) (node.heapBytes() * ROW_HEAP_FRACTION);
    WriterContext context =
        new WriterContext(
            node,
            catalog,
            new SourceTopics(settings, catalog),
            new CheckpointWriter(
                catalog,
                objectStore,
                settings.get(FileSettings.TARGET_FILE_SIZE),
                new SlicePublisher(node, catalog, rpcServer, rpcClient),
                node.coreCount()),
            Executors.newFixedThreadPool(
                node.coreCount() + 1,
                Thread.ofPlatform().daemon().name("ingest-encoder-", 0).factory()),
            new MemoryBudget(rowBytes),
            new ReadBufferPool(node.heapBytes()),
            Math.min(
                settings.get(IngestSettings.CHECKPOINT_SIZE), rowBytes / MIN_CHECKPOINTS_IN_MEMORY),
            settings.get(IngestSettings.CHECKPOINT_INTERVAL));
    BrokerProbe.registerHandler(rpcServer, catalog);
    WriterService service = new WriterService(context);
    node.meterRegistry()
        .gauge("loglake.ingest.buffered.bytes", context.memory(), MemoryBudget::getUsedBytes);
    node.meterRegistry().gauge("loglake.ingest.tasks", service, running -> running.taskCount);
    var _ =
        service.supervisor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(service::runMaintenance),
            0,
            MAINTENANCE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    service.coordinator.start();
    service.poller.start();
    service.stallPublisher.start();
    return service;
  }

  /** Commits the rows already read if that succeeds within a few seconds, then stops. */
  @Override
  public void close() {
    coordinator.close();
    stallPublisher.close();
    poller.close();
    supervisor.close();
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    while (!tables.values().stream().filter(table -> !table.tryFinish()).toList().isEmpty()
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(MAINTENANCE_INTERVAL.dividedBy(4));
    }
    tables.values().forEach(TableSupervisor::close);
    context.encodingExecutor().shutdownNow();
    context.topics().close();
  }

  private void runMaintenance() {
    try (CatalogSnapshot snapshot = context.catalog().openLocalSnapshot()) {
      for (long tableId : List.copyOf(tables.keySet())) {
        if (snapshot.findTable(tableId).isEmpty()) {
          Objects.requireNonNull(tables.remove(tableId)).close();
        }
      }
      snapshot.getTables().forEach(this::maintainTable);
      startQueuedReads();
      taskCount = tables.values().stream().mapToInt(TableSupervisor::getTaskCount).sum();
      stallPublisher.setFailures(
          Map.copyOf(Maps.transformValues(tables, TableSupervisor::listFailures)));
    } catch (RuntimeException exception) {
      LOG.warn("Writer maintenance failed", exception);
    }
  }

  private void maintainTable(TableSnapshot snapshot) {
    TableSupervisor table =
        tables.computeIfAbsent(
            snapshot.getDefinition().tableId(),
            _ -> new TableSupervisor(context, poller, snapshot));
    table.runMaintenance(snapshot);
    if (table.isAwaitingRead()) {
      readQueue.add(table);
    }
  }

  private void startQueuedReads() {
    readQueue.removeIf(table -> !table.isAwaitingRead());
    int maxCount =
        Math.max(MIN_READS_PER_MAINTENANCE, tables.size() / MAX_QUEUED_MAINTENANCE_COUNT);
    for (int count = 0; count < maxCount && !readQueue.isEmpty(); count++) {
      readQueue.removeFirst().startRead();
    }
  }
}
