package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a transaction, at any isolation level, from removing rows that were saved after it had
 * copied or truncated their table. Nothing is locked, and the removal takes effect at the commit.
 */
final class RemovalPreconditions {
  /** The snapshot of the first insertion that may depend on a read of each table. */
  private final Map<Long, Long> copySnapshotIdsByTableId = new HashMap<>();

  private final Map<Long, Long> truncationSnapshotIdsByTableId = new HashMap<>();

  /** False while the client can learn of a TRUNCATE only together with its commit. */
  private boolean reportsBeforeCommit;

  void recordBlock() {
    reportsBeforeCommit = true;
  }

  /** Drivers also ask for early results when they prepare a statement, before its TRUNCATE. */
  void recordEarlyResults() {
    reportsBeforeCommit |= !truncationSnapshotIdsByTableId.isEmpty();
  }

  void recordInsertion(Set<Long> readTableIds, long snapshotId) {
    readTableIds.forEach(tableId -> copySnapshotIdsByTableId.putIfAbsent(tableId, snapshotId));
  }

  /** Call it for the first TRUNCATE of the table that is not rolled back. */
  void recordTruncation(long tableId, long snapshotId) {
    truncationSnapshotIdsByTableId.put(tableId, snapshotId);
  }

  /** Returns the copied tables that {@code batch}, without the transaction's DDL, has. */
  List<Long> listCopiedTableIds(DefinitionBatch batch) {
    return copySnapshotIdsByTableId.keySet().stream()
        .filter(tableId -> batch.findTable(tableId).isPresent())
        .toList();
  }

  /** {@code batch} has the transaction's DDL. */
  void addToBatch(DefinitionBatch batch, List<Long> copiedTableIds, TransactionChanges changes) {
    copySnapshotIdsByTableId.forEach(
        (tableId, snapshotId) -> {
          if (copiedTableIds.contains(tableId)
              && (batch.findTable(tableId).isEmpty()
                  || (changes.truncatesTable(tableId)
                      && snapshotId <= truncationSnapshotIdsByTableId.getOrDefault(tableId, 0L)))) {
            batch.requireNoNewRows(tableId, snapshotId);
          }
        });
    truncationSnapshotIdsByTableId.forEach(
        (tableId, snapshotId) -> {
          if (reportsBeforeCommit
              && changes.truncatesTable(tableId)
              && !changes.createsTable(tableId)) {
            batch.requireNoNewRows(tableId, snapshotId);
          }
        });
  }
}
