package io.loglake.blob;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a blob node needs from the catalog to verify its disk. Methods may block and throw. */
public interface DiskCatalog {
  /**
   * Identifies the required paths at one time. Disks store it.
   *
   * @param commitMillis the snapshot's commit time, because a rolled-back catalog reuses its id
   * @param backupPath the newest backup file, or empty
   */
  record Position(String incarnationId, long snapshotId, long commitMillis, String backupPath) {}

  /** Returns the position of the local replica, or empty if it is not in service. Never blocks. */
  Optional<Position> findPosition();

  /**
   * Passes the paths that were required at {@code position} to {@code visitor}. It omits those that
   * the catalog cannot list, as after a restore or the expiry of the snapshot.
   */
  void visitPathsAt(Position position, Consumer<String> visitor);

  /**
   * Passes the paths of the latest snapshot and of the newest backup file to {@code visitor}.
   *
   * @return the names of the unreadable metadata objects, whose paths were omitted
   */
  Set<String> visitRequiredPaths(Consumer<String> visitor);

  /** As {@link #visitRequiredPaths}, for the objects that only earlier snapshots use. */
  Set<String> visitReplacedPaths(Consumer<String> visitor);

  /** Returns whether the catalog may be rolled back, and so may omit required paths. */
  boolean isSuspended();

  /** Returns an id that changes when the catalog is emptied or restored. Never blocks. */
  String getIncarnationId();

  Optional<String> findProperty(String key);

  /** Deletes the property if {@code value} is null. Returns false if it cannot be changed now. */
  boolean trySetProperty(String key, @Nullable String value);
}
