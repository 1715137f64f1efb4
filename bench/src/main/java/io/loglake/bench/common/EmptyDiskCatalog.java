package io.loglake.bench.common;

import io.loglake.blob.DiskCatalog;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Requires no object of a blob node, whose disk is used for one start. */
public final class EmptyDiskCatalog implements DiskCatalog {
  @Override
  public Optional<Position> findPosition() {
    return Optional.empty();
  }

  @Override
  public void visitPathsAt(Position position, Consumer<String> visitor) {}

  @Override
  public Set<String> visitRequiredPaths(Consumer<String> visitor) {
    return Set.of();
  }

  @Override
  public Set<String> visitReplacedPaths(Consumer<String> visitor) {
    return Set.of();
  }

  @Override
  public boolean isSuspended() {
    return false;
  }

  @Override
  public String getIncarnationId() {
    return "";
  }

  @Override
  public Optional<String> findProperty(String key) {
    return Optional.empty();
  }

  @Override
  public boolean trySetProperty(String key, @Nullable String value) {
    return true;
  }
}
