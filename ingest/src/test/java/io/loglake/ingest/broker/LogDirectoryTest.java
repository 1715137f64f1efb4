package io.loglake.ingest.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.LocalCatalog;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.ReplacedPositions;
import io.loglake.ingest.StoppedPartition;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDirectoryTest {
  @Test
  void checksThePositionsOfTheTopicOnTheDisk(@TempDir Path directory) throws IOException {
    Catalog catalog = new LocalCatalog();
    var column = new Catalog.ColumnDefinition("id", DataType.BIGINT, false);
    var table = catalog.createTable("events", List.of(column), Map.of());
    long tableId = table.tableId();
    new ReplacedPositions(1, Map.of(0, new SourcePosition("original", 200, 0)))
        .storePositions(catalog, tableId);
    catalog.resetSourcePositions(
        tableId, Map.of(), Map.of(0, new SourcePosition("interim", 300, 0)));
    Path partition = Files.createDirectory(directory.resolve("events-0"));
    Files.writeString(partition.resolve("partition.metadata"), "version: 0\ntopic_id: original");
    Files.createFile(partition.resolve("%020d.log".formatted(100)));

    try (var server = new NettyRpcServer(RpcOptions.create("secret"));
        var client = new NettyRpcClient(RpcOptions.create("secret"))) {
      new LogDirectory(directory, _ -> false, server, client).stopTruncatedPartitions(catalog);
    }

    assertThat(ReplacedPositions.findPositions(catalog, table, "original"))
        .isEqualTo(Map.of(0, new SourcePosition("original", 100, -1)));
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      assertThat(StoppedPartition.findAll(catalog, snapshot.getTable("events"))).isEmpty();
    }
  }

  @Test
  void stopsAPartitionThatARollbackRemoved(@TempDir Path directory) throws IOException {
    Catalog catalog = new LocalCatalog();
    var column = new Catalog.ColumnDefinition("id", DataType.BIGINT, false);
    long tableId = catalog.createTable("events", List.of(column), Map.of()).tableId();
    catalog.resetSourcePositions(tableId, Map.of(), Map.of(1, new SourcePosition("topic", 100, 0)));
    Files.createDirectory(directory.resolve("events-0"));

    try (var server = new NettyRpcServer(RpcOptions.create("secret"));
        var client = new NettyRpcClient(RpcOptions.create("secret"))) {
      new LogDirectory(directory, _ -> false, server, client).stopTruncatedPartitions(catalog);
    }

    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      assertThat(StoppedPartition.findAll(catalog, snapshot.getTable("events")))
          .containsOnlyKeys(1);
    }
  }
}
