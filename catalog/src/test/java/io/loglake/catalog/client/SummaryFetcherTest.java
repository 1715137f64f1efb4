package io.loglake.catalog.client;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog.SnapshotSummary;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.state.LocalCatalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SummaryFetcherTest {
  @Test
  void sharesSummariesAcrossCommits(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1)) {
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 34);
      List<SnapshotSummary> earlier = client.listSnapshots();
      createTable(client, "other");

      List<SnapshotSummary> later = client.listSnapshots();

      assertThat(later)
          .map(SnapshotSummary::snapshotId)
          .isEqualTo(LongStream.rangeClosed(1, 36).boxed().toList());
      for (int index = 0; index < 31; index++) {
        assertThat(later.get(index)).isSameAs(earlier.get(index));
      }
    }
  }

  @Test
  void combinesWaitingCallersIntoOneLaterRequest() {
    var catalog = new LocalCatalog();
    var requestCount = new AtomicInteger();
    var canReply = new CompletableFuture<Boolean>();
    var fetcher =
        new SummaryFetcher(
            () -> {
              List<SnapshotSummary> summaries = catalog.listSnapshots();
              requestCount.incrementAndGet();
              canReply.join();
              return summaries;
            });
    Queue<Integer> sizes = new ConcurrentLinkedQueue<>();
    Runnable caller = () -> sizes.add(fetcher.fetchSummaries().size());
    Thread.ofPlatform().daemon().start(caller);
    waitUntil(() -> requestCount.get() == 1);
    createTable(catalog, "events");
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(caller)).limit(3).toList();
    waitUntil(() -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));

    canReply.complete(true);

    waitUntil(() -> sizes.size() == 4);
    assertThat(sizes).containsExactlyInAnyOrder(0, 1, 1, 1);
    assertThat(requestCount).hasValue(2);
  }
}
