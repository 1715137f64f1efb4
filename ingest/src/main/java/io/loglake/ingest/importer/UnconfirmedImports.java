package io.loglake.ingest.importer;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.VersionedProperty;
import io.loglake.ingest.importer.ImportState.Progress;
import java.util.Collections;
import java.util.Set;

/** Updates the imports that await a commit, before RESUME INGEST moves a table's positions. */
public final class UnconfirmedImports {
  private UnconfirmedImports() {}

  /**
   * Confirms each import whose end offsets {@code table} has reached, and invalidates the offsets
   * of each one with unsaved records in {@code resetPartitions}.
   */
  public static void updateStates(
      Catalog catalog, TableSnapshot table, Set<Integer> resetPartitions) {
    ImportHistory history = new ImportHistory(catalog, table.getDefinition(), "");
    catalog
        .getProperties(ImportHistory.getKeyPrefix(table.getDefinition()))
        .forEach(
            (key, property) -> {
              ImportHistory.Entry entry =
                  new ImportHistory.Entry(
                      key,
                      property.version(),
                      VersionedProperty.decode(property.value(), ImportState.class));
              while (!tryUpdateState(history, entry, table, resetPartitions)) {
                entry = history.readEntry(key);
              }
            });
  }

  private static boolean tryUpdateState(
      ImportHistory history,
      ImportHistory.Entry entry,
      TableSnapshot table,
      Set<Integer> resetPartitions) {
    Progress committed = entry.state().committed();
    Progress pending = entry.state().pending();
    // An unchanged state is written too: its new version fails a concurrent revalidation.
    return (pending == null && committed.endOffsets().isEmpty())
        || history.compareAndSet(
            entry,
            new ImportState(
                entry.state().content(),
                updateProgress(committed, table, resetPartitions),
                pending == null ? null : updateProgress(pending, table, resetPartitions)));
  }

  private static Progress updateProgress(
      Progress progress, TableSnapshot table, Set<Integer> resetPartitions) {
    Set<Integer> unsavedPartitions =
        progress.countRemainingOffsets(table.getSourcePositions()).keySet();
    if (unsavedPartitions.isEmpty()) {
      return progress.withoutEndOffsets();
    }
    return Collections.disjoint(unsavedPartitions, resetPartitions)
        ? progress
        : progress.withTopicId("");
  }
}
