package io.loglake.sql;

import io.loglake.catalog.ReplayProgress;
import io.loglake.core.table.TableSnapshot;

/** Keeps statements from the rows of a restored table until its {@link ReplayProgress} ends. */
final class ReplayCheck {
  private ReplayCheck() {}

  /** Returns {@code table}. Under {@code snapshot_id}, a statement asks for that state as it is. */
  static TableSnapshot requireComplete(StatementEnvironment environment, TableSnapshot table) {
    if (environment.getParameters().getSnapshotId().isEmpty()) {
      ReplayProgress.checkComplete(environment.getSnapshot(), table.getDefinition());
    }
    return table;
  }
}
