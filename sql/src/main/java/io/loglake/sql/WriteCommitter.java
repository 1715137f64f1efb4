package io.loglake.sql;

import io.loglake.core.table.TableWrite;
import java.util.List;

/** Turns row changes into files and commits them. */
public interface WriteCommitter {
  /**
   * Commits {@code writes}, each of another table, as one snapshot, unless {@code
   * cancellationCheck} throws.
   */
  void commitWrites(List<TableWrite> writes, Runnable cancellationCheck);
}
