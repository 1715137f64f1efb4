package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A table starts where the last committed drop of its first name ended. No writer runs, so a table
 * has no position until the test asks for its start.
 */
class TableHistoryTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final int TRANSACTION_COUNT = 50;
  private static TestCluster cluster;
  private TopicLifecycle lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);

  private sealed interface Statement {}

  private record Create(long tableId, String name, String topicName) implements Statement {
    Create(String name, String topicName) {
      this(cluster.catalog.reserveTableId(), name, topicName);
    }
  }

  private record Rename(String name, String newName) implements Statement {}

  private record Drop(String name) implements Statement {}

  /** The expected start of each existing table, and of the next table of each name. */
  private record Model(Map<String, Long> startsByTable, Map<String, Long> nextStartsByName) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void resetCluster() {
    cluster.reset();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void startsAsTheModelAfterGeneratedTransactions(int seed) {
    String topicName = "history_" + seed;
    // While a table reads the topic, no CREATE TABLE needs kafka_start.
    cluster.createTable(topicName, 1);
    Random random = new Random(seed);
    var model = new Model(new TreeMap<>(), new HashMap<>());
    List<String> history = new ArrayList<>();
    for (long endOffset = 1; endOffset <= TRANSACTION_COUNT; endOffset++) {
      cluster.produceIds(topicName, 1, endOffset - 1, endOffset);
      var next =
          new Model(new TreeMap<>(model.startsByTable()), new HashMap<>(model.nextStartsByName()));
      List<Statement> statements = new ArrayList<>();
      for (int remainingCount = random.nextInt(1, 6); remainingCount > 0; remainingCount--) {
        statements.add(generateStatement(random, next, topicName, endOffset, statements));
      }
      boolean commits = random.nextInt(4) > 0;
      history.add((commits ? "Commit " : "Failure ") + statements);
      if (commits) {
        commitStatements(statements);
        model = next;
      } else {
        addStatements(cluster.catalog.createValidationBatch(), statements);
      }
      for (var table : model.startsByTable().entrySet()) {
        if (random.nextBoolean()) {
          assertThat(readStartOffset(table.getKey()))
              .as("Table %s after %s", table.getKey(), history)
              .isEqualTo(table.getValue());
        }
      }
    }
  }

  @Test
  void startsAtZeroAfterAFailedDropARenameAndADrop() {
    cluster.createTable("failed", 1);
    commitStatements(List.of(new Create("other", "failed")));
    cluster.produceIds("failed", 1, 0, 3);
    addStatements(cluster.catalog.createValidationBatch(), List.of(new Drop("failed")));
    commitStatements(List.of(new Rename("failed", "renamed")));
    commitStatements(List.of(new Drop("renamed")));

    commitStatements(List.of(new Create("failed", "failed")));

    assertThat(readStartOffset("failed")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheStartOfATableThatIsSwappedBeforeItsFirstPosition(boolean dropsFirst) {
    String name = "swapped_" + dropsFirst;
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 3);
    commitStatements(List.of(new Create("copy", name)));

    commitStatements(
        dropsFirst
            ? List.of(new Drop(name), new Rename("copy", name))
            : List.of(new Rename(name, "old"), new Rename("copy", name), new Drop("old")));

    assertThat(readStartOffset(name)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheOffsetsOfAFailedDropOfAnEarlierVersion(boolean dropsRenamedTable) {
    String name = "earlier_" + dropsRenamedTable;
    cluster.createTable(name, 1);
    commitStatements(List.of(new Create("other", name)));
    cluster.produceIds(name, 1, 0, 3);
    storeDropOfEarlierVersion(name);
    commitStatements(List.of(new Rename(name, "renamed")));
    assertThat(readStartOffset("renamed")).isEqualTo(1);
    if (dropsRenamedTable) {
      commitStatements(List.of(new Drop("renamed")));
    }

    assertThatThrownBy(() -> commitStatements(List.of(new Create(name, name))))
        .hasMessageContaining("needs the option kafka_start");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesBothNamesAfterARenameAndDropOfAnEarlierVersion(int renameCount) {
    String name = "combined_" + renameCount;
    cluster.createTable(name, 1);
    commitStatements(List.of(new Create("other", name)));
    cluster.produceIds(name, 1, 0, 3);
    storeDropOfEarlierVersion(name);
    cluster.catalog.dropTable(name);
    List<String> names = List.of(name, "second", "third").subList(0, renameCount + 1);
    for (int index = 0; index < renameCount; index++) {
      cluster.catalog.compareAndSetProperty(
          "ingest/renamed/" + name + "/" + names.get(index), 0, names.get(index + 1));
    }

    for (String refusedName : List.of(name, names.getLast())) {
      assertThatThrownBy(() -> commitStatements(List.of(new Create(refusedName, name))))
          .hasMessageContaining("needs the option kafka_start");
      createTableAtEarliest(refusedName, name);
    }
    cluster.produceIds(name, 1, 3, 4);
    commitStatements(List.of(new Drop(names.getLast())));
    commitStatements(List.of(new Create(names.getLast(), name), new Create("unrelated", name)));

    assertThat(readStartOffset(names.getLast())).isEqualTo(4);
    assertThat(readStartOffset("unrelated")).isZero();
  }

  @Test
  @ExpectedFailure(value = "N695", message = "Expecting code to raise a throwable")
  void refusesTheLastNameAfterTheFormerNameIsDroppedAgain() {
    cluster.createTable("reused", 1);
    commitStatements(List.of(new Create("other", "reused")));
    cluster.produceIds("reused", 1, 0, 3);
    storeDropOfEarlierVersion("reused");
    cluster.catalog.dropTable("reused");
    cluster.catalog.compareAndSetProperty("ingest/renamed/reused/reused", 0, "last");
    createTableAtEarliest("reused", "reused");
    commitStatements(List.of(new Drop("reused")));

    assertThatThrownBy(() -> commitStatements(List.of(new Create("last", "reused"))))
        .hasMessageContaining("needs the option kafka_start");
  }

  /** In one transaction, it renamed the table to "last", reused its name and dropped "last". */
  @Test
  @ExpectedFailure(value = "N695", message = "Expecting code to raise a throwable")
  void refusesTheLastNameAfterAnEarlierVersionDeletedTheRenameKey() {
    cluster.createTable("unlinked", 1);
    cluster.produceIds("unlinked", 1, 0, 3);
    storeDropOfEarlierVersion("unlinked");
    cluster.catalog.dropTable("unlinked");
    cluster.createTable("unlinked", 1);

    assertThatThrownBy(() -> commitStatements(List.of(new Create("last", "unlinked"))))
        .hasMessageContaining("needs the option kafka_start");
  }

  /** The earlier version ran each statement in its own transaction. */
  @Test
  @ExpectedFailure(value = "N802", message = "needs the option kafka_start")
  void startsAfterAnEarlierVersionRenamedATableBackAndDroppedIt() {
    cluster.createTable("returned", 1);
    commitStatements(List.of(new Create("other", "returned")));
    cluster.produceIds("returned", 1, 0, 3);
    cluster.catalog.compareAndSetProperty("ingest/renamed/returned/returned", 0, "away");
    cluster.catalog.compareAndSetProperty("ingest/renamed/returned/away", 0, "returned");
    storeDropOfEarlierVersion("returned");
    cluster.catalog.dropTable("returned");

    commitStatements(List.of(new Create("returned", "returned")));

    assertThat(readStartOffset("returned")).isEqualTo(3);
  }

  @Test
  @ExpectedFailure(value = "N802", message = "needs the option kafka_start")
  void startsAfterADropOfAnEarlierVersionAndARenameOfATableWithKafkaStart() {
    cluster.createTable("ordinary", 1);
    cluster.produceIds("ordinary", 1, 0, 4);
    storeDropOfEarlierVersion("ordinary");
    cluster.catalog.dropTable("ordinary");
    createTableAtEarliest("ordinary", "ordinary");
    commitStatements(List.of(new Rename("ordinary", "moved")));

    commitStatements(List.of(new Create("ordinary", "ordinary")));

    assertThat(readStartOffset("ordinary")).isEqualTo(3);
  }

  @Test
  void startsAfterADropOfAnEarlierVersion() {
    cluster.createTable("upgraded", 1);
    cluster.produceIds("upgraded", 1, 0, 4);
    storeDropOfEarlierVersion("upgraded");
    cluster.catalog.dropTable("upgraded");

    commitStatements(List.of(new Create("upgraded", "upgraded"), new Rename("upgraded", "moved")));

    assertThat(readStartOffset("moved")).isEqualTo(3);

    commitStatements(List.of(new Create("upgraded", "upgraded")));

    assertThat(readStartOffset("upgraded")).isEqualTo(3);
  }

  @Test
  void refusesATopicWhoseOnlyRecordsAreInAnUnreachablePartition() {
    cluster.createTable("partial", 2);
    cluster.produceIds("partial", 1, 0, 3);
    commitStatements(List.of(new Rename("partial", "renamed"), new Drop("renamed")));

    try (var topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class,
                    Admin.create(properties),
                    "listOffsets",
                    (call, _) -> failFirstPartition((ListOffsetsResult) call.call())))) {
      lifecycle = new TopicLifecycle(cluster.catalog, topics);

      assertThatThrownBy(() -> commitStatements(List.of(new Create("partial", "partial"))))
          .hasMessageContaining("needs the offsets of all partitions");
    }
  }

  private static ListOffsetsResult failFirstPartition(ListOffsetsResult result) {
    var failure = new KafkaFutureImpl<ListOffsetsResult.ListOffsetsResultInfo>();
    failure.completeExceptionally(new LeaderNotAvailableException("Injected failure"));
    var reachable = new TopicPartition("partial", 1);
    return new ListOffsetsResult(
        Map.<TopicPartition, KafkaFuture<ListOffsetsResult.ListOffsetsResultInfo>>of(
            new TopicPartition("partial", 0),
            failure,
            reachable,
            result.partitionResult(reachable)));
  }

  /**
   * Stores what 53112ab3 stored before the commit, for a table that started at 1 and ended at 3.
   */
  private static void storeDropOfEarlierVersion(String name) {
    cluster.catalog.compareAndSetProperty(
        "ingest/dropped/" + name + "/" + name,
        0,
        """
        {"formatVersion":1,"value":{"tableId":%d,"topicId":"%s","endOffsets":{"0":3},"startOffsets":{"0":1},"observedOffsets":{}}}
        """
            .formatted(
                cluster.getTable(name).getDefinition().tableId(),
                cluster.topics.findTopic(name).orElseThrow().topicId()));
  }

  /** Applies the returned statement to {@code model}. */
  private static Statement generateStatement(
      Random random, Model model, String topicName, long endOffset, List<Statement> earlier) {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    String newName = NAMES.get(random.nextInt(NAMES.size()));
    Long start = model.startsByTable().remove(name);
    if (start == null) {
      model.startsByTable().put(name, model.nextStartsByName().getOrDefault(name, 0L));
      return new Create(name, topicName);
    }
    if (!newName.equals(name) && model.startsByTable().putIfAbsent(newName, start) == null) {
      return new Rename(name, newName);
    }
    if (isCommitted(name, earlier)) {
      model.nextStartsByName().put(name, endOffset);
    }
    return new Drop(name);
  }

  /**
   * Returns whether the table that has {@code name} after {@code statements} is older than they.
   */
  private static boolean isCommitted(String name, List<Statement> statements) {
    String earlierName = name;
    for (Statement statement : statements.reversed()) {
      if (statement instanceof Create create && create.name().equals(earlierName)) {
        return false;
      }
      if (statement instanceof Rename rename && rename.newName().equals(earlierName)) {
        earlierName = rename.name();
      }
    }
    return true;
  }

  private void createTableAtEarliest(String name, String topicName) {
    cluster.catalog.changeDefinitions(
        batch -> {
          batch.createTable(
              cluster.catalog.reserveTableId(),
              name,
              List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
              Map.of("kafka_topic", topicName, "kafka_start", "earliest"));
          lifecycle.prepareCreate(batch.getTable(name), batch, _ -> {});
        });
  }

  private void commitStatements(List<Statement> statements) {
    cluster.catalog.changeDefinitions(batch -> addStatements(batch, statements));
  }

  /** As in SQL, the topics are prepared after the batch has all statements. */
  private void addStatements(DefinitionBatch batch, List<Statement> statements) {
    List<Runnable> topicActions = new ArrayList<>();
    for (Statement statement : statements) {
      switch (statement) {
        case Create(long tableId, String name, String topicName) -> {
          batch.createTable(
              tableId,
              name,
              List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
              Map.of("kafka_topic", topicName));
          TableDefinition table = batch.getTable(name);
          topicActions.add(() -> lifecycle.prepareCreate(table, batch, _ -> {}));
        }
        case Rename(String name, String newName) -> {
          TableDefinition table = batch.getTable(name);
          batch.renameTable(name, newName);
          topicActions.add(() -> lifecycle.prepareRename(table, newName, batch));
        }
        case Drop(String name) -> {
          TableDefinition table = batch.getTable(name);
          batch.dropTable(name);
          try (CatalogSnapshot snapshot = cluster.catalog.openLatestSnapshot()) {
            snapshot
                .findTable(table.tableId())
                .ifPresent(
                    committed ->
                        topicActions.add(() -> lifecycle.prepareDrop(committed, table, batch)));
          }
        }
      }
    }
    topicActions.forEach(Runnable::run);
  }

  private long readStartOffset(String name) {
    SourceTopics.Topic topic =
        cluster
            .topics
            .findTopic(SourceTopics.getTopicName(cluster.getTable(name).getDefinition()))
            .orElseThrow();
    waitUntil("a position", () -> lifecycle.commitStartOffsets(cluster.getTable(name), topic));
    return cluster.getTable(name).getSourcePositions().get(0).nextOffset();
  }
}
