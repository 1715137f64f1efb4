package io.loglake.sql;

import io.loglake.engine.memory.MemoryPool;

/** The heap that a client's messages, statements or unsent rows have reserved. Thread-safe. */
public final class RequestMemory implements AutoCloseable {
  /** Smaller sizes reserve nothing, so a client can always close statements and read errors. */
  private static final long UNRESERVED_BYTES = 16 << 10;

  private static final long BYTES_PER_INPUT_BYTE = 8;

  /** The lexeme, syntax node, expressions and plan text of one token or array element. */
  private static final long BYTES_PER_TOKEN = 256;

  private final MemoryPool.Owner owner;
  private long reservedBytes;
  private boolean isClosed;

  public RequestMemory(MemoryPool.Owner owner) {
    this.owner = owner;
  }

  /** Estimates the heap for parsing and planning {@code request}, which is SQL or parameters. */
  public static long estimatePlanningBytes(byte[] request) {
    long tokenCount = 0;
    boolean isInWord = false;
    for (byte value : request) {
      // In a binary array, the length of each element follows a zero byte.
      boolean isWordByte =
          value != 0 && (value < '\t' || value == '_' || Character.isLetterOrDigit(value));
      tokenCount += (isWordByte && !isInWord) || (value == ',' && !isInWord) ? 1 : 0;
      isInWord = isWordByte;
    }
    return BYTES_PER_INPUT_BYTE * request.length + BYTES_PER_TOKEN * tokenCount;
  }

  /** Sets the reservation to {@code sizeBytes}. If the pool refuses, it stays unchanged. */
  public synchronized void resizeReservation(long sizeBytes) {
    long bytes = isClosed ? 0 : Math.max(0, sizeBytes - UNRESERVED_BYTES);
    if (bytes > reservedBytes) {
      owner.reserve(bytes - reservedBytes);
    } else if (bytes < reservedBytes) {
      owner.release(reservedBytes - bytes);
    }
    reservedBytes = bytes;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    resizeReservation(0);
  }
}
