package io.loglake.query.worker;

import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects the shards of other owners, of one table, that a node keeps in memory like its own: those
 * whose scans wait longer where they run now, and in spare memory its standby shards and those that
 * lack two copies on fast nodes. One thread updates it once a second. See
 * journal/design/late-binding.md and moving-tail.md.
 */
public final class WarmStandbys {
  /**
   * A standby shard is added if all shards would then fill at most this share of the cache's
   * memory. The rest is for later indexes and for the output of compaction.
   */
  private static final double MAX_SHARE_TO_ADD = 0.84;

  private static final double MAX_SHARE_TO_KEEP_UNUSED = 0.89;
  private static final double MAX_SHARE_TO_ADD_NEEDED = 0.93;

  /** Backlogs within this ratio and difference are those that routing leaves between two nodes. */
  private static final double BALANCED_BACKLOG_RATIO = 1.25;

  private static final double BALANCED_BACKLOG_NANOS = 100e6;

  /**
   * A load is worth its cost once the excess backlog of consecutive rounds adds up to this, times a
   * random 1 to 4, so that the candidates of a node's shards do not all load at once.
   */
  private static final double MIN_SUMMED_EXCESS_NANOS = 3e9;

  /** Below this share of the scans of the busiest shard, routing only evens out fluctuations. */
  private static final double MIN_USED_SCAN_SHARE = 0.25;

  /** A node with many shards has many cores, and loads several needed ones at a time. */
  private static final int CANDIDATES_PER_LOAD = 40;

  /** Every kept shard costs its part of each new file. */
  private static final int MAX_UNUSED_ROUND_COUNT = 60;

  /** A shard gets a third copy while the {@link ShardState.Others#speed} of its two is lower. */
  private static final double MIN_TWO_COPY_SPEED = 1.5;

  private static final double SPEED_SAMPLE_WEIGHT = 0.1;

  private static final double MAX_SLOW_SPEED = 0.6;

  private final Map<Shard, Demand> demandByShard = new LinkedHashMap<>();

  /** The updates since the last addition in which a standby shard could have been added. */
  private int idleRoundCount;

  /**
   * The state of a node.
   *
   * @param isWarm whether all shards that it was asked to keep warm are loaded
   * @param memoryShare the share of its cache's memory that those shards fill, for all tables
   * @param shardShare the mean share of one of them, for this table
   * @param maxScanCount the {@link ShardState#scanCount} of its busiest shard of this table
   */
  record NodeState(
      boolean isWarm,
      double memoryShare,
      double shardShare,
      long backlogNanos,
      double maxScanCount) {}

  private static final class Demand {
    final double minSummedExcessNanos =
        MIN_SUMMED_EXCESS_NANOS * ThreadLocalRandom.current().nextDouble(1, 4);
    ShardState state;
    double excessNanos;
    double summedExcessNanos;
    double othersSpeed = 2;
    int unusedRoundCount;
    boolean isKept;

    Demand(ShardState state) {
      this.state = state;
    }

    void advanceRound(ShardState newState, NodeState node) {
      state = newState;
      excessNanos =
          state.others().backlogNanos()
              - BALANCED_BACKLOG_RATIO * node.backlogNanos
              - BALANCED_BACKLOG_NANOS;
      summedExcessNanos = excessNanos > 0 ? summedExcessNanos + excessNanos : 0;
      // An idle table has no reports.
      double speed = state.others().speed() > 0 ? state.others().speed() : 2;
      othersSpeed += SPEED_SAMPLE_WEIGHT * (speed - othersSpeed);
      boolean isUsed =
          state.scanCount() > Math.max(1, MIN_USED_SCAN_SHARE * node.maxScanCount)
              || (state.isServed() && !state.others().hasHealthyNode());
      unusedRoundCount = isUsed || isNeeded() ? 0 : unusedRoundCount + 1;
    }

    boolean isNeeded() {
      return summedExcessNanos > minSummedExcessNanos;
    }
  }

  /**
   * Returns the shards whose standby is {@code nodeId}, taking their owners in turn, so that every
   * owner can shed load even if few fit in memory.
   */
  public static List<Shard> listCandidates(List<ShardLayout.Entry> entries, String nodeId) {
    Map<String, Integer> shardCountByOwner = new HashMap<>();
    Multimap<Integer, Shard> shardsByRank = MultimapBuilder.treeKeys().arrayListValues().build();
    for (ShardLayout.Entry entry : entries) {
      if (entry.standby().equals(nodeId)) {
        shardsByRank.put(shardCountByOwner.merge(entry.owner(), 1, Integer::sum), entry.shard());
      }
    }
    return List.copyOf(shardsByRank.values());
  }

  /** Returns the shards whose third neighbor on the ring is {@code nodeId}. */
  static List<Shard> listThirdShards(List<ShardLayout.Entry> entries, String nodeId) {
    return entries.stream()
        .filter(entry -> entry.candidates().indexOf(nodeId) == 2)
        .map(ShardLayout.Entry::shard)
        .toList();
  }

  /**
   * Returns those of {@code candidates} to keep warm.
   *
   * @param standbys the candidates for spare memory, by preference
   * @param thirdShards those of which this node is the third neighbor
   * @param isReady holds for a shard that the node offers already, as after it has lost its
   *     ownership
   * @param slowdown the rounds between two loads of {@code standbys}
   */
  List<ShardState> updateShards(
      List<ShardState> candidates,
      List<Shard> standbys,
      List<Shard> thirdShards,
      Predicate<Shard> isReady,
      NodeState node,
      int slowdown) {
    demandByShard
        .keySet()
        .retainAll(candidates.stream().map(ShardState::shard).collect(Collectors.toSet()));
    candidates.forEach(
        state ->
            demandByShard
                .computeIfAbsent(state.shard(), _ -> new Demand(state))
                .advanceRound(state, node));
    List<Demand> spares = listSpareCopies(standbys, thirdShards);
    Set<Demand> spareSet = Set.copyOf(spares);
    for (Demand demand : demandByShard.values()) {
      ShardState state = demand.state;
      demand.isKept =
          (demand.isKept
                  || isReady.test(state.shard())
                  || (state.isServed() && !state.others().hasHealthyNode()))
              && (demand.unusedRoundCount < MAX_UNUSED_ROUND_COUNT || spareSet.contains(demand));
    }
    List<Demand> needed =
        demandByShard.values().stream()
            .filter(demand -> !demand.isKept && demand.isNeeded() && node.isWarm)
            .sorted(Comparator.comparingDouble(demand -> -demand.excessNanos))
            .limit(Math.ceilDiv(candidates.size(), CANDIDATES_PER_LOAD))
            .toList();
    boolean lacksMemory = node.memoryShare > MAX_SHARE_TO_KEEP_UNUSED;
    double memoryShare = node.memoryShare;
    for (Demand demand : needed) {
      memoryShare += node.shardShare;
      boolean fits =
          memoryShare <= (demand.state.others().hasHealthyNode() ? MAX_SHARE_TO_ADD_NEEDED : 1);
      demand.isKept = fits && node.shardShare > 0;
      lacksMemory |= !fits;
    }
    if (lacksMemory) {
      dropShard(node);
    } else if (needed.isEmpty()) {
      addSpareCopy(spares, node, slowdown);
    }
    return demandByShard.values().stream()
        .filter(demand -> demand.isKept)
        .map(demand -> demand.state)
        .toList();
  }

  /** Returns the shards for spare memory. Those that only a slow node has come first. */
  private List<Demand> listSpareCopies(List<Shard> standbys, List<Shard> thirdShards) {
    return Stream.concat(
            streamDemands(standbys),
            streamDemands(thirdShards).filter(demand -> demand.othersSpeed < MIN_TWO_COPY_SPEED))
        .sorted(Comparator.comparing(demand -> demand.othersSpeed > MAX_SLOW_SPEED))
        .toList();
  }

  private Stream<Demand> streamDemands(List<Shard> shards) {
    return shards.stream().map(demandByShard::get).filter(Objects::nonNull);
  }

  /** Shards in use go too once they would evict each other, if another node can take them. */
  private void dropShard(NodeState node) {
    demandByShard.values().stream()
        .filter(
            demand ->
                demand.isKept
                    && (demand.unusedRoundCount > 0
                        || (node.memoryShare > 1 && demand.state.others().hasHealthyNode())))
        .min(
            Comparator.<Demand>comparingDouble(demand -> Math.floor(demand.state.scanCount()))
                .thenComparingDouble(demand -> demand.excessNanos))
        .ifPresent(demand -> demand.isKept = false);
  }

  private void addSpareCopy(List<Demand> spares, NodeState node, int slowdown) {
    if (node.isWarm
        && node.shardShare > 0
        && node.memoryShare + node.shardShare <= MAX_SHARE_TO_ADD
        && ++idleRoundCount >= slowdown) {
      idleRoundCount = 0;
      spares.stream()
          .filter(demand -> !demand.isKept)
          .findFirst()
          .ifPresent(demand -> demand.isKept = true);
    }
  }
}
