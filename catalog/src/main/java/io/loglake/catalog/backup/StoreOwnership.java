package io.loglake.catalog.backup;

import com.google.common.collect.Iterables;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.Position;
import io.loglake.catalog.state.Suspension;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A leader's proof that its catalog is current and the only owner of its objects. The leader lists
 * the evidence and the state machine evaluates it, so a deposed leader cannot suspend a healthy
 * catalog. See journal/design/catalog-ownership.md. Thread-safe if {@code random} is.
 */
public final class StoreOwnership {
  private final CatalogStateMachine stateMachine;
  private final ObjectStore objectStore;
  private final Function<Command, CommandResult> submitter;
  private final RandomGenerator random;

  public StoreOwnership(
      CatalogStateMachine stateMachine,
      ObjectStore objectStore,
      Function<Command, CommandResult> submitter,
      RandomGenerator random) {
    this.stateMachine = stateMachine;
    this.objectStore = objectStore;
    this.submitter = submitter;
    this.random = random;
  }

  /** Throws {@code UNAVAILABLE} unless the catalog owned its objects when this call began. */
  public void checkOwnership() {
    checkOwnership(false, false);
  }

  /** Checks ownership, then stores a new claim. */
  public void renewClaim() {
    renewClaim(false);
  }

  /**
   * @param trustsLocalState whether the operator declared that the catalog was not rolled back. A
   *     majority of the blob nodes then ends a suspension, unless a reachable node shows a
   *     rollback.
   */
  public void renewClaim(boolean trustsLocalState) {
    checkOwnership(true, trustsLocalState);
  }

  private void checkOwnership(boolean addsClaim, boolean trustsLocalState) {
    Position position = stateMachine.getState().getPosition();
    String storageId = stateMachine.getState().getHeader().storageId();
    // A later suspension changes the position, which fails the command.
    ObjectStore store = selectStore(trustsLocalState);
    var claimStore = new ClaimStore(store, storageId);
    List<Claim> storedClaims = claimStore.listClaims();
    long backupSequence = findBackupSequence(store, storageId);
    String token = ObjectPaths.createRandomId(random);
    CommandResult result =
        submitter.apply(
            new Command.CheckOwnership(position, storedClaims, backupSequence, token, addsClaim));
    if (!result.isApplied()) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, result.message());
    }
    stateMachine
        .findClaim(token)
        .ifPresent(
            claim -> {
              claimStore.writeClaim(claim);
              claimStore.deleteOldClaims(storedClaims);
            });
  }

  private ObjectStore selectStore(boolean trustsLocalState) {
    Suspension suspension = stateMachine.getState().getHeader().suspension();
    if (suspension == null) {
      return objectStore;
    }
    // A log that lost even its first entry is not current, whatever the operator declares.
    return trustsLocalState && suspension.sequence() > 1
        ? new ReachableNodesStore(objectStore)
        : new RollbackTolerantStore(objectStore, suspension.getExpectedDiskIds());
  }

  /** A log that lost even its first entry has a new storage id, so any backup may be its own. */
  private long findBackupSequence(ObjectStore store, String storageId) {
    var backups = new CatalogBackups(store);
    Suspension suspension = stateMachine.getState().getHeader().suspension();
    long sequence = backups.findNewestSequence(storageId);
    return suspension != null && suspension.sequence() == 1
        ? backups.findBackupsOfOtherCatalogs(storageId).stream()
            .mapToLong(CatalogBackups::parseSequence)
            .reduce(sequence, Math::max)
        : sequence;
  }

  /** Adds the objects of reachable nodes that answer later than the majority. */
  private static final class ReachableNodesStore extends ForwardingObjectStore {
    ReachableNodesStore(ObjectStore delegate) {
      super(delegate);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      return super.listObjectsFromQuorum(prefix)
          .thenCombine(
              listObjects(prefix),
              (quorumObjects, reachableObjects) -> {
                Map<String, ObjectInfo> objectsByPath = new TreeMap<>();
                Iterables.concat(quorumObjects, reachableObjects)
                    .forEach(object -> objectsByPath.put(object.path(), object));
                return List.copyOf(objectsByPath.values());
              });
    }
  }

  /** Lists as a restore does: blob disks may have been rolled back together with the catalog. */
  private static final class RollbackTolerantStore extends ForwardingObjectStore {
    private final Map<String, String> expectedDiskIdsByNodeId;

    RollbackTolerantStore(ObjectStore delegate, Map<String, String> expectedDiskIdsByNodeId) {
      super(delegate);
      this.expectedDiskIdsByNodeId = expectedDiskIdsByNodeId;
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      return listObjectsFromQuorum(prefix, expectedDiskIdsByNodeId);
    }
  }
}
