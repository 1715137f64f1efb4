package io.loglake.ingest.registry;

import static io.loglake.ingest.registry.ConverterFixture.createColumn;
import static io.loglake.ingest.registry.MockRegistry.addHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.config.Settings;
import io.loglake.core.type.DataType;
import io.loglake.testing.TestCertificates;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class SchemaRegistryTest {
  private static final String SCHEMA =
      "{\"type\":\"record\",\"name\":\"Event\",\"fields\":[{\"name\":\"id\",\"type\":\"long\"}]}";
  private static final byte[] RECORD = addHeader(1, new byte[] {14});
  private static final List<Long> ROW = List.of(7L);

  @AutoClose private final ConverterFixture fixture = new ConverterFixture();
  private final MockRegistry server = fixture.server;

  @BeforeEach
  void createTable() {
    fixture.createTable("avro", createColumn("id", DataType.BIGINT));
  }

  @Test
  void fetchesEachSchemaOnceWithCredentials() {
    server.registerSchema("AVRO", SCHEMA);
    assertThat(fixture.convertRecord(RECORD)).isEqualTo(ROW);
    createTable();

    assertThat(fixture.convertRecord(RECORD)).isEqualTo(ROW);
    assertThat(server.authorizations).containsExactly("Basic dXNlcjpzZWNyZXQ=");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      401 | {"error_code":401}               | schema_registry.password
      403 | {"error_code":40403}             | schema_registry.password
      500 | {"message":"Store is offline"}   | HTTP 500: Store is offline
      404 | <html>Not found</html>           | HTTP 404
      404 | {"error_code":404}               | HTTP 404
      200 | <html>Sign in</html>             | has no schema
      200 | {"schema":"{                     | has no schema
      """)
  void rejectsNoRecordWhileTheRegistryFails(int status, String body, String expectedCause) {
    server.forcedResponse = new MockRegistry.Response(status, body);

    assertThatThrownBy(() -> fixture.convertRecord(RECORD))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void usesTheLateResponseOfASlowRegistry() throws InterruptedException {
    server.responseLatch = new CountDownLatch(1);
    assertThatThrownBy(() -> fixture.retryRecord(RECORD)).hasMessageContaining("no response");

    server.responseLatch.countDown();

    assertThat(retryUntilAvailable()).isEqualTo("Schema 1 does not exist in the schema registry");
    assertThat(fixture.retryRecord(RECORD)).asString().contains("does not exist");
    assertThat(server.authorizations).hasSize(1);
  }

  @Test
  void repeatsAFailedRequest() throws InterruptedException {
    server.registerSchema("AVRO", SCHEMA, "other");
    assertThatThrownBy(() -> fixture.convertRecord(RECORD)).hasMessageContaining("/subjects/other");

    server.registerReference("other", "{\"type\":\"fixed\",\"name\":\"Other\",\"size\":1}");

    assertThat(retryUntilAvailable()).isEqualTo(ROW);
  }

  @Test
  void acceptsAnIdThatWasMissingForAnEarlierRecord() {
    assertThat(fixture.convertRecord(RECORD)).asString().contains("does not exist");

    server.registerSchema("AVRO", SCHEMA);

    assertThat(fixture.convertRecord(RECORD)).isEqualTo(ROW);
  }

  @Test
  void namesTheMissingSetting() {
    try (SchemaRegistry registry = new SchemaRegistry(new Settings(Map.of()))) {
      assertThat(registry.findSchema(1, 0, false))
          .isEqualTo(new SchemaLookup.Failed("the setting schema_registry.url is empty"));
    }
  }

  @Test
  void trustsOnlyTheCertificatesOfTheCaFileForTheRightHost(@TempDir Path directory) {
    String certificateFile = directory.resolve("certificate.pem").toString();
    String otherFile = directory.resolve("other.pem").toString();
    String keyFile = directory.resolve("key.pem").toString();
    TestCertificates.createCertificate("other", otherFile, keyFile);
    TestCertificates.createCertificate("registry", certificateFile, keyFile);
    try (MockRegistry tlsServer = MockRegistry.startWithTls(certificateFile, keyFile)) {
      tlsServer.registerSchema("AVRO", SCHEMA);
      String url = tlsServer.getUrl();

      for (SchemaLookup lookup :
          List.of(
              fetchSchema(url, ""),
              fetchSchema(url, otherFile),
              fetchSchema(url, directory.resolve("absent.pem").toString()),
              fetchSchema(url.replace("127.0.0.1", "localhost"), certificateFile))) {
        assertThat(lookup)
            .isInstanceOf(SchemaLookup.Failed.class)
            .asString()
            .contains("schema_registry.tls_ca_file");
      }
      assertThat(tlsServer.authorizations).isEmpty();
      assertThat(fetchSchema(url, certificateFile)).isInstanceOf(SchemaLookup.Parsed.class);
    }
  }

  private static SchemaLookup fetchSchema(String url, String caFile) {
    var settings = Map.of("schema_registry.url", url, "schema_registry.tls_ca_file", caFile);
    try (SchemaRegistry registry = new SchemaRegistry(new Settings(settings))) {
      return registry.findSchema(1, 0, true);
    }
  }

  @Test
  void rejectsAnInvalidHeaderWithoutARequest() {
    for (byte[] record :
        List.of(
            "{\"id\":7}".getBytes(StandardCharsets.UTF_8),
            new byte[4],
            addHeader(-1, new byte[1]))) {
      assertThat(fixture.convertRecord(record)).asString().contains("zero byte and a schema id");
    }
    assertThat(server.authorizations).isEmpty();
  }

  @Test
  void rejectsTheRecordsOfAnotherFormat() {
    server.registerReference("cycle", "syntax = 'proto3';", "cycle");

    assertRejected(server.registerSchema("JSON", "{}"), "schemaType=JSON");
    assertRejected(
        server.registerSchema("PROTOBUF", "message A {}", "cycle"), "has the format 'protobuf'");
    assertRejected(server.registerSchema("PROTOBUF", "message {"), "has the format 'protobuf'");
  }

  @Test
  void rejectsNoRecordOfASchemaThatCannotBeParsed() {
    String[] references =
        IntStream.range(0, 101).mapToObj(index -> "r" + index).toArray(String[]::new);
    List.of(references).forEach(name -> server.registerReference(name, "\"int\""));

    assertUnavailable(server.registerSchema("AVRO", "{"), "is invalid or not supported");
    assertUnavailable(server.registerSchema("AVRO", SCHEMA + " ".repeat(1 << 20)), "over 1 MiB");
    assertUnavailable(server.registerSchema("AVRO", SCHEMA, references), "over 100 references");
    for (int depth : new int[] {102, 30_000}) {
      createTable();
      assertUnavailable(
          server.registerSchema(
              "AVRO",
              "{\"type\":\"array\",\"items\":".repeat(depth) + "\"int\"" + "}".repeat(depth)),
          "nest");
      fixture.createTable("protobuf", createColumn("id", DataType.BIGINT));
      assertUnavailable(
          server.registerSchema("PROTOBUF", "message A {".repeat(depth) + "}".repeat(depth)),
          "nest");
    }
  }

  @Test
  void readsTheRecordsOnceAReferenceIsCorrected() throws InterruptedException {
    server.registerReference("other", "{");
    assertUnavailable(server.registerSchema("AVRO", SCHEMA, "other"), "is invalid");

    server.registerReference("other", "{\"type\":\"fixed\",\"name\":\"Other\",\"size\":1}");

    assertThat(retryUntilAvailable()).isEqualTo(ROW);
  }

  @Test
  void rejectsTheRecordsOnceAnInvalidSchemaIsDeleted() throws InterruptedException {
    assertUnavailable(server.registerSchema("AVRO", "{"), "delete the schema permanently");

    server.forcedResponse = new MockRegistry.Response(404, "{\"error_code\":40403}");

    assertThat(retryUntilAvailable()).isEqualTo("Schema 1 does not exist in the schema registry");
  }

  private void assertUnavailable(int schemaId, String expectedCause) {
    assertThatThrownBy(() -> fixture.convertRecord(addHeader(schemaId, new byte[1])))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContaining(expectedCause);
  }

  private void assertRejected(int schemaId, String expectedReason) {
    assertThat(fixture.convertRecord(addHeader(schemaId, new byte[1])))
        .asString()
        .contains(expectedReason);
  }

  private Object retryUntilAvailable() throws InterruptedException {
    while (true) {
      try {
        return fixture.retryRecord(RECORD);
      } catch (SchemaUnavailableException _) {
        Thread.sleep(20);
      }
    }
  }
}
