package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Checks one new table against the {@link DroppedRecords} that earlier releases stored outside the
 * transaction of their DROP TABLE. Such a value may be from a drop that failed, or may be under
 * another name than the dropped table's last one. Values of the current form never match.
 */
final class LegacyDrops {
  private final Catalog catalog;
  private final TableDefinition table;
  private final SourceTopics.Topic topic;
  private final DefinitionBatch batch;
  private final boolean hasAmbiguousDrop;

  /**
   * {@code wasRenamed} is whether a table of {@code topic} was renamed from the new table's name.
   */
  LegacyDrops(
      Catalog catalog,
      TableDefinition table,
      SourceTopics.Topic topic,
      DefinitionBatch batch,
      boolean wasRenamed) {
    this.catalog = catalog;
    this.table = table;
    this.topic = topic;
    this.batch = batch;
    this.hasAmbiguousDrop = wasRenamed && hasRecordsOfAmbiguousDrop(table);
  }

  /** The rename key leads to an ambiguous drop from the dropped table's last name. */
  boolean needsRenameKey() {
    return hasAmbiguousDrop;
  }

  /** Throws if the stored values do not tell where a table without {@code kafka_start} starts. */
  void requireKnownStart() {
    if (hasAmbiguousDrop) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Table %s needs the option kafka_start, because an earlier version ran a DROP TABLE that may have concerned the table that was renamed from %s and has read topic %s. Use 'earliest' to read that table's records again, or 'latest' to skip them"
              .formatted(table.name(), table.name(), topic.name()));
    }
    if (hasRecordsUnderFormerName()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Table %s needs the option kafka_start, because an earlier version may have dropped a table that was renamed to %s and has read topic %s. Use 'earliest' to read that table's records again, or 'latest' to skip them"
              .formatted(table.name(), table.name(), topic.name()));
    }
  }

  /**
   * Returns whether an earlier version stored {@link DroppedRecords} under the name of {@code
   * definition} for a table that still exists, or that may have been dropped under another name.
   */
  private boolean hasRecordsOfAmbiguousDrop(TableDefinition definition) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return DroppedRecords.findUnconfirmedRecords(batch, definition)
          .filter(dropped -> dropped.topicId().equals(topic.topicId()))
          .map(DroppedRecords::tableId)
          .filter(
              tableId ->
                  snapshot.findTable(tableId).isPresent()
                      || Collections.frequency(DroppedRecords.listTableIds(batch, topic), tableId)
                          > 1
                      || !hasRenamedSuccessor(definition, tableId, batch))
          .isPresent();
    }
  }

  /** Returns whether the table that left the name of {@code table} took it after the drop. */
  private static boolean hasRenamedSuccessor(
      TableDefinition table, long droppedTableId, DefinitionBatch batch) {
    return batch.listTables().stream()
        .filter(other -> !other.name().equals(table.name()))
        .filter(other -> TableOptions.parse(other).start() == null)
        .filter(other -> SourceTopics.getTopicName(other).equals(SourceTopics.getTopicName(table)))
        .map(other -> InheritedStart.readStart(batch, other).droppedRecords())
        .anyMatch(dropped -> dropped != null && dropped.tableId() == droppedTableId);
  }

  /**
   * Returns whether an earlier version may have renamed a table to the name of {@code table} and
   * dropped it in one transaction, which stored its {@link DroppedRecords} under its former name.
   */
  private boolean hasRecordsUnderFormerName() {
    DroppedRecords own = InheritedStart.readStart(batch, table).findDroppedRecords(topic.topicId());
    Map<Integer, Long> startOffsets = own == null ? Map.of() : own.endOffsets();
    for (String formerName : listFormerNames(table, batch)) {
      TableDefinition former = TableDefinitions.renameTable(table, formerName);
      if (DroppedRecords.findUnconfirmedRecords(batch, former).stream()
              .filter(dropped -> batch.findTable(dropped.tableId()).isEmpty())
              .flatMap(dropped -> dropped.endOffsets().entrySet().stream())
              .anyMatch(end -> end.getValue() > startOffsets.getOrDefault(end.getKey(), 0L))
          && hasRecordsOfAmbiguousDrop(former)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the names from which one or more renames lead to the name of {@code table}. */
  private static List<String> listFormerNames(TableDefinition table, DefinitionBatch batch) {
    String prefix = TopicLifecycle.getRenameKeyPrefix(table);
    Map<String, String> newNamesByKey = batch.findProperties(prefix);
    List<String> names = new ArrayList<>(List.of(table.name()));
    for (int index = 0; index < names.size(); index++) {
      for (var rename : newNamesByKey.entrySet()) {
        String formerName = rename.getKey().substring(prefix.length());
        if (rename.getValue().equals(names.get(index)) && !names.contains(formerName)) {
          names.add(formerName);
        }
      }
    }
    return names.subList(1, names.size());
  }
}
