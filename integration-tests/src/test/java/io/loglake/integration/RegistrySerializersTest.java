package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.ingest.registry.MockRegistry;
import io.loglake.testing.TestCertificates;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Confluent's Python serializers write to a cluster whose registry needs HTTPS and a login. */
class RegistrySerializersTest {
  private static final List<String> FORMATS = List.of("avro", "protobuf", "json");
  private static final int ORDER_COUNT = 2000;
  private static final String EXPECTED_ROWS_QUERY =
      """
      SELECT n, TIMESTAMP '2027-01-01' + n * INTERVAL '1.5 seconds', DATE '2027-01-01' + n %% 400,
        ((7 * n - 500) * 0.01)::DECIMAL(12, 2), CASE WHEN n %% 3 = 0 THEN 'OPEN' ELSE 'PAID' END,
        CASE WHEN n %% 2 = 1 THEN 'é"' || n END, 'c' || n %% 5, -n, (n %% 7)::TEXT
      FROM generate_series(0, %d) AS numbers (n) ORDER BY 1
      """;

  @Test
  void savesEveryValueOfEachFormat(@TempDir Path directory) throws SQLException {
    String certificateFile = directory.resolve("certificate.pem").toString();
    String keyFile = directory.resolve("key.pem").toString();
    TestCertificates.createCertificate("registry", certificateFile, keyFile);
    try (MockRegistry registry = MockRegistry.startWithTls(certificateFile, keyFile);
        TestCluster cluster =
            TestCluster.start(
                TestCluster.SMALL
                    .withSetting("schema_registry.url", registry.getUrl())
                    .withSetting("schema_registry.tls_ca_file", certificateFile)
                    .withSetting("schema_registry.username", "user")
                    .withSetting("schema_registry.password", "secret"))) {
      for (String format : FORMATS) {
        cluster.execute(
            """
            CREATE TABLE %s_orders (order_id BIGINT NOT NULL, ordered_at TIMESTAMP, due_on DATE,
              total DECIMAL(12, 2), status TEXT, note TEXT, country TEXT PATH '$.customer.country',
              score INTEGER PATH '$.customer.scores[1]', tags MAP<VARCHAR, VARCHAR>)
            WITH (format = '%1$s', kafka_partitions = '2')
            """
                .formatted(format));
      }

      Programs.run(
              List.of(
                  Programs.REPOSITORY_ROOT.resolve(".tools/serializers/bin/python").toString(),
                  "src/test/python/registry/produce_orders.py",
                  cluster.getStatus().kafka(),
                  registry.getUrl(),
                  certificateFile,
                  "user:secret",
                  Integer.toString(ORDER_COUNT)),
              "")
          .requireSuccess();

      List<String> expectedRows = cluster.queryRows(EXPECTED_ROWS_QUERY.formatted(ORDER_COUNT - 1));
      for (String format : FORMATS) {
        cluster.waitForRowCount(format + "_orders", ORDER_COUNT);
        assertThat(
                cluster.queryRows(
                    "SELECT order_id, ordered_at, due_on, total, status, note, country, score, tags['shelf'] FROM %s_orders ORDER BY 1"
                        .formatted(format)))
            .as(format)
            .isEqualTo(expectedRows);
      }
      assertThat(registry.authorizations).containsOnly("Basic dXNlcjpzZWNyZXQ=");
    }
  }
}
