package io.loglake.catalog.client;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.loglake.catalog.Catalog.SnapshotSummary;
import io.loglake.core.Futures;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the snapshot summaries so that any number of callers hold about one copy of them. One
 * request runs at a time, and the results share their equal segments. Thread-safe.
 */
final class SummaryFetcher {
  private static final int SNAPSHOTS_PER_SEGMENT = 16;

  private final Supplier<List<SnapshotSummary>> request;
  private final Interner<List<SnapshotSummary>> segmentInterner = Interners.newWeakInterner();
  private final AtomicReference<@Nullable CompletableFuture<List<SnapshotSummary>>> nextResult =
      new AtomicReference<>();

  SummaryFetcher(Supplier<List<SnapshotSummary>> request) {
    this.request = request;
  }

  /** Waits for the request that starts next. One that is already in flight could miss a commit. */
  List<SnapshotSummary> fetchSummaries() {
    var created = new CompletableFuture<List<SnapshotSummary>>();
    CompletableFuture<List<SnapshotSummary>> waiting = nextResult.compareAndExchange(null, created);
    // The request has its own thread, so that interrupting one caller does not fail the others.
    return Futures.await(
        waiting != null
            ? waiting
            : created.completeAsync(
                this::runRequest, Thread.ofPlatform().daemon().name("catalog-summaries")::start));
  }

  private synchronized List<SnapshotSummary> runRequest() {
    nextResult.set(null);
    List<SnapshotSummary> summaries = request.get();
    int[] offsets =
        IntStream.rangeClosed(0, summaries.size())
            .filter(index -> isSegmentBoundary(summaries, index))
            .toArray();
    return new SegmentedList(
        offsets,
        IntStream.range(1, offsets.length)
            .mapToObj(index -> List.copyOf(summaries.subList(offsets[index - 1], offsets[index])))
            .map(segmentInterner::intern)
            .toList());
  }

  /** Boundaries depend on snapshot ids, so expiry and new commits do not move the inner ones. */
  private static boolean isSegmentBoundary(List<SnapshotSummary> summaries, int index) {
    return index == 0
        || index == summaries.size()
        || summaries.get(index).snapshotId() / SNAPSHOTS_PER_SEGMENT
            != summaries.get(index - 1).snapshotId() / SNAPSHOTS_PER_SEGMENT;
  }

  private static final class SegmentedList extends AbstractList<SnapshotSummary> {
    /** The index of each segment's first summary, and then the size of the list. */
    private final int[] offsets;

    private final List<List<SnapshotSummary>> segments;

    SegmentedList(int[] offsets, List<List<SnapshotSummary>> segments) {
      this.offsets = offsets;
      this.segments = segments;
    }

    @Override
    public SnapshotSummary get(int index) {
      int position = Arrays.binarySearch(offsets, Objects.checkIndex(index, size()));
      int segmentIndex = position >= 0 ? position : -position - 2;
      return segments.get(segmentIndex).get(index - offsets[segmentIndex]);
    }

    @Override
    public int size() {
      return offsets[segments.size()];
    }
  }
}
