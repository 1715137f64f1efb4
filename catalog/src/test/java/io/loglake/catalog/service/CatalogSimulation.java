package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.backup.StoreOwnership;
import io.loglake.catalog.state.AbstractCatalog;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.CatalogStateMachine.Request;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.Nodes;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.catalog.state.TableState;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One seeded, single-threaded run of writers, compactors, readers and collectors against the real
 * state machine. Requests are lost, delayed and duplicated, replicas lag, leaders change, and other
 * actors run in the middle of every object store call and every commit.
 */
final class CatalogSimulation {
  private static final int STEP_COUNT = 400;
  private static final int PARTITION_COUNT = 3;
  private static final long NODE_TIMEOUT_MILLIS = 6000;

  private final Random random;
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final ObjectStore faultyStore =
      new InterleavingStore(new FaultyStore(), this::interleaveSteps);
  private final ManifestStore manifestStore =
      new ManifestStore(() -> faultyStore, 0, Runnable::run);
  private final CatalogStateMachine leader = new CatalogStateMachine(manifestStore);
  private final CatalogState state = leader.getState();
  private CatalogStateMachine follower = new CatalogStateMachine(manifestStore);
  private final List<Node> nodes = new ArrayList<>();
  private final List<Request> delayedRequests = new ArrayList<>();
  private final List<Runnable> pendingCommits = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final Map<String, List<Row>> rowsByPath = new HashMap<>();
  private final Map<TableSnapshot, List<String>> pathsByCheckedTable = new HashMap<>();
  private final Set<String> refusedPaths = new HashSet<>();
  private final Map<String, Integer> eventCounts;
  private NodeTracker nodeTracker = new NodeTracker(0, NODE_TIMEOUT_MILLIS, 0);
  private long nowMillis;
  private long checkedSnapshotId;
  private int nestingDepth;
  private boolean hasFaults;
  private boolean removesRows;
  private final Map<Long, Set<Row>> expectedRowsByVersion = new HashMap<>();
  private final Map<String, Row> deletedRowsByOutputPath = new HashMap<>();
  private Set<Row> expectedRows = Set.of();

  private record Row(int partition, long offset) {}

  /** {@code session} is the node's session when it opened the snapshot. */
  private record Reader(Node node, int session, CatalogSnapshot snapshot) {}

  CatalogSimulation(long seed, Map<String, Integer> eventCounts) {
    this.random = new Random(seed);
    this.eventCounts = eventCounts;
  }

  /** Adds DELETE and TRUNCATE. */
  CatalogSimulation enableRowRemoval() {
    removesRows = true;
    state.addChangeListener(this::updateExpectedRows);
    return this;
  }

  private void updateExpectedRows(TableChange change) {
    Set<Row> rows = new HashSet<>(expectedRows);
    switch (change.operation()) {
      case APPEND -> change.addedFiles().forEach(file -> rows.addAll(rowsByPath.get(file.path())));
      case DELETE ->
          rows.remove(deletedRowsByOutputPath.get(change.addedFiles().getFirst().path()));
      case CREATE, TRUNCATE -> rows.clear();
      default -> {}
    }
    countEvent(change.operation().name());
    expectedRows = rows;
    expectedRowsByVersion.put(change.snapshotId(), rows);
  }

  private void commitChange(Node node, Catalog.FileChange change) {
    try {
      node.commitTransaction(batch -> batch.changeFiles(change));
    } catch (LogLakeException exception) {
      boolean isDropped = !state.getLatestSnapshot().tables().containsKey(change.table().tableId());
      if (!isDropped || exception.getErrorCode() != ErrorCode.SERIALIZATION_FAILURE) {
        throw exception;
      }
    }
  }

  private void removeRows(Node node) {
    TableState table = node.getState().getLatestSnapshot().findTable("events").orElse(null);
    if (table == null) {
      return;
    }
    long tableId = table.getDefinition().tableId();
    switch (random.nextInt(6)) {
      case 0 ->
          commitChange(
              node,
              new Catalog.FileChange(
                  table.getDefinition(),
                  Operation.TRUNCATE,
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of()));
      default ->
          table.findFiles(BucketRange.ALL, TimeRange.ALL).stream()
              .filter(file -> file.rowCount() > 1 && random.nextBoolean())
              .findFirst()
              .ifPresent(
                  input -> {
                    List<Row> rows = rowsByPath.get(input.path());
                    DataFile output =
                        writeFile(node, tableId, input.level(), rows.subList(1, rows.size()));
                    deletedRowsByOutputPath.put(output.path(), rows.getFirst());
                    pendingCommits.add(
                        () ->
                            commitChange(
                                node,
                                new Catalog.FileChange(
                                    table.getDefinition(),
                                    Operation.DELETE,
                                    List.of(input),
                                    List.of(output),
                                    List.of(),
                                    List.of())));
                  });
    }
  }

  /** Returns the final sequence number and snapshot id, which the seed determines. */
  List<Long> run() {
    submitAsLeader(new Command.Initialize("simulated"));
    IntStream.range(0, 3).forEach(index -> nodes.add(new Node("node" + index)));
    TestTables.createTable(nodes.getFirst(), "events");
    submitAsLeader(new Command.RecordBackup("simulated", 1, "backup"));
    hasFaults = true;
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
    }
    hasFaults = false;
    checkNoLeaks();
    assertThat(follower.createImage()).isEqualTo(leader.createImage());
    return List.of(state.getSequence(), state.getLatestSnapshot().snapshotId());
  }

  private void runStep() {
    Node node = pick(nodes);
    nestingDepth++;
    try {
      switch (random.nextInt(removesRows ? 31 : 28)) {
        case 0, 1, 2, 3 -> prepareCheckpoint(node);
        case 4, 5 -> prepareCompaction(node);
        case 6, 7, 8, 9, 10, 11 -> {
          if (!pendingCommits.isEmpty()) {
            pendingCommits.remove(random.nextInt(pendingCommits.size())).run();
          }
        }
        case 12 -> deliverDelayedRequests();
        case 13, 14 -> node.synchronizeReplica();
        case 15, 16, 17 -> node.sendHeartbeat();
        case 18 -> openReader(node);
        case 19 -> {
          if (!readers.isEmpty()) {
            readers.remove(random.nextInt(readers.size())).snapshot().close();
          }
        }
        case 20, 21 -> collectGarbage();
        case 22 -> collectOrphans();
        case 23 -> new ManifestWriter(state, this::submitAsLeader, 4, random).writeManifests();
        case 24 -> acquireLease(node);
        case 25, 26 -> advanceTime();
        case 28, 29, 30 -> removeRows(node);
        default -> runRareEvent(node);
      }
    } catch (LogLakeException exception) {
      assertThat(exception.getErrorCode())
          .as(exception.getMessage())
          .isIn(
              ErrorCode.UNAVAILABLE,
              ErrorCode.SNAPSHOT_EXPIRED,
              ErrorCode.UNDEFINED_TABLE,
              ErrorCode.DUPLICATE_TABLE);
    } finally {
      nestingDepth--;
    }
    checkInvariants();
  }

  private void interleaveSteps() {
    while (hasFaults && nestingDepth == 1 && random.nextInt(3) == 0) {
      for (int count = random.nextInt(12); count > 0; count--) {
        runStep();
      }
    }
  }

  private void runRareEvent(Node node) {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> nodeTracker = new NodeTracker(nowMillis, NODE_TIMEOUT_MILLIS, 0);
      case 3, 4, 5, 6, 7 -> advanceUploadEpoch();
      case 8 -> {
        var restarted = new CatalogStateMachine(manifestStore);
        restarted.loadImage(
            CatalogCodec.decode(
                CatalogCodec.encode(follower.createImage()), CatalogStateMachine.Image.class));
        follower = restarted;
      }
      case 9 -> {
        node.dropTable("events");
        countEvent("drop");
      }
      default -> TestTables.createTable(node, "events");
    }
    if (state.getLatestSnapshot().tables().isEmpty()) {
      TestTables.createTable(node, "events");
    }
  }

  /**
   * Reads from the node's possibly stale position, or ahead of it like a writer that splits a hot
   * partition.
   */
  private void prepareCheckpoint(Node node) {
    if (random.nextBoolean()) {
      node.synchronizeReplica();
    }
    node.getState()
        .getLatestSnapshot()
        .findTable("events")
        .ifPresent(
            table -> {
              int partition = random.nextInt(PARTITION_COUNT);
              SourcePosition position = table.getSourcePositions().get(partition);
              long startOffset =
                  position == null ? 0 : position.nextOffset() + (random.nextInt(8) == 0 ? 2 : 0);
              long endOffset = startOffset + 1 + random.nextInt(3);
              long tableId = table.getDefinition().tableId();
              DataFile file =
                  writeFile(
                      node,
                      tableId,
                      0,
                      LongStream.range(startOffset, endOffset)
                          .mapToObj(offset -> new Row(partition, offset))
                          .toList());
              var checkpoint =
                  new Checkpoint(
                      tableId,
                      List.of(
                          new SourceRange(
                              partition, startOffset, new SourcePosition("topic", endOffset, 0))),
                      List.of(file),
                      List.of());
              scheduleCommit("append", file, () -> node.commitCheckpoint(checkpoint), true);
            });
  }

  private void prepareCompaction(Node node) {
    node.getState()
        .getLatestSnapshot()
        .findTable("events")
        .ifPresent(
            table -> {
              List<DataFile> inputs =
                  table.findFiles(BucketRange.ALL, TimeRange.ALL).stream()
                      .filter(_ -> random.nextInt(3) == 0)
                      .toList();
              if (!inputs.isEmpty()) {
                long tableId = table.getDefinition().tableId();
                DataFile output =
                    writeFile(
                        node,
                        tableId,
                        1,
                        inputs.stream()
                            .flatMap(file -> rowsByPath.get(file.path()).stream())
                            .toList());
                scheduleCommit(
                    "compact",
                    output,
                    () -> node.replaceFiles(tableId, Operation.COMPACT, inputs, List.of(output)),
                    true);
              }
            });
  }

  /** After an unknown outcome the commit is repeated at some later time, as a new request. */
  private void scheduleCommit(
      String kind, DataFile file, Supplier<CommitResult> commit, boolean isFirstAttempt) {
    pendingCommits.add(
        () -> {
          CommitResult result;
          try {
            result = commit.get();
          } catch (LogLakeException exception) {
            scheduleCommit(kind, file, commit, false);
            throw exception;
          }
          if (result instanceof CommitResult.Committed(long snapshotId)) {
            countEvent(kind);
            assertThat(state.getLatestSnapshot().snapshotId()).isGreaterThanOrEqualTo(snapshotId);
            SnapshotState snapshot = state.findSnapshot(snapshotId);
            if (snapshot != null) {
              assertThat(snapshot.commit().updates().getFirst().addedFiles())
                  .as("files of the acknowledged snapshot")
                  .contains(file);
            }
          } else if (result instanceof CommitResult.Conflict(String reason)) {
            countEvent(reason.contains("orphan") ? "fenced" : kind + " conflict");
            if (isFirstAttempt) {
              refusedPaths.add(file.path());
            }
          }
        });
  }

  private DataFile writeFile(Node node, long tableId, int level, List<Row> rows) {
    String path = node.allocateFilePath(tableId);
    rowsByPath.put(path, rows);
    Futures.await(faultyStore.writeObject(path, new byte[1]));
    int bucket = random.nextInt(Buckets.BUCKET_COUNT / 2);
    return new DataFile(
        path,
        level,
        rows.size(),
        1,
        1,
        level == 0 ? BucketRange.ALL : new BucketRange(bucket, bucket + 1000),
        new TimeRange(nowMillis, nowMillis),
        rows.stream().mapToLong(row -> row.offset() * 31 + row.partition()).sum(),
        Map.of());
  }

  private void deliverDelayedRequests() {
    List<Request> requests = new ArrayList<>();
    while (!delayedRequests.isEmpty() && random.nextInt(4) > 0) {
      requests.add(delayedRequests.remove(random.nextInt(delayedRequests.size())));
    }
    applyRequests(requests);
  }

  private void openReader(Node node) {
    if (node.syncedSession != node.session) {
      return;
    }
    long firstId = node.getState().getHeader().firstRetainedSnapshotId();
    long snapshotId =
        random.nextLong(firstId, node.getState().getLatestSnapshot().snapshotId() + 1);
    readers.add(
        new Reader(
            node,
            node.session,
            random.nextBoolean() ? node.openLocalSnapshot() : node.openSnapshot(snapshotId)));
  }

  private void acquireLease(Node node) {
    long requestMillis = nowMillis;
    int session = node.session;
    if (node.tryAcquireLease("compaction", Duration.ofSeconds(3)) && session == node.session) {
      node.leaseExpiryMillis = requestMillis + 3000;
      assertThat(nodes.stream().filter(holder -> holder.leaseExpiryMillis > nowMillis))
          .as("lease holders")
          .hasSizeLessThan(2);
    }
  }

  private void advanceTime() {
    nowMillis += random.nextInt(1500);
    List<NodeInfo> changedNodes = nodeTracker.findChangedNodes(state, nowMillis);
    submitAsLeader(new Command.UpdateNodes(changedNodes));
  }

  private void advanceUploadEpoch() {
    submitAsLeader(
        new Command.AdvanceHeader("simulated", 0, 0, state.getHeader().uploadEpoch() + 1, 0));
  }

  /** Retention is 0, so only the nodes' reports protect their snapshots. */
  private void collectGarbage() {
    var collector = createCollector();
    OpenSnapshots.Usage usage = nodeTracker.getUsage(state);
    interleaveSteps();
    collector.expireSnapshots(nowMillis, Long.MAX_VALUE, usage);
    eventCounts.merge("deleted replaced", collector.collectReplacedObjects(usage), Integer::sum);
  }

  private void collectOrphans() {
    eventCounts.merge(
        "deleted orphan", createCollector().collectOrphans(OpenSnapshots.Usage.NONE), Integer::sum);
  }

  private GarbageCollector createCollector() {
    return new GarbageCollector(
        state,
        faultyStore,
        this::submitAsLeader,
        new StoreOwnership(leader, faultyStore, this::submitAsLeader, random));
  }

  private CommandResult submitAsLeader(Command command) {
    interleaveSteps();
    CommandResult result =
        applyRequests(List.of(new Request("", command))).getFirst().throwIfError();
    if (command instanceof Command.SettleFiles && result.isApplied()) {
      countEvent("settle");
    }
    if (command instanceof Command.UpdateNodes(List<NodeInfo> changedNodes)) {
      for (Node node : nodes) {
        if (changedNodes.contains(Nodes.withState(node.info, NodeInfo.State.DOWN))) {
          node.session++;
          node.leaseExpiryMillis = 0;
          countEvent("node down");
        }
      }
    }
    return result;
  }

  private List<CommandResult> applyRequests(List<Request> requests) {
    var entry = new CatalogStateMachine.Entry(random.nextLong(), nowMillis, requests);
    follower.applyEntry(
        CatalogCodec.decode(CatalogCodec.encode(entry), CatalogStateMachine.Entry.class));
    return leader.applyEntry(entry);
  }

  private void checkInvariants() {
    boolean hadFaults = hasFaults;
    hasFaults = false;
    Set<String> storedPaths = listStoredPaths();
    for (SnapshotState snapshot : state.getHistory().snapshots()) {
      if (snapshot.snapshotId() > checkedSnapshotId
          || snapshot.snapshotId() == state.getHeader().firstRetainedSnapshotId()
          || snapshot.snapshotId() == state.getLatestSnapshot().snapshotId()) {
        snapshot.tables().values().forEach(table -> checkTable(table, storedPaths));
      }
    }
    checkedSnapshotId = state.getLatestSnapshot().snapshotId();
    readers.stream()
        .filter(reader -> reader.session() == reader.node().session)
        .forEach(
            reader ->
                reader.snapshot().getTables().forEach(table -> checkTable(table, storedPaths)));
    hasFaults = hadFaults;
  }

  /** Every offset below a committed position is in exactly one file, and that file exists. */
  private void checkTable(TableSnapshot table, Set<String> storedPaths) {
    List<String> paths =
        pathsByCheckedTable.computeIfAbsent(table, _ -> checkRows((TableState) table));
    checkCondition(storedPaths.containsAll(paths), "A readable object was deleted");
    checkCondition(paths.stream().noneMatch(refusedPaths::contains), "A refused file became live");
  }

  private List<String> checkRows(TableState table) {
    Set<Row> rows = new HashSet<>();
    for (DataFile file : table.findFiles(BucketRange.ALL, TimeRange.ALL)) {
      for (Row row : rowsByPath.get(file.path())) {
        checkCondition(rows.add(row), "A row is duplicated");
        checkCondition(
            row.offset() < table.getSourcePositions().get(row.partition()).nextOffset(),
            "A row is past the committed offset");
      }
    }
    checkCondition(
        rows.size() == table.getRowCount()
            && (removesRows
                ? rows.equals(expectedRowsByVersion.get(table.getVersion()))
                : rows.size()
                    == table.getSourcePositions().values().stream()
                        .mapToLong(SourcePosition::nextOffset)
                        .sum()),
        "A row is lost");
    List<String> paths = new ArrayList<>();
    table.visitObjectPaths(paths::add);
    return paths;
  }

  private void checkNoLeaks() {
    readers.forEach(reader -> reader.snapshot().close());
    readers.clear();
    for (int round = 0; round <= ObjectPaths.COMMITTABLE_EPOCH_COUNT; round++) {
      nodes.forEach(
          node -> {
            node.synchronizeReplica();
            node.sendHeartbeat();
          });
      advanceUploadEpoch();
      collectGarbage();
      collectOrphans();
    }
    Set<String> livePaths = new HashSet<>();
    state
        .getLatestSnapshot()
        .tables()
        .values()
        .forEach(table -> table.visitObjectPaths(livePaths::add));
    assertThat(listStoredPaths()).isEqualTo(livePaths);
    nodes.forEach(
        node -> {
          node.synchronizeReplica();
          assertThat(node.getState().createImage(false)).isEqualTo(state.createImage(false));
        });
  }

  private static void checkCondition(boolean condition, String violation) {
    if (!condition) {
      throw new AssertionError(violation);
    }
  }

  private Set<String> listStoredPaths() {
    return objects.listObjects("").join().stream()
        .map(ObjectStore.ObjectInfo::path)
        .collect(Collectors.toSet());
  }

  private void countEvent(String name) {
    eventCounts.merge(name, 1, Integer::sum);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private boolean drawFault() {
    return hasFaults && random.nextInt(10) == 0;
  }

  private static LogLakeException createFault() {
    return new LogLakeException(ErrorCode.UNAVAILABLE, "Injected fault");
  }

  /**
   * A client with its own replica. Its session ends, with its protection, when it is declared DOWN.
   */
  private final class Node extends AbstractCatalog {
    final NodeInfo info;
    int session;
    int syncedSession = -1;
    long leaseExpiryMillis;

    Node(String nodeId) {
      super(nodeId, new CatalogState(manifestStore), CatalogSimulation.this.random);
      info =
          new NodeInfo(nodeId, Set.of(Role.QUERY), "zone", nodeId, 1, NodeInfo.State.UP, Map.of());
    }

    void sendHeartbeat() {
      nodeTracker.recordHeartbeat(nodeId, info, openSnapshots.getUsage(), nowMillis);
    }

    @Override
    public CommandResult submitRequest(Request request) {
      interleaveSteps();
      if (drawFault()) {
        delayedRequests.add(request);
      }
      if (drawFault()) {
        throw createFault();
      }
      CommandResult result = applyRequests(List.of(request)).getFirst();
      if (drawFault()) {
        throw createFault();
      }
      synchronizeReplica();
      return result;
    }

    @Override
    public void synchronizeReplica() {
      leader
          .getDeltaLog()
          .readDeltas(state.getSequence(), Long.MAX_VALUE)
          .forEach(
              delta -> state.applyDelta(CatalogCodec.decode(delta, Delta.class), delta.length));
      if (info.equals(state.findNode(nodeId))) {
        syncedSession = session;
      }
    }

    @Override
    protected SnapshotState fetchSnapshot(long snapshotId) {
      throw createExpiredError(snapshotId);
    }

    @Override
    public List<SnapshotSummary> listSnapshots() {
      return state.listSnapshots();
    }
  }

  /** Fails calls and omits listed objects. */
  private final class FaultyStore implements ObjectStore {
    @Override
    public CompletableFuture<Void> writeObject(String path, byte[] content) {
      return runOrFail(() -> objects.writeObject(path, content));
    }

    @Override
    public CompletableFuture<Void> deleteObject(String path) {
      return runOrFail(() -> objects.deleteObject(path));
    }

    @Override
    public CompletableFuture<byte[]> readObject(String path) {
      return runOrFail(() -> objects.readObject(path));
    }

    @Override
    public CompletableFuture<List<byte[]>> readRanges(
        String path, List<ByteRange> ranges, ReadPriority priority) {
      return objects.readRanges(path, ranges, priority);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
      return runOrFail(
          () ->
              objects
                  .listObjects(prefix)
                  .thenApply(
                      listing ->
                          listing.stream()
                              .sorted(Comparator.comparing(ObjectInfo::path))
                              .filter(_ -> !drawFault())
                              .toList()));
    }

    private <T> CompletableFuture<T> runOrFail(Supplier<CompletableFuture<T>> operation) {
      return drawFault() ? CompletableFuture.failedFuture(createFault()) : operation.get();
    }
  }
}
