package io.loglake.engine.memory;

import io.loglake.core.vector.Batch;
import java.util.ArrayList;
import java.util.List;

/** Writes a sequence of batches to a {@link SpillFile} in extents of a minimum size. */
public final class SpillWriter {
  private final SpillFile file;
  private final long minExtentBytes;
  private final List<SpillFile.Extent> extents = new ArrayList<>();
  private final List<Batch> pendingBatches = new ArrayList<>();
  private long pendingBytes;

  public SpillWriter(SpillFile file, long minExtentBytes) {
    this.file = file;
    this.minExtentBytes = minExtentBytes;
  }

  public void addBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      pendingBatches.add(batch);
      pendingBytes += batch.getSizeBytes();
    }
    if (pendingBytes >= minExtentBytes) {
      writeExtent();
    }
  }

  public List<SpillFile.Extent> finishExtents() {
    writeExtent();
    return extents;
  }

  private void writeExtent() {
    if (!pendingBatches.isEmpty()) {
      extents.add(file.writeRows(pendingBatches));
    }
    pendingBatches.clear();
    pendingBytes = 0;
  }
}
