package io.loglake.blob;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a blob node needs from the catalog to verify its disk. Methods may block and throw. */
public interface DiskCatalog {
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

  Optional<String> findProperty(String key);

  /** Deletes the property if {@code value} is null. Returns false if it cannot be changed now. */
  boolean trySetProperty(String key, @Nullable String value);
}
