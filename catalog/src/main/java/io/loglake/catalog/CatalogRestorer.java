package io.loglake.catalog;

import com.google.common.primitives.Longs;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Loads a backup into a catalog, which becomes the owner of the backup's objects. */
final class CatalogRestorer {
  private static final int PART_BYTES = 1 << 20;

  private final CatalogState state;
  private final ObjectStore objectStore;
  private final CatalogBackups backups;
  private final Consumer<Command> submitter;
  private final RandomGenerator random;

  /** {@code state} is a current replica of the catalog that {@code submitter} changes. */
  CatalogRestorer(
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

  /** Throws {@code DUPLICATE_OBJECT} if a restore would replace tables that are in service. */
  static void checkRestorable(CatalogState state) {
    int tableCount = state.getLatestSnapshot().tables().size();
    if (tableCount > 0 && !state.getHeader().needsRestore()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "Restore needs a catalog without tables: tableCount=" + tableCount);
    }
  }

  /**
   * Returns the path of the restored backup, or nothing if the catalog's own state was newer.
   *
   * @param requestedPath null selects the newest state
   * @param renewalWaiter returns after a running owner would have renewed its claim
   */
  Optional<String> restoreBackup(@Nullable String requestedPath, Runnable renewalWaiter) {
    checkRestorable(state);
    Optional<String> path = selectBackup(requestedPath);
    String storageId =
        path.map(CatalogBackups::parseStorageId).orElse(state.getHeader().storageId());
    var claimStore = new ClaimStore(objectStore, storageId);
    List<Claim> earlierClaims = claimStore.listClaims();
    long earlierSequence = backups.findNewestSequence(storageId);
    // An unusable backup must fail before the claim, which suspends the previous owner.
    CatalogState.Image image = readImage(path);
    renewalWaiter.run();
    List<Claim> claims = claimStore.listClaims();
    if (!earlierClaims.containsAll(claims)
        || backups.findNewestSequence(storageId) > earlierSequence) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "A running cluster owns the files of this backup; stop it, or restore from a copy of the object store: storageId="
              + storageId);
    }
    Claim claim =
        createClaim(
            Longs.max(
                claims.isEmpty() ? 0 : claims.getLast().number(),
                earlierSequence,
                state.getSequence()));
    claimStore.writeClaim(claim);
    // The previous owner acts on a backup only if it found no such claim after writing the backup.
    Optional<String> finalPath = selectBackup(requestedPath);
    submitImage(
        requestedPath == null && finalPath.equals(path) ? image : readImage(finalPath), claim);
    return finalPath;
  }

  /** Concurrent restores get either the same number, which suspends both, or disjoint id ranges. */
  private Claim createClaim(long maxUsedId) {
    long gap = CatalogStateMachine.RESTORE_ID_GAP;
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

  private CatalogState.Image readImage(Optional<String> path) {
    CatalogState.Image image =
        path.map(backups::readBackup).orElseGet(() -> state.createImage(false));
    backups.checkObjectsExist(image, state.getManifestStore());
    return image;
  }

  private void submitImage(CatalogState.Image image, Claim claim) {
    byte[] encoded = CatalogCodec.encodeWithChecksum(image);
    for (int offset = 0; offset < encoded.length; offset += PART_BYTES) {
      submitter.accept(
          new Command.StageRestorePart(
              claim.token(),
              offset / PART_BYTES,
              Arrays.copyOfRange(encoded, offset, Math.min(encoded.length, offset + PART_BYTES))));
    }
    submitter.accept(new Command.Restore(claim.token(), null, claim));
  }
}
