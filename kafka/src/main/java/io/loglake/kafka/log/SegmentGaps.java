package io.loglake.kafka.log;

import com.google.common.collect.MapMaker;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Finds missing offsets between the segments of open logs. Thread-safe. */
public final class SegmentGaps {
  /** The next offset of each closed segment at which its successor was found to start. */
  private final Map<LogSegment, Long> nextOffsetsBySegment = new MapMaker().weakKeys().makeMap();

  /**
   * Returns whether offsets may be missing after the segment at {@code baseOffset}. Returns false
   * for a compacted log, where gaps are normal.
   */
  public boolean mayHaveGapAfter(UnifiedLog log, long baseOffset) {
    // Listing segments takes the log's lock, which an append holds during its fsync.
    if (baseOffset == log.activeSegment().baseOffset() || log.config().compact) {
      return false;
    }
    List<LogSegment> segments = log.logSegments(baseOffset, Long.MAX_VALUE);
    for (int index = 1; index < segments.size(); index++) {
      if (!endsAtOffset(segments.get(index - 1), segments.get(index).baseOffset())) {
        return true;
      }
    }
    return false;
  }

  private boolean endsAtOffset(LogSegment segment, long nextOffset) {
    if (nextOffsetsBySegment.getOrDefault(segment, -1L) == nextOffset) {
      return true;
    }
    try {
      if (segment.readNextOffset() != nextOffset) {
        return false;
      }
    } catch (IOException | RuntimeException _) {
      // A corrupt or deleted segment must not fail the fetch of an earlier one.
      return false;
    }
    nextOffsetsBySegment.put(segment, nextOffset);
    return true;
  }
}
