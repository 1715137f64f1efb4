package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.shard.TableCache;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.Shard;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the funnels and the segments of the {@link ChainIndex} of each shard, for the steps on
 * one column of one table. No answer depends on its choices. Thread-safe.
 */
final class ChainPlanner {
  /** After this many funnels, the counts are halved. */
  private static final int DECAY_INTERVAL = 8192;

  private static final int MIN_FUNNEL_COUNT = 3;

  /**
   * The best tree is worth builds if it would have served this many more of a sample of funnels.
   */
  private static final int MIN_GAINED_COUNT = 16;

  private static final int SAMPLE_COUNT = 256;

  /**
   * The mean share of an index's rows that a request stands for, as estimated for its successor.
   */
  private static final float ROW_SHARE_PER_REQUEST = 0.25f;

  private static final int LARGE_SEGMENT_DIVISOR = 16;

  private final Map<IntList, Integer> countBySteps = new HashMap<>();
  private int funnelCount;
  private int missCount;
  private int gainedCount;

  /** The best tree when it was last computed, and the oldest one that indexes may keep. */
  private PrefixTree bestTree = new PrefixTree(List.of());

  private int treeVersion;
  private PrefixTree requiredTree = bestTree;

  /** The lengths of recent time ranges, up to the newest row of their shard. */
  private final long[] rangeMillis = new long[SAMPLE_COUNT];

  private final Map<Shard, Choice> choiceByShard = new HashMap<>();

  /** The misses of each shard that count toward its next build, whichever type that has. */
  private final Map<Shard, Demand> demandByShard = new HashMap<>();

  /**
   * @param previous the type to use until {@code current} is built
   */
  record Choice(ChainIndex.Type current, ChainIndex.@Nullable Type previous, int treeVersion) {}

  /** In scans of all rows. The index policy knows only those that were reported for one type. */
  private static final class Demand {
    float scanCount;
    boolean isReported;
  }

  /**
   * Counts a funnel whose range has {@code millis}, and returns whether indexes should serve it.
   */
  synchronized boolean recordFunnel(IntList steps, long millis) {
    rangeMillis[funnelCount % SAMPLE_COUNT] = millis;
    if (++funnelCount % DECAY_INTERVAL == 0) {
      countBySteps.replaceAll((_, count) -> count / 2);
      countBySteps.values().removeIf(count -> count == 0);
      funnelCount = DECAY_INTERVAL;
    }
    gainedCount = funnelCount % SAMPLE_COUNT == 0 ? 0 : gainedCount;
    if (requiredTree.findNodes(steps) == null
        && bestTree.findNodes(steps) != null
        && ++gainedCount >= MIN_GAINED_COUNT) {
      gainedCount = 0;
      requiredTree = bestTree;
      treeVersion++;
    }
    // The interval between computations grows with the number of funnels that one must sort.
    if (countBySteps.merge(steps, 1, Integer::sum) >= MIN_FUNNEL_COUNT
        && bestTree.findNodes(steps) == null
        && ++missCount > countBySteps.size() / 16) {
      missCount = 0;
      bestTree =
          new PrefixTree(
              countBySteps.entrySet().stream()
                  .sorted(Map.Entry.<IntList, Integer>comparingByValue().reversed())
                  .map(Map.Entry::getKey)
                  .toList());
    }
    return requiredTree.findNodes(steps) != null;
  }

  synchronized @Nullable Choice findChoice(Shard shard) {
    return choiceByShard.get(shard);
  }

  /** Returns whether {@code choice} needs no other tree. */
  synchronized boolean hasCurrentTree(Choice choice) {
    return choice.treeVersion == treeVersion;
  }

  /** Chooses the segments of {@code shard} again, and returns null if it has no large one. */
  synchronized @Nullable Choice updateChoice(
      TableCache table, Shard shard, int fieldId, Object numbering) {
    List<Segment> largeSegments = listLargeSegments(table, shard);
    List<Segment> segments = selectScannedSegments(largeSegments);
    Choice old = choiceByShard.get(shard);
    if (segments.isEmpty()) {
      return null;
    }
    if (old != null
        && hasCurrentTree(old)
        && old.current.numbering().equals(numbering)
        && old.current.segments().size() >= segments.size()
        && Collections.indexOfSubList(largeSegments, old.current.segments()) == 0) {
      return old;
    }
    ChainIndex.Type previous = null;
    if (old != null) {
      boolean isBuilt = isCached(table, old.current);
      previous = isBuilt ? old.current : old.previous;
      Demand demand = demandByShard.computeIfAbsent(shard, _ -> new Demand());
      demand.isReported = false;
      // The successor of a busy index is built at once.
      demand.scanCount += isBuilt ? ROW_SHARE_PER_REQUEST * getScore(table, old.current) : 0;
      dropIndex(table, isBuilt ? old.previous : old.current);
    }
    Choice choice =
        new Choice(
            new ChainIndex.Type(fieldId, numbering, segments, bestTree), previous, treeVersion);
    choiceByShard.put(shard, choice);
    return choice;
  }

  /** Returns the weight of a request for the missing index, by a scan of {@code rowShare} of it. */
  synchronized float recordMiss(Shard shard, float rowShare) {
    Demand demand = demandByShard.computeIfAbsent(shard, _ -> new Demand());
    demand.scanCount += rowShare;
    float weight = demand.isReported ? rowShare : demand.scanCount;
    demand.isReported = true;
    if (demand.scanCount >= ChainIndex.ROW_ESTIMATE.getBreakEvenScanCount()) {
      demand.scanCount = 0;
    }
    return weight;
  }

  /** Frees the previous index of {@code choice}, whose current one has been built. */
  synchronized void dropPrevious(TableCache table, Shard shard, Choice choice) {
    if (choiceByShard.replace(
        shard, choice, new Choice(choice.current, null, choice.treeVersion))) {
      dropIndex(table, choice.previous);
    }
  }

  /** A smaller segment is merged so soon that it would cause most builds. */
  static boolean isLarge(Segment segment) {
    return segment.getEstimatedRowCount()
        >= segment.getTable().getSegmentRows() / LARGE_SEGMENT_DIVISOR;
  }

  /** The segments of lower levels are merged within minutes, which ends the use of their index. */
  static boolean isSettled(Segment segment) {
    return segment.getFiles().getFirst().level() >= SegmentEncoder.MIN_LEVEL;
  }

  /**
   * Returns those of the latest snapshot, newest first: the settled ones, if they have most rows.
   */
  private static List<Segment> listLargeSegments(TableCache table, Shard shard) {
    List<Segment> segments =
        table.getView(table.getLatest(), shard).getFileSets().stream()
            .flatMap(set -> set.getSegments().stream())
            .filter(ChainPlanner::isLarge)
            .limit(ChainIndex.MAX_SEGMENT_COUNT)
            .toList();
    List<Segment> settled = segments.stream().filter(ChainPlanner::isSettled).toList();
    return 2 * sumLongs(settled, Segment::getEstimatedRowCount)
            > sumLongs(segments, Segment::getEstimatedRowCount)
        ? settled
        : segments;
  }

  private List<Segment> selectScannedSegments(List<Segment> segments) {
    long[] sortedMillis = rangeMillis.clone();
    Arrays.sort(sortedMillis);
    // One long range is not enough, and the margin keeps slightly longer ones from causing a build.
    long millis = Math.min(ChainIndex.MAX_MILLIS, sortedMillis[SAMPLE_COUNT - 2] / 2 * 3);
    return segments.stream()
        .takeWhile(
            segment ->
                segments.getFirst().getMaxFileTimeMillis() - segment.getMaxFileTimeMillis()
                    <= millis)
        .toList();
  }

  private static boolean isCached(TableCache table, ChainIndex.Type type) {
    return type.segments()
        .getFirst()
        .getBlocks()
        .contains(table.getCurrentCodecs().qualifyKey(type));
  }

  private static float getScore(TableCache table, ChainIndex.Type type) {
    return type.segments()
        .getFirst()
        .getBlocks()
        .getScore(table.getCurrentCodecs().qualifyKey(type));
  }

  private static void dropIndex(TableCache table, ChainIndex.@Nullable Type type) {
    if (type != null) {
      table
          .getBlocks()
          .dropBlocks(
              type.segments().getFirst().getBlocks(),
              key -> TableCodecs.unqualifyKey(key).equals(type));
    }
  }
}
