package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.TableWrite;
import java.util.List;
import java.util.function.Consumer;

/** Turns row changes into files and commits them. */
public interface WriteCommitter {
  /**
   * Commits the changes that {@code definitions} adds to a batch, and {@code writes}, each of
   * another table, as one snapshot, unless {@code cancellationCheck} throws.
   */
  void commitWrites(
      List<TableWrite> writes, Consumer<DefinitionBatch> definitions, Runnable cancellationCheck);
}
