package io.loglake.catalog.state;

import io.loglake.core.table.TableChange.Operation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * All tables at one snapshot id.
 *
 * @param tables a persistent map, because every node keeps all retained snapshots
 * @param commit the commit that created it; null if the snapshot was loaded from an image
 * @param metadataBytes the encoded size of that commit
 * @param cumulativeHeapBytes the estimated heap size of all commits since the last loaded image
 */
public record SnapshotState(
    long snapshotId,
    TreePMap<Long, TableState> tables,
    Delta.@Nullable Commit commit,
    int metadataBytes,
    long cumulativeHeapBytes) {
  static final SnapshotState EMPTY = new SnapshotState(0, TreePMap.empty(), null, 0, 0);

  // Heap sizes, with the copied paths of the persistent trees. See
  // journal/bugs/bug-E5-snapshot-history.md.
  private static final long BYTES_PER_TABLE_UPDATE = 1024;
  private static final long BYTES_PER_FILE = 640;
  private static final long BYTES_PER_POSITION = 256;
  private static final long BYTES_PER_COLUMN = 128;

  /** The serialized form. */
  public record Image(
      long snapshotId, List<TableState.Image> tables, Delta.@Nullable Commit commit) {}

  public static SnapshotState fromImage(Image image, ManifestStore manifestStore) {
    Map<Long, TableState> tables = new TreeMap<>();
    image
        .tables()
        .forEach(
            table ->
                tables.put(
                    table.definition().tableId(), TableState.fromImage(table, manifestStore)));
    return new SnapshotState(
        image.snapshotId(),
        TreePMap.from(tables),
        image.commit(),
        image.commit() == null ? 0 : CatalogCodec.encode(image.commit()).length,
        0);
  }

  public Image toImage() {
    return new Image(
        snapshotId, tables.values().stream().map(TableState::toImage).toList(), commit);
  }

  public SnapshotState applyCommit(
      Delta.Commit next, int encodedBytes, ManifestStore manifestStore) {
    TreePMap<Long, TableState> newTables = tables;
    for (TableUpdate update : next.updates()) {
      if (update.operation() == Operation.DROP) {
        newTables = newTables.minus(update.tableId());
        continue;
      }
      TableState table =
          update.operation() == Operation.CREATE
              ? TableState.createEmpty(Objects.requireNonNull(update.definition()), manifestStore)
              : Objects.requireNonNull(newTables.get(update.tableId()), update::toString);
      newTables = newTables.plus(update.tableId(), table.applyCommit(next, update));
    }
    Delta.Settlement settlement = next.settlement();
    if (settlement != null) {
      newTables =
          newTables.plus(
              settlement.tableId(), getTable(settlement.tableId()).applySettlement(settlement));
    }
    return new SnapshotState(
        next.snapshotId(),
        newTables,
        next,
        encodedBytes,
        cumulativeHeapBytes + estimateHeapBytes(next));
  }

  private static long estimateHeapBytes(Delta.Commit commit) {
    long heapBytes =
        commit.settlement() == null ? 0 : BYTES_PER_FILE * commit.settlement().paths().size();
    for (TableUpdate update : commit.updates()) {
      int fileCount =
          (int) update.streamAddedPaths().count()
              + update.removedFiles().size()
              + update.removedRejectedFiles().size();
      heapBytes +=
          BYTES_PER_TABLE_UPDATE
              + BYTES_PER_FILE * fileCount
              + BYTES_PER_POSITION * update.positions().size()
              + (update.definition() == null
                  ? 0
                  : BYTES_PER_COLUMN * update.definition().schema().columns().size());
    }
    return heapBytes;
  }

  /**
   * Returns the wall time of the commit, or 0 for an empty or restored snapshot, which has none.
   */
  public long getCommitMillis() {
    return commit == null ? 0 : commit.committedAtMillis();
  }

  public TableState getTable(long tableId) {
    return Objects.requireNonNull(tables.get(tableId), () -> "tableId=" + tableId);
  }

  public Optional<TableState> findTable(String name) {
    return tables.values().stream()
        .filter(table -> table.getDefinition().name().equals(name))
        .findFirst();
  }
}
