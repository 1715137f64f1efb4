package io.loglake.writer;

import com.google.common.collect.Sets;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.SourceTopics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes assignments that give writers load in proportion to their cores. It moves few
 * partitions, and cuts one into stripes only if whole partitions cannot be balanced.
 */
final class PartitionAssigner {
  /** The busiest writer's load over its fair share at which planning stops. */
  private static final double TARGET_IMBALANCE = 1.12;

  /** The least improvement of that ratio that justifies moving partitions. */
  private static final double MIN_IMPROVEMENT = 0.08;

  /** Records a second that one thread converts with time to spare. */
  private static final double MAX_THREAD_RATE = 400_000;

  /** The records a second that an idle partition counts for, which spreads those evenly. */
  private static final double BASE_LOAD = 100;

  private static final long MAX_STRIPE_LENGTH = 1_000_000;
  private static final double MAX_STRIPE_LENGTH_DRIFT = 3;

  private final SourceTopics.Topic topic;
  private final SortedMap<String, Integer> coreCounts;
  private final Map<Integer, Set<String>> excludedWritersByPartition;
  private final double[] loads;
  private final double splitRate;
  private final Duration checkpointInterval;
  private final int totalCoreCount;
  private final double loadPerCore;

  /**
   * {@code rates} holds the records a second to read from each partition. {@code
   * excludedWritersByPartition} must leave each partition a writer.
   */
  PartitionAssigner(
      SourceTopics.Topic topic,
      Map<String, Integer> coreCountsByWriter,
      Map<Integer, Set<String>> excludedWritersByPartition,
      double[] rates,
      double splitRate,
      Duration checkpointInterval) {
    this.topic = topic;
    this.excludedWritersByPartition = excludedWritersByPartition;
    this.splitRate = splitRate;
    this.checkpointInterval = checkpointInterval;
    coreCounts = new TreeMap<>(coreCountsByWriter);
    loads = Arrays.stream(rates).map(rate -> rate + BASE_LOAD).toArray();
    totalCoreCount = coreCounts.values().stream().mapToInt(count -> count).sum();
    loadPerCore = Arrays.stream(loads).sum() / totalCoreCount;
  }

  /** Returns whether {@code assignment} gives every partition of the topic to eligible writers. */
  boolean isComplete(Assignment assignment) {
    List<List<String>> owners = assignment.listWriterIds();
    return assignment.topicId().equals(topic.topicId())
        && assignment.partitionCount() == loads.length
        && IntStream.range(0, loads.length)
            .allMatch(
                partition ->
                    owners.get(partition).stream()
                        .allMatch(writerId -> isEligible(writerId, partition)));
  }

  private boolean isEligible(String writerId, int partition) {
    return coreCounts.containsKey(writerId)
        && !excludedWritersByPartition.getOrDefault(partition, Set.of()).contains(writerId);
  }

  /** Returns {@code previous} itself if it is complete and no clearly better assignment exists. */
  Assignment computeAssignment(@Nullable Assignment previous) {
    List<List<String>> previousOwners = previous == null ? List.of() : previous.listWriterIds();
    int[] pieceCounts = IntStream.range(0, loads.length).map(this::getMinPieceCount).toArray();
    List<List<String>> best = placePieces(pieceCounts, previousOwners);
    for (int attempt = 0;
        attempt < 4 * coreCounts.size() && computeImbalance(best) > TARGET_IMBALANCE;
        attempt++) {
      List<List<String>> fromScratch = placePieces(pieceCounts, List.of());
      if (computeImbalance(fromScratch) < computeImbalance(best) - MIN_IMPROVEMENT / 2) {
        best = fromScratch;
      }
      int largest =
          IntStream.range(0, loads.length)
              .boxed()
              .filter(
                  partition ->
                      loads[partition] >= splitRate && pieceCounts[partition] < totalCoreCount)
              .max(
                  Comparator.comparingDouble(
                      partition -> loads[partition] / pieceCounts[partition]))
              .orElse(-1);
      if (largest < 0 || computeImbalance(best) <= TARGET_IMBALANCE) {
        break;
      }
      pieceCounts[largest]++;
      List<List<String>> candidate = placePieces(pieceCounts, previousOwners);
      if (computeImbalance(candidate) < computeImbalance(best) - MIN_IMPROVEMENT / 2) {
        best = candidate;
      }
    }
    if (previous != null
        && isComplete(previous)
        && hasSuitableStripes(previous)
        && computeImbalance(previousOwners) < computeImbalance(best) + MIN_IMPROVEMENT) {
      return previous;
    }
    return createAssignment(best, previous);
  }

  /** Returns the highest ratio of a writer's load to its fair share. */
  double computeImbalance(List<List<String>> owners) {
    Map<String, Double> loadsByWriter = new HashMap<>();
    for (int partition = 0; partition < loads.length; partition++) {
      List<String> writerIds = owners.get(partition);
      for (String writerId : writerIds) {
        loadsByWriter.merge(writerId, loads[partition] / writerIds.size(), Double::sum);
      }
    }
    return loadsByWriter.entrySet().stream()
        .mapToDouble(entry -> entry.getValue() / getFairShare(entry.getKey()))
        .max()
        .orElse(1);
  }

  private double getFairShare(String writerId) {
    return loadPerCore * coreCounts.getOrDefault(writerId, 0);
  }

  /** A piece must fit one thread, and one writer's fair share. */
  private int getMinPieceCount(int partition) {
    double maxFairShare = loadPerCore * Collections.max(coreCounts.values());
    double maxPieceLoad =
        Math.min(Math.max(MAX_THREAD_RATE, loadPerCore), maxFairShare) * TARGET_IMBALANCE;
    return loads[partition] < splitRate ? 1 : (int) Math.ceil(loads[partition] / maxPieceLoad);
  }

  private boolean hasSuitableStripes(Assignment assignment) {
    for (int partition = 0; partition < loads.length; partition++) {
      Assignment.Stripes stripes = assignment.stripesByPartition().get(partition);
      int pieceCount = stripes == null ? 1 : stripes.writerIds().size();
      if (3 * pieceCount < 2 * getMinPieceCount(partition)
          || (stripes != null
              && (loads[partition] < splitRate / 2 || !hasSuitableLength(partition, stripes)))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasSuitableLength(int partition, Assignment.Stripes stripes) {
    return Math.abs(Math.log((double) stripes.length() / getStripeLength(partition)))
        < Math.log(MAX_STRIPE_LENGTH_DRIFT);
  }

  /** A stripe fills in a little under one checkpoint interval, so it becomes one file. */
  private long getStripeLength(int partition) {
    return Math.clamp(
        (long) (0.8 * loads[partition] * checkpointInterval.toMillis() / 1000),
        1,
        MAX_STRIPE_LENGTH);
  }

  /**
   * Keeps pieces with their previous writers while those have room, then fills the least loaded.
   */
  private List<List<String>> placePieces(int[] pieceCounts, List<List<String>> previousOwners) {
    List<Integer> order =
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(
                Comparator.comparingDouble(partition -> -loads[partition] / pieceCounts[partition]))
            .toList();
    List<List<String>> owners =
        Stream.<List<String>>generate(ArrayList::new).limit(loads.length).toList();
    Map<String, Double> loadsByWriter = new HashMap<>();
    for (int partition : order) {
      double pieceLoad = loads[partition] / pieceCounts[partition];
      for (String writerId :
          partition < previousOwners.size() ? previousOwners.get(partition) : List.<String>of()) {
        if (owners.get(partition).size() < pieceCounts[partition]
            && isEligible(writerId, partition)
            && loadsByWriter.getOrDefault(writerId, 0.0) + pieceLoad
                <= getFairShare(writerId) * TARGET_IMBALANCE) {
          owners.get(partition).add(writerId);
          loadsByWriter.merge(writerId, pieceLoad, Double::sum);
        }
      }
    }
    for (int partition : order) {
      double pieceLoad = loads[partition] / pieceCounts[partition];
      while (owners.get(partition).size() < pieceCounts[partition]) {
        String writerId =
            Collections.min(
                Sets.filter(coreCounts.keySet(), candidate -> isEligible(candidate, partition)),
                Comparator.comparingDouble(
                    candidate ->
                        (loadsByWriter.getOrDefault(candidate, 0.0) + pieceLoad)
                            / getFairShare(candidate)));
        owners.get(partition).add(writerId);
        loadsByWriter.merge(writerId, pieceLoad, Double::sum);
      }
    }
    return owners;
  }

  private Assignment createAssignment(List<List<String>> owners, @Nullable Assignment previous) {
    Map<String, List<Integer>> partitionsByWriter = new TreeMap<>();
    Map<Integer, Assignment.Stripes> stripesByPartition = new TreeMap<>();
    for (int partition = 0; partition < loads.length; partition++) {
      List<String> writerIds = owners.get(partition).stream().sorted().toList();
      Assignment.Stripes stripes =
          previous == null ? null : previous.stripesByPartition().get(partition);
      if (writerIds.size() == 1) {
        partitionsByWriter
            .computeIfAbsent(writerIds.getFirst(), _ -> new ArrayList<>())
            .add(partition);
      } else if (stripes != null
          && stripes.writerIds().equals(writerIds)
          && hasSuitableLength(partition, stripes)) {
        stripesByPartition.put(partition, stripes);
      } else {
        stripesByPartition.put(
            partition, new Assignment.Stripes(writerIds, getStripeLength(partition)));
      }
    }
    return new Assignment(
        topic.name(), topic.topicId(), loads.length, partitionsByWriter, stripesByPartition);
  }
}
