package io.loglake.catalog;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A seal is an object whose presence states that no file of the newest backup was deleted on
 * purpose. A full store accepts only deletions, so removing the seals is how the leader records
 * that it frees dropped and expired files without a newer backup.
 */
record BackupSeals(ObjectStore objectStore, String storageId) {
  void writeSealIfMissing() {
    if (listSeals().isEmpty()) {
      String path = getPrefix() + ObjectPaths.createRandomId(ThreadLocalRandom.current()) + ".seal";
      Futures.await(objectStore.writeObject(path, new byte[] {CatalogCodec.FORMAT_VERSION}));
    }
  }

  void deleteSeals() {
    new SealDirectory(objectStore, getPrefix()).deleteSeals(_ -> true);
  }

  /** A store without claims never had a seal, or is a copy of only the tables and backups. */
  boolean wereSealsDeleted() {
    return listSeals().isEmpty() && !new ClaimStore(objectStore, storageId).listClaims().isEmpty();
  }

  private List<String> listSeals() {
    return new SealDirectory(objectStore, getPrefix()).listSeals();
  }

  private String getPrefix() {
    return ObjectPaths.SEAL_PREFIX + storageId + "/";
  }
}
