package io.loglake.catalog.state;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.catalog.Catalog.Property;
import io.loglake.catalog.Catalog.SnapshotSummary;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.NodeRules;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that members and clients both hold: recent snapshots, nodes and properties. Only deltas
 * and images change it. Reads do not lock.
 */
public final class CatalogState {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogState.class);

  private final ManifestStore manifestStore;
  private final RemovedProperties removedProperties = new RemovedProperties();
  private final Executor listenerExecutor;
  private final List<Consumer<TableChange>> changeListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> metadataListeners = new CopyOnWriteArrayList<>();
  private volatile NavigableMap<Long, SnapshotState> snapshots =
      new ConcurrentSkipListMap<>(Map.of(0L, SnapshotState.EMPTY));
  private TreePMap<String, Property> properties = TreePMap.empty();
  private volatile CatalogView view = new CatalogView(SnapshotState.EMPTY, properties);
  private volatile TreePMap<String, FinalPositions> finalPositions = TreePMap.empty();
  private IntConsumer versionActivator = ClusterVersion::activateVersion;
  private boolean hasPendingProperties;
  private volatile Map<String, NodeInfo> nodesById = Map.of();
  private volatile List<NodeInfo> nodes = List.of();
  private volatile Header header = Header.UNINITIALIZED;
  private volatile Position position = new Position("", 0);

  /**
   * The identity of the catalog and the progress of its maintenance.
   *
   * @param catalogId identifies one history of deltas; a suspension or a restore starts a new one
   * @param storageId part of every object path; a restore keeps it
   * @param firstRetainedSnapshotId older snapshots have expired and cannot be opened
   * @param firstStoredSnapshotId the objects that only older snapshots used have been collected
   * @param backupPath null until the first backup after creation or a restore
   */
  public record Header(
      String catalogId,
      String storageId,
      long firstRetainedSnapshotId,
      long firstStoredSnapshotId,
      long uploadEpoch,
      long backupSnapshotId,
      @Nullable String backupPath,
      @Nullable Suspension suspension) {
    static final Header UNINITIALIZED = new Header("", "", 0, 0, 0, 0, null, null);

    Header withSuspension(String newCatalogId, @Nullable Suspension newSuspension) {
      return new Header(
          newCatalogId,
          storageId,
          firstRetainedSnapshotId,
          firstStoredSnapshotId,
          uploadEpoch,
          backupSnapshotId,
          backupPath,
          newSuspension);
    }

    Header withBackup(long snapshotId, String path) {
      return new Header(
          catalogId,
          storageId,
          firstRetainedSnapshotId,
          firstStoredSnapshotId,
          uploadEpoch,
          snapshotId,
          path,
          suspension);
    }

    public boolean needsRestore() {
      return suspension != null && suspension.needsRestore();
    }

    public boolean isInitialized() {
      return !catalogId.isEmpty();
    }
  }

  /**
   * The serialized form: one snapshot and the commits after it.
   *
   * @param finalPositions null if an earlier version wrote the image
   */
  public record Image(
      Header header,
      long sequence,
      SnapshotState.Image baseSnapshot,
      List<Delta.Commit> commits,
      List<NodeInfo> nodes,
      Map<String, Property> properties,
      @Nullable Map<String, FinalPositions> finalPositions) {
    public int getClusterVersion() {
      return parseClusterVersion(properties.get(ClusterVersion.PROPERTY_KEY));
    }
  }

  /** A consistent copy of the header and of all stored snapshots, oldest first. */
  public record History(Header header, List<SnapshotState> snapshots) {}

  public CatalogState(ManifestStore manifestStore) {
    this(manifestStore, Runnable::run);
  }

  /** {@code listenerExecutor} must run its tasks in order. */
  public CatalogState(ManifestStore manifestStore, Executor listenerExecutor) {
    this.manifestStore = manifestStore;
    this.listenerExecutor = listenerExecutor;
  }

  /** Applies the delta numbered {@code getSequence() + 1}. */
  public synchronized void applyDelta(Delta delta, int encodedBytes) {
    long sequence = getSequence() + 1;
    SnapshotState snapshot = view.snapshot();
    Map<Long, TableState> previousTables = snapshot.tables();
    boolean completesProperties = hasPendingProperties;
    switch (delta) {
      case Delta.Commit commit -> {
        snapshot = snapshot.applyCommit(commit, encodedBytes, manifestStore);
        commit.updates().forEach(this::recordFinalPositions);
        snapshots.put(snapshot.snapshotId(), snapshot);
      }
      case Delta.PropertyChange change -> {
        if (change.value() instanceof String value) {
          if (change.key().equals(ClusterVersion.PROPERTY_KEY)) {
            versionActivator.accept(Integer.parseInt(value));
          }
          properties = properties.plus(change.key(), new Property(sequence, value));
        } else {
          properties = properties.minus(change.key());
          removedProperties.addRemoval(sequence, change.key());
        }
      }
      case Delta.MembershipChange change -> {
        Map<String, NodeInfo> updatedNodes = new TreeMap<>(nodesById);
        change.nodes().forEach(node -> updatedNodes.put(node.nodeId(), node));
        change.removedNodeIds().forEach(updatedNodes::remove);
        setNodes(updatedNodes.values());
      }
      case Delta.HeaderChange change -> {
        header = change.header();
        snapshots.headMap(header.firstStoredSnapshotId()).clear();
      }
    }
    hasPendingProperties = delta instanceof Delta.PropertyChange change && change.isContinued();
    if (!hasPendingProperties) {
      view = new CatalogView(snapshot, properties);
    }
    position = new Position(header.catalogId(), sequence);
    if (delta instanceof Delta.Commit commit) {
      commit
          .updates()
          .forEach(
              update ->
                  notifyChange(
                      update.toChange(commit.snapshotId(), previousTables.get(update.tableId()))));
    }
    if (completesProperties
        || delta instanceof Delta.PropertyChange
        || delta instanceof Delta.MembershipChange) {
      metadataListeners.forEach(this::scheduleListener);
    }
  }

  private synchronized void recordFinalPositions(TableUpdate update) {
    if (update.operation() != TableChange.Operation.DROP) {
      return;
    }
    TableState table = view.snapshot().getTable(update.tableId());
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    if (!positions.isEmpty()) {
      String topicId = positions.values().iterator().next().topicId();
      finalPositions =
          finalPositions.plus(
              FinalPositions.formatKey(table.getDefinition().name(), topicId),
              new FinalPositions(update.tableId(), positions));
    }
  }

  public synchronized void loadImage(Image image) {
    versionActivator.accept(image.getClusterVersion());
    removedProperties.resetHistory(image.sequence());
    SnapshotState previous = view.snapshot();
    SnapshotState snapshot = SnapshotState.fromImage(image.baseSnapshot(), manifestStore);
    NavigableMap<Long, SnapshotState> loaded =
        new ConcurrentSkipListMap<>(Map.of(snapshot.snapshotId(), snapshot));
    for (Delta.Commit commit : image.commits()) {
      snapshot = snapshot.applyCommit(commit, CatalogCodec.encode(commit).length, manifestStore);
      loaded.put(snapshot.snapshotId(), snapshot);
    }
    finalPositions = TreePMap.from(Objects.requireNonNullElse(image.finalPositions(), Map.of()));
    snapshots = loaded;
    properties = TreePMap.from(image.properties());
    view = new CatalogView(snapshot, properties);
    if (!nodes.equals(image.nodes())) {
      setNodes(image.nodes());
    }
    header = image.header();
    position = new Position(header.catalogId(), image.sequence());
    for (long tableId : Sets.union(previous.tables().keySet(), snapshot.tables().keySet())) {
      notifyChange(
          new TableChange(
              tableId,
              snapshot.snapshotId(),
              snapshot.tables().containsKey(tableId)
                  ? TableChange.Operation.ALTER
                  : TableChange.Operation.DROP,
              List.of(),
              List.of()));
    }
    metadataListeners.forEach(this::scheduleListener);
  }

  /** Returns an image with all stored snapshots, or with the latest one only. */
  public synchronized Image createImage(boolean includesHistory) {
    SnapshotState base = includesHistory ? snapshots.firstEntry().getValue() : view.snapshot();
    return new Image(
        header,
        getSequence(),
        base.toImage(),
        snapshots.tailMap(base.snapshotId(), false).values().stream()
            .map(snapshot -> Objects.requireNonNull(snapshot.commit()))
            .toList(),
        nodes,
        new TreeMap<>(properties),
        finalPositions);
  }

  public synchronized History getHistory() {
    return new History(header, List.copyOf(snapshots.values()));
  }

  /** Returns the oldest snapshot whose successors need at most {@code maxHeapBytes}. */
  public synchronized SnapshotState findOldestSnapshotWithin(long maxHeapBytes) {
    long minCumulativeBytes = view.snapshot().cumulativeHeapBytes() - maxHeapBytes;
    return snapshots.values().stream()
        .filter(snapshot -> snapshot.cumulativeHeapBytes() >= minCumulativeBytes)
        .findFirst()
        .orElseThrow();
  }

  /** Only for a client, which fetches a snapshot that it lacks from the leader. */
  public synchronized void trimHistory(long maxHeapBytes) {
    snapshots.headMap(findOldestSnapshotWithin(maxHeapBytes).snapshotId()).clear();
  }

  public List<SnapshotSummary> listSnapshots() {
    List<SnapshotSummary> summaries = new ArrayList<>();
    for (SnapshotState snapshot : snapshots.tailMap(header.firstRetainedSnapshotId()).values()) {
      Delta.Commit commit = snapshot.commit();
      if (commit == null) {
        continue;
      }
      for (TableUpdate update : commit.updates()) {
        TableState table = snapshot.tables().get(update.tableId());
        if (table != null) {
          summaries.add(
              new SnapshotSummary(
                  update.tableId(),
                  table.getDefinition().name(),
                  snapshot.snapshotId(),
                  commit.committedAtMillis(),
                  update.operation(),
                  table.getRowCount(),
                  table.getFileCount(),
                  snapshot.metadataBytes()));
        }
      }
    }
    return summaries;
  }

  public Map<String, Property> getProperties(String keyPrefix) {
    return view.getProperties(keyPrefix);
  }

  @Nullable Property findProperty(String key) {
    return view.properties().get(key);
  }

  public int getClusterVersion() {
    return parseClusterVersion(findProperty(ClusterVersion.PROPERTY_KEY));
  }

  private static int parseClusterVersion(@Nullable Property property) {
    return property == null ? ClusterVersion.FIRST : Integer.parseInt(property.value());
  }

  /** Replaces the process-wide activation, so that a test can use versions above the build's. */
  @VisibleForTesting
  public synchronized void setVersionActivator(IntConsumer activator) {
    versionActivator = activator;
  }

  CatalogView getView() {
    return view;
  }

  @Nullable FinalPositions findFinalPositions(String tableName, String topicId) {
    return finalPositions.get(FinalPositions.formatKey(tableName, topicId));
  }

  public @Nullable SnapshotState findSnapshot(long snapshotId) {
    return snapshots.get(snapshotId);
  }

  RemovedProperties getRemovedProperties() {
    return removedProperties;
  }

  /** Returns the stored snapshots after {@code snapshotId}, oldest first. */
  Collection<SnapshotState> listSnapshotsAfter(long snapshotId) {
    return snapshots.tailMap(snapshotId, false).values();
  }

  public @Nullable NodeInfo findNode(String nodeId) {
    return nodesById.get(nodeId);
  }

  public SnapshotState getLatestSnapshot() {
    return view.snapshot();
  }

  long getNextSnapshotId() {
    return getLatestSnapshot().snapshotId() + 1;
  }

  public List<NodeInfo> getNodes() {
    return nodes;
  }

  public Header getHeader() {
    return header;
  }

  public void checkNotSuspended() {
    if (getHeader().suspension() instanceof Suspension suspension) {
      throw suspension.createError(getNodes());
    }
  }

  public long getSequence() {
    return position.sequence();
  }

  public Position getPosition() {
    return position;
  }

  public synchronized Incarnation getIncarnation() {
    return new Incarnation(
        header.storageId(), view.snapshot().snapshotId() / Incarnation.RESTORE_ID_GAP);
  }

  /** Throws {@code UNAVAILABLE} if the catalog was emptied or restored since {@code expected}. */
  public void checkIncarnation(Incarnation expected) {
    Incarnation actual = getIncarnation();
    if (!actual.equals(expected)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog was replaced or restored during the request: expected=%s, actual=%s"
              .formatted(expected, actual));
    }
  }

  /** Throws {@code DUPLICATE_OBJECT} if a restore would replace tables that are in service. */
  public void checkRestorable() {
    int tableCount = getLatestSnapshot().tables().size();
    if (tableCount > 0 && !getHeader().needsRestore()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "Restore needs a catalog without tables: tableCount=" + tableCount);
    }
  }

  /** Throws {@code FEATURE_NOT_SUPPORTED} if a node could not read the data of {@code backup}. */
  public void checkBackupVersion(Image backup) {
    int version = backup.getClusterVersion();
    List<String> olderNodeIds = NodeRules.listNodesBelowVersion(nodes, version);
    if (version > getClusterVersion() && !olderNodeIds.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "The backup is of a newer release; upgrade the nodes first: clusterVersion=%d, nodeIds=%s"
              .formatted(version, olderNodeIds));
    }
  }

  public ManifestStore getManifestStore() {
    return manifestStore;
  }

  public void addChangeListener(Consumer<TableChange> listener) {
    changeListeners.add(listener);
  }

  void addMetadataListener(Runnable listener) {
    metadataListeners.add(listener);
  }

  private void setNodes(Collection<NodeInfo> sortedNodes) {
    nodesById = Maps.uniqueIndex(sortedNodes, NodeInfo::nodeId);
    nodes = List.copyOf(sortedNodes);
  }

  private void notifyChange(TableChange change) {
    changeListeners.forEach(listener -> scheduleListener(() -> listener.accept(change)));
  }

  private void scheduleListener(Runnable listener) {
    listenerExecutor.execute(() -> runListener(listener));
  }

  private static void runListener(Runnable listener) {
    try {
      listener.run();
    } catch (RuntimeException exception) {
      LOGGER.error("Catalog listener failed", exception);
    }
  }
}
