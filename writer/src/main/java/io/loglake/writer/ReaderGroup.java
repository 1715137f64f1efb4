package io.loglake.writer;

import io.loglake.core.table.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tasks that share one pipeline, and the threads that read them. The group has one thread until it
 * lags, so idle tables cost little. Used by one supervising thread.
 */
final class ReaderGroup implements AutoCloseable {
  private static final long MIN_REBALANCE_LAG_RECORDS = 20_000;
  private static final long REBALANCE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long SHRINK_NANOS = Duration.ofSeconds(60).toNanos();

  /**
   * The group shrinks to one thread if it reads fewer records than this in {@link #SHRINK_NANOS}.
   */
  private static final long MAX_SHRINK_RECORDS = 1_000_000;

  private final CheckpointPipeline pipeline;
  private final Supplier<SourceReader> readerFactory;
  private final int maxReaderCount;
  private final Map<PartitionShare, PartitionTask> tasks = new HashMap<>();
  private final List<SourceReader> readers = new ArrayList<>();
  private final List<PartitionTask> revokedTasks = new ArrayList<>();
  private long nextRebalanceNanos = System.nanoTime();
  private long nextShrinkNanos = System.nanoTime() + SHRINK_NANOS;

  ReaderGroup(WriterContext context, TableDefinition table, String topicId, Duration linger) {
    CheckpointPipeline sharedPipeline = new CheckpointPipeline(context, table, linger);
    pipeline = sharedPipeline;
    readerFactory = () -> new SourceReader(context, table, topicId, sharedPipeline);
    maxReaderCount = context.node().coreCount();
  }

  Collection<PartitionTask> getTasks() {
    return tasks.values();
  }

  /** Returns the cause of each partition's current failure. */
  Map<Integer, String> listFailures() {
    Map<Integer, String> causes = new HashMap<>();
    for (PartitionTask task : tasks.values()) {
      Optional.ofNullable(task.failure)
          .or(pipeline::findFailure)
          .ifPresent(cause -> causes.put(task.share.partition(), cause));
    }
    return causes;
  }

  /** Starts and ends tasks. The tasks that stay are not interrupted. */
  void assignShares(Set<PartitionShare> shares) {
    if (shares.equals(tasks.keySet())) {
      return;
    }
    tasks.values().stream().filter(task -> !shares.contains(task.share)).forEach(revokedTasks::add);
    tasks.keySet().retainAll(shares);
    shares.forEach(share -> tasks.computeIfAbsent(share, PartitionTask::new));
    distributeTasks(Math.max(1, readers.size()));
  }

  void runMaintenance(double slowdownFactor) {
    // Committing revoked rows at once spares the next owner from converting them.
    if (!revokedTasks.isEmpty()
        && revokedTasks.stream().allMatch(task -> task.holder.get() == null)) {
      revokedTasks.clear();
      pipeline.sealCheckpoint();
    }
    pipeline.sealCheckpointIfDue();
    readers.forEach(reader -> reader.setSlowdownFactor(slowdownFactor));
    long nowNanos = System.nanoTime();
    if (nowNanos - nextRebalanceNanos >= 0 && isUnbalanced()) {
      nextRebalanceNanos = nowNanos + REBALANCE_NANOS;
      nextShrinkNanos = nowNanos + SHRINK_NANOS;
      distributeTasks(maxReaderCount);
    } else if (nowNanos - nextShrinkNanos >= 0) {
      nextShrinkNanos = nowNanos + SHRINK_NANOS;
      if (tasks.values().stream().mapToLong(task -> task.recentRecordCount.getAndSet(0)).sum()
          < MAX_SHRINK_RECORDS) {
        distributeTasks(1);
      }
    }
  }

  /**
   * Stops reading and commits what was read. Returns true once that is done; call it repeatedly.
   */
  boolean tryFinish() {
    readers.forEach(SourceReader::requestStop);
    if (readers.stream().anyMatch(SourceReader::isRunning)) {
      return false;
    }
    pipeline.sealCheckpoint();
    return !pipeline.hasPendingCheckpoints();
  }

  /** Drops what is not committed. */
  @Override
  public void close() {
    tasks.values().forEach(PartitionTask::invalidateSession);
    readers.forEach(SourceReader::interrupt);
    pipeline.close();
  }

  /** Returns whether a reader with several tasks lags while another could take some. */
  private boolean isUnbalanced() {
    long maxLag =
        readers.stream()
            .filter(reader -> reader.getAssignedTasks().size() > 1)
            .mapToLong(ReaderGroup::getLag)
            .max()
            .orElse(0);
    return maxLag > MIN_REBALANCE_LAG_RECORDS
        && (readers.size() < maxReaderCount
            || readers.stream().anyMatch(reader -> getLag(reader) < maxLag / 8));
  }

  private static long getLag(SourceReader reader) {
    return reader.getAssignedTasks().stream().mapToLong(task -> task.lagRecords).sum();
  }

  /** Gives each task, heaviest first, to the reader with the least work. */
  private void distributeTasks(int requestedReaderCount) {
    int readerCount = Math.min(requestedReaderCount, tasks.size());
    while (readers.size() > readerCount) {
      readers.removeLast().requestStop();
    }
    List<SourceReader> newReaders =
        Stream.generate(readerFactory).limit(readerCount - readers.size()).toList();
    readers.addAll(newReaders);
    // With a backlog, the first responses have room for only a few partitions.
    long meanKnownLag =
        (long)
            tasks.values().stream()
                .filter(task -> task.isLagKnown)
                .mapToLong(task -> task.lagRecords)
                .average()
                .orElse(0);
    Map<PartitionTask, Long> weights = new HashMap<>();
    tasks
        .values()
        .forEach(
            task ->
                weights.put(
                    task,
                    1
                        + (task.isLagKnown ? task.lagRecords : meanKnownLag)
                        + Math.min(task.recentRecordCount.get(), MAX_SHRINK_RECORDS) / 16));
    long[] loads = new long[readerCount];
    List<Set<PartitionTask>> tasksByReader =
        Stream.<Set<PartitionTask>>generate(HashSet::new).limit(readerCount).toList();
    weights.entrySet().stream()
        .sorted(Map.Entry.<PartitionTask, Long>comparingByValue().reversed())
        .forEach(
            entry -> {
              int index =
                  IntStream.range(0, readerCount)
                      .boxed()
                      .min(Comparator.comparingLong(candidate -> loads[candidate]))
                      .orElseThrow();
              loads[index] += entry.getValue();
              tasksByReader.get(index).add(entry.getKey());
            });
    for (int index = 0; index < readerCount; index++) {
      readers.get(index).assignTasks(tasksByReader.get(index));
    }
    newReaders.forEach(SourceReader::start);
  }
}
