package io.loglake.ingest;

import com.google.common.base.Ascii;
import io.loglake.catalog.Catalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The published reasons why partitions of a table make no progress, as one reporter sees them. */
public record StallReport(Map<String, Set<Integer>> partitionsByCause) {
  /** The reporter id of the ingest coordinator. A writer's is its node id, which is never empty. */
  public static final String COORDINATOR_ID = "";

  /** These two bound the size of the catalog property. */
  private static final int MAX_CAUSE_COUNT = 32;

  private static final int MAX_CAUSE_LENGTH = 500;

  /** Replaces the report of {@code reporterId}. Calls the catalog only if it has changed. */
  public static void publishCauses(
      Catalog catalog, long tableId, String reporterId, Map<Integer, String> causesByPartition) {
    Map<String, Set<Integer>> partitionsByCause = new HashMap<>();
    causesByPartition.forEach(
        (partition, cause) -> {
          String text = Ascii.truncate(cause, MAX_CAUSE_LENGTH, "...");
          if (partitionsByCause.size() >= MAX_CAUSE_COUNT && !partitionsByCause.containsKey(text)) {
            text = "See the errors of this writer's other partitions";
          }
          partitionsByCause.computeIfAbsent(text, _ -> new HashSet<>()).add(partition);
        });
    StallReport report = partitionsByCause.isEmpty() ? null : new StallReport(partitionsByCause);
    var property =
        new VersionedProperty<>(catalog, getKeyPrefix(tableId) + reporterId, StallReport.class);
    VersionedProperty.Entry<StallReport> entry = property.read();
    if (!Objects.equals(entry.value(), report)) {
      property.compareAndSet(entry.version(), report);
    }
  }

  /** Returns the reports of a table by reporter id. */
  public static Map<String, StallReport> findAll(Catalog catalog, long tableId) {
    String prefix = getKeyPrefix(tableId);
    return catalog.getProperties(prefix).entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().substring(prefix.length()),
                entry -> VersionedProperty.decode(entry.getValue().value(), StallReport.class)));
  }

  public Optional<String> findCause(int partition) {
    return partitionsByCause.entrySet().stream()
        .filter(entry -> entry.getValue().contains(partition))
        .map(Map.Entry::getKey)
        .findAny();
  }

  private static String getKeyPrefix(long tableId) {
    return TableProperties.getKeyPrefix(tableId) + "stalls/";
  }
}
