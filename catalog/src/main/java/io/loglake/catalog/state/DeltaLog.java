package io.loglake.catalog.state;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The most recent encoded deltas, for replicas that follow. Thread-safe. */
public final class DeltaLog {
  private static final int MAX_BUFFERED_COUNT = 20_000;

  private final NavigableMap<Long, byte[]> deltas = new TreeMap<>();
  private final long maxBufferedBytes;
  private long bufferedBytes;

  public DeltaLog(long maxBufferedBytes) {
    this.maxBufferedBytes = maxBufferedBytes;
  }

  public synchronized void appendDelta(long sequence, byte[] delta) {
    deltas.put(sequence, delta);
    bufferedBytes += delta.length;
    while (bufferedBytes > maxBufferedBytes || deltas.size() > MAX_BUFFERED_COUNT) {
      bufferedBytes -= deltas.pollFirstEntry().getValue().length;
    }
  }

  public synchronized void clear() {
    deltas.clear();
    bufferedBytes = 0;
  }

  /** Returns consecutive deltas after {@code sequence}; none if the first is not buffered. */
  public synchronized List<byte[]> readDeltas(long sequence, long maxBytes) {
    List<byte[]> result = new ArrayList<>();
    if (deltas.containsKey(sequence + 1)) {
      long totalBytes = 0;
      for (byte[] delta : deltas.tailMap(sequence, false).values()) {
        totalBytes += delta.length;
        if (totalBytes > maxBytes) {
          break;
        }
        result.add(delta);
      }
    }
    return result;
  }
}
