package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition.Fingerprint;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** A fetch whose response only checks the headers of other batches, or the leader epoch. */
sealed interface HeaderProbe {
  long offset();

  /** Returns the leader epoch that the broker must have before {@link #offset}, or -1. */
  default int lastEpoch() {
    return -1;
  }

  /** Returns the leading batches that can be parsed. Their checksums are not verified. */
  static List<RecordBatch> listHeaders(MemoryRecords records) {
    List<RecordBatch> headers = new ArrayList<>();
    try {
      records.batches().forEach(headers::add);
    } catch (KafkaException _) {
      // The regular fetch reports a corrupt batch if its records are needed.
    }
    return headers;
  }

  /**
   * Fetches beyond the end of a follower's log. The response is OFFSET_OUT_OF_RANGE only if {@code
   * leaderEpoch} is the follower's current epoch.
   */
  record CurrentEpoch(int leaderEpoch) implements HeaderProbe {
    @Override
    public long offset() {
      return Long.MAX_VALUE;
    }
  }

  /**
   * One step of the search for the marker of the transaction at the position. The marker can be
   * beyond the last stable offset.
   */
  record MarkerSearch(long offset, long producerId, long recordOffset) implements HeaderProbe {}

  /** Fetches the last batch that was read, in order to compare it with {@code fingerprint}. */
  record LastBatch(Fingerprint fingerprint, int lastEpoch) implements HeaderProbe {
    @Override
    public long offset() {
      return fingerprint.endOffset() - 1;
    }
  }

  /**
   * One step of the search for a replica's last batch before the position, in order to recognize
   * that batch at a corrupt base offset. The search goes back exponentially, and bisects if a
   * response ends before the position.
   *
   * @param lowOffset the end of the last batch found so far, or -1
   * @param highOffset the replica has no batch from this offset to the position
   */
  record Predecessor(long offset, long lowOffset, long highOffset) implements HeaderProbe {
    private static final int DISTANCE_FACTOR = 16;

    static Predecessor createFirstProbe(long position) {
      return new Predecessor(position - 1, -1, position);
    }

    /** Returns null if the response with {@code headers} ends the search. */
    @Nullable Predecessor createNextProbe(
        List<RecordBatch> headers, long position, long logStartOffset) {
      if (headers.isEmpty()) {
        return null;
      }
      boolean isInGap = headers.getFirst().nextOffset() > position;
      long low = isInGap ? lowOffset : Math.max(offset + 1, headers.getLast().nextOffset());
      long high = isInGap ? offset : highOffset;
      if (Math.max(low, logStartOffset) >= high) {
        return null;
      }
      return new Predecessor(
          low < 0
              ? Math.max(logStartOffset, high - DISTANCE_FACTOR * (position - high))
              : (low + high) / 2,
          low,
          high);
    }
  }

  /**
   * Fetches the batch before a session's first, which spans {@code baseOffset} to {@code
   * lastOffset}. The following batch cannot confirm those offsets, because a restarted broker
   * appends after the last header, even a corrupt one.
   */
  record BatchStart(long offset, long baseOffset, long lastOffset) implements HeaderProbe {
    /** Returns how the response with {@code headers} contradicts the batch, or null. */
    @Nullable String findContradiction(List<RecordBatch> headers, boolean allowsGaps) {
      long previousLastOffset = -1;
      for (RecordBatch header : headers) {
        // Message formats 0 and 1 have no base offset in the header.
        if (header.magic() < RecordBatch.MAGIC_VALUE_V2) {
          return null;
        }
        if (header.baseOffset() == baseOffset && header.lastOffset() == lastOffset) {
          return allowsGaps || baseOffset <= Math.max(offset, previousLastOffset + 1)
              ? null
              : "it starts at offset %d, but the log lacks offset %d%s"
                  .formatted(baseOffset, baseOffset - 1, ValidatedBatches.GAP_REMEDY);
        }
        if (header.baseOffset() <= previousLastOffset || header.lastOffset() >= baseOffset) {
          return "the earlier batch with offsets %d to %d overlaps another"
              .formatted(header.baseOffset(), header.lastOffset());
        }
        previousLastOffset = header.lastOffset();
      }
      return null;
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
          ? "it ends at offset %d, but the log continues at %d%s"
              .formatted(offset - 1, nextOffset, ValidatedBatches.GAP_REMEDY)
          : null;
    }
  }
}
