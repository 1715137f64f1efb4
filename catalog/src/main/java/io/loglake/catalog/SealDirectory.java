package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.function.Predicate;

/** The seals below {@code prefix}: objects whose absence a restore relies on. */
record SealDirectory(ObjectStore objectStore, String prefix) {
  /** Omits the deleted seals that a minority of the blob nodes still has. */
  List<String> listSeals() {
    return Futures.await(objectStore.listUndeletedObjects(prefix)).stream()
        .map(ObjectStore.ObjectInfo::path)
        .toList();
  }

  /** Throws {@code UNAVAILABLE} if too few blob nodes have applied a deletion. */
  void deleteSeals(Predicate<String> isSelected) {
    Futures.await(objectStore.listObjectsFromQuorum(prefix)).stream()
        .map(ObjectStore.ObjectInfo::path)
        .filter(isSelected)
        .forEach(path -> Futures.await(objectStore.deleteObject(path)));
    List<String> remainingPaths = listSeals().stream().filter(isSelected).toList();
    if (!remainingPaths.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The object store still lists a deleted seal: path=" + remainingPaths.getFirst());
    }
  }
}
