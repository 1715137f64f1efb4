package io.loglake.cache.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers for each index a scan that built it. Repeating these scans on a new segment builds the
 * indexes in use, of every kind, before queries read it. Thread-safe.
 */
public final class IndexSources {
  /** The scan that the calling thread runs, if it can be repeated. */
  public static final ScopedValue<Source> CURRENT_SOURCE = ScopedValue.newInstance();

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexSources.class);

  /** Exceeds the interval between the merges of a shard's files. */
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(2);

  private final Cache<BlockKey, Source> sourceByKey;

  /** A scan that builds indexes as a side effect. */
  public interface Source {
    long estimateHeapBytes();

    /** Scans {@code snapshot} from {@code minMillis}, in place of the original time range. */
    void repeatScan(UnpublishedSnapshot snapshot, Shard shard, long minMillis);
  }

  public IndexSources(long maxHeapBytes) {
    sourceByKey =
        Caffeine.newBuilder()
            .maximumWeight(maxHeapBytes)
            .<BlockKey, Source>weigher(
                (_, source) -> Math.clamp(source.estimateHeapBytes(), 1, Integer.MAX_VALUE))
            .expireAfterAccess(MAX_IDLE_TIME)
            .executor(Runnable::run)
            .build();
  }

  /** Notes that the calling thread has built the index {@code qualifiedKey}. */
  public void recordBuild(BlockKey qualifiedKey) {
    if (CURRENT_SOURCE.isBound()) {
      sourceByKey.put(qualifiedKey, CURRENT_SOURCE.get());
    }
  }

  public long getHeapBytes() {
    return sourceByKey.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** Builds in {@code newSet} the indexes that scans repeatedly read in {@code scannedSets}. */
  void buildIndexesInUse(ShardCache shard, List<FileSet> scannedSets, FileSet newSet) {
    Map<BlockKey, Float> scoreByKey = new HashMap<>();
    scannedSets.stream()
        .flatMap(set -> set.segments.stream())
        .forEach(
            segment ->
                segment
                    .getBlocks()
                    .forEachReusedIndex((key, score) -> scoreByKey.merge(key, score, Math::max)));
    var snapshot =
        new UnpublishedSnapshot(
            shard.table.getLatest().getDefinition(), new ShardView(shard, List.of(newSet), false));
    // Some indexes serve only the segments that a bound of the time range cuts.
    TimeRange times = newSet.segments.getFirst().getTimes();
    long minMillis = times.minMillis() / 4 * 3 + times.maxMillis() / 4;
    Set<Source> repeatedSources = Collections.newSetFromMap(new IdentityHashMap<>());
    scoreByKey.forEach(
        (key, score) -> {
          if (!newSet.segments.stream().allMatch(segment -> segment.getBlocks().contains(key))
              && sourceByKey.getIfPresent(key) instanceof Source source
              && repeatedSources.add(source)) {
            try {
              source.repeatScan(snapshot, shard.shard, minMillis);
            } catch (RuntimeException failure) {
              sourceByKey.invalidate(key);
              LOGGER.info(
                  "An index is left for queries to build: shard={}, cause={}",
                  shard.shard,
                  failure.toString());
            }
          }
          for (Segment segment : newSet.segments) {
            segment.getBlocks().raiseScore(key, score);
          }
        });
  }
}
