package io.loglake.writer;

import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.fetch.BatchDecoder;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.ingest.registry.RegistryDecoder;
import io.loglake.ingest.registry.SchemaRegistry;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;

/**
 * Bounds the memory of a writer's readers, whatever the number of tables. Only a reader that holds
 * a set of buffers may receive large responses and convert records. Thread-safe.
 */
final class ReadBufferPool {
  /** With the responses of three brokers, a reader uses up to a quarter of this. */
  private static final long HEAP_BYTES_PER_READER = 96 << 20;

  private static final int MIN_CAPACITY = 2;

  private final Semaphore permits;
  private final SequencedMap<SourceReader, Buffers> idleBuffersByReader = new LinkedHashMap<>();
  private int unallocatedCount;

  record Buffers(
      BatchDecoder decoder, RecordConverter converter, RegistryDecoder registryDecoder) {}

  ReadBufferPool(long heapBytes) {
    unallocatedCount =
        Math.clamp(heapBytes / HEAP_BYTES_PER_READER, MIN_CAPACITY, Integer.MAX_VALUE);
    permits = new Semaphore(unallocatedCount, true);
  }

  /** Waits in arrival order. Returns the previous buffers of {@code reader} if they still exist. */
  Buffers acquireBuffers(SourceReader reader, TableDefinition table, SchemaRegistry registry) {
    permits.acquireUninterruptibly();
    BatchDecoder decoder;
    synchronized (this) {
      if (idleBuffersByReader.remove(reader) instanceof Buffers previous) {
        return previous;
      }
      if (unallocatedCount > 0) {
        unallocatedCount--;
        decoder = new BatchDecoder();
      } else {
        decoder = idleBuffersByReader.sequencedValues().removeFirst().decoder();
      }
    }
    RegistryDecoder registryDecoder = new RegistryDecoder(registry, table);
    return new Buffers(decoder, new RecordConverter(table, registryDecoder), registryDecoder);
  }

  /** The converter of {@code buffers} must be empty. */
  synchronized void releaseBuffers(SourceReader reader, Buffers buffers) {
    idleBuffersByReader.put(reader, buffers);
    permits.release();
  }

  /** Frees the released buffers of a reader that has ended. */
  synchronized void removeReader(SourceReader reader) {
    if (idleBuffersByReader.remove(reader) instanceof Buffers buffers) {
      buffers.decoder().close();
      unallocatedCount++;
    }
  }

  boolean hasWaitingReaders() {
    return permits.hasQueuedThreads();
  }
}
