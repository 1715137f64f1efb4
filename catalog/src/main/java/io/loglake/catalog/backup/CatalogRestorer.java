package io.loglake.catalog.backup;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.loglake.catalog.DefinitionKind;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.SkippedDrops;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.catalog.state.Suspension;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads a backup into a catalog, which becomes the owner of the backup's objects. */
public final class CatalogRestorer {
  private static final int PART_BYTES = 1 << 20;
  private static final List<String> DEFINITION_KEY_PREFIXES =
      Stream.of(DefinitionKind.USER, DefinitionKind.VIEW, DefinitionKind.SCHEMA)
          .map(kind -> kind.qualifyName(""))
          .toList();

  private final CatalogState state;
  private final ObjectStore objectStore;
  private final CatalogBackups backups;
  private final Consumer<Command> submitter;
  private final RandomGenerator random;
  private final List<String> notices = new ArrayList<>();

  /** {@code state} is a current replica of the catalog that {@code submitter} changes. */
  public CatalogRestorer(
      CatalogState state,
      ObjectStore objectStore,
      Consumer<Command> submitter,
      RandomGenerator random) {
    this.state = state;
    this.objectStore = objectStore;
    this.backups = new CatalogBackups(objectStore);
    this.submitter = submitter;
    this.random = random;
  }

  /**
   * Returns the path of the restored backup, or nothing if the catalog's own state was newer.
   *
   * @param renewalWaiter returns after a running owner would have renewed its claim
   */
  public Optional<String> restoreBackup(RestoreOptions options, Runnable renewalWaiter) {
    String requestedPath = options.backupPath();
    state.checkRestorable();
    checkNoDefinitions();
    Optional<String> path = selectBackup(requestedPath);
    String storageId =
        path.map(CatalogBackups::parseStorageId).orElse(state.getHeader().storageId());
    if (!storageId.equals(state.getHeader().storageId())
        && !state.getLatestSnapshot().tables().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          ("The backup is of another catalog, and would replace this one's tables; omit --backup, or empty the"
                  + " catalog's directories first: storageId=%s, backupStorageId=%s")
              .formatted(state.getHeader().storageId(), storageId));
    }
    var claimStore = new ClaimStore(objectStore, storageId);
    List<Claim> earlierClaims = claimStore.listClaims();
    long earlierSequence = backups.findNewestSequence(storageId);
    // An unusable backup must fail before the claim, which suspends the previous owner.
    CatalogState.Image image = readImage(path, options);
    var _ = SkippedDrops.applyDrops(state, image);
    renewalWaiter.run();
    List<Claim> claims = claimStore.listClaims();
    if (!earlierClaims.containsAll(claims)
        || backups.findNewestSequence(storageId) > earlierSequence) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "A running cluster owns the files of this backup; stop it, or restore from a copy of the object store: storageId="
              + storageId);
    }
    if (requestedPath == null) {
      // The catalog's own state is selected only if it continues the newest backup.
      Optional<String> newestPath =
          path.or(() -> Optional.ofNullable(state.getHeader().backupPath()));
      if (newestPath.isPresent()) {
        backups.checkNewestBackup(newestPath.get(), getExpectedDiskIds(path, image));
      }
    }
    // Statements may have been acknowledged during the wait.
    checkNoDefinitions();
    var _ = SkippedDrops.applyDrops(state, image);
    Claim claim =
        createClaim(
            Longs.max(
                claims.isEmpty() ? 0 : claims.getLast().number(),
                earlierSequence,
                state.getSequence()));
    claimStore.writeClaim(claim);
    Optional<String> finalPath;
    List<String> obsoletePaths;
    boolean isSubmitted = false;
    try {
      // The previous owner acts on a backup only if it found no such claim after writing it.
      finalPath = selectBackup(requestedPath);
      String replacedStorageId = state.getHeader().storageId();
      obsoletePaths =
          replacedStorageId.equals(storageId) ? List.of() : listBackupsIfEmpty(replacedStorageId);
      if (requestedPath != null || !finalPath.equals(path)) {
        image = readImage(finalPath, options);
        if (requestedPath == null && finalPath.isPresent()) {
          backups.checkNewestBackup(finalPath.get(), getExpectedDiskIds(finalPath, image));
        }
      }
      SkippedDrops.findDroppedUserKeys(state, image)
          .forEach(
              key -> notices.add("Omitted a user that was dropped before the restore: " + key));
      stageImage(image, claim);
      isSubmitted = true;
      submitter.accept(new Command.Restore(claim.token(), null, claim));
    } catch (LogLakeException failure) {
      // The claim of a restore that cannot take effect would suspend the previous owner in vain.
      if (!isSubmitted || failure.getErrorCode() == ErrorCode.DUPLICATE_OBJECT) {
        Futures.await(claimStore.deleteClaim(claim).exceptionally(_ -> null));
      }
      throw failure;
    }
    // The replaced catalog had no tables. Its backups would make the next restore ambiguous.
    backups.deleteReplacedBackups(obsoletePaths);
    return finalPath;
  }

  /** Returns messages about what the restore omitted, and about the Kafka nodes that it lacks. */
  public List<String> getNotices() {
    return List.copyOf(notices);
  }

  /**
   * Returns the backups of {@code storageId} unless the newest has tables, as it may if a catalog
   * was rolled back to before its first table.
   */
  private List<String> listBackupsIfEmpty(String storageId) {
    List<String> paths = backups.listBackupsOf(storageId);
    return paths.isEmpty() || !backups.hasTables(paths.getLast()) ? paths : List.of();
  }

  /**
   * Returns the blob disks that must confirm {@code image}, by node id. The catalog's own state,
   * which has no {@code path}, also lists disks that registered during its suspension.
   */
  private Map<String, String> getExpectedDiskIds(Optional<String> path, CatalogState.Image image) {
    Suspension suspension = state.getHeader().suspension();
    return path.isEmpty() && suspension != null && !suspension.getExpectedDiskIds().isEmpty()
        ? suspension.getExpectedDiskIds()
        : Suspension.collectDiskIds(image.nodes());
  }

  /** Concurrent restores get either the same number, which suspends both, or disjoint id ranges. */
  private Claim createClaim(long maxUsedId) {
    long gap = Incarnation.RESTORE_ID_GAP;
    return new Claim((maxUsedId / gap + 2) * gap, ObjectPaths.createRandomId(random));
  }

  private Optional<String> selectBackup(@Nullable String requestedPath) {
    if (requestedPath != null) {
      return Optional.of(requestedPath);
    }
    CatalogState.Header header = state.getHeader();
    Suspension suspension = header.suspension();
    if (suspension != null) {
      Optional<String> newerBackup =
          backups
              .findNewestBackup(header.storageId())
              .filter(path -> !path.equals(header.backupPath()));
      if (newerBackup.isPresent() || state.getLatestSnapshot().snapshotId() > 0) {
        return newerBackup;
      }
    }
    List<String> paths = backups.findBackupsOfOtherCatalogs(header.storageId());
    if (paths.size() > 1 || (paths.isEmpty() && suspension == null)) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT,
          paths.isEmpty()
              ? "The object store has no backup of an earlier catalog"
              : "The object store has backups of several catalogs; name one of " + paths);
    }
    return paths.stream().findFirst();
  }

  private CatalogState.Image readImage(Optional<String> path, RestoreOptions options) {
    CatalogState.Image image =
        path.map(backups::readBackup).orElseGet(() -> state.createImage(false));
    ClusterVersion.checkSupported(image.getClusterVersion());
    state.checkBackupVersion(image);
    if (options.backupPath() == null && path.isPresent()) {
      CatalogBackups.checkDiskIds(path.get(), image);
    }
    var tables = RestoredTables.selectTables(image, options, objectStore, state.getManifestStore());
    notices.clear();
    notices.addAll(tables.getOmissions());
    if (!options.isClone()) {
      reportAbsentKafkaNodes(image);
    }
    boolean hasNewerBackup =
        options.backupPath() instanceof String requestedPath
            && backups
                .findNewestBackup(CatalogBackups.parseStorageId(requestedPath))
                .filter(newestPath -> !newestPath.equals(requestedPath))
                .isPresent();
    return new CatalogState.Image(
        image.header(),
        image.sequence(),
        new SnapshotState.Image(image.baseSnapshot().snapshotId(), tables.getTables(), null),
        List.of(),
        image.nodes(),
        RestoredProperties.createProperties(image, tables, options, state, hasNewerBackup),
        image.finalPositions());
  }

  /**
   * A catalog that could not be told from that of a new cluster may have acknowledged definitions.
   */
  private void checkNoDefinitions() {
    List<String> keys =
        DEFINITION_KEY_PREFIXES.stream()
            .flatMap(prefix -> state.getProperties(prefix).keySet().stream())
            .toList();
    if (!keys.isEmpty() && !state.getHeader().needsRestore()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "Restore needs a catalog without users, roles, schemas and views; drop them first: keys="
              + Iterables.limit(keys, 10));
    }
  }

  private void reportAbsentKafkaNodes(CatalogState.Image image) {
    List<String> nodeIds =
        image.nodes().stream()
            .filter(
                node -> node.roles().contains(Role.KAFKA) && state.findNode(node.nodeId()) == null)
            .map(NodeInfo::nodeId)
            .toList();
    if (!nodeIds.isEmpty()) {
      notices.add(
          ("Without --clone, Kafka may wait for the backup's nodes %s: start them at any address. If they are lost or"
                  + " belong to another cluster, restart this cluster's Kafka nodes with kafka.accept_data_loss")
              .formatted(nodeIds));
    }
  }

  private void stageImage(CatalogState.Image image, Claim claim) {
    byte[] encoded = CatalogCodec.encodeWithChecksum(image);
    for (int offset = 0; offset < encoded.length; offset += PART_BYTES) {
      submitter.accept(
          new Command.StageRestorePart(
              claim.token(),
              offset / PART_BYTES,
              Arrays.copyOfRange(encoded, offset, Math.min(encoded.length, offset + PART_BYTES))));
    }
  }
}
