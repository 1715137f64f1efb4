package io.loglake.engine.memory;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import java.util.ArrayList;
import java.util.List;

/** Writes a sequence of batches to a {@link SpillFile} in extents of a minimum size. */
public final class SpillWriter {
  /** Rows that refer to one array are small in memory, but each is encoded with its own copy. */
  private static final long MAX_OBJECT_BYTES = 16 << 20;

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
    int rowCount = batch.rowCount();
    if (rowCount > 1 && measureObjectBytes(batch) > MAX_OBJECT_BYTES) {
      Cancellation.checkQuery();
      addBatch(Batches.slice(batch, 0, rowCount / 2));
      addBatch(Batches.slice(batch, rowCount / 2, rowCount - rowCount / 2));
      return;
    }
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

  private static long measureObjectBytes(Batch batch) {
    return batch.columns().stream()
        .filter(ObjectVector.class::isInstance)
        .mapToLong(ColumnVector::getSizeBytes)
        .sum();
  }

  private void writeExtent() {
    if (!pendingBatches.isEmpty()) {
      extents.add(file.writeRows(pendingBatches));
    }
    pendingBatches.clear();
    pendingBytes = 0;
  }
}
