package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Descriptors.Descriptor;
import io.loglake.ingest.avro.AvroRecords;
import io.loglake.ingest.protobuf.ProtobufRecords;
import io.loglake.ingest.registry.MockRegistry;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFormatsTest {
  @AutoClose private static MockRegistry registry;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    registry = new MockRegistry();
    cluster =
        TestCluster.start(TestCluster.SMALL.withSetting("schema_registry.url", registry.getUrl()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"avro", "protobuf"})
  void waitsForANewSchemaOnlyInItsPartition(String format) throws SQLException {
    String table = format + "_events";
    cluster.execute(
        "CREATE TABLE %s (id BIGINT, page TEXT) WITH (format = '%s', kafka_partitions = '2')"
            .formatted(table, format));
    IntFunction<byte[]> firstVersion = registerVersion(format, "unused");
    IntFunction<byte[]> secondVersion = registerVersion(format, "page");
    produceIds(table, 0, 0, 100, firstVersion);
    cluster.waitForRowCount(table, 100);

    registry.forcedResponse = new MockRegistry.Response(503, "{}");
    produceIds(
        table,
        0,
        100,
        200,
        id -> (id >= 150 && id % 2 == 0 ? secondVersion : firstVersion).apply(id));
    String errorQuery =
        "SELECT state, error FROM system.ingest_partitions WHERE table_name = '%s' AND source_partition = 0"
            .formatted(table);
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(String.join("\n", cluster.queryRows(errorQuery)))
                    .startsWith("stalled|")
                    .contains("schema registry", "HTTP 503"));
    produceIds(table, 1, 200, 300, firstVersion);
    cluster.waitForRowCount(table, 250);

    registry.forcedResponse = null;
    produceIds(
        table,
        0,
        299,
        301,
        id -> id == 299 ? MockRegistry.addHeader(999, new byte[1]) : firstVersion.apply(id));
    cluster.waitForRowCount(table, 301);
    assertThat(cluster.queryRows("SELECT count(DISTINCT id), max(id), count(page) FROM " + table))
        .containsExactly("301|300|25");
    assertThat(
            cluster.queryRows(
                "SELECT source_offset, reason FROM system.rejected_records WHERE table_name = '%s'"
                    .formatted(table)))
        .isEqualTo(List.of("200|Schema 999 does not exist in the schema registry"));
    assertThatThrownBy(() -> cluster.execute("ALTER TABLE " + table + " SET (format = 'json')"))
        .hasMessageContaining("format cannot change");
  }

  /** Returns the encoder of a new schema with an id and the text field {@code fieldName}. */
  private static IntFunction<byte[]> registerVersion(String format, String fieldName) {
    if (format.equals("avro")) {
      Schema schema =
          SchemaBuilder.record("Event")
              .fields()
              .requiredLong("id")
              .requiredString(fieldName)
              .endRecord();
      int schemaId = registry.registerSchema("AVRO", schema.toString());
      return id ->
          AvroRecords.encodeJson(
              schemaId, schema, "{\"id\":%d,\"%s\":\"a\"}".formatted(id, fieldName));
    }
    String schema =
        "syntax = 'proto3'; message Event { int64 id = 1; string %s = 2; }".formatted(fieldName);
    int schemaId = registry.registerSchema("PROTOBUF", schema);
    Descriptor type = ProtobufRecords.parseFirstMessage(schema);
    return id ->
        ProtobufRecords.addHeader(
            schemaId, ProtobufRecords.encodeText(type, "id: %d %s: 'a'".formatted(id, fieldName)));
  }

  /** Sends the records in one batch. */
  private static void produceIds(
      String topic, int partition, int startId, int endId, IntFunction<byte[]> encoder) {
    try (var producer =
        cluster.createProducer(Map.of("linger.ms", 60_000), new ByteArraySerializer())) {
      for (int id = startId; id < endId; id++) {
        var _ = producer.send(new ProducerRecord<>(topic, partition, null, encoder.apply(id)));
      }
    }
  }
}
