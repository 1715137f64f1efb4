package io.loglake.ingest;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.SourceTopics.Topic;
import io.loglake.ingest.fetch.LeaderEpochs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the start and end offsets of partitions from their leaders. Thread-safe. */
public final class TopicOffsets {
  private static final int DEPOSED_LEADER_TIMEOUT_FACTOR = 3;
  private static final Duration DEPOSED_LEADER_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LEADER_RETRY_DELAY = Duration.ofMillis(20);

  private final SourceTopics topics;

  TopicOffsets(SourceTopics topics) {
    this.topics = topics;
  }

  /**
   * Returns an offset of each partition whose leader answers within {@code timeout}. The latest
   * offset is the last stable offset, which excludes open transactions.
   */
  public Map<Integer, Long> listOffsets(Topic topic, OffsetSpec specification, Duration timeout) {
    return listOffsets(
        topic.name(),
        IntStream.range(0, topic.partitionCount()).boxed().toList(),
        specification,
        timeout);
  }

  public Map<Integer, Long> listOffsets(
      String topicName, List<Integer> partitions, OffsetSpec specification, Duration timeout) {
    return listOffsets(
        topicName, partitions, specification, IsolationLevel.READ_COMMITTED, timeout);
  }

  public Map<Integer, Long> listOffsets(
      String topicName,
      List<Integer> partitions,
      OffsetSpec specification,
      IsolationLevel isolation,
      Duration timeout) {
    return extractOffsets(
        requestOffsets(topicName, Maps.toMap(partitions, _ -> specification), isolation, timeout));
  }

  /**
   * Like {@link #listUncommittedOffsets} for the latest offsets, but asks again while a leader's
   * epoch is older than that in {@code positions} or in any broker's metadata. After {@link
   * #DEPOSED_LEADER_TIMEOUT_FACTOR} times {@code timeout}, it omits the partition if a broker has
   * the newer epoch. Otherwise the cluster was rolled back, and the offset is right.
   */
  public Map<Integer, Long> listCurrentEndOffsets(
      Topic topic, Map<Integer, SourcePosition> positions, Duration timeout) {
    long deadlineNanos =
        System.nanoTime() + timeout.multipliedBy(DEPOSED_LEADER_TIMEOUT_FACTOR).toNanos();
    Map<Integer, Integer> minEpochs =
        new HashMap<>(
            LeaderEpochs.fetchHighestEpochs(
                topics.createClientProperties(), topic.name(), topic.topicId()));
    long missingDeadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<Integer, Integer> brokerEpochs = Map.copyOf(minEpochs);
    // The broker that described the topic may not know of added partitions.
    List<Integer> partitions =
        IntStream.range(0, Math.max(topic.partitionCount(), minEpochs.size())).boxed().toList();
    Maps.filterValues(positions, position -> position.topicId().equals(topic.topicId()))
        .forEach(
            (partition, position) -> minEpochs.merge(partition, position.leaderEpoch(), Math::max));
    while (true) {
      var responses =
          requestOffsets(
              topic.name(),
              Maps.toMap(partitions, _ -> OffsetSpec.latest()),
              IsolationLevel.READ_UNCOMMITTED,
              timeout);
      // A request fails at once if the broker that was asked for the leaders lacks the topic.
      boolean isComplete =
          responses.size() == partitions.size() || System.nanoTime() - missingDeadlineNanos >= 0;
      if ((isComplete && omitOutdatedResponses(responses, minEpochs).size() == responses.size())
          || System.nanoTime() - deadlineNanos >= 0) {
        return extractOffsets(omitOutdatedResponses(responses, brokerEpochs));
      }
      Uninterruptibles.sleepUninterruptibly(DEPOSED_LEADER_RETRY_DELAY);
    }
  }

  /** Like {@link #listOffsets(Topic, OffsetSpec, Duration)}, but includes open transactions. */
  public Map<Integer, Long> listUncommittedOffsets(
      Topic topic, OffsetSpec specification, Duration timeout) {
    return listOffsets(
        topic.name(),
        IntStream.range(0, topic.partitionCount()).boxed().toList(),
        specification,
        IsolationLevel.READ_UNCOMMITTED,
        timeout);
  }

  /**
   * Like {@link #listUncommittedOffsets}, but with a specification for each partition, and with the
   * timestamps of the offsets.
   */
  Map<Integer, ListOffsetsResultInfo> searchTimestamps(
      String topicName, Map<Integer, OffsetSpec> specifications, Duration timeout) {
    return requestOffsets(topicName, specifications, IsolationLevel.READ_UNCOMMITTED, timeout);
  }

  /**
   * Returns the last stable offset of each partition whose leader answers within {@code timeout}.
   */
  public Map<TopicPartition, Long> listStableOffsets(
      List<TopicPartition> partitions, Duration timeout) {
    return extractOffsets(
        requestOffsets(
            Maps.toMap(partitions, _ -> OffsetSpec.latest()),
            IsolationLevel.READ_COMMITTED,
            timeout,
            _ -> {}));
  }

  /**
   * Returns the end offsets, with open transactions, by topic name and partition. Omits a topic
   * unless all its leaders answer within {@code timeout}.
   */
  public Map<String, long[]> listCompleteEndOffsets(
      Collection<Topic> sampledTopics, Duration timeout) {
    Map<TopicPartition, Long> offsets =
        extractOffsets(
            requestOffsets(
                Maps.toMap(
                    sampledTopics.stream()
                        .flatMap(topic -> topic.listPartitions().stream())
                        .toList(),
                    _ -> OffsetSpec.latest()),
                IsolationLevel.READ_UNCOMMITTED,
                timeout,
                _ -> {}));
    Map<String, long[]> offsetsByTopic = new HashMap<>();
    for (Topic topic : sampledTopics) {
      List<TopicPartition> partitions = topic.listPartitions();
      if (offsets.keySet().containsAll(partitions)) {
        offsetsByTopic.put(topic.name(), partitions.stream().mapToLong(offsets::get).toArray());
      }
    }
    return offsetsByTopic;
  }

  /**
   * A broker that is still creating a partition can refuse an idempotent producer's first batch and
   * accept its second; the first then fails for good. The wait ends at {@link #LEADER_TIMEOUT}.
   */
  void waitForLeaders(Topic topic) {
    long deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
    try {
      while (listOffsets(topic, OffsetSpec.latest(), LEADER_TIMEOUT.dividedBy(6)).size()
              < topic.partitionCount()
          && System.nanoTime() - deadlineNanos < 0) {
        Uninterruptibles.sleepUninterruptibly(LEADER_RETRY_DELAY);
      }
    } catch (LogLakeException exception) {
      // The topic exists, and its partitions will report a leader that refuses the login.
      if (!LoginRefusals.isRefusal(exception)) {
        throw exception;
      }
    }
  }

  private static Map<Integer, ListOffsetsResultInfo> omitOutdatedResponses(
      Map<Integer, ListOffsetsResultInfo> responses, Map<Integer, Integer> minEpochs) {
    return Maps.filterEntries(
        responses,
        response ->
            response.getValue().leaderEpoch().orElse(Integer.MAX_VALUE)
                >= minEpochs.getOrDefault(response.getKey(), -1));
  }

  private static <K> Map<K, Long> extractOffsets(Map<K, ListOffsetsResultInfo> responses) {
    return new HashMap<>(Maps.transformValues(responses, ListOffsetsResultInfo::offset));
  }

  private Map<Integer, ListOffsetsResultInfo> requestOffsets(
      String topicName,
      Map<Integer, OffsetSpec> specifications,
      IsolationLevel isolation,
      Duration timeout) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    specifications.forEach(
        (partition, specification) ->
            request.put(new TopicPartition(topicName, partition), specification));
    Map<Integer, ListOffsetsResultInfo> offsets = new HashMap<>();
    requestOffsets(
            request,
            isolation,
            timeout,
            exception -> {
              throw exception;
            })
        .forEach((partition, offset) -> offsets.put(partition.partition(), offset));
    return offsets;
  }

  /**
   * {@code errorHandler} receives the errors that a retry would repeat. A refused login is one only
   * if no leader answers within {@code timeout}: it may be that of one leader, or of the broker
   * that was asked for the leaders.
   */
  private Map<TopicPartition, ListOffsetsResultInfo> requestOffsets(
      Map<TopicPartition, OffsetSpec> specifications,
      IsolationLevel isolation,
      Duration timeout,
      Consumer<LogLakeException> errorHandler) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<LogLakeException> refusals = new ArrayList<>();
      var offsets =
          requestOffsetsOnce(
              specifications,
              isolation,
              timeout,
              exception -> {
                if (LoginRefusals.isRefusal(exception)) {
                  refusals.add(exception);
                } else {
                  errorHandler.accept(exception);
                }
              });
      if (refusals.isEmpty() || !offsets.isEmpty()) {
        return offsets;
      }
      if (!LoginRefusals.waitForRetry(deadlineNanos)) {
        errorHandler.accept(refusals.getFirst());
        return offsets;
      }
    }
  }

  private Map<TopicPartition, ListOffsetsResultInfo> requestOffsetsOnce(
      Map<TopicPartition, OffsetSpec> specifications,
      IsolationLevel isolation,
      Duration timeout,
      Consumer<LogLakeException> errorHandler) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>(specifications);
    Map<TopicPartition, ListOffsetsResultInfo> offsets = new HashMap<>();
    for (int timeoutMillis : SourceTopics.splitTimeout(timeout.toMillis())) {
      if (request.isEmpty()) {
        break;
      }
      var result =
          topics
              .getAdmin()
              .listOffsets(
                  new HashMap<>(request),
                  new ListOffsetsOptions(isolation).timeoutMs(timeoutMillis));
      for (TopicPartition partition : List.copyOf(request.keySet())) {
        try {
          offsets.put(partition, topics.awaitResult(result.partitionResult(partition)));
        } catch (LogLakeException exception) {
          if (exception.getCause() instanceof TimeoutException) {
            continue;
          }
          if (exception.getErrorCode() != ErrorCode.UNAVAILABLE) {
            errorHandler.accept(exception);
          }
        }
        request.remove(partition);
      }
    }
    return offsets;
  }
}
