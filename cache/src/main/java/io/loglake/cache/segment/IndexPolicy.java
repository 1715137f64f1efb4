package io.loglake.cache.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import io.loglake.cache.block.ScoreDecay;
import io.loglake.cache.segment.BuildQueue.Build;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides for all tables of a node when a segment gets an optional index: once several queries have
 * asked for it, the scans of the segment have lost the CPU time of a build, and the memory budget
 * admits it. So builds never cost more than the scans without them. Large segments get it in the
 * background, unless that takes the memory of a query. A build that takes more than a few scans to
 * amortize is <em>costly</em>, and yields to scans through a {@link BuildPacer}. Thread-safe.
 */
public final class IndexPolicy implements AutoCloseable {
  /** The number of queries after which {@link ReadContext#recordUse} reports a repeated use. */
  public static final int MIN_QUERY_COUNT = 3;

  private static final int MAX_DEMAND_COUNT = 50_000;
  private static final long CLOSE_TIMEOUT_SECONDS = 5;
  private static final long MIN_BUILD_HEAP_BYTES = 32 << 20;

  /** An index that is missing although it was built needs this many times the requests. */
  private static final int RETRY_FACTOR = 8;

  /** The least {@link #computePayback} of a costly build while scans queue: about two minutes. */
  private static final float MIN_BUSY_PAYBACK = 0.75f;

  /** A queued costly build waits for its next request if the last one is this old. */
  private static final long MAX_REQUEST_AGE_MILLIS = 10_000;

  private final Clock clock;
  private final Semaphore buildPermits;
  private final BuildPacer pacer;
  private final BuildQueue cheapBuilds;
  private final BuildQueue costlyBuilds;
  private final long buildHeapBytes;

  /** Keyed by hash, so that it keeps neither segments nor predicates reachable. */
  private final Cache<Long, Demand> demandByHash =
      Caffeine.newBuilder()
          .maximumSize(MAX_DEMAND_COUNT)
          .expireAfterAccess(Duration.ofMinutes(10))
          .executor(Runnable::run)
          .build();

  /**
   * The requests for one missing index of one segment.
   *
   * @param scanCount those since the last build, less a penalty after it
   * @param score all of them, decayed like the score of a cached block until {@code timeMillis}
   * @param needsScanMemory whether the next scan builds it, because the background could not
   */
  private record Demand(float scanCount, float score, long timeMillis, boolean needsScanMemory) {
    Demand addDemand(Demand later) {
      return new Demand(
          scanCount + later.scanCount,
          score * ScoreDecay.computeFactor(Math.max(0, later.timeMillis - timeMillis))
              + later.score,
          later.timeMillis,
          needsScanMemory);
    }
  }

  /** Each cheap build takes one of {@code buildPermits}, which other background work shares. */
  public IndexPolicy(
      Clock clock, Executor executor, Semaphore buildPermits, BuildPacer pacer, long heapBytes) {
    this.clock = clock;
    this.buildPermits = buildPermits;
    this.pacer = pacer;
    int workerCount = buildPermits.availablePermits();
    cheapBuilds = new BuildQueue(executor, workerCount, _ -> 0, this::runCheapBuild);
    costlyBuilds =
        new BuildQueue(executor, workerCount, this::computePayback, this::runCostlyBuild);
    buildHeapBytes = Math.max(MIN_BUILD_HEAP_BYTES, heapBytes / 16 / workerCount);
  }

  /** Returns whether {@code type} is optional, and takes more than a few scans to amortize. */
  public static boolean isCostly(IndexType type) {
    return type.isOptional() && getMinScanCount(type) > MIN_QUERY_COUNT;
  }

  /** Returns the heap that one build in the background may use. */
  public long getBuildHeapBytes() {
    return buildHeapBytes;
  }

  /** Returns a future that completes when no build is queued or running. */
  public CompletableFuture<Void> awaitBuilds() {
    return CompletableFuture.allOf(cheapBuilds.awaitBuilds(), costlyBuilds.awaitBuilds());
  }

  /** Drops the queued builds, and waits until the running ones have released their dictionaries. */
  @Override
  public void close() {
    cheapBuilds.close();
    costlyBuilds.close();
    pacer.stopPacing();
    awaitBuilds().completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  /** Implements {@link SegmentReader#requestIndex} for an index that is not cached. */
  void recordMiss(
      SegmentReader reader,
      Segment segment,
      IndexType type,
      float weight,
      Supplier<List<IndexType>> companions) {
    boolean isCheap = !isCostly(type);
    // A costly index can miss in every scan, and needs this lookup only before its build.
    boolean isRepeated = !isCheap || reader.getContext().recordUse(type);
    boolean isSmall = segment.getEstimatedRowCount() < SegmentLoader.SMALL_SEGMENT_ROWS;
    // A small segment is replaced before it has requests of its own.
    if (isSmall && isCheap) {
      if (isRepeated && reader.shouldBuildIndex(type)) {
        type.buildTogether(reader, addCompanions(type, companions));
      }
      return;
    }
    long hash = computeHash(segment, type);
    Demand demand =
        demandByHash
            .asMap()
            .merge(hash, new Demand(weight, weight, clock.millis(), false), Demand::addDemand);
    float minScanCount = getMinScanCount(type);
    BuildQueue queue = isCheap ? cheapBuilds : costlyBuilds;
    if (!isRepeated
        || (demand.scanCount < minScanCount && !demand.needsScanMemory)
        // On a busy node the requests must also be frequent, because the segment will be replaced.
        || (!isCheap && demand.score < MIN_BUSY_PAYBACK * minScanCount && !pacer.isIdle())
        || !reader.shouldBuildIndex(type, demand.score)
        || queue.contains(segment, type)
        || !(isCheap || reader.getContext().recordUse(type))) {
      return;
    }
    demandByHash.put(
        hash,
        new Demand((1 - RETRY_FACTOR) * minScanCount, demand.score, demand.timeMillis, false));
    List<IndexType> types = addCompanions(type, companions);
    if (isSmall || demand.needsScanMemory) {
      type.buildTogether(reader, types);
      // Its requests so far count toward its value, and toward a build in a merged segment.
      segment
          .getBlocks()
          .raiseScore(
              reader.getContext().getDictionaries().getCodecs().qualifyKey(type), demand.score);
    } else {
      queue.addBuild(new Build(segment, types));
    }
  }

  private static long computeHash(Segment segment, IndexType type) {
    // Records of different classes with equal components have equal hashes.
    return (long) System.identityHashCode(segment) << Integer.SIZE
        ^ (type.hashCode() + type.getClass().hashCode());
  }

  private static List<IndexType> addCompanions(
      IndexType type, Supplier<List<IndexType>> companions) {
    return Stream.concat(Stream.of(type), companions.get().stream()).distinct().toList();
  }

  /** Returns the share of the build's cost that the scans of about the last 90 s have lost. */
  private double computePayback(Build build) {
    Demand demand = demandByHash.getIfPresent(computeHash(build.segment(), build.getType()));
    return demand == null ? 0 : demand.score / getMinScanCount(build.getType());
  }

  private static float getMinScanCount(IndexType type) {
    return (float)
        Math.max(
            MIN_QUERY_COUNT, Objects.requireNonNull(type.getEstimate()).getBreakEvenScanCount());
  }

  private void runCheapBuild(Build build) {
    buildPermits.acquireUninterruptibly();
    try {
      buildIndexes(build, () -> {});
    } finally {
      buildPermits.release();
    }
  }

  /** Takes no permit, because it mostly waits. Scans may have moved on to another type since. */
  private void runCostlyBuild(Build build) {
    Demand demand = demandByHash.getIfPresent(computeHash(build.segment(), build.getType()));
    if (demand != null && clock.millis() - demand.timeMillis <= MAX_REQUEST_AGE_MILLIS) {
      Runnable checkpoint = pacer.createCheckpoint();
      buildIndexes(build, checkpoint);
      checkpoint.run();
    } else {
      raiseScanCount(build.segment(), build.getType(), getMinScanCount(build.getType()));
    }
  }

  private void buildIndexes(Build build, Runnable checkpoint) {
    Segment segment = build.segment();
    Demand requested = demandByHash.getIfPresent(computeHash(segment, build.getType()));
    for (IndexType type :
        IndexBuilder.buildIndexes(
            segment,
            Maps.toMap(build.types(), _ -> requested == null ? 0 : requested.score),
            // Earlier builds of the queue may have filled the budget, which the next plan can free.
            refused -> raiseScanCount(segment, refused, 0),
            checkpoint)) {
      demandByHash
          .asMap()
          .computeIfPresent(
              computeHash(segment, type),
              (_, demand) -> new Demand(demand.scanCount, demand.score, demand.timeMillis, true));
    }
  }

  /** Cancels the penalty of a queued build that did not run. */
  private void raiseScanCount(Segment segment, IndexType type, float minScanCount) {
    demandByHash
        .asMap()
        .computeIfPresent(
            computeHash(segment, type),
            (_, demand) ->
                new Demand(
                    Math.max(minScanCount, demand.scanCount),
                    demand.score,
                    demand.timeMillis,
                    demand.needsScanMemory));
  }
}
