package io.loglake.ingest;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.TopicStart;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.fetch.BatchDecoder;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.ingest.fetch.LogReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Finds the offsets at which a new table starts in an existing topic. */
final class StartOffsets {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(10);

  /** A client's clock may be ahead by this much. */
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(5);

  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(1);

  /** Excludes {@code endMillis}. */
  private record TimeRange(long startMillis, long endMillis) {
    long getMiddleMillis() {
      return (startMillis + endMillis) / 2;
    }
  }

  private StartOffsets() {}

  /** Returns once the time of {@code start} has passed. A later time has no offset yet. */
  static void waitForStartTime(@Nullable TopicStart start) {
    if (start instanceof TopicStart.AtTime(Instant time)) {
      Instant now = Instant.now();
      if (time.isAfter(now.plus(MAX_START_DELAY))) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "kafka_start is in the future, where no offset is known yet: time=%s, now=%s"
                .formatted(time, now));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.between(now, time));
    }
  }

  /**
   * Returns an offset for every partition. One that {@code start} omits gets its earliest offset.
   * The records of open transactions count like any others.
   */
  static TopicStart.AtOffsets resolveStart(
      SourceTopics topics, SourceTopics.Topic topic, TopicStart start) {
    List<Long> earliest = listAllOffsets(topics, topic, OffsetSpec.earliest());
    List<Long> latest = listEndOffsets(topics, topic);
    List<Long> found =
        switch (start) {
          case TopicStart.Earliest _, TopicStart.AtOffsets _ -> earliest;
          case TopicStart.Latest _ -> latest;
          case TopicStart.AtTime(Instant time) ->
              findOffsetsAtTime(topics, topic, Math.max(0, time.toEpochMilli()), earliest, latest);
        };
    Map<Integer, Long> offsets = new HashMap<>();
    for (int partition = 0; partition < topic.partitionCount(); partition++) {
      offsets.put(partition, found.get(partition));
    }
    if (start instanceof TopicStart.AtOffsets(Map<Integer, Long> requested)) {
      requested.forEach(
          (partition, offset) -> {
            if (!offsets.containsKey(partition)) {
              throw new LogLakeException(
                  ErrorCode.INVALID_PARAMETER_VALUE,
                  "kafka_start names a partition that topic %s lacks: partition=%d, partitionCount=%d"
                      .formatted(topic.name(), partition, topic.partitionCount()));
            }
            if (offset < earliest.get(partition) || offset > latest.get(partition)) {
              throw new LogLakeException(
                  ErrorCode.INVALID_PARAMETER_VALUE,
                  "kafka_start is outside topic %s: partition=%d, offset=%d, earliestOffset=%d, endOffset=%d"
                      .formatted(
                          topic.name(),
                          partition,
                          offset,
                          earliest.get(partition),
                          latest.get(partition)));
            }
            offsets.put(partition, offset);
          });
    }
    return new TopicStart.AtOffsets(offsets);
  }

  /**
   * Kafka also finds aborted records, and transaction markers, which have the broker's time even
   * among records with their producers' times. The search then continues in the log.
   */
  private static List<Long> findOffsetsAtTime(
      SourceTopics topics,
      SourceTopics.Topic topic,
      long timeMillis,
      List<Long> earliestOffsets,
      List<Long> endOffsets) {
    long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
    List<Long> found =
        findLowerBounds(topics, topic, timeMillis, earliestOffsets, endOffsets, deadlineNanos);
    List<Long> stableOffsets =
        requireAllOffsets(
            topic, topics.getOffsets().listOffsets(topic, OffsetSpec.latest(), OFFSET_TIMEOUT));
    List<Long> offsets = new ArrayList<>();
    try (LogReader reader = topics.openReader(topic, OFFSET_TIMEOUT);
        BatchDecoder decoder = new BatchDecoder()) {
      for (int partition = 0; partition < found.size(); partition++) {
        long endOffset = endOffsets.get(partition);
        long offset = found.get(partition);
        List<Long> matches = new ArrayList<>();
        while (offset < endOffset && matches.isEmpty()) {
          if (System.nanoTime() - deadlineNanos >= 0) {
            throw new LogLakeException(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                "The first record at kafka_start was not found in topic %s within %d s; state offsets instead: partition=%d, searchedOffset=%d"
                    .formatted(topic.name(), SEARCH_TIMEOUT.toSeconds(), partition, offset));
          }
          long firstOffset = offset;
          for (FetchResult.SourceBatch batch :
              offset < stableOffsets.get(partition)
                  ? reader.fetchStableBatches(partition, offset)
                  : reader.fetchBatches(partition, offset)) {
            RecordBatch header = batch.header();
            if (matches.isEmpty() && batch.isVisible() && header.maxTimestamp() >= timeMillis) {
              decoder.decodeBatch(
                  header,
                  batch.bytes(),
                  (recordOffset, timestampMillis, _, _, _) -> {
                    if (matches.isEmpty()
                        && recordOffset >= firstOffset
                        && timestampMillis >= timeMillis) {
                      matches.add(recordOffset);
                    }
                  });
            }
            offset = header.nextOffset();
          }
        }
        offsets.add(matches.isEmpty() ? offset : matches.getFirst());
      }
    }
    return offsets;
  }

  /**
   * Returns for each partition an offset below which no record has {@code timeMillis} or a later
   * timestamp. Kafka searches only the first segment that ever held such a record. It answers -1 if
   * that record was deleted or compacted, as it does for a time after the last record. The offset
   * of any earlier time is a bound too, so the latest time that has one is found by bisection.
   */
  private static List<Long> findLowerBounds(
      SourceTopics topics,
      SourceTopics.Topic topic,
      long timeMillis,
      List<Long> earliestOffsets,
      List<Long> endOffsets,
      long deadlineNanos) {
    List<Long> found = listAllOffsets(topics, topic, OffsetSpec.forTimestamp(timeMillis));
    List<Long> bounds = new ArrayList<>();
    Map<Integer, TimeRange> rangesByPartition = new HashMap<>();
    for (int partition = 0; partition < found.size(); partition++) {
      bounds.add(Math.max(found.get(partition), earliestOffsets.get(partition)));
      if (found.get(partition) < 0 && bounds.getLast() < endOffsets.get(partition)) {
        rangesByPartition.put(partition, new TimeRange(0, timeMillis));
      }
    }
    listMaxTimestamps(topics, topic, rangesByPartition.keySet())
        .forEach(
            (partition, latest) -> {
              if (latest.offset() >= 0 && latest.timestamp() < timeMillis) {
                bounds.set(partition, endOffsets.get(partition));
                rangesByPartition.remove(partition);
              }
            });
    while (!rangesByPartition.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Map<Integer, OffsetSpec> request =
          Maps.transformValues(
              rangesByPartition, range -> OffsetSpec.forTimestamp(range.getMiddleMillis()));
      var responses = topics.getOffsets().searchTimestamps(topic.name(), request, OFFSET_TIMEOUT);
      rangesByPartition.replaceAll(
          (partition, range) -> {
            if (responses.get(partition) instanceof ListOffsetsResultInfo response
                && response.offset() >= 0) {
              bounds.set(partition, Math.max(bounds.get(partition), response.offset()));
              return new TimeRange(
                  Math.max(response.timestamp(), range.getMiddleMillis()) + 1, range.endMillis());
            }
            return new TimeRange(range.startMillis(), range.getMiddleMillis());
          });
      rangesByPartition.values().removeIf(range -> range.startMillis() >= range.endMillis());
    }
    return bounds;
  }

  /** An offset is -1 if Kafka does not find the record. Brokers before Kafka 3.0 tell none. */
  private static Map<Integer, ListOffsetsResultInfo> listMaxTimestamps(
      SourceTopics topics, SourceTopics.Topic topic, Set<Integer> partitions) {
    try {
      return topics
          .getOffsets()
          .searchTimestamps(
              topic.name(), Maps.toMap(partitions, _ -> OffsetSpec.maxTimestamp()), OFFSET_TIMEOUT);
    } catch (LogLakeException exception) {
      if (exception.getCause() instanceof UnsupportedVersionException) {
        return Map.of();
      }
      throw exception;
    }
  }

  /** Returns the end of every partition, or throws {@code UNAVAILABLE}. */
  static List<Long> listEndOffsets(SourceTopics topics, SourceTopics.Topic topic) {
    return requireAllOffsets(
        topic, topics.getOffsets().listCurrentEndOffsets(topic, Map.of(), OFFSET_TIMEOUT));
  }

  private static List<Long> listAllOffsets(
      SourceTopics topics, SourceTopics.Topic topic, OffsetSpec specification) {
    return requireAllOffsets(
        topic, topics.getOffsets().listUncommittedOffsets(topic, specification, OFFSET_TIMEOUT));
  }

  static List<Long> requireAllOffsets(SourceTopics.Topic topic, Map<Integer, Long> offsets) {
    if (offsets.size() != topic.partitionCount()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The start of a table needs the offsets of all partitions of topic %s; retry: partitionCount=%d, reachableCount=%d"
              .formatted(topic.name(), topic.partitionCount(), offsets.size()));
    }
    return List.copyOf(new TreeMap<>(offsets).values());
  }
}
