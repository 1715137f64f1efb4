package io.loglake.catalog.state;

import io.loglake.core.table.SourcePosition;
import java.util.Map;

/**
 * The source positions of a table when its drop committed. Each replica derives them from that
 * commit, and earlier versions do not, so the outcome of a command must never depend on them.
 */
public record FinalPositions(long tableId, Map<Integer, SourcePosition> positions) {
  /** Only the last dropped table of each name and topic is kept. */
  static String formatKey(String tableName, String topicId) {
    return topicId + "/" + tableName;
  }
}
