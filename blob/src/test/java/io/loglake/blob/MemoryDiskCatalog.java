package io.loglake.blob;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A catalog whose required objects the test controls. */
final class MemoryDiskCatalog implements DiskCatalog {
  final Set<String> requiredPaths = ConcurrentHashMap.newKeySet();
  final Set<String> replacedPaths = ConcurrentHashMap.newKeySet();

  final Map<String, String> properties = new ConcurrentHashMap<>();

  volatile boolean isSuspended;

  volatile String incarnationId = "";

  /** Runs in each check of the required paths, and may pass a further path to its visitor. */
  volatile Consumer<Consumer<String>> backupPathSource = _ -> {};

  /** The index is the snapshot id. */
  private final List<Set<String>> snapshots = new ArrayList<>(List.of(Set.of()));

  @Override
  public synchronized Optional<Position> findPosition() {
    if (!snapshots.getLast().equals(requiredPaths)) {
      snapshots.add(Set.copyOf(requiredPaths));
    }
    return isSuspended
        ? Optional.empty()
        : Optional.of(new Position("", snapshots.size() - 1, 0, ""));
  }

  @Override
  public synchronized void visitPathsAt(Position position, Consumer<String> visitor) {
    snapshots.get((int) position.snapshotId()).forEach(visitor);
  }

  @Override
  public Set<String> visitRequiredPaths(Consumer<String> visitor) {
    backupPathSource.accept(visitor);
    requiredPaths.forEach(visitor);
    return Set.of();
  }

  @Override
  public Set<String> visitReplacedPaths(Consumer<String> visitor) {
    replacedPaths.forEach(visitor);
    return Set.of();
  }

  @Override
  public boolean isSuspended() {
    return isSuspended;
  }

  @Override
  public String getIncarnationId() {
    return incarnationId;
  }

  @Override
  public Optional<String> findProperty(String key) {
    return Optional.ofNullable(properties.get(key));
  }

  @Override
  public boolean trySetProperty(String key, @Nullable String value) {
    properties.compute(key, (_, _) -> value);
    return true;
  }
}
