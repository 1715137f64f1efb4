package io.loglake.compaction;

import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.SortKeys;
import io.loglake.format.VectorSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted streams into chunks. A chunk is not sorted, but all its rows precede those of the
 * next chunk. Memory is one chunk and one page per stream, however skewed the keys are.
 */
final class ChunkMerger {
  private final TableSchema schema;
  private final long chunkBytes;

  /** The unread rows of each stream's current page, ordered by their last row. */
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>((left, right) -> left.compareRow(left.batch.rowCount() - 1, right));

  private record Head(BatchStream stream, Batch batch, SortKeys keys) {
    /** Compares the row at {@code position} with the last row of {@code other}. */
    int compareRow(int position, Head other) {
      return keys.compareRows(position, other.keys, other.batch.rowCount() - 1);
    }
  }

  ChunkMerger(TableSchema schema, List<? extends BatchStream> streams, long chunkBytes) {
    this.schema = schema;
    this.chunkBytes = chunkBytes;
    streams.forEach(stream -> addHead(stream, stream.readBatch()));
  }

  /** Returns the next chunk, which is empty at the end. */
  List<Batch> readChunk() {
    List<Batch> chunk = new ArrayList<>();
    for (long sizeBytes = 0; !heads.isEmpty(); ) {
      Head head = heads.remove();
      chunk.add(head.batch);
      sizeBytes += VectorSlice.estimateFlatBytes(List.of(head.batch));
      addHead(head.stream, head.stream.readBatch());
      if (sizeBytes >= chunkBytes) {
        takeRowsBefore(head, chunk);
        break;
      }
    }
    return chunk;
  }

  private void takeRowsBefore(Head frontier, List<Batch> chunk) {
    List<Head> previousHeads = List.copyOf(heads);
    heads.clear();
    for (Head head : previousHeads) {
      int low = 0;
      int high = head.batch.rowCount() - 1;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (head.compareRow(middle, frontier) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      if (low > 0) {
        chunk.add(VectorSlice.sliceBatch(head.batch, 0, low));
      }
      addHead(head.stream, VectorSlice.sliceBatch(head.batch, low, head.batch.rowCount()));
    }
  }

  private void addHead(BatchStream stream, @Nullable Batch batch) {
    if (batch != null) {
      heads.add(new Head(stream, batch, new SortKeys(schema, List.of(batch))));
    }
  }
}
