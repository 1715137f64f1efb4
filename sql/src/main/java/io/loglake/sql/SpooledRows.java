package io.loglake.sql;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.SpillFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query result that can be read repeatedly. All but its last rows are in a spill file. */
final class SpooledRows implements Iterable<Batch>, AutoCloseable {
  private final TransactionChanges changes;
  private final List<SpillFile.Extent> extents = new ArrayList<>();
  private final List<Batch> lastRows = new ArrayList<>();
  private long lastRowBytes;
  private @Nullable SpillFile file;

  SpooledRows(TransactionChanges changes) {
    this.changes = changes;
  }

  void addRows(Batch rows) {
    lastRows.add(rows);
    lastRowBytes += rows.getSizeBytes();
    changes.reserveWriteBytes(changes.getWriteSize().heapBytes() + lastRowBytes);
    if (lastRowBytes > StatementInsertion.MAX_RETAINED_BYTES) {
      if (file == null) {
        file = changes.getWriteMemory().createSpillFile();
      }
      extents.add(file.writeRows(lastRows));
      lastRows.clear();
      lastRowBytes = 0;
    }
  }

  @Override
  public Iterator<Batch> iterator() {
    return Iterables.concat(
            Iterables.concat(Lists.transform(extents, SpillFile.Extent::readRows)), lastRows)
        .iterator();
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }
}
