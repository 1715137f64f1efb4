package io.loglake.catalog.client;

import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class SlowTransactionTest {
  /** The sleep replaces the creation of many topics, which is part of building the batch. */
  @Test
  void commitsASlowBatchAfterTheCreationOfAnUnrelatedTable(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient other = cluster.startClient("other");
      createTable(other, "existing");
      CatalogClient client =
          cluster.startClient("client", Map.of("catalog.request_timeout", "15s"));
      var isFirstBuild = new AtomicBoolean(true);

      client.changeDefinitions(
          batch -> {
            batch.createTable("slow", TestTables.COLUMNS, Map.of());
            if (isFirstBuild.getAndSet(false)) {
              createTable(other, "unrelated");
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(16));
            }
          });

      try (CatalogSnapshot snapshot = client.openLatestSnapshot()) {
        assertThat(snapshot.findTable("slow")).isPresent();
      }
    }
  }
}
