package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.IndexCosts;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.cost.IndexEstimate;
import io.loglake.core.cost.NodeLoad;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexPolicyTest {
  private static final int BREAK_EVEN_SCAN_COUNT = 10;

  @TempDir Path directory;
  private TestTable table;

  /** Records the threads of its builds. */
  private static final class TestType implements IndexType {
    final Queue<Thread> buildThreads = new ConcurrentLinkedQueue<>();
    double bytesPerRow = 2;
    Semaphore permits = new Semaphore(Integer.MAX_VALUE);
    long stepCpuNanos;
    boolean isFailing;
    boolean needsScanMemory;

    @Override
    public List<Integer> listInputs() {
      return List.of();
    }

    @Override
    public IndexEstimate getEstimate() {
      return new IndexEstimate(1, BREAK_EVEN_SCAN_COUNT, bytesPerRow);
    }

    @Override
    public void buildTogether(SegmentReader reader, List<IndexType> types) {
      if (!needsScanMemory || reader.getContext() instanceof RepeatedScan) {
        reader.getIndex(this);
      }
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      buildThreads.add(Thread.currentThread());
      permits.acquireUninterruptibly();
      if (isFailing) {
        throw new IllegalStateException("The segment does not suit the index");
      }
      long endNanos = IndexCosts.getThreadCpuNanos() + stepCpuNanos;
      while (IndexCosts.getThreadCpuNanos() < endNanos) {
        Thread.onSpinWait();
      }
      reader.getContext().checkCanceled();
      return Block.allocate(new long[0], 64);
    }
  }

  private record RepeatedScan(DictionaryLease dictionaries) implements ReadContext {
    @Override
    public ReadPriority getPriority() {
      return ReadPriority.SCAN;
    }

    @Override
    public DictionaryLease getDictionaries() {
      return dictionaries;
    }

    @Override
    public boolean recordUse(BlockKey.Index index) {
      return true;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
      return future.join();
    }

    @Override
    public void recordHit() {}

    @Override
    public void recordMiss(long remoteBytes) {}
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void buildsLargeSegmentInBackgroundOnceScansHaveLostTheCostOfABuild() {
    createTable(SegmentLoader.SMALL_SEGMENT_ROWS + 1000);
    TestType type = new TestType();

    assertThat(requestIndex(type, BREAK_EVEN_SCAN_COUNT - 1)).isFalse();
    assertThat(type.buildThreads).isEmpty();

    assertThat(requestIndex(type, 2)).isTrue();
    assertThat(type.buildThreads).hasSize(1).doesNotContain(Thread.currentThread());
  }

  @Test
  void leavesBuildToNextScanIfBackgroundAbandonsIt() {
    createTable(SegmentLoader.SMALL_SEGMENT_ROWS + 1000);
    TestType type = new TestType();
    type.needsScanMemory = true;

    assertThat(requestIndex(type, BREAK_EVEN_SCAN_COUNT + 1)).isTrue();
    assertThat(type.buildThreads).containsExactly(Thread.currentThread());
  }

  @Test
  void buildsSmallSegmentInScan() {
    createTable(1000);
    TestType type = new TestType();

    assertThat(requestIndex(type, BREAK_EVEN_SCAN_COUNT - 1)).isFalse();
    assertThat(requestIndex(type, 1)).isTrue();
    assertThat(type.buildThreads).containsExactly(Thread.currentThread());
  }

  @Test
  void rarelyRepeatsFailedBuildAndSkipsIndexBeyondBudget() {
    createTable(SegmentLoader.SMALL_SEGMENT_ROWS + 1000);
    TestType failing = new TestType();
    failing.isFailing = true;
    TestType huge = new TestType();
    huge.bytesPerRow = 1e6;

    assertThat(requestIndex(failing, 10 * BREAK_EVEN_SCAN_COUNT)).isFalse();
    assertThat(requestIndex(huge, 10 * BREAK_EVEN_SCAN_COUNT)).isFalse();

    assertThat(failing.buildThreads).hasSize(2);
    assertThat(huge.buildThreads).isEmpty();
  }

  @Test
  void busyNodeBuildsOnlyForFrequentRequests() {
    createTable(SegmentLoader.SMALL_SEGMENT_ROWS + 1000);
    table.service.paceIndexBuilds(() -> NodeLoad.BUSY);
    TestType type = new TestType();

    for (int scan = 0; scan < 3 * BREAK_EVEN_SCAN_COUNT; scan++) {
      assertThat(requestIndex(type, 1)).isFalse();
      table.advanceClock(Duration.ofMinutes(1));
    }
    assertThat(requestIndex(type, BREAK_EVEN_SCAN_COUNT)).isTrue();
  }

  @Test
  void costlyBuildWaitsWhileNodeIsBehind() {
    createTable(SegmentLoader.SMALL_SEGMENT_ROWS + 1000);
    TestType type = new TestType();
    type.stepCpuNanos = 50_000_000;
    CountDownLatch polls = new CountDownLatch(10);
    table.service.paceIndexBuilds(
        () -> {
          if (type.buildThreads.contains(Thread.currentThread())) {
            polls.countDown();
          }
          return polls.getCount() > 0 ? NodeLoad.BEHIND : NodeLoad.IDLE;
        });

    assertThat(requestIndex(type, BREAK_EVEN_SCAN_COUNT + 1)).isTrue();
    assertThat(polls.getCount()).isZero();
  }

  @Test
  void postponesQueuedBuildUntilItsNextRequest() {
    createTable(SegmentLoader.SMALL_SEGMENT_ROWS + 1000);
    TestType blocking = new TestType();
    blocking.permits = new Semaphore(0);
    TestType queued = new TestType();
    // The builds of one segment run one at a time.
    IntStream.range(0, BREAK_EVEN_SCAN_COUNT).forEach(_ -> runScan(blocking));
    while (!blocking.permits.hasQueuedThreads()) {
      Thread.onSpinWait();
    }
    IntStream.range(0, BREAK_EVEN_SCAN_COUNT).forEach(_ -> runScan(queued));

    table.advanceClock(Duration.ofSeconds(11));
    blocking.permits.release();
    table.awaitIndexBuilds();

    assertThat(queued.buildThreads).isEmpty();
    assertThat(requestIndex(queued, 2)).isTrue();
  }

  private void createTable(int rowCount) {
    table =
        new TestTable(
            TestTable.createSchema(
                List.of(
                    new Column(Column.FIRST_USER_FIELD_ID, "user_id", DataType.BIGINT, true),
                    new Column(
                        Column.FIRST_USER_FIELD_ID + Column.FIELD_ID_STEP,
                        "event_time",
                        DataType.TIMESTAMP,
                        true)),
                List.of()),
            directory,
            Map.of());
    table.appendRows(
        Vectors.createBatch(
            table.schema.columns().stream().map(Column::type).toList(),
            LongStream.range(0, rowCount)
                .mapToObj(row -> List.<Object>of(row % 100, row, 0L, row, 0L))
                .toList()));
  }

  /**
   * Runs scans, each after the builds of the one before, and returns whether the last has a hit.
   */
  private boolean requestIndex(IndexType type, int scanCount) {
    boolean isHit = false;
    for (int scan = 0; scan < scanCount; scan++) {
      isHit = runScan(type);
      table.awaitIndexBuilds();
    }
    return isHit;
  }

  private boolean runScan(IndexType type) {
    TableCache cache = table.service.getCache().getTable(table.getSnapshot());
    try (DictionaryLease dictionaries = cache.leaseDictionaries();
        SegmentReader reader =
            cache
                .getView(table.getSnapshot(), Shard.of(BucketRange.ALL))
                .openReaders(List.of(), TimeRange.ALL, new RepeatedScan(dictionaries))
                .getFirst()) {
      return reader.requestIndex(type) != null;
    }
  }
}
