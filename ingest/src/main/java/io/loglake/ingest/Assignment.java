package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import java.util.List;

/**
 * Which writers read each source partition of a table. It only avoids duplicated work: the
 * catalog's offset check keeps the table correct when writers disagree about it.
 *
 * @param topicId the topic whose partitions these are
 * @param partitions the owners of each partition, by partition number
 */
public record Assignment(String topicId, List<Owners> partitions) {
  /**
   * The writers of one partition. With several, offsets are cut into stripes of {@code
   * stripeLength}, and stripe {@code i} belongs to {@code writerIds[i % writerIds.size()]}.
   */
  public record Owners(List<String> writerIds, long stripeLength) {
    public boolean isStriped() {
      return writerIds.size() > 1;
    }
  }

  public static VersionedProperty<Assignment> openProperty(Catalog catalog, long tableId) {
    return new VersionedProperty<>(
        catalog, "ingest/table/" + tableId + "/assignment", Assignment.class);
  }
}
