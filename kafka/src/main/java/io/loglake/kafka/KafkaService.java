package io.loglake.kafka;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.ingest.ClockStepDetector;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.VersionedProperty;
import io.loglake.kafka.log.CheckpointRepair;
import io.loglake.kafka.log.LogDirectory;
import io.loglake.kafka.log.LogRepair;
import io.loglake.kafka.log.LogTailRecovery;
import io.loglake.kafka.log.MetadataLogRepair;
import io.loglake.kafka.log.PartitionIdRepair;
import io.loglake.kafka.log.ReplicaRecovery;
import io.loglake.kafka.log.SegmentFiles;
import io.loglake.kafka.log.SegmentManifest;
import io.loglake.kafka.log.SegmentRefill;
import io.loglake.kafka.log.StrayReplicas;
import io.loglake.kafka.log.TransactionIndexRepair;
import io.loglake.kafka.log.VolatileLogEnds;
import io.loglake.kafka.patch.RecordedLogSegments;
import io.loglake.kafka.patch.UnsupportedKafkaError;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.internals.Exit;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code kafka} role: an Apache Kafka broker in this process, and on up to three nodes a
 * controller. Kafka is stopped, without the other roles, while this node cannot serve it.
 */
public final class KafkaService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaService.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration METADATA_REPAIR_INTERVAL = Duration.ofSeconds(20);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(50);

  /** One thread per task, because a task may block on the disk, the catalog or a peer. */
  private static final int TASK_COUNT = 15;

  private final NodeContext context;
  private final Catalog catalog;
  private final Duration checkInterval;
  private final KafkaDisk disk;
  private final SourceTopics topics;
  private final VersionedProperty<KafkaRegistry> registryProperty;
  private final ReplicaCatchUp catchUp;
  private final LogDirectory logDirectory;
  private final BrokerRegistration registration;
  private final DiskGeneration generation;
  private final StoppedPeers stoppedPeers;
  private final ControllerExclusion exclusion;
  private final KafkaPeers peers;
  private final ReplicaRecovery recovery;
  private final LogTailRecovery tailRecovery;
  private final VolatileLogEnds volatileEnds;
  private final DiskVerification verification;
  private final LogRepair repair;
  private final MetadataLogRepair metadataRepair;
  private final CheckpointRepair checkpoints;
  private final SegmentManifest manifest;
  private final BrokerHealth health;
  private final UnreadTopics unreadTopics;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          TASK_COUNT, Thread.ofPlatform().daemon().name("kafka-maintenance-", 0).factory());
  private final Thread supervisor =
      Thread.ofPlatform().daemon().name("kafka-supervisor").unstarted(this::superviseKafka);
  private final CompletableFuture<Void> firstStart = new CompletableFuture<>();
  private volatile @Nullable Run run;
  private volatile boolean isReplicated;
  private volatile boolean isClosed;

  private record Run(
      KafkaInstance kafka,
      KafkaRegistry registry,
      StrayReplicas strays,
      CountDownLatch stopRequest,
      AtomicBoolean isStartCanceled) {}

  private interface Task {
    void run() throws IOException;
  }

  /** Does not start Kafka. */
  KafkaService(
      NodeContext context,
      Catalog catalog,
      RpcServer rpcServer,
      RpcClient rpcClient,
      KafkaDisk disk,
      Duration checkInterval)
      throws IOException {
    BrokerProperties.validateSettings(context.settings());
    Files.createDirectories(context.dataDirectory());
    this.context = context;
    this.catalog = catalog;
    this.disk = disk;
    this.checkInterval = checkInterval;
    topics = new SourceTopics(context.settings(), catalog);
    registryProperty = KafkaRegistry.openProperty(catalog);
    catchUp = new ReplicaCatchUp(context.dataDirectory());
    logDirectory =
        new LogDirectory(
            context.dataDirectory().toAbsolutePath().resolve("log"),
            // Kafka may list a restarted node as live before it has checked its disk.
            partition -> !isBrokerRunning() || catchUp.isIncomplete(partition),
            rpcServer,
            rpcClient);
    registration = new BrokerRegistration(context, catalog, logDirectory, rpcServer, rpcClient);
    generation = new DiskGeneration(context, catalog);
    stoppedPeers = new StoppedPeers(context, catalog);
    exclusion = new ControllerExclusion(context);
    recovery = new ReplicaRecovery(context, topics, catalog, logDirectory);
    tailRecovery = new LogTailRecovery(logDirectory, this::isInSync, rpcServer, rpcClient);
    volatileEnds = new VolatileLogEnds(context, logDirectory);
    verification =
        new DiskVerification(
            context.nodeId(), disk, logDirectory, volatileEnds, recovery, tailRecovery, rpcClient);
    verification.registerHandler(rpcServer, () -> run != null, catchUp::isInProgress);
    repair = new LogRepair(logDirectory, recovery, this::getOpenLogs, rpcServer, rpcClient);
    metadataRepair = new MetadataLogRepair(logDirectory, repair, recovery);
    checkpoints = new CheckpointRepair(logDirectory.getPath());
    manifest = new SegmentManifest(logDirectory);
    peers = new KafkaPeers(context.nodeId(), catalog, rpcClient);
    WriterReports writers = new WriterReports(catalog, rpcClient);
    health = new BrokerHealth(context, disk, peers, writers, checkInterval);
    unreadTopics = new UnreadTopics(catalog, disk);
    Supplier<KafkaPeers.Status> status = () -> health.getStatus(isBrokerRunning());
    peers.registerHandlers(rpcServer, status);
    LeaderElection election = new LeaderElection(catalog, logDirectory);
    scheduleRepeatedly(checkInterval.dividedBy(2), () -> peers.pollPeers(status));
    scheduleRepeatedly(MAINTENANCE_INTERVAL, writers::pollWriters);
    scheduleRepeatedly(checkInterval.dividedBy(2), health::probeDisk);
    scheduleRepeatedly(checkInterval.dividedBy(2), this::updateReplication);
    scheduleRepeatedly(checkInterval, this::cancelOutdatedStart);
    scheduleRepeatedly(POLL_INTERVAL, () -> disk.rollLargeSegments(getOpenLogs()));
    scheduleRepeatedly(POLL_INTERVAL, () -> RecordedLogSegments.recordLogs(getOpenLogs()));
    scheduleRepeatedly(
        checkInterval.dividedBy(4), () -> unreadTopics.updateRefusedNames(getOpenLogs()));
    scheduleRepeatedly(MAINTENANCE_INTERVAL, this::repairLogs);
    scheduleRepeatedly(METADATA_REPAIR_INTERVAL, this::repairServedMetadata);
    scheduleRepeatedly(MAINTENANCE_INTERVAL, this::recordCheckpointCopies);
    scheduleRepeatedly(MAINTENANCE_INTERVAL, this::updateCatalog);
    scheduleRepeatedly(MAINTENANCE_INTERVAL, this::spreadReplicas);
    scheduleRepeatedly(MAINTENANCE_INTERVAL, this::deleteStrayReplicas);
    scheduleRepeatedly(
        MAINTENANCE_INTERVAL,
        () ->
            findKafka()
                .flatMap(KafkaInstance::findActiveController)
                .ifPresent(election::electMissingLeaders));
    Gauge.builder("loglake.kafka.running", () -> isBrokerRunning() ? 1 : 0)
        .register(context.meterRegistry());
    Gauge.builder("loglake.kafka.disk.full", () -> health.getStatus(false).isFull() ? 1 : 0)
        .register(context.meterRegistry());
    Gauge.builder("loglake.kafka.refused.topics", () -> unreadTopics.getRefusedNames().size())
        .register(context.meterRegistry());
  }

  /** Begins to register this node in the catalog and to start the broker. */
  public static KafkaService start(
      NodeContext context, Catalog catalog, RpcServer rpcServer, RpcClient rpcClient) {
    try {
      KafkaDisk disk = new KafkaDisk(context.dataDirectory());
      KafkaService service =
          new KafkaService(context, catalog, rpcServer, rpcClient, disk, CHECK_INTERVAL);
      var _ = service.startSupervisor();
      return service;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns once the broker serves clients, which may need other nodes or disk space. Throws if it
   * cannot start for another cause than its disk.
   */
  public void waitUntilStarted() {
    Futures.await(firstStart);
  }

  /** Like {@link #waitUntilStarted()}, but also returns after {@code timeout}. */
  public void waitUntilStarted(Duration timeout) {
    Futures.await(
        firstStart.copy().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** The result completes when the broker first serves. If it fails, this service is closed. */
  CompletableFuture<Void> startSupervisor() {
    // Kafka halts the process when a write fails, which would end the other roles too.
    Exit.setHaltProcedure(
        (status, _) -> {
          Run current = run;
          if (current != null && (disk.isFull() || current.kafka().hasIoFailure())) {
            current.kafka().markAsFailed();
            current.stopRequest().countDown();
          } else {
            Runtime.getRuntime().halt(status);
          }
        });
    supervisor.start();
    return firstStart;
  }

  /** Returns whether the broker serves and, on a new disk, has copied its partitions. */
  public boolean isReady() {
    return findWaitReason().isEmpty();
  }

  public Optional<String> findWaitReason() {
    if (!isBrokerRunning()) {
      return Optional.of("Kafka is stopped on this node; the log has the cause");
    }
    return isReplicated && !catchUp.isInProgress()
        ? Optional.empty()
        : Optional.of("Kafka is copying partitions to this node");
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      Run current = run;
      if (current == null) {
        supervisor.interrupt();
      } else {
        // An interrupt would close the file channels of Kafka's logs.
        current.stopRequest().countDown();
      }
    }
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (supervisor.isAlive() && System.nanoTime() - deadlineNanos < 0) {
      findKafka().ifPresent(KafkaInstance::cancelBrokerStart);
      Uninterruptibles.joinUninterruptibly(supervisor, POLL_INTERVAL);
    }
  }

  private void superviseKafka() {
    Supplier<Boolean> override = Suppliers.memoize(recovery::consumeDataLossOverride);
    Supplier<Boolean> acceptsDataLoss = () -> !firstStart.isDone() && override.get();
    Runnable freeSpace = () -> runTask(this::deleteTrimmedSegments);
    for (boolean isRetry = false; !isClosed; isRetry = true) {
      try {
        if (isRetry) {
          Thread.sleep(checkInterval);
          // The last run may have failed because the directory was deleted.
          Files.createDirectories(context.dataDirectory());
          health.waitForDiskProgress();
          health.waitForFreeFiles(freeSpace);
        }
        if (firstStart.isDone()) {
          health.waitUntilReachable(
              registration.getLocalBroker(), () -> registryProperty.read().value());
        }
        health.waitForSpace(() -> registryProperty.read().value(), freeSpace);
        runKafka(registration.waitForRegistration(acceptsDataLoss), acceptsDataLoss.get());
        if (isClosed) {
          publishShutdown();
        }
      } catch (UnsupportedKafkaError failure) {
        isClosed = true;
        if (!firstStart.completeExceptionally(failure)) {
          throw failure;
        }
      } catch (Exception | InternalError failure) {
        if (!firstStart.isDone() && (isClosed || !disk.mayHaveCausedFailure(failure))) {
          isClosed = true;
          firstStart.completeExceptionally(failure);
        } else if (!isClosed) {
          LOG.error("Kafka failed on this node, and will be started again", failure);
        }
      }
    }
    // Clears an interrupt by close().
    var _ = Thread.interrupted();
    executor.shutdown();
    topics.close();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, MAINTENANCE_INTERVAL);
  }

  private void deleteTrimmedSegments() throws IOException {
    manifest.deleteManifestIfUndamaged();
    logDirectory.deleteTrimmedSegments(topics);
  }

  /** The catalog may be down, and then nothing is published. */
  private void publishShutdown() {
    if (registryProperty.read().value() instanceof KafkaRegistry registry
        && !registry.isOnlyController(context.nodeId())) {
      Uninterruptibles.joinUninterruptibly(
          Thread.startVirtualThread(() -> runTask(stoppedPeers::publishShutdown)),
          MAINTENANCE_INTERVAL);
    }
  }

  /** Returns when Kafka has stopped again. */
  private void runKafka(KafkaRegistry registry, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    KafkaConfig configuration =
        KafkaConfig.fromProps(
            BrokerProperties.createProperties(context, registry, logDirectory.getPath()), false);
    if (logDirectory.findIdentity().isEmpty()) {
      generation.deleteDiskValue();
      logDirectory.formatStorage(configuration, registry.clusterId());
      registration.readIdentity();
    }
    logDirectory.recordIdentity();
    logDirectory.syncAfterCrash();
    checkpoints.repairCheckpoints();
    for (Path directory : SegmentFiles.listLogDirectories(logDirectory.getPath())) {
      TransactionIndexRepair.repairVersions(directory);
    }
    repairMetadata(registry, acceptsDataLoss);
    SegmentManifest.Damage damage = manifest.checkSegments();
    if (damage.hasLostRecords()) {
      logDirectory.requireLogRecovery();
    }
    if (!damage.gapOffsets().isEmpty()) {
      new SegmentRefill(logDirectory, tailRecovery, disk::isReserveExhausted)
          .refillSegments(manifest, recovery.fetchMetadataLogEnds(registry, 0).keySet());
      damage = manifest.checkSegments();
    }
    boolean isOutdated =
        generation.isDiskOutdated()
            || !damage.gapOffsets().isEmpty()
            || !repairDisk(registry, damage.hasLostRecords(), acceptsDataLoss);
    if (isOutdated) {
      LOG.warn(
          "The Kafka data directory was emptied or rolled back, or is unverified: {}",
          context.dataDirectory());
      catchUp.markAllIncomplete();
      recovery.recoverMetadataLog(registry, acceptsDataLoss);
      logDirectory.requireLogRecovery();
    }
    if (acceptsDataLoss && !damage.gapOffsets().isEmpty() && !recovery.haveOtherLeaders(registry)) {
      // The segments after a gap may be the only copies.
      damage = new SegmentManifest.Damage(true, Map.of());
    }
    exclusion.clearExclusion();
    // The other nodes elect no leaders without the only controller.
    boolean startsControllerFirst =
        isOutdated
            && !acceptsDataLoss
            && registry.isOnlyController(context.nodeId())
            && !recovery.isRestoredWithoutMetadata();
    if (!startsControllerFirst) {
      beginRun(damage);
    }
    ClockStepDetector stepDetector = new ClockStepDetector(context.clock());
    Run current = createRun(configuration, registry, acceptsDataLoss);
    try (KafkaInstance kafka = current.kafka()) {
      kafka.startController();
      if (startsControllerFirst) {
        recovery.waitForOtherLeaders(registry, kafka::hasFailed);
        if (kafka.hasFailed()) {
          return;
        }
        beginRun(damage);
      }
      kafka.startBroker(health::hasSpaceForRecords, unreadTopics::getRefusedNames);
      exclusion.beginRun(kafka.getPeerFilter());
      runTask(disk::createBallast);
      firstStart.complete(null);
      waitForFault(current, stepDetector);
      // Not on this thread, which must stop Kafka even while the disk hangs.
      Uninterruptibles.joinUninterruptibly(
          Thread.startVirtualThread(() -> runTask(this::recordCheckpointCopies)),
          MAINTENANCE_INTERVAL);
    } catch (InternalError failure) {
      // The JVM reports a failed access to a mapped index this way, as on a full disk.
      current.kafka().markAsFailed();
      throw failure;
    } catch (RuntimeException failure) {
      if (current.kafka().hasFailed() && !isClosed) {
        LOG.warn("Starting Kafka again, because a write failed: {}", failure.toString());
        return;
      }
      // The registry may have changed back between the cancellation and the end of the shutdown.
      if (isClosed || !(current.isStartCanceled().get() || isStartOutdated(registry))) {
        throw failure;
      }
      LOG.warn(
          "Starting Kafka again, because a controller has a new address or cluster id: {}",
          failure.toString());
    } finally {
      if (!current.kafka().hasFailed() && !disk.isFull()) {
        // While run is set, close() does not interrupt this write.
        runTask(manifest::recordSegments);
      }
      run = null;
      volatileEnds.endRun();
      if (current.kafka().hasFailed() || disk.isFull()) {
        // A recovery may have failed, or an append after Kafka stopped handling disk errors.
        logDirectory.markAsCrashed();
      }
    }
  }

  /** The disk must be complete, or other nodes must lead its partitions. */
  private void beginRun(SegmentManifest.Damage damage) throws IOException, InterruptedException {
    manifest.removeGapsAndManifest(damage);
    generation.markAsCurrent();
    volatileEnds.beginRun();
  }

  /** Validates the metadata log, and compares the partition directories with it. */
  private void repairMetadata(KafkaRegistry registry, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    int brokerId = registry.findBrokerId(context.nodeId());
    if (metadataRepair.isElectionStateCorrupt()) {
      // One of several controllers could vote twice in an epoch, so its disk counts as outdated.
      if (registry.controllerCount() > 1 && brokerId <= registry.controllerCount()) {
        generation.deleteDiskValue();
      }
      metadataRepair.deleteElectionState();
    }
    metadataRepair.repairLog(registry, acceptsDataLoss);
    PartitionIdRepair.repairDirectories(
        logDirectory, brokerId, acceptsDataLoss || registry.brokers().size() > 1);
  }

  /** Returns whether the disk now has every record that this node acknowledged. */
  private boolean repairDisk(
      KafkaRegistry registry, boolean hasLostRecords, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    Set<KafkaRegistry.Broker> presentPeers = repair.repairBeforeStart(registry, acceptsDataLoss);
    boolean isRecorded = generation.isRecorded();
    // The brokers would truncate their metadata logs to that of the only controller.
    boolean isConfirmed =
        !hasLostRecords
            && volatileEnds.confirmsDisk(isRecorded)
            && (isRecorded || !registry.isOnlyController(context.nodeId()));
    if (!isConfirmed) {
      // A disk that is known to be behind may have lost more than its latest writes.
      boolean isBehind = hasLostRecords || !volatileEnds.findUnreachedEnds().isEmpty();
      return verification.completeDisk(
          registry,
          isBehind ? Set.of() : stoppedPeers.listNodeIds(registry),
          isBehind || !isRecorded ? List.of() : exclusion.listExcludedNodeIds(),
          acceptsDataLoss);
    }
    if (logDirectory.hasCrashed()) {
      for (KafkaRegistry.Broker peer : presentPeers) {
        tailRecovery.copyTails(peer, disk::isFull);
      }
    }
    return true;
  }

  private synchronized Run createRun(
      KafkaConfig configuration, KafkaRegistry registry, boolean acceptsDataLoss)
      throws InterruptedException {
    if (isClosed) {
      throw new InterruptedException("The kafka role is closed");
    }
    run =
        new Run(
            new KafkaInstance(
                configuration,
                volatileEnds,
                checkpoints,
                partition -> repair.repairAllSegments(partition, listPeers()) || acceptsDataLoss),
            registry,
            new StrayReplicas(
                logDirectory.getPath(), registry.findBrokerId(context.nodeId()), catalog),
            new CountDownLatch(1),
            new AtomicBoolean());
    return run;
  }

  private void waitForFault(Run current, ClockStepDetector stepDetector)
      throws InterruptedException {
    while (!current.stopRequest().await(checkInterval.toMillis(), TimeUnit.MILLISECONDS)) {
      if (stepDetector.hasSteppedBack()) {
        LOG.warn("Restarting Kafka on this node, because the wall clock has stepped back");
        return;
      }
      current.kafka().resetFutureTransactionStarts();
      KafkaMetadata metadata = current.kafka().findBrokerMetadata().orElseThrow();
      health.setReplicaSets(metadata.getReplicaSets());
      Optional<BrokerHealth.Fault> fault =
          health.findFault(
              current.registry(),
              registryProperty.read().value(),
              metadata.image().offset(),
              current.kafka().areRequestsStalled(),
              metadata.isOnlyInSyncReplica(current.registry().findBrokerId(context.nodeId())));
      if (fault.isPresent()) {
        LOG.warn("Stopping Kafka on this node, because {}", fault.get().getDescription());
        return;
      }
    }
  }

  /**
   * A starting broker would wait forever for a controller at its previous address or of a
   * superseded cluster, and for metadata after its own metadata log has failed.
   */
  private void cancelOutdatedStart() throws IOException {
    if (run instanceof Run current
        && (current.kafka().hasFailed() || isStartOutdated(current.registry()))) {
      current.isStartCanceled().set(true);
      current.kafka().cancelBrokerStart();
    }
  }

  private boolean isStartOutdated(KafkaRegistry registry) throws IOException {
    return hasControllerMoved(registry) || registration.isDiskSuperseded();
  }

  private boolean hasControllerMoved(KafkaRegistry registry) {
    return registryProperty.read().value() instanceof KafkaRegistry latest
        && latest.hasMovedController(registry);
  }

  private void updateCatalog() throws IOException {
    Run current = run;
    if (current == null || !current.kafka().isBrokerRunning()) {
      // A starting node waits for others, which may be waiting for this node.
      if (registration.isMissingAfterRestore()) {
        registration.registerNode();
      }
      return;
    }
    if (generation.hasDiskChanged()) {
      LOG.error("The Kafka data directory changed while in use: {}", context.dataDirectory());
      current.stopRequest().countDown();
      return;
    }
    if (registration.isDiskSuperseded()) {
      current.stopRequest().countDown();
      return;
    }
    if (current.kafka().findBrokerMetadata().orElse(null) instanceof KafkaMetadata metadata
        && registryProperty.read().value() instanceof KafkaRegistry registry) {
      exclusion.checkPeers(registry, peers.getStatuses(), metadata);
    }
    if (generation.advance()) {
      exclusion.confirmGeneration();
    }
    registration.registerNode();
    if (current.kafka().findBrokerMetadata().orElse(null) instanceof KafkaMetadata metadata
        && registryProperty.read().value() instanceof KafkaRegistry registry) {
      stoppedPeers.storeShutdowns(registry, metadata);
    }
  }

  private void updateReplication() throws IOException {
    Run current = run;
    KafkaMetadata metadata =
        current == null ? null : current.kafka().findBrokerMetadata().orElse(null);
    if (current == null || metadata == null) {
      return;
    }
    int brokerId = current.registry().findBrokerId(context.nodeId());
    boolean hasOneController = current.registry().controllerCount() == 1;
    catchUp.updateProgress(metadata, brokerId);
    isReplicated =
        isReplicated || !hasOneController || !ReplicationIncrease.isPending(metadata, brokerId);
    if (hasOneController) {
      ReplicationIncrease.increaseReplication(metadata, topics);
    }
  }

  /** Only the active controller's node plans, so that no two plans move the same partition. */
  private void spreadReplicas() {
    if (run instanceof Run current
        && current.kafka().findActiveController().isPresent()
        && current.kafka().findBrokerMetadata().orElse(null) instanceof KafkaMetadata metadata
        && registryProperty.read().value() instanceof KafkaRegistry registry) {
      ReplicaZones.spreadReplicas(metadata, health.listBrokersWithSpace(registry), topics);
    }
  }

  private void deleteStrayReplicas() throws IOException {
    if (run instanceof Run current
        && current.kafka().findBrokerMetadata().orElse(null) instanceof KafkaMetadata metadata) {
      current.strays().deleteObsoleteReplicas(metadata.image().topics(), metadata.image().offset());
    }
  }

  private void recordCheckpointCopies() throws IOException {
    Set<UnifiedLog> logs = getOpenLogs();
    // A stopped or failed broker lists no logs.
    if (!logs.isEmpty()) {
      checkpoints.recordCopies(logs);
    }
  }

  private void repairLogs() throws IOException {
    if (isBrokerRunning()) {
      repair.repairForStalledReplicas(listPeers());
    }
  }

  /** A starting node can neither fetch nor copy a metadata log with a corrupt batch. */
  private void repairServedMetadata() throws IOException {
    if (isBrokerRunning()
        && !peers.getStatuses().values().stream().allMatch(KafkaPeers.Status::isRunning)) {
      var _ = repair.repairAllSegments(Topic.CLUSTER_METADATA_TOPIC_PARTITION, listPeers());
    }
  }

  private List<KafkaRegistry.Broker> listPeers() {
    return registryProperty.read().value() instanceof KafkaRegistry registry
        ? registry.listMemberBrokers(catalog).stream()
            .filter(broker -> !broker.nodeId().equals(context.nodeId()))
            .toList()
        : List.of();
  }

  private Set<UnifiedLog> getOpenLogs() {
    return findKafka().map(KafkaInstance::getLogs).orElse(Set.of());
  }

  Optional<KafkaInstance> findKafka() {
    return Optional.ofNullable(run).map(Run::kafka);
  }

  private boolean isBrokerRunning() {
    return findKafka().filter(KafkaInstance::isBrokerRunning).isPresent();
  }

  private boolean isInSync(TopicPartition partition) {
    Run current = run;
    return current != null
        && current
            .kafka()
            .findBrokerMetadata()
            .filter(
                metadata ->
                    metadata.isInSync(partition, current.registry().findBrokerId(context.nodeId())))
            .isPresent();
  }

  private void scheduleRepeatedly(Duration interval, Task task) {
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(() -> runTask(task)),
            0,
            interval.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private static void runTask(Task task) {
    try {
      task.run();
    } catch (IOException | RuntimeException failure) {
      LOG.info("Kafka maintenance will be retried: {}", failure.toString());
    }
  }
}
