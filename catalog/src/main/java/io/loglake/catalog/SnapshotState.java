package io.loglake.catalog;

import com.google.common.collect.ImmutableMap;
import io.loglake.core.table.TableChange.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All tables at one snapshot id.
 *
 * @param commit the commit that created it; null if the snapshot was loaded from an image
 * @param metadataBytes the encoded size of that commit
 */
record SnapshotState(
    long snapshotId,
    Map<Long, TableState> tables,
    Delta.@Nullable Commit commit,
    int metadataBytes) {
  static final SnapshotState EMPTY = new SnapshotState(0, Map.of(), null, 0);

  /** The serialized form. */
  record Image(long snapshotId, List<TableState.Image> tables, Delta.@Nullable Commit commit) {}

  static SnapshotState fromImage(Image image, ManifestStore manifestStore) {
    Map<Long, TableState> tables = new TreeMap<>();
    image
        .tables()
        .forEach(
            table ->
                tables.put(
                    table.definition().tableId(), TableState.fromImage(table, manifestStore)));
    return new SnapshotState(
        image.snapshotId(),
        ImmutableMap.copyOf(tables),
        image.commit(),
        image.commit() == null ? 0 : CatalogCodec.encode(image.commit()).length);
  }

  Image toImage() {
    return new Image(
        snapshotId, tables.values().stream().map(TableState::toImage).toList(), commit);
  }

  SnapshotState applyCommit(Delta.Commit next, int encodedBytes, ManifestStore manifestStore) {
    Map<Long, TableState> newTables = new LinkedHashMap<>(tables);
    for (TableUpdate update : next.updates()) {
      if (update.operation() == Operation.DROP) {
        newTables.remove(update.tableId());
        continue;
      }
      TableState table =
          update.operation() == Operation.CREATE
              ? TableState.createEmpty(Objects.requireNonNull(update.definition()), manifestStore)
              : getTable(update.tableId());
      newTables.put(update.tableId(), table.applyUpdate(next.snapshotId(), update));
    }
    Delta.Settlement settlement = next.settlement();
    if (settlement != null) {
      newTables.put(
          settlement.tableId(), getTable(settlement.tableId()).applySettlement(settlement));
    }
    return new SnapshotState(next.snapshotId(), ImmutableMap.copyOf(newTables), next, encodedBytes);
  }

  TableState getTable(long tableId) {
    return Objects.requireNonNull(tables.get(tableId), () -> "tableId=" + tableId);
  }

  Optional<TableState> findTable(String name) {
    return tables.values().stream()
        .filter(table -> table.getDefinition().name().equals(name))
        .findFirst();
  }
}
