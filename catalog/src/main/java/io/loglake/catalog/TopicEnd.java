package io.loglake.catalog;

import java.util.Map;

/** The end offsets of a topic at a statement whose transaction commits later. */
public record TopicEnd(String topicId, Map<Integer, Long> offsetsByPartition) {
  /** The topic did not exist. */
  public static final TopicEnd MISSING = new TopicEnd("", Map.of());

  /** Returns the first record after this end. Every record of another topic is a later one. */
  public TopicStart toStart(String currentTopicId) {
    return new TopicStart.AtOffsets(topicId.equals(currentTopicId) ? offsetsByPartition : Map.of());
  }
}
