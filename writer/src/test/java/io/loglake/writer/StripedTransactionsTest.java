package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.Futures;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.SourceTopics;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StripedTransactionsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void followsInterleavedTransactionsAcrossStripes() {
    String name = "interleaved";
    cluster.createTable(name, 1);
    try (var committing = cluster.createProducer(Map.of("transactional.id", "committing"));
        var aborting = cluster.createProducer(Map.of("transactional.id", "aborting"))) {
      committing.initTransactions();
      aborting.initTransactions();
      for (int id = 0; id < 5; id++) {
        committing.beginTransaction();
        Futures.await(committing.send(TestCluster.createRecord(name, 0, "{\"id\":" + id + "}")));
        aborting.beginTransaction();
        for (int index = 0; index <= 2 * id; index++) {
          Futures.await(aborting.send(TestCluster.createRecord(name, 0, "{\"id\":-1}")));
        }
        aborting.abortTransaction();
        committing.commitTransaction();
      }
    }
    SourceTopics.Topic topic = cluster.topics.findTopic(name).orElseThrow();
    Assignment.openProperty(cluster.catalog, cluster.getTable(name).getDefinition().tableId())
        .compareAndSet(
            0,
            new Assignment(
                name,
                topic.topicId(),
                1,
                Map.of(),
                Map.of(0, new Assignment.Stripes(List.of("a", "b"), 4))));
    Set<Long> offsetsInBothTransactions = ConcurrentHashMap.newKeySet();
    WriterTest.Interceptor recordOffset =
        (call, arguments) -> {
          SourcePosition end = ((Checkpoint) arguments[0]).ranges().getFirst().end();
          if (end.openTransactions().size() == 2) {
            offsetsInBothTransactions.add(end.nextOffset());
          }
          return call.call();
        };

    for (String writerId : List.of("a", "b")) {
      Catalog withoutLease =
          WriterTest.intercept(
              Catalog.class,
              cluster.catalog.createClient(writerId),
              "tryAcquireLease",
              (_, _) -> false);
      cluster.startWriter(
          writerId,
          WriterTest.intercept(Catalog.class, withoutLease, "commitCheckpoint", recordOffset),
          cluster.store,
          Map.of());
    }

    cluster.assertIds(name, LongStream.range(0, 5));
    waitUntil(
        "all markers", () -> cluster.getTable(name).getSourcePositions().get(0).nextOffset() == 40);
    assertThat(cluster.getTable(name).getSourcePositions().get(0).openTransactions()).isEmpty();
    // The stripe before this offset has only aborted records, so it inherited the other
    // transaction.
    assertThat(offsetsInBothTransactions).contains(36L);
  }
}
