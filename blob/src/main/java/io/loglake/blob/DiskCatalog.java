package io.loglake.blob;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a blob node needs from the catalog to verify its disk. Methods may block and throw. */
public interface DiskCatalog {
  /**
   * Passes the path of each object that the catalog needs to {@code visitor}.
   *
   * @param includesReplacedFiles whether to add those that only earlier snapshots use
   * @return the names of the unreadable metadata objects, whose paths were omitted
   */
  Set<String> visitRequiredPaths(boolean includesReplacedFiles, Consumer<String> visitor);

  Optional<String> findProperty(String key);

  /** Deletes the property if {@code value} is null. Returns false if it cannot be changed now. */
  boolean trySetProperty(String key, @Nullable String value);
}
