package io.loglake.blob;

import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts a client's reads in priority order and bounds the bytes in flight. */
final class ReadQueue {
  private static final long MAX_BULK_BYTES = 24L << 20;

  /** Lookups may exceed the limit of the other reads, so they never wait for them. */
  private static final long MAX_LOOKUP_BYTES = 48L << 20;

  /**
   * One in this many starts goes to a waiting background read, so scans cannot starve compaction
   * and repair.
   */
  private static final int BACKGROUND_PERIOD = 4;

  private static final int MIN_CHARGED_BYTES = 16 * 1024;

  private record Entry(ReadRequest request, CompletableFuture<ReplicaRead.Result> result) {
    int getChargedBytes() {
      return Math.max(MIN_CHARGED_BYTES, request.getByteCount());
    }
  }

  private final ReplicaLocator locator;
  private final PeerTracker peers;
  private final List<Queue<Entry>> queuesByPriority =
      Stream.<Queue<Entry>>generate(ArrayDeque::new).limit(ReadPriority.values().length).toList();
  private long inFlightBytes;
  private long startCount;

  ReadQueue(ReplicaLocator locator, PeerTracker peers) {
    this.locator = locator;
    this.peers = peers;
  }

  CompletableFuture<ReplicaRead.Result> submitRead(ReadRequest request) {
    Entry entry = new Entry(request, new CompletableFuture<>());
    synchronized (this) {
      queuesByPriority.get(request.priority().ordinal()).add(entry);
    }
    startReads();
    return entry.result();
  }

  private void startReads() {
    for (Entry entry = pollEntry(); entry != null; entry = pollEntry()) {
      int chargedBytes = entry.getChargedBytes();
      ReplicaRead read = new ReplicaRead(entry.request(), locator, peers, entry.result());
      var _ =
          read.getRelease()
              .whenComplete(
                  (_, _) -> {
                    synchronized (this) {
                      inFlightBytes -= chargedBytes;
                    }
                    startReads();
                  });
      read.start();
    }
  }

  private synchronized @Nullable Entry pollEntry() {
    Entry entry = pollPriority(ReadPriority.LOOKUP, MAX_LOOKUP_BYTES);
    boolean isBackgroundFirst = startCount % BACKGROUND_PERIOD == 0;
    if (entry == null) {
      entry =
          pollPriority(
              isBackgroundFirst ? ReadPriority.BACKGROUND : ReadPriority.SCAN, MAX_BULK_BYTES);
    }
    if (entry == null) {
      entry =
          pollPriority(
              isBackgroundFirst ? ReadPriority.SCAN : ReadPriority.BACKGROUND, MAX_BULK_BYTES);
    }
    if (entry != null) {
      inFlightBytes += entry.getChargedBytes();
      startCount++;
    }
    return entry;
  }

  private @Nullable Entry pollPriority(ReadPriority priority, long maxInFlightBytes) {
    Queue<Entry> queue = queuesByPriority.get(priority.ordinal());
    while (!queue.isEmpty() && queue.element().result().isDone()) {
      queue.remove();
    }
    return inFlightBytes < maxInFlightBytes ? queue.poll() : null;
  }
}
