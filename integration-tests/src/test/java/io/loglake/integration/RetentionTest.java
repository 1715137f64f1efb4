package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  @Test
  void dropsOnlyExpiredDays() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        "CREATE TABLE retained (age_days INTEGER, event_time TIMESTAMP(3)) WITH (time_column = 'event_time', kafka_partitions = '1')");
    Instant now = Instant.now();
    cluster.produce(
        "retained",
        Stream.concat(
                Stream.of("{}"),
                Stream.of(0, 2, 5, 40)
                    .map(
                        days ->
                            "{\"age_days\": %d, \"event_time\": \"%s\"}"
                                .formatted(days, now.minus(Duration.ofDays(days)))))
            .toList());
    cluster.waitForRowCount("retained", 5);
    cluster.execute("ALTER TABLE retained SET (retention = '3d')");
    List<String> ages =
        await()
            .atMost(TestCluster.TIMEOUT)
            .pollInterval(Duration.ofMillis(250))
            .until(
                () -> cluster.queryRows("SELECT age_days FROM retained ORDER BY 1"),
                rows -> rows.size() < 5);
    assertThat(ages).containsExactly("0", "2", "null");
  }
}
