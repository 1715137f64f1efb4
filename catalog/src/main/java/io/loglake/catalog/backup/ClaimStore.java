package io.loglake.catalog.backup;

import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.Claim;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes, lists and deletes the {@link Claim}s of one storage id. */
record ClaimStore(ObjectStore objectStore, String storageId) {
  /** Claims are placed independently, so a minority of blob nodes is unlikely to hold them all. */
  static final int RETAINED_CLAIM_COUNT = 16;

  /** Returns the stored claims in ascending order of their numbers. */
  List<Claim> listClaims() {
    return Futures.await(objectStore.listObjectsFromQuorum(Claim.getPrefix(storageId))).stream()
        .flatMap(object -> Claim.parsePath(object.path()).stream())
        .sorted(Comparator.comparingLong(Claim::number).thenComparing(Claim::token))
        .toList();
  }

  void writeClaim(Claim claim) {
    String path = claim.formatPath(storageId);
    try {
      Futures.await(objectStore.writeObject(path, new byte[] {CatalogCodec.FORMAT_VERSION}));
    } catch (LogLakeException failure) {
      // The write may have stored one replica, and each retry has another path.
      var _ = deleteClaim(claim);
      throw failure;
    }
  }

  CompletableFuture<Void> deleteClaim(Claim claim) {
    return objectStore.deleteObject(claim.formatPath(storageId));
  }

  /**
   * Starts to delete all but the newest of {@code claims}, a result of {@link #listClaims}. The
   * next call repeats a failed deletion.
   */
  void deleteOldClaims(List<Claim> claims) {
    claims.reversed().stream()
        .skip(RETAINED_CLAIM_COUNT)
        .forEach(
            claim -> {
              var _ = deleteClaim(claim);
            });
  }
}
