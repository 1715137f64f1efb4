package io.loglake.server.http;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.SourceTopics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The gauge {@code loglake_ingest_freshness_seconds} of each table with a topic. */
final class FreshnessMetric {
  /** Each exporting node polls the end offsets of all partitions, so only a few export. */
  private static final int MAX_EXPORTING_NODE_COUNT = 8;

  private final String nodeId;
  private final Catalog catalog;
  private final ToDoubleFunction<TableSnapshot> secondsFunction;
  private final MultiGauge gauges;

  FreshnessMetric(
      String nodeId,
      Catalog catalog,
      MeterRegistry registry,
      ToDoubleFunction<TableSnapshot> secondsFunction) {
    this.nodeId = nodeId;
    this.catalog = catalog;
    this.secondsFunction = secondsFunction;
    gauges =
        MultiGauge.builder("loglake.ingest.freshness")
            .baseUnit("seconds")
            .description("The age of the oldest record in Kafka that is not yet queryable")
            .register(registry);
  }

  /** Adds and removes gauges after tables or query nodes have changed. */
  void updateGauges(CatalogSnapshot snapshot) {
    boolean isExporting =
        catalog.getNodes().stream()
            .filter(
                node -> node.roles().contains(Role.QUERY) && node.state() != NodeInfo.State.DOWN)
            .limit(MAX_EXPORTING_NODE_COUNT)
            .anyMatch(node -> node.nodeId().equals(nodeId));
    gauges.register(
        !isExporting
            ? List.<MultiGauge.Row<?>>of()
            : snapshot.getTables().stream()
                .filter(SourceTopics::hasTopic)
                .map(table -> table.getDefinition().name())
                .<MultiGauge.Row<?>>map(
                    name -> MultiGauge.Row.of(Tags.of("table", name), () -> measureSeconds(name)))
                .toList());
  }

  private double measureSeconds(String tableName) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return snapshot.findTable(tableName).map(secondsFunction::applyAsDouble).orElse(Double.NaN);
    }
  }
}
