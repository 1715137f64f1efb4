package io.loglake.writer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.QuietTableSlowdown;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TableProperties;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster-wide ingest work, done by the writer that holds a lease: assignment and trimming. */
final class IngestCoordinator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IngestCoordinator.class);
  private static final String LEASE_NAME = "ingest/coordinator";
  private static final Duration LEASE_DURATION = Duration.ofSeconds(8);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(100);
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_ROUNDS_PER_SAMPLE = 5;

  /** This many writers compete for the lease in every round, and about as many random others. */
  private static final int CANDIDATE_COUNT = 3;

  private static final Duration REPLAY_CHECK_INTERVAL = Duration.ofMillis(500);

  private final WriterContext context;
  private final TopicTrimmer trimmer;
  private final SegmentRoller roller;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("ingest-coordinator-", 0).factory());
  private final Map<Long, TableCoordinator> coordinators = new HashMap<>();
  private final Map<Long, List<Meter>> gauges = new HashMap<>();
  private Map<String, Integer> lastWriters = Map.of();
  private long nextRoundNanos = System.nanoTime();
  private long nextLeaseAttemptNanos = System.nanoTime();
  private long roundCount;
  private volatile boolean holdsLease;

  IngestCoordinator(WriterContext context) {
    this.context = context;
    trimmer = new TopicTrimmer(context);
    roller = new SegmentRoller(context);
  }

  void start() {
    scheduleRepeatedly(this::coordinateTables, MIN_ROUND_INTERVAL);
    scheduleRepeatedly(
        () -> {
          if (holdsLease) {
            trimmer.trimTopics();
            TableProperties.deleteOrphans(context.catalog());
            roller.rollSegments();
          }
        },
        TRIM_INTERVAL);
    var replayMonitor = new ReplayMonitor(context.catalog(), context.topics());
    scheduleRepeatedly(
        () -> {
          if (holdsLease) {
            replayMonitor.updateReplays();
          }
        },
        REPLAY_CHECK_INTERVAL);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    if (holdsLease) {
      // The lease expires by itself if the catalog does not answer.
      Thread.ofVirtual()
          .start(() -> runLoggingFailure(() -> context.catalog().releaseLease(LEASE_NAME)));
    }
  }

  private void scheduleRepeatedly(Runnable action, Duration delay) {
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(() -> runLoggingFailure(action)),
            0,
            delay.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void runLoggingFailure(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException exception) {
      if (!executor.isShutdown()) {
        LOG.warn("Ingest coordination failed: {}", exception.toString());
      }
    }
  }

  /**
   * Runs a round when it is due or the writers change, and at once for a table without an
   * assignment.
   */
  private void coordinateTables() {
    Map<String, Integer> writers = new TreeMap<>();
    context.catalog().getNodes().stream()
        .filter(node -> node.roles().contains(Role.WRITER) && node.state() == NodeInfo.State.UP)
        .forEach(node -> writers.put(node.nodeId(), Math.max(1, node.coreCount())));
    boolean haveWritersChanged = !writers.equals(lastWriters);
    boolean isRoundDue = System.nanoTime() - nextRoundNanos >= 0 || haveWritersChanged;
    try (CatalogSnapshot snapshot = context.catalog().openLocalSnapshot()) {
      if (isRoundDue) {
        roundCount++;
        lastWriters = writers;
        nextRoundNanos = System.nanoTime() + ROUND_INTERVAL.toNanos();
        boolean isCandidate = holdsLease || isLeaseCandidate(writers.keySet());
        holdsLease = false;
        holdsLease =
            isCandidate
                && writers.containsKey(context.node().nodeId())
                && System.nanoTime() - nextLeaseAttemptNanos >= 0
                && context.catalog().tryAcquireLease(LEASE_NAME, LEASE_DURATION);
        List.copyOf(coordinators.keySet()).stream()
            .filter(
                tableId ->
                    !holdsLease
                        || snapshot.findTable(tableId).filter(this::hasCurrentGauges).isEmpty())
            .forEach(this::removeCoordinator);
      }
      if (holdsLease && context.topics().hasCluster()) {
        List<TableSnapshot> tables =
            snapshot.getTables().stream()
                .filter(
                    table ->
                        !coordinators.containsKey(table.getDefinition().tableId())
                            || haveWritersChanged
                            || (isRoundDue && isSampleDue(table)))
                .filter(SourceTopics::hasTopic)
                .toList();
        coordinateConcurrently(tables, writers);
        if (isRoundDue && holdsLease) {
          publishQuietTableSlowdown();
        }
      }
    }
  }

  /** The rounds of one checkpoint interval divide the quiet tables among them. */
  private boolean isSampleDue(TableSnapshot table) {
    long roundsPerSample =
        Math.clamp(
            context.checkpointInterval().dividedBy(ROUND_INTERVAL), 1, MAX_ROUNDS_PER_SAMPLE);
    return (table.getDefinition().tableId() + roundCount) % roundsPerSample == 0
        || !getCoordinator(table).isQuiet();
  }

  private void publishQuietTableSlowdown() {
    int factor =
        QuietTablePolicy.computeSlowdownFactor(
            coordinators.values().stream()
                .filter(coordinator -> coordinator.hasRecentRecords() && coordinator.isQuiet())
                .count());
    if (factor != QuietTableSlowdown.readFactor(context.catalog())) {
      String key = QuietTableSlowdown.PROPERTY;
      Catalog.Property published = context.catalog().getProperties(key).get(key);
      context
          .catalog()
          .compareAndSetProperty(
              key,
              published == null ? 0 : published.version(),
              factor == 1 ? null : Integer.toString(factor));
    }
  }

  /** The first writers may be up and still be unable to reach the catalog leader or Kafka. */
  private boolean isLeaseCandidate(Set<String> writerIds) {
    return writerIds.stream().limit(CANDIDATE_COUNT).anyMatch(context.node().nodeId()::equals)
        || ThreadLocalRandom.current().nextDouble() * writerIds.size() < CANDIDATE_COUNT;
  }

  private void coordinateConcurrently(List<TableSnapshot> tables, Map<String, Integer> writers) {
    AtomicInteger successCount = new AtomicInteger();
    Map<TableSnapshot, TableCoordinator> quietTables = new IdentityHashMap<>();
    Map<TableSnapshot, TableCoordinator> busyTables = new IdentityHashMap<>();
    for (TableSnapshot table : tables) {
      TableCoordinator coordinator = getCoordinator(table);
      (coordinator.isQuiet() ? quietTables : busyTables).put(table, coordinator);
    }
    int tableCount = coordinators.size();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      BiConsumer<Map<TableSnapshot, TableCoordinator>, Map<String, TopicSample>> starter =
          (group, samples) ->
              group.forEach(
                  (table, coordinator) ->
                      threads.execute(
                          () ->
                              runLoggingFailure(
                                  () -> {
                                    coordinator.coordinateTable(
                                        table,
                                        writers,
                                        tableCount,
                                        samples.get(getTopicName(table)));
                                    successCount.incrementAndGet();
                                  })));
      starter.accept(busyTables, Map.of());
      if (!quietTables.isEmpty()) {
        Set<String> topicNames =
            quietTables.keySet().stream()
                .map(IngestCoordinator::getTopicName)
                .collect(Collectors.toSet());
        runLoggingFailure(
            () ->
                starter.accept(
                    quietTables, TopicSample.fetchSamples(context.topics(), topicNames)));
      }
    }
    if (!tables.isEmpty() && successCount.get() == 0 && writers.size() > 1) {
      // This writer may be cut off from Kafka, so the other candidates get the first attempt.
      nextLeaseAttemptNanos = System.nanoTime() + ROUND_INTERVAL.multipliedBy(2).toNanos();
      holdsLease = false;
      context.catalog().releaseLease(LEASE_NAME);
    }
  }

  private static String getTopicName(TableSnapshot table) {
    return SourceTopics.getTopicName(table.getDefinition());
  }

  private TableCoordinator getCoordinator(TableSnapshot table) {
    return coordinators.computeIfAbsent(
        table.getDefinition().tableId(), _ -> createCoordinator(table.getDefinition()));
  }

  private TableCoordinator createCoordinator(TableDefinition table) {
    TableCoordinator coordinator = new TableCoordinator(context, table.tableId());
    MeterRegistry registry = context.node().meterRegistry();
    gauges.put(
        table.tableId(),
        List.of(
            Gauge.builder(
                    "loglake.ingest.lag.records", coordinator, TableCoordinator::getLagRecords)
                .tag("table", table.name())
                .register(registry),
            Gauge.builder(
                    "loglake.ingest.stalled.partitions",
                    coordinator,
                    TableCoordinator::getStalledPartitionCount)
                .tag("table", table.name())
                .register(registry),
            Gauge.builder(
                    "loglake.ingest.stopped.partitions",
                    coordinator,
                    TableCoordinator::getStoppedPartitionCount)
                .tag("table", table.name())
                .register(registry)));
    return coordinator;
  }

  /** Returns false after the table was renamed. */
  private boolean hasCurrentGauges(TableSnapshot table) {
    return gauges.getOrDefault(table.getDefinition().tableId(), List.of()).stream()
        .allMatch(gauge -> table.getDefinition().name().equals(gauge.getId().getTag("table")));
  }

  private void removeCoordinator(long tableId) {
    coordinators.remove(tableId);
    Objects.requireNonNull(gauges.remove(tableId)).forEach(context.node().meterRegistry()::remove);
  }
}
