package io.loglake.catalog;

import java.util.HashMap;
import java.util.Map;

/** The end offsets of a topic at a statement whose transaction commits later. */
public record TopicEnd(String topicId, Map<Integer, Long> offsetsByPartition) {
  /** The topic did not exist. */
  public static final TopicEnd MISSING = new TopicEnd("", Map.of());

  /**
   * Returns the first record after this end. Every record of another topic or of a new partition is
   * a later one.
   */
  public TopicStart toStart(String currentTopicId, int partitionCount) {
    Map<Integer, Long> offsets =
        new HashMap<>(topicId.equals(currentTopicId) ? offsetsByPartition : Map.of());
    for (int partition = 0; partition < partitionCount; partition++) {
      offsets.putIfAbsent(partition, 0L);
    }
    return new TopicStart.AtOffsets(offsets);
  }
}
