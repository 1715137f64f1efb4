package io.loglake.ingest;

import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.TopicEnd;
import io.loglake.catalog.TopicStart;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What creating, altering and dropping a table does with its topic. Thread-safe. */
public final class TopicLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(TopicLifecycle.class);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(5);

  /** Outlasts the election of new leaders, and the requests that wait for the silent broker. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(20);

  private final Catalog catalog;
  private final SourceTopics topics;

  public TopicLifecycle(Catalog catalog, SourceTopics topics) {
    this.catalog = catalog;
    this.topics = topics;
  }

  /** Returns nothing unless {@code table} has {@code kafka_start = 'latest'}. */
  public Optional<TopicEnd> resolveLatestStart(TableDefinition table) {
    TableOptions options = TableOptions.parse(table);
    if (!options.hasTopic() || !(options.start() instanceof TopicStart.Latest latest)) {
      return Optional.empty();
    }
    return Optional.of(
        topics
            .findConfirmedTopic(options.kafkaTopic())
            .map(
                topic ->
                    new TopicEnd(
                        topic.topicId(),
                        StartOffsets.resolveStart(topics, topic, latest).offsetsByPartition()))
            .orElse(TopicEnd.MISSING));
  }

  public void prepareCreate(
      TableDefinition table, DefinitionBatch batch, Consumer<String> noticeConsumer) {
    prepareCreate(table, null, batch, noticeConsumer);
  }

  /**
   * Creates the topic of a new table, or checks that the existing one can deliver every record.
   * Adds the table's {@link InitialOffsets} to {@code batch}. {@code statementEnd} is an earlier
   * result of {@link #resolveLatestStart}, if there is one.
   */
  public void prepareCreate(
      TableDefinition table,
      @Nullable TopicEnd statementEnd,
      DefinitionBatch batch,
      Consumer<String> noticeConsumer) {
    TableOptions options = TableOptions.parse(table);
    if (!options.hasTopic()) {
      return;
    }
    StartOffsets.waitForStartTime(options.start());
    SourceTopics.Topic topic = topics.findConfirmedTopic(options.kafkaTopic()).orElse(null);
    if (topic == null) {
      if (options.start() instanceof TopicStart.AtOffsets) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "kafka_start has offsets, but topic %s does not exist".formatted(options.kafkaTopic()));
      }
      if (topics.createTopicIfMissing(table)) {
        InitialOffsets.addToBatch(
            table,
            batch,
            topics
                .findTopic(options.kafkaTopic())
                .map(created -> new InitialOffsets(created.topicId(), Map.of(), created.name()))
                .orElse(null));
        return;
      }
      topic = topics.waitForTopic(table);
    }
    if (!options.allowsCompactedTopic() && topics.isKnownToBeCompacted(topic)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Topic %s has cleanup.policy=compact, so Kafka may remove records before they are saved. Use cleanup.policy=delete, or accept that with the table option kafka_allow_compacted = 'true'"
              .formatted(topic.name()));
    }
    topics.completeCreation(topic);
    TopicStart start =
        statementEnd == null
            ? options.start()
            : statementEnd.toStart(topic.topicId(), topic.partitionCount());
    if (!(options.start() instanceof TopicStart.Latest) && topics.isOwnedTopic(topic)) {
      new TrimLock(catalog, topic.name()).addTableCreation(batch);
    }
    boolean wasRenamed = batch.findProperty(getRenameKey(table)).isPresent();
    var legacyDrops = new LegacyDrops(catalog, table, topic, batch, wasRenamed);
    if (wasRenamed && !legacyDrops.needsRenameKey()) {
      batch.setProperty(getRenameKey(table), null);
    }
    if (wasRenamed
        && options.start() == null
        && !table.options().containsKey(TableOptions.KAFKA_TOPIC)) {
      requireUnsharedTopic(table, batch);
    }
    if (options.start() == null) {
      legacyDrops.requireKnownStart();
    }
    if (options.start() == null
        && (hasRecordsOfUnknownTable(topic, wasRenamed, batch)
            || hasRecordsOfIncompleteDrop(table, topic, batch))) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Topic %s holds records that may belong to a dropped table. To read them, add the table option kafka_start = 'earliest'; otherwise use 'latest', choose another kafka_topic or delete the topic"
              .formatted(topic.name()));
    }
    if (start != null && !(start instanceof TopicStart.Earliest)) {
      Map<Integer, Long> offsets =
          StartOffsets.resolveStart(topics, topic, start).offsetsByPartition();
      InitialOffsets.addToBatch(
          table,
          batch,
          new InitialOffsets(
              topic.topicId(),
              offsets,
              topic.name(),
              new PositionFingerprints(topics, topic).fetchPositions(offsets, FAILOVER_TIMEOUT)));
    } else {
      checkDeletedOffsets(table, topic, batch, noticeConsumer);
    }
    if (table.options().containsKey(TableOptions.KAFKA_PARTITIONS)
        && options.kafkaPartitions() != topic.partitionCount()) {
      noticeConsumer.accept(
          "kafka_partitions = '%d' is ignored: topic %s exists with %d partitions"
              .formatted(options.kafkaPartitions(), topic.name(), topic.partitionCount()));
    }
  }

  /** Keeps the start of {@code table} when {@code batch} renames it. */
  public void prepareRename(TableDefinition table, String newName, DefinitionBatch batch) {
    if (!TableOptions.parse(table).hasTopic()) {
      return;
    }
    TableDefinition renamed = TableDefinitions.renameTable(table, newName);
    InheritedStart.storeUnderTableId(batch, table);
    InitialOffsets.moveToNewName(table, renamed, batch);
    batch.setProperty(getRenameKey(table), newName);
    batch.setProperty(getRenameKey(renamed), null);
  }

  static String getRenameKeyPrefix(TableDefinition table) {
    return "ingest/renamed/" + SourceTopics.getTopicName(table) + "/";
  }

  /** The property exists from a RENAME TO until the next table of the old name and topic. */
  private static String getRenameKey(TableDefinition table) {
    return getRenameKeyPrefix(table) + table.name();
  }

  /**
   * Detects a DROP TABLE that stored no {@link DroppedRecords}, as in earlier versions, or stored
   * them under the table's new name.
   */
  private boolean hasRecordsOfUnknownTable(
      SourceTopics.Topic topic, boolean wasRenamed, DefinitionBatch batch) {
    if (!topics.isOwnedTopic(topic)) {
      return false;
    }
    List<Long> droppedTableIds = DroppedRecords.listTableIds(batch, topic);
    if (!wasRenamed && !droppedTableIds.isEmpty()) {
      return false;
    }
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      // The snapshot still has the tables that earlier statements of the batch drop.
      if (snapshot.getTables().stream()
          .map(TableSnapshot::getDefinition)
          .filter(table -> SourceTopics.getTopicName(table).equals(topic.name()))
          .map(TableDefinition::tableId)
          .anyMatch(id -> !droppedTableIds.contains(id) || batch.findTable(id).isPresent())) {
        return false;
      }
    }
    return StartOffsets.requireAllOffsets(
            topic, topics.getOffsets().listOffsets(topic, OffsetSpec.latest(), FAILOVER_TIMEOUT))
        .stream()
        .anyMatch(offset -> offset > 0);
  }

  /** A renamed table keeps the topic of its first name, which is also the new table's default. */
  private void requireUnsharedTopic(TableDefinition table, DefinitionBatch batch) {
    // A table that the batch drops has stored its end offsets under its new name.
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      if (Stream.concat(
              batch.listTables().stream(),
              snapshot.getTables().stream().map(TableSnapshot::getDefinition))
          .anyMatch(
              other ->
                  other.tableId() != table.tableId()
                      && SourceTopics.getTopicName(other).equals(table.name()))) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Topic %s belongs to the table that was renamed from %s. Choose another kafka_topic, or share the topic with the table option kafka_start = 'latest' or 'earliest'"
                .formatted(table.name(), table.name()));
      }
    }
  }

  /** Detects unsaved records that may be older than a DROP TABLE that did not reach Kafka. */
  private boolean hasRecordsOfIncompleteDrop(
      TableDefinition table, SourceTopics.Topic topic, DefinitionBatch batch) {
    DroppedRecords dropped =
        InheritedStart.readStart(batch, table).findDroppedRecords(topic.topicId());
    if (dropped == null || !dropped.lacksEndOffsets()) {
      return false;
    }
    Map<Integer, Long> startOffsets = dropped.getStartOffsets(catalog, table);
    List<Long> endOffsets = StartOffsets.listEndOffsets(topics, topic);
    return IntStream.range(0, endOffsets.size())
        .anyMatch(
            partition -> endOffsets.get(partition) > startOffsets.getOrDefault(partition, 0L));
  }

  private void checkDeletedOffsets(
      TableDefinition table,
      SourceTopics.Topic topic,
      DefinitionBatch batch,
      Consumer<String> noticeConsumer) {
    Optional<Map<Integer, Long>> requiredOffsets =
        findRequiredStartOffsets(table, topic, InheritedStart.readStart(batch, table));
    Map<Integer, Long> earliestOffsets =
        topics.getOffsets().listOffsets(topic, OffsetSpec.earliest(), FAILOVER_TIMEOUT);
    InitialOffsets.addToBatch(
        table,
        batch,
        new InitialOffsets(
            topic.topicId(),
            requiredOffsets.isEmpty() && earliestOffsets.size() == topic.partitionCount()
                ? earliestOffsets
                : Map.of(),
            topic.name()));
    long missingCount =
        earliestOffsets.entrySet().stream()
            .mapToLong(
                start ->
                    Math.max(
                        0,
                        start.getValue()
                            - requiredOffsets.orElse(Map.of()).getOrDefault(start.getKey(), 0L)))
            .sum();
    if (missingCount > 0) {
      String message =
          "Table %s cannot start at offset 0: %d offsets were already deleted from topic %s"
              .formatted(table.name(), missingCount, topic.name());
      if (requiredOffsets.isPresent()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            message
                + ". To read the remaining records, add the table option kafka_start = 'earliest'");
      }
      noticeConsumer.accept(message);
    }
  }

  /**
   * Commits the start offset of each partition that has no position, unless another node does so
   * first. Returns false if Kafka did not tell the offsets. On a user's topic, the first positions
   * cover all partitions, so any later one was added after the table started and is read from
   * offset 0.
   */
  public boolean commitStartOffsets(TableSnapshot table, SourceTopics.Topic topic) {
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    TableDefinition definition;
    InitialOffsets initial;
    InheritedStart inherited;
    // The name and what is stored under it are from one snapshot, because a rename changes both.
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      DefinitionBatch definitions = snapshot.createValidationBatch();
      definition = definitions.findTable(table.getDefinition().tableId()).orElse(null);
      if (definition == null) {
        return true;
      }
      // Positions in the topic of CREATE TABLE stop a table whose topic was replaced since.
      initial = positions.isEmpty() ? InitialOffsets.findOffsets(definitions, definition) : null;
      inherited = InheritedStart.readStart(definitions, definition);
    }
    String topicId = initial != null ? initial.topicId() : topic.topicId();
    var initialTopic = new SourceTopics.Topic(topic.name(), topicId, topic.partitionCount());
    Optional<Map<Integer, Long>> requiredOffsets =
        findRequiredStartOffsets(definition, initialTopic, inherited);
    Map<Integer, Long> offsets = requiredOffsets.orElse(Map.of());
    if (requiredOffsets.isEmpty() && positions.isEmpty()) {
      offsets = findEarliestOffsets(initial, initialTopic);
      if (offsets == null) {
        return false;
      }
    }
    Map<Integer, SourcePosition> inheritedPositions =
        requiredOffsets.isPresent()
                && inherited.findDroppedRecords(topicId) instanceof DroppedRecords dropped
            ? dropped.getStartPositions(catalog, definition)
            : Optional.ofNullable(initial).map(InitialOffsets::positions).orElse(Map.of());
    Map<Integer, SourcePosition> startPositions = new HashMap<>();
    for (int partition = 0; partition < topic.partitionCount(); partition++) {
      if (!positions.containsKey(partition)) {
        long offset = offsets.getOrDefault(partition, 0L);
        startPositions.put(
            partition,
            inheritedPositions.getOrDefault(partition, new SourcePosition(topicId, offset, -1)));
      }
    }
    boolean hasUnreachablePartition = false;
    if (requiredOffsets.isPresent() || !positions.isEmpty()) {
      // A position tells clients that a new partition accepts records.
      hasUnreachablePartition =
          startPositions
              .keySet()
              .retainAll(
                  topics
                      .getOffsets()
                      .listOffsets(
                          topic.name(),
                          List.copyOf(startPositions.keySet()),
                          OffsetSpec.latest(),
                          OFFSET_TIMEOUT)
                      .keySet());
    }
    if (!startPositions.isEmpty()) {
      startPositions.putAll(
          new PositionFingerprints(topics, topic).completePositions(startPositions));
      catalog.resetSourcePositions(definition.tableId(), Map.of(), startPositions);
    }
    return !hasUnreachablePartition;
  }

  /** Returns null if a partition has no reachable leader. */
  private @Nullable Map<Integer, Long> findEarliestOffsets(
      @Nullable InitialOffsets initial, SourceTopics.Topic topic) {
    if (initial != null && !initial.offsetsByPartition().isEmpty()) {
      return initial.offsetsByPartition();
    }
    Map<Integer, Long> offsets =
        topics.getOffsets().listOffsets(topic, OffsetSpec.earliest(), OFFSET_TIMEOUT);
    return offsets.size() < topic.partitionCount() ? null : offsets;
  }

  /**
   * Returns the first offset of {@code table} in each partition; an absent partition starts at 0.
   * The result is empty if the table starts at whichever offsets are the earliest.
   */
  private Optional<Map<Integer, Long>> findRequiredStartOffsets(
      TableDefinition table, SourceTopics.Topic topic, InheritedStart inherited) {
    if (TableOptions.parse(table).start() != null || !topics.isOwnedTopic(topic)) {
      return Optional.empty();
    }
    return Optional.of(
        inherited.findDroppedRecords(topic.topicId()) instanceof DroppedRecords dropped
            ? dropped.getStartOffsets(catalog, table)
            : Map.of());
  }

  /** Adds partitions until the topic has {@code kafka_partitions}; throws if it has more. */
  public void resizeTopic(TableDefinition table) {
    TableOptions options = TableOptions.parse(table);
    SourceTopics.Topic topic = topics.getOrCreateTopic(table);
    if (options.kafkaPartitions() < topic.partitionCount()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Cannot set kafka_partitions to %d: topic %s has %d partitions, and Kafka cannot remove any"
              .formatted(options.kafkaPartitions(), topic.name(), topic.partitionCount()));
    }
    if (options.kafkaPartitions() > topic.partitionCount()) {
      topics.increasePartitionCount(topic, options.kafkaPartitions());
    }
  }

  /**
   * Adds the {@link DroppedRecords} of {@code table} to {@code batch}, which drops it as {@code
   * definition}. That has another name if the batch has renamed the table.
   */
  public void prepareDrop(TableSnapshot table, TableDefinition definition, DefinitionBatch batch) {
    if (!SourceTopics.hasTopic(table)) {
      return;
    }
    InheritedStart inherited = InheritedStart.readStart(batch, definition);
    InitialOffsets initial = InitialOffsets.findOffsets(batch, definition);
    InitialOffsets.addToBatch(definition, batch, null);
    // Earlier versions kept the key when another table was renamed to this name.
    batch.setProperty(getRenameKey(definition), null);
    String topicId =
        table.getSourcePositions().values().stream()
            .findAny()
            .map(SourcePosition::topicId)
            .or(() -> Optional.ofNullable(initial).map(InitialOffsets::topicId))
            .orElse(null);
    Map<Integer, SourcePosition> endPositions = new HashMap<>();
    boolean lacksEndOffsets = true;
    try {
      String topicName = SourceTopics.getTopicName(definition);
      Optional<SourceTopics.Topic> topic = topics.findTopic(topicName);
      topicId = topic.map(SourceTopics.Topic::topicId).orElse(topicId);
      topic.ifPresent(topics::completeCreation);
      if (topicId != null && new TopicOwnership(catalog).isOwned(topicName, topicId)) {
        // A stopped partition may have been rolled back to an older leader epoch.
        Map<Integer, SourcePosition> positions = new HashMap<>(table.getSourcePositions());
        positions.keySet().removeAll(StoppedPartition.findAll(catalog, table).keySet());
        // A broker that is cut off may not know the topic; the others then tell its partitions.
        SourceTopics.Topic found = topic.orElse(new SourceTopics.Topic(topicName, topicId, 0));
        endPositions.putAll(
            new PositionFingerprints(topics, found)
                .fetchPositions(
                    topics.getOffsets().listCurrentEndOffsets(found, positions, FAILOVER_TIMEOUT),
                    FAILOVER_TIMEOUT));
        lacksEndOffsets =
            endPositions.size()
                < Math.max(1, Math.max(found.partitionCount(), table.getSourcePositions().size()));
      }
    } catch (LogLakeException exception) {
      LOG.warn(
          "Dropping only the saved records of table {}: {}",
          definition.name(),
          exception.getMessage());
    }
    Map<Integer, Long> endOffsets =
        new HashMap<>(Maps.transformValues(endPositions, SourcePosition::nextOffset));
    Map<Integer, Long> observedOffsets = new HashMap<>();
    try (CatalogSnapshot latest = catalog.openLatestSnapshot()) {
      TableSnapshot current = latest.findTable(definition.tableId()).orElse(null);
      if (current == null) {
        // A concurrent DROP TABLE has committed, so the batch will be refused.
        return;
      }
      ReplacedPositions.listSuccessorPositions(catalog, current, inherited, topicId)
          .forEach(
              (replacedTopicId, positions) ->
                  new ReplacedPositions(latest.getSnapshotId(), positions)
                      .addInheritedPositions(batch, replacedTopicId, definition.name()));
      Set<Integer> stoppedPartitions = StoppedPartition.findAll(catalog, current).keySet();
      for (var position : current.getSourcePositions().entrySet()) {
        int partition = position.getKey();
        long offset = position.getValue().nextOffset();
        Long endOffset = endOffsets.get(partition);
        // A lower end offset may be a deposed leader's, unless the partition stopped as truncated.
        // An equal one adds nothing to the position, whose fingerprint the next table inherits.
        if (endOffset != null && (endOffset > offset || stoppedPartitions.contains(partition))) {
          observedOffsets.put(partition, offset);
        } else if (position.getValue().topicId().equals(topicId)) {
          endOffsets.put(partition, offset);
          endPositions.put(partition, position.getValue());
        }
      }
    }
    if (topicId == null
        || !new TopicOwnership(catalog).isOwned(SourceTopics.getTopicName(definition), topicId)) {
      return;
    }
    if (inherited.findDroppedRecords(topicId) instanceof DroppedRecords earlier) {
      earlier.getStartOffsets(catalog, definition).forEach(endOffsets::putIfAbsent);
      earlier.getStartPositions(catalog, definition).forEach(endPositions::putIfAbsent);
    }
    new DroppedRecords(
            definition.tableId(),
            topicId,
            endOffsets,
            null,
            observedOffsets,
            endPositions,
            Map.of(),
            lacksEndOffsets,
            table.getDefinition().name())
        .addToBatch(batch, definition);
  }
}
