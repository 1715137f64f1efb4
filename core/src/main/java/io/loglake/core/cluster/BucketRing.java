package io.loglake.core.cluster;

import io.loglake.core.Json;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns consecutive bucket ranges to nodes whose zones alternate. The nodes of a bucket are the
 * nearest ones of different zones, so a node shares data only with its neighbors (chained
 * declustering). The nodes are divided into groups, each of which wraps around by itself.
 *
 * @param groups in bucket order, covering every bucket; empty if there is no node
 */
public record BucketRing(List<Group> groups) {
  public static final BucketRing EMPTY = new BucketRing(List.of());

  /** The catalog property with the encoded ring of the blob nodes. */
  public static final String BLOB_RING_PROPERTY = "blob/ring/v1";

  private static final int MAX_GROUP_SIZE = 48;
  private static final int TARGET_GROUP_SIZE = 30;
  private static final int MIN_GROUP_SIZE = 12;

  /** Group sizes are multiples of this, so that three zones also alternate where a group wraps. */
  private static final int ZONE_CYCLE_LENGTH = 3;

  /** All groups are cut again once one has this many times the mean buckets per weight. */
  private static final double MAX_GROUP_IMBALANCE = 1.1;

  /** A node, whose range is proportional to {@code weight}. */
  public record Member(String nodeId, String zone, int weight) {}

  /** Nodes that divide {@code buckets} among them, in order. */
  public record Group(BucketRange buckets, List<Member> members) {
    public List<String> listNodeIds() {
      return members.stream().map(Member::nodeId).toList();
    }

    /**
     * Returns, for each member, the number of buckets between {@code bucket} and its range. The
     * value is negative for the member whose range contains the bucket.
     */
    public double[] computeDistances(int bucket) {
      double bucketsPerWeight = getBucketsPerWeight();
      double[] distances = new double[members.size()];
      double start = buckets.start();
      for (int index = 0; index < distances.length; index++) {
        double width = bucketsPerWeight * members.get(index).weight();
        double offset = Math.abs(bucket + 0.5 - (start + width / 2));
        distances[index] = Math.min(offset, buckets.getBucketCount() - offset) - width / 2;
        start += width;
      }
      return distances;
    }

    /**
     * Returns the ids of up to {@code count} eligible members for {@code bucket}, nearest first.
     */
    public List<String> selectNodeIds(int bucket, int count, Predicate<String> isEligible) {
      double[] distances = computeDistances(bucket);
      List<Member> ranked =
          IntStream.range(0, members.size())
              .boxed()
              .sorted(Comparator.comparingDouble(index -> distances[index]))
              .map(members::get)
              .filter(member -> isEligible.test(member.nodeId()))
              .collect(Collectors.toCollection(ArrayList::new));
      List<String> nodeIds = new ArrayList<>();
      List<String> zones = new ArrayList<>();
      while (nodeIds.size() < count && !ranked.isEmpty()) {
        Member next =
            Collections.min(
                ranked,
                Comparator.comparingInt(member -> Collections.frequency(zones, member.zone())));
        ranked.remove(next);
        nodeIds.add(next.nodeId());
        zones.add(next.zone());
      }
      return nodeIds;
    }

    private double getBucketsPerWeight() {
      return (double) buckets.getBucketCount() / sumWeights(members);
    }

    private double getZoneDensity(String zone) {
      return (double) members.stream().filter(member -> member.zone().equals(zone)).count()
          / buckets.getBucketCount();
    }
  }

  /** Returns the blob nodes among {@code nodes}, in any state, with equal weights. */
  public static List<Member> listBlobMembers(List<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.BLOB))
        .map(node -> new Member(node.nodeId(), node.zone(), 1))
        .toList();
  }

  /** Creates a ring in which each zone's {@code members} are evenly spaced, in the given order. */
  public static BucketRing create(List<Member> members) {
    Map<Member, Double> positions = new HashMap<>();
    for (List<Member> zone :
        members.stream().collect(Collectors.groupingBy(Member::zone)).values()) {
      for (int index = 0; index < zone.size(); index++) {
        positions.put(zone.get(index), (index + 0.5) / zone.size());
      }
    }
    return cutGroups(
        members.stream()
            .sorted(
                Comparator.<Member>comparingDouble(member -> positions.getOrDefault(member, 0.0))
                    .thenComparing(Member::zone))
            .toList());
  }

  /**
   * Returns a ring of exactly {@code members}, in which the nodes of this ring keep their order.
   * Only the groups that gain or lose a node change, until the groups are too uneven.
   */
  public BucketRing withMembers(List<Member> members) {
    Map<String, Member> addedById = new LinkedHashMap<>();
    members.forEach(member -> addedById.put(member.nodeId(), member));
    List<Group> updated = new ArrayList<>();
    for (Group group : groups) {
      List<Member> kept = new ArrayList<>();
      group
          .listNodeIds()
          .forEach(nodeId -> Optional.ofNullable(addedById.remove(nodeId)).ifPresent(kept::add));
      updated.add(new Group(group.buckets(), kept));
    }
    if (addedById.size() == members.size()) {
      return create(members);
    }
    for (Member member : addedById.values()) {
      Group sparsest =
          Collections.min(
              updated,
              Comparator.<Group>comparingDouble(
                  group ->
                      group.getZoneDensity(member.zone())
                          + 1 / (group.getBucketsPerWeight() * member.weight())));
      insertMember(sparsest.members(), member, addedById.keySet());
    }
    double maxBucketsPerWeight = MAX_GROUP_IMBALANCE * Buckets.BUCKET_COUNT / sumWeights(members);
    int minGroupSize = updated.size() == 1 ? 1 : MIN_GROUP_SIZE;
    return updated.stream()
            .allMatch(
                group ->
                    group.members().size() >= minGroupSize
                        && group.members().size() <= MAX_GROUP_SIZE
                        && group.getBucketsPerWeight() <= maxBucketsPerWeight)
        ? new BucketRing(updated)
        : cutGroups(updated.stream().flatMap(group -> group.members().stream()).toList());
  }

  /** Returns this ring with the ids in {@code newIdByOldId} replaced. */
  public BucketRing renameMembers(Map<String, String> newIdByOldId) {
    Function<Member, Member> rename =
        member ->
            new Member(
                newIdByOldId.getOrDefault(member.nodeId(), member.nodeId()),
                member.zone(),
                member.weight());
    return new BucketRing(
        groups.stream()
            .map(group -> new Group(group.buckets(), group.members().stream().map(rename).toList()))
            .toList());
  }

  /** Returns the group of {@code bucket}. The ring must have a node. */
  public Group findGroup(int bucket) {
    return groups.stream()
        .filter(group -> group.buckets().contains(bucket))
        .findFirst()
        .orElseThrow();
  }

  public String encode() {
    return new String(Json.encode(this), StandardCharsets.UTF_8);
  }

  public static BucketRing decode(String text) {
    return Json.decode(text.getBytes(StandardCharsets.UTF_8), BucketRing.class);
  }

  /**
   * Inserts {@code member} where the zones alternate best. Among equal indexes it takes the one
   * farthest from the other {@code addedIds}, which keeps the shifts of the old ranges small.
   */
  private static void insertMember(List<Member> members, Member member, Set<String> addedIds) {
    int bestIndex = 0;
    double minPenalty = Double.MAX_VALUE;
    for (int index = 0; index <= members.size(); index++) {
      members.add(index, member);
      double penalty =
          sumProximities(
                  members, (left, right) -> left.zone().equals(right.zone()), ZONE_CYCLE_LENGTH - 1)
              + 1e-3
                  * sumProximities(
                      members,
                      (left, right) ->
                          addedIds.contains(left.nodeId()) && addedIds.contains(right.nodeId()),
                      TARGET_GROUP_SIZE / 2)
              + 1e-9 * Math.abs(2 * index - members.size());
      members.remove(index);
      if (penalty < minPenalty) {
        minPenalty = penalty;
        bestIndex = index;
      }
    }
    members.add(bestIndex, member);
  }

  /** Sums the inverse square distances of the matching pairs up to {@code maxDistance} apart. */
  private static double sumProximities(
      List<Member> members, BiPredicate<Member, Member> isMatch, int maxDistance) {
    double sum = 0;
    for (int distance = 1; distance <= maxDistance; distance++) {
      for (int index = 0; index < members.size(); index++) {
        if (isMatch.test(members.get(index), members.get((index + distance) % members.size()))) {
          sum += 1.0 / (distance * distance);
        }
      }
    }
    return sum;
  }

  private static BucketRing cutGroups(List<Member> members) {
    int groupCount =
        members.size() <= MAX_GROUP_SIZE
            ? Math.min(1, members.size())
            : Math.round((float) members.size() / TARGET_GROUP_SIZE);
    int cycleCount = members.size() / ZONE_CYCLE_LENGTH;
    List<Group> groups = new ArrayList<>();
    int startIndex = 0;
    int startBucket = 0;
    for (int number = 1; number <= groupCount; number++) {
      int endIndex =
          number == groupCount
              ? members.size()
              : cycleCount * number / groupCount * ZONE_CYCLE_LENGTH;
      int endBucket =
          (int)
              (Buckets.BUCKET_COUNT
                  * sumWeights(members.subList(0, endIndex))
                  / sumWeights(members));
      groups.add(
          new Group(
              new BucketRange(startBucket, endBucket),
              List.copyOf(members.subList(startIndex, endIndex))));
      startIndex = endIndex;
      startBucket = endBucket;
    }
    return new BucketRing(groups);
  }

  private static long sumWeights(List<Member> members) {
    return members.stream().mapToLong(Member::weight).sum();
  }
}
