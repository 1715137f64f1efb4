package io.loglake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.loglake.core.Json;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** {@code freshness_ms} and its metric bound the age of the oldest unsaved record. */
class FreshnessTest {
  private static final Duration RECORD_AGE = Duration.ofSeconds(5);

  @Test
  void boundsTheAgeOfARecordAfterOneFromTheFuture() throws Exception {
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL);
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getStatus().kafka()))) {
      admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all().get();
      cluster.execute("CREATE TABLE events (id BIGINT) WITH (source = 'kafka')");
      long futureMillis = System.currentTimeMillis() + Duration.ofMinutes(30).toMillis();
      AtomicInteger recordCount = new AtomicInteger();
      // The bound of a record is unknown if it precedes the query node's first sample.
      try (var producer = cluster.createProducer()) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> {
                  producer
                      .send(new ProducerRecord<>("events", 0, futureMillis, null, "{\"id\": 1}"))
                      .get();
                  recordCount.incrementAndGet();
                  return fetchFreshness(cluster).asLong(0) > 0;
                });
      }
      cluster.waitForRowCount("events", recordCount.get());
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> fetchMetric(cluster, "events"), List.of(0.0)::equals);
      cluster.getLocalCluster().killNodes(List.of("writer-1"));
      cluster.produce("events", List.of("{\"id\": 2}"));
      Thread.sleep(RECORD_AGE);

      // A status request that times out in Kafka reports no bound.
      JsonNode freshness =
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(() -> fetchFreshness(cluster), JsonNode::isNumber);

      assertThat(freshness.asLong())
          .as("freshness_ms")
          .isGreaterThanOrEqualTo(RECORD_AGE.toMillis());
      assertThat(fetchMetric(cluster, "events").getFirst())
          .isGreaterThanOrEqualTo(RECORD_AGE.toSeconds());

      cluster.execute("ALTER TABLE events RENAME TO clicks");
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> fetchMetric(cluster, "events"), List::isEmpty);
      assertThat(fetchMetric(cluster, "clicks").getFirst())
          .isGreaterThanOrEqualTo(RECORD_AGE.toSeconds());
    }
  }

  private static List<Double> fetchMetric(TestCluster cluster, String tableName) throws Exception {
    String series = "loglake_ingest_freshness_seconds{table=\"%s\"} ".formatted(tableName);
    return Resources.readLines(
            URI.create(cluster.getStatus().httpUrls().getFirst() + "/metrics").toURL(), UTF_8)
        .stream()
        .filter(line -> line.startsWith(series))
        .map(line -> Double.valueOf(line.substring(series.length())))
        .toList();
  }

  private static JsonNode fetchFreshness(TestCluster cluster) throws Exception {
    return fetchStatus(cluster).required("tables").required(0).required("freshness_ms");
  }

  private static JsonNode fetchStatus(TestCluster cluster) throws Exception {
    URLConnection connection =
        URI.create(cluster.getStatus().httpUrls().getFirst() + "/v1/status")
            .toURL()
            .openConnection();
    connection.setRequestProperty(
        "Authorization",
        "Basic "
            + Base64.getEncoder()
                .encodeToString(("admin:" + cluster.getAdminPassword()).getBytes(UTF_8)));
    return Json.MAPPER.readTree(connection.getInputStream());
  }
}
