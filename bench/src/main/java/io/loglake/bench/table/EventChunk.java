package io.loglake.bench.table;

import io.loglake.core.vector.Batch;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects events as column batches, and gives them consecutive offsets of one source partition.
 */
public final class EventChunk {
  private static final int BATCH_ROWS = 16_384;

  /** Rows that are generated and sorted together. */
  public static final int CHUNK_ROWS = 65_000;

  private final int sourcePartition;
  private final List<EventBatchBuilder> builders = new ArrayList<>();
  private long nextOffset;
  private int rowCount;

  public EventChunk(int sourcePartition, long firstOffset) {
    this.sourcePartition = sourcePartition;
    nextOffset = firstOffset;
  }

  public void flushIfFull(Consumer<List<Batch>> consumer) {
    if (rowCount >= CHUNK_ROWS) {
      flushRows(consumer);
    }
  }

  public void flushRows(Consumer<List<Batch>> consumer) {
    if (rowCount > 0) {
      consumer.accept(removeBatches());
    }
  }

  public void appendEvent(Session event) {
    appendEvent(event, nextOffset++);
  }

  /** Appends {@code event} with a source offset of the caller's choice. */
  public void appendEvent(Session event, long offset) {
    if (rowCount++ % BATCH_ROWS == 0) {
      builders.add(new EventBatchBuilder(BATCH_ROWS));
    }
    builders.getLast().appendEvent(event, sourcePartition, offset);
  }

  /** Returns the rows since the previous call. */
  public List<Batch> removeBatches() {
    List<Batch> batches = builders.stream().map(EventBatchBuilder::build).toList();
    builders.clear();
    rowCount = 0;
    return batches;
  }
}
