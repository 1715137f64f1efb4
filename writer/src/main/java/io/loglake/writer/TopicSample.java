package io.loglake.writer;

import com.google.common.collect.Maps;
import io.loglake.ingest.SourceTopics;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/** A topic, and the last stable offset of each partition whose leader has answered. */
record TopicSample(SourceTopics.Topic topic, Map<Integer, Long> endOffsets) {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(2);

  /** Samples all topics in shared requests. Omits those that Kafka lacks or refuses to describe. */
  static Map<String, TopicSample> fetchSamples(SourceTopics topics, Collection<String> topicNames) {
    Map<String, SourceTopics.Topic> topicsByName = topics.findTopics(topicNames);
    Map<String, TopicSample> samples =
        Map.copyOf(
            Maps.transformValues(topicsByName, topic -> new TopicSample(topic, new HashMap<>())));
    List<TopicPartition> partitions =
        topicsByName.values().stream().flatMap(topic -> topic.listPartitions().stream()).toList();
    topics
        .getOffsets()
        .listStableOffsets(partitions, OFFSET_TIMEOUT)
        .forEach(
            (partition, offset) ->
                Objects.requireNonNull(samples.get(partition.topic()))
                    .endOffsets()
                    .put(partition.partition(), offset));
    return samples;
  }
}
