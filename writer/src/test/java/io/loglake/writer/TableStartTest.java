package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.TopicLifecycle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** CREATE TABLE fixes where a table starts, even if it is renamed before a writer runs. */
class TableStartTest {
  private static final Map<String, String> ONE_PARTITION = Map.of("kafka_partitions", "1");
  private static TestCluster cluster;
  private final TopicLifecycle lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);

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
  @CsvSource({"latest,5", "0:2,2", "2020-01-01T00:00:00Z,0"})
  void resolvesKafkaStartAtCreation(String start, long expectedFirstId) {
    String name = "start_" + expectedFirstId;
    cluster.createForeignTopic(name, Map.of());
    cluster.produceIds(name, 1, 0, 5);
    createTable(name, Map.of("kafka_start", start));
    cluster.produceIds(name, 1, 5, 8);
    cluster.catalog.changeDefinitions(batch -> addRename(batch, name, name + "_renamed"));

    cluster.startWriter("a");

    cluster.assertIds(name + "_renamed", LongStream.range(expectedFirstId, 8));
  }

  @Test
  void skipsOnlyTheRecordsOfTheDroppedTableWithItsFirstName() {
    createTable("swapped", ONE_PARTITION);
    cluster.produceIds("swapped", 1, 0, 3);
    createTable("copy", Map.of("kafka_topic", "swapped"));
    dropTable("swapped");
    assertThatThrownBy(
            () ->
                cluster.catalog.changeDefinitions(
                    batch -> {
                      addCreation(batch, "swapped", Map.of());
                      addRename(batch, "swapped", "successor");
                    }))
        .hasMessageContaining("needs the option kafka_start");
    createTable("swapped", Map.of());
    cluster.catalog.changeDefinitions(
        batch -> {
          addRename(batch, "swapped", "successor");
          addRename(batch, "copy", "swapped");
        });
    cluster.produceIds("swapped", 1, 3, 5);

    cluster.startWriter("a");

    cluster.assertIds("swapped", LongStream.range(0, 5));
    cluster.assertIds("successor", LongStream.range(3, 5));
  }

  @Test
  void refusesTheRecordsOfATableThatWasRenamedAndDropped() {
    createTable("first", ONE_PARTITION);
    cluster.produceIds("first", 1, 0, 3);
    cluster.catalog.changeDefinitions(batch -> addRename(batch, "first", "second"));
    dropTable("second");

    assertThatThrownBy(() -> createTable("first", Map.of()))
        .hasMessageContaining("may belong to a dropped table");
    createTable("first", Map.of("kafka_start", "latest"));
    cluster.produceIds("first", 1, 3, 5);
    cluster.startWriter("a");

    cluster.assertIds("first", LongStream.range(3, 5));
  }

  @Test
  void needsNoTopicForATableWithoutASource() {
    createTable("plain", Map.of("source", "none"));
    cluster.catalog.changeDefinitions(batch -> addRename(batch, "plain", "plain_renamed"));

    assertThat(cluster.admin.listPartitions(cluster.getTable("plain_renamed"))).isEmpty();
    dropTable("plain_renamed");
    assertThat(cluster.topics.findTopic("plain")).isEmpty();
  }

  private void createTable(String name, Map<String, String> options) {
    cluster.catalog.changeDefinitions(batch -> addCreation(batch, name, options));
  }

  private void addCreation(DefinitionBatch batch, String name, Map<String, String> options) {
    batch.createTable(
        name, List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)), options);
    lifecycle.prepareCreate(batch.getTable(name), batch, _ -> {});
  }

  private void addRename(DefinitionBatch batch, String name, String newName) {
    TableDefinition table = batch.getTable(name);
    batch.renameTable(name, newName);
    lifecycle.prepareRename(table, newName, batch);
  }

  private void dropTable(String name) {
    lifecycle.prepareDrop(cluster.getTable(name));
    cluster.catalog.dropTable(name);
  }
}
