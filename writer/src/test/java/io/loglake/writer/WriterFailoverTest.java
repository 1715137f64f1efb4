package io.loglake.writer;

import static io.loglake.writer.TestCluster.createRecord;
import static io.loglake.writer.TestCluster.waitUntil;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.VersionedProperty;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writers that are up and cannot do all of their work lose it to others. */
class WriterFailoverTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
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

  @Test
  void movesAStalledPartitionWhileItsWriterCommitsAnother() {
    cluster.createTable("partly", 4);
    long tableId = cluster.getTable("partly").getDefinition().tableId();
    String topicId = cluster.topics.findTopic("partly").orElseThrow().topicId();
    Assignment.openProperty(cluster.catalog, tableId)
        .compareAndSet(
            0,
            new Assignment(
                "partly", topicId, 4, Map.of("a", List.of(0, 1), "b", List.of(2, 3)), Map.of()));
    // Only writer a sees partition 1 as stopped, so it reads none of it, as if cut from its leader.
    new VersionedProperty<>(cluster.catalog, "test/stopped", StoppedPartition.class)
        .compareAndSet(0, new StoppedPartition(1, new SourcePosition(topicId, 0, -1), "expired"));
    Catalog impaired =
        WriterTest.intercept(
            Catalog.class,
            createCatalogWithoutLease("a"),
            "getProperties",
            (call, arguments) ->
                arguments[0].toString().endsWith("/stopped/")
                    ? cluster.catalog.getProperties("test/stopped")
                    : call.call());
    cluster.startWriter("a", impaired, cluster.store, Map.of());
    cluster.startWriter("b");
    cluster.produceIds("partly", 4, 0, 4);
    AtomicLong nextId = new AtomicLong(4);

    try (var producer = cluster.createProducer(Map.of())) {
      waitUntil(
          "a commit of partition 1",
          () -> {
            Futures.await(
                producer.send(
                    createRecord("partly", 0, "{\"id\":" + nextId.getAndIncrement() + "}")));
            return cluster.getTable("partly").getSourcePositions().get(1)
                    instanceof SourcePosition position
                && position.nextOffset() == 1;
          });
    }

    cluster.assertIds("partly", LongStream.range(0, nextId.get()));
  }

  @Test
  void electsACoordinatorWhenTheFirstWritersCannotReachTheLeader() {
    for (String nodeId : List.of("a", "b", "c")) {
      cluster.startWriter(nodeId, createCatalogWithoutLease(nodeId), cluster.store, Map.of());
    }
    cluster.startWriter("d");

    cluster.createTable("coordinated", 2);
    cluster.produceIds("coordinated", 2, 0, 10);

    cluster.assertIds("coordinated", LongStream.range(0, 10));
  }

  private static Catalog createCatalogWithoutLease(String nodeId) {
    return WriterTest.intercept(
        Catalog.class,
        cluster.catalog.createClient(nodeId),
        "tryAcquireLease",
        (_, _) -> {
          throw new LogLakeException(ErrorCode.UNAVAILABLE, "No route to the leader");
        });
  }
}
