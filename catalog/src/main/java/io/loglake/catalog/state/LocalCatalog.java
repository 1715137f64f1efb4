package io.loglake.catalog.state;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.MemoryObjectStore;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A catalog in one process, for tests and single-process benchmarks. It runs the replicated
 * catalog's state machine without Raft, keeps nothing on disk and never expires a snapshot by
 * itself.
 */
public final class LocalCatalog extends AbstractCatalog {
  private final CatalogStateMachine stateMachine;
  private final Clock clock;

  public LocalCatalog() {
    this(Clock.systemUTC());
  }

  /** {@code clock} ages leases. */
  public LocalCatalog(Clock clock) {
    this("local", new CatalogStateMachine(new ManifestStore(MemoryObjectStore::new, 0)), clock);
    submitCommand(new Command.Initialize(ObjectPaths.createRandomId(ThreadLocalRandom.current())));
  }

  public LocalCatalog(String nodeId, CatalogStateMachine stateMachine, Clock clock) {
    super(nodeId, stateMachine.getState(), new SecureRandom());
    this.stateMachine = stateMachine;
    this.clock = clock;
  }

  /** Returns another node's client of the same catalog. Leases are held per node. */
  public LocalCatalog createClient(String clientNodeId) {
    return new LocalCatalog(clientNodeId, stateMachine, clock);
  }

  /** Registers or updates a node, as its heartbeat or its timeout would. */
  public void updateNode(NodeInfo node) {
    submitCommand(new Command.UpdateNodes(List.of(node)));
    if (node.state() != NodeInfo.State.DOWN) {
      setNodeDraining(node.nodeId(), node.state() == NodeInfo.State.DRAINING);
    }
  }

  /** Expires the snapshots before {@code snapshotId}. Their files stay in the object store. */
  public void expireSnapshotsBefore(long snapshotId) {
    submitCommand(
        new Command.AdvanceHeader(state.getHeader().catalogId(), snapshotId, snapshotId, 0, 0));
  }

  /** Returns the latest snapshot id, because there is no backup to stay compatible with. */
  @Override
  public long getBackupSnapshotId() {
    return state.getLatestSnapshot().snapshotId();
  }

  @Override
  public List<SnapshotSummary> listSnapshots() {
    return state.listSnapshots();
  }

  @Override
  public CommandResult submitRequest(CatalogStateMachine.Request request) {
    return stateMachine
        .applyEntry(new CatalogStateMachine.Entry(clock.millis(), clock.millis(), List.of(request)))
        .getFirst();
  }

  @Override
  public void synchronizeReplica() {
    // The replica is the state machine's own state.
  }

  @Override
  protected SnapshotState fetchSnapshot(long snapshotId) {
    throw createExpiredError(snapshotId);
  }
}
