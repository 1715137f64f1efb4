package io.loglake.query.layout;

import com.github.luben.zstd.Zstd;
import io.loglake.core.Json;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.query.plan.StagePlacement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The shards of one table and the query nodes that cache them. Any node can answer for any shard,
 * so a stale layout costs cache misses and never changes a result.
 *
 * @param entries sorted by bucket range and covering every row exactly once
 * @param ring the query nodes from which the candidates of the entries were selected
 * @param isInUse whether queries have read the table, after which the layout changes gradually
 */
public record ShardLayout(List<Entry> entries, BucketRing ring, boolean isInUse) {
  /** The prefix of the catalog properties with layouts of any format version. */
  public static final String PROPERTY_PREFIX = "query/layout/";

  /** The layout of a table that has none yet. */
  public static final ShardLayout INITIAL =
      new ShardLayout(
          List.of(new Entry(Shard.of(BucketRange.ALL), List.of(), "")), BucketRing.EMPTY, false);

  /**
   * A shard and the ids of its nodes.
   *
   * @param candidates up to four nodes in order of preference: the owner, the standby, a third
   *     neighbor on the ring, and any other node of their group. The last two load the shard only
   *     once its scans wait too long.
   * @param nextOwner the node that warms its cache to take over, or empty
   */
  public record Entry(Shard shard, List<String> candidates, String nextOwner) {
    /** Returns the first candidate, or empty. */
    public String owner() {
      return candidates.isEmpty() ? "" : candidates.getFirst();
    }

    /** Returns the second candidate, or empty. */
    public String standby() {
      return candidates.size() < 2 ? "" : candidates.get(1);
    }

    public Entry withShard(Shard part) {
      return new Entry(part, candidates, nextOwner);
    }
  }

  public static String getPropertyKey(long tableId) {
    return PROPERTY_PREFIX + "v2/" + tableId;
  }

  /**
   * Returns the node ids of each group. The candidates of an entry without a next owner are all in
   * one group.
   */
  public List<List<String>> listGroups() {
    return ring.groups().stream().map(BucketRing.Group::listNodeIds).toList();
  }

  /** Returns the entries that a stage with {@code placement} runs on. */
  public List<Entry> selectEntries(StagePlacement.Shards placement) {
    Set<Integer> buckets = placement.buckets();
    TreeSet<Integer> sortedBuckets = buckets == null ? null : new TreeSet<>(buckets);
    Map<BucketRange, TimeRange> timesByHotBucket = new HashMap<>();
    Predicate<Shard> hasMatchingTimes =
        stripe ->
            stripe.overlapsTimes(
                timesByHotBucket.computeIfAbsent(stripe.buckets(), placement::findTimes));
    List<Entry> selected = new ArrayList<>();
    for (Entry entry : entries) {
      Shard shard = entry.shard();
      Integer bucket =
          sortedBuckets == null
              ? Integer.valueOf(shard.buckets().start())
              : sortedBuckets.ceiling(shard.buckets().start());
      boolean isStripe = shard.stripeCount() > 1;
      if (bucket != null
          && bucket < shard.buckets().end()
          && switch (placement.selection()) {
            case ALL -> !isStripe || hasMatchingTimes.test(shard);
            case WITHOUT_STRIPES -> !isStripe;
            case ONLY_STRIPES, SCANNED_STRIPES -> isStripe && hasMatchingTimes.test(shard);
            case WHOLE_BUCKETS -> shard.stripeIndex() == 0;
          }) {
        selected.add(
            placement.selection() == StagePlacement.Selection.WHOLE_BUCKETS
                ? entry.withShard(Shard.of(shard.buckets()))
                : entry);
      }
    }
    return selected;
  }

  public String encode() {
    return Base64.getEncoder().encodeToString(Zstd.compress(Json.encode(this), 9));
  }

  public static ShardLayout decode(String text) {
    return Json.decode(Zstd.decompress(Base64.getDecoder().decode(text)), ShardLayout.class);
  }
}
