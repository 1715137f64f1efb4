package io.loglake.ingest.fetch;

import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** A fetch whose response only checks the header of an adjacent batch. */
sealed interface HeaderProbe {
  long offset();

  /** Returns the leader epoch that the broker must have before {@link #offset}, or -1. */
  int lastEpoch();

  /** Fetches the last batch that was read, in order to recognize it at a corrupt base offset. */
  record Predecessor(long offset) implements HeaderProbe {
    @Override
    public int lastEpoch() {
      return -1;
    }
  }

  /**
   * Fetches from the end of a batch that no other replica confirms. The broker compares its epoch
   * with the epoch checkpoint. With {@code requiresBatchStart}, the next batch or the end of the
   * log must be at {@code offset}.
   */
  record Successor(long offset, int lastEpoch, boolean requiresBatchStart) implements HeaderProbe {
    /** Returns how the response {@code data} contradicts the batch, or null. */
    @Nullable String findContradiction(FetchResponseData.PartitionData data) {
      if (data.errorCode() != Errors.NONE.code() || FetchResponse.isDivergingEpoch(data)) {
        return "the log has no offset %d in leader epoch %d".formatted(offset - 1, lastEpoch);
      }
      MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
      // An incomplete batch starts with its base offset too.
      long nextOffset =
          records.sizeInBytes() < Long.BYTES ? data.lastStableOffset() : records.buffer().getLong();
      return requiresBatchStart && nextOffset != offset
          ? "it ends at offset %d, but the log continues at %d. If the topic has cleanup.policy=compact, set kafka_allow_compacted"
              .formatted(offset - 1, nextOffset)
          : null;
    }
  }
}
