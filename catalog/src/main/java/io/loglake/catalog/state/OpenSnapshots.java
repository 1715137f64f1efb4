package io.loglake.catalog.state;

import com.google.common.collect.TreeMultiset;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Counts the snapshots that one node has open. Thread-safe. */
public final class OpenSnapshots {
  private final CatalogState state;
  private final TreeMultiset<Long> openIds = TreeMultiset.create();

  /**
   * What a node reports to the leader.
   *
   * @param oldestOpenId no snapshot from this one on expires
   * @param oldestReadableId the node neither has open nor will open an older snapshot
   */
  public record Usage(long oldestOpenId, long oldestReadableId) {
    public static final Usage UNKNOWN = new Usage(0, 0);
    public static final Usage NONE = new Usage(Long.MAX_VALUE, Long.MAX_VALUE);

    public Usage combine(Usage other) {
      return new Usage(
          Math.min(oldestOpenId, other.oldestOpenId),
          Math.min(oldestReadableId, other.oldestReadableId));
    }
  }

  OpenSnapshots(CatalogState state) {
    this.state = state;
  }

  /** Returns null if {@code snapshot} has expired. */
  synchronized @Nullable CatalogSnapshot tryOpen(CatalogView view) {
    SnapshotState snapshot = view.snapshot();
    if (snapshot.snapshotId() < state.getHeader().firstRetainedSnapshotId()) {
      return null;
    }
    openIds.add(snapshot.snapshotId());
    return new Handle(view);
  }

  public synchronized Usage getUsage() {
    long oldestOpenId = openIds.isEmpty() ? Long.MAX_VALUE : openIds.elementSet().first();
    return new Usage(
        oldestOpenId, Math.min(oldestOpenId, state.getHeader().firstRetainedSnapshotId()));
  }

  private final class Handle implements CatalogSnapshot {
    private final CatalogView view;
    private final SnapshotState snapshot;
    private boolean isClosed;

    Handle(CatalogView view) {
      this.view = view;
      this.snapshot = view.snapshot();
    }

    @Override
    public Map<String, Catalog.Property> getProperties(String keyPrefix) {
      return view.getProperties(keyPrefix);
    }

    @Override
    public DefinitionBatch createValidationBatch() {
      return new TransactionBuilder(state, view);
    }

    @Override
    public Optional<Catalog.Property> findProperty(String key) {
      return Optional.ofNullable(view.properties().get(key));
    }

    @Override
    public Optional<DefinitionBatch> copyValidationBatch(DefinitionBatch earlier) {
      return ((TransactionBuilder) earlier).copyTo(view);
    }

    @Override
    public long getSnapshotId() {
      return snapshot.snapshotId();
    }

    @Override
    public List<TableSnapshot> getTables() {
      return List.copyOf(snapshot.tables().values());
    }

    @Override
    public Optional<TableSnapshot> findTable(String name) {
      return snapshot.findTable(name).map(TableSnapshot.class::cast);
    }

    @Override
    public Optional<TableSnapshot> findTable(long tableId) {
      return Optional.ofNullable(snapshot.tables().get(tableId));
    }

    @Override
    public List<String> listObjectPaths() {
      List<String> paths = new ArrayList<>();
      snapshot.tables().values().forEach(table -> table.visitObjectPaths(paths::add));
      return paths;
    }

    @Override
    public void close() {
      synchronized (OpenSnapshots.this) {
        if (!isClosed) {
          isClosed = true;
          openIds.remove(snapshot.snapshotId());
        }
      }
    }
  }
}
