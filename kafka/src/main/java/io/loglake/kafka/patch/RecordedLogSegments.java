package io.loglake.kafka.patch;

import io.loglake.kafka.log.ClosedSegments;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Maintains the {@link ClosedSegments} of an open log. Trimming, truncation and log compaction all
 * remove or replace a segment here, under the log's lock, before they change a closed segment's
 * file.
 */
public final class RecordedLogSegments extends LogSegments {
  private final LocalLog log;
  private volatile boolean isRecorded;

  /** Shares the map of the original instance, which readers without the lock may still use. */
  private RecordedLogSegments(LocalLog log) {
    super(log.topicPartition());
    this.log = log;
    KafkaField.SEGMENT_MAP.writeValue(this, KafkaField.SEGMENT_MAP.readValue(log.segments()));
    VarHandle.releaseFence();
  }

  /** Records each log whose segments have changed since the previous call. */
  public static void recordLogs(Collection<UnifiedLog> logs) throws IOException {
    for (UnifiedLog log : logs) {
      var localLog = (LocalLog) KafkaField.LOCAL_LOG.readValue(log);
      if (localLog.segments() instanceof RecordedLogSegments segments && segments.isRecorded) {
        continue;
      }
      synchronized (KafkaField.LOG_LOCK.readValue(log)) {
        if (!(localLog.segments() instanceof RecordedLogSegments)) {
          KafkaField.LOG_SEGMENTS.writeValue(localLog, new RecordedLogSegments(localLog));
        }
        ((RecordedLogSegments) localLog.segments()).recordSizes();
      }
    }
  }

  @Override
  public LogSegment add(LogSegment segment) {
    // A roll leaves the recorded segments unchanged.
    if (isEmpty() || segment.baseOffset() <= activeSegment().baseOffset()) {
      deleteSizes();
    }
    isRecorded = false;
    return super.add(segment);
  }

  @Override
  public void remove(long offset) {
    deleteSizes();
    super.remove(offset);
  }

  /** The sizes come from memory, so they also reveal a file that vanished while it was open. */
  private void recordSizes() throws IOException {
    // The directory of a closed log may already belong to the next run.
    if (isEmpty() || !activeSegment().log().channel().isOpen()) {
      return;
    }
    for (LogSegment segment : nonActiveLogSegmentsFrom(log.recoveryPoint())) {
      segment.log().flush();
    }
    Map<Long, Long> sizes = new TreeMap<>();
    for (LogSegment segment : nonActiveLogSegmentsFrom(0)) {
      if (segment.size() > 0) {
        sizes.put(segment.baseOffset(), (long) segment.size());
      }
    }
    if (!sizes.isEmpty()) {
      ClosedSegments.writeSizes(log.dir().toPath(), sizes);
    }
    isRecorded = true;
  }

  /** A failure prevents the change, and stops Kafka like any other failed write. */
  private void deleteSizes() {
    isRecorded = false;
    var _ =
        LocalLog.<Boolean>maybeHandleIOException(
            log.logDirFailureChannel(),
            log.parentDir(),
            () -> "Cannot delete the segment sizes of " + log.dir(),
            () -> {
              ClosedSegments.deleteSizes(log.dir().toPath());
              return true;
            });
  }
}
