package io.loglake.engine.memory;

/** The size of the one batch that a stream is computing or last returned. Not thread-safe. */
public final class BatchMemory implements AutoCloseable {
  private final QueryContext context;
  private long sizeBytes;

  public BatchMemory(QueryContext context) {
    this.context = context;
  }

  /** Replaces the accounted size. Throws as {@link QueryContext#addBatchBytes} does. */
  public void setSize(long bytes) {
    if (bytes != sizeBytes) {
      context.addBatchBytes(bytes - sizeBytes);
      sizeBytes = bytes;
    }
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Releases the batch. This object stays usable. */
  @Override
  public void close() {
    setSize(0);
  }
}
