package io.loglake.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.catalog.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Which writers read each source partition of a table. It only avoids duplicated work: the
 * catalog's offset check keeps the table correct when writers disagree about it.
 *
 * @param partitionsByWriter the partitions that one writer reads alone
 * @param stripesByPartition the partitions that several writers read
 * @param isQuiet whether the partitions are read at intervals, and not continuously
 */
public record Assignment(
    String topicName,
    String topicId,
    int partitionCount,
    Map<String, List<Integer>> partitionsByWriter,
    Map<Integer, Stripes> stripesByPartition,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isQuiet) {
  /**
   * Offsets {@code i * length} up to {@code (i + 1) * length} belong to writer {@code i %
   * writerIds.size()}.
   */
  public record Stripes(List<String> writerIds, long length) {}

  public Assignment(
      String topicName,
      String topicId,
      int partitionCount,
      Map<String, List<Integer>> partitionsByWriter,
      Map<Integer, Stripes> stripesByPartition) {
    this(topicName, topicId, partitionCount, partitionsByWriter, stripesByPartition, false);
  }

  /** Stripes wait for each other, so they are always read continuously. */
  public Assignment withQuietTable(boolean isQuietTable) {
    return new Assignment(
        topicName,
        topicId,
        partitionCount,
        partitionsByWriter,
        stripesByPartition,
        isQuietTable && stripesByPartition.isEmpty());
  }

  public static VersionedProperty<Assignment> openProperty(Catalog catalog, long tableId) {
    return new VersionedProperty<>(
        catalog, TableProperties.getKeyPrefix(tableId) + "assignment", Assignment.class);
  }

  /**
   * Returns the index, among the writers of {@code partition}, of the one that reads {@code
   * offset}.
   */
  public int getWriterIndex(int partition, long offset) {
    Stripes stripes = stripesByPartition.get(partition);
    return stripes == null ? 0 : (int) (offset / stripes.length() % stripes.writerIds().size());
  }

  /** Returns the writers of each partition, by partition number. */
  public List<List<String>> listWriterIds() {
    List<List<String>> writerIds = new ArrayList<>(Collections.nCopies(partitionCount, List.of()));
    partitionsByWriter.forEach(
        (writerId, partitions) ->
            partitions.forEach(partition -> writerIds.set(partition, List.of(writerId))));
    stripesByPartition.forEach(
        (partition, stripes) -> writerIds.set(partition, stripes.writerIds()));
    return writerIds;
  }
}
