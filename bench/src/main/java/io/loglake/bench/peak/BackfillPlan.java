package io.loglake.bench.peak;

import io.loglake.bench.query.Dataset;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.Batch;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Divides the records that arrive in one time window into files, as compaction would: each covers a
 * node of the binary tree of buckets, and a bucket that is too large for one file is divided by
 * time. Every machine computes the same plan.
 */
final class BackfillPlan {
  private static final long MAX_FILE_ROWS = 4_000_000;

  /** Rows that are generated and sorted together. */
  private static final long CHUNK_ROWS = 250_000;

  /** One bucket, like the late rows, is not sorted in chunks, so its files are smaller. */
  private static final long SINGLE_BUCKET_FILE_ROWS = 2_300_000;

  /** Later rows go to their own files, which keeps the time range of the others narrow. */
  private static final long MAX_LATENESS_MILLIS = 720_000;

  private static final double LATE_ROW_SHARE = 0.001;

  /** The records of {@code buckets} that arrive in {@code [startMillis, endMillis)}. */
  record PlannedFile(BucketRange buckets, long startMillis, long endMillis, boolean isLate) {}

  private final EventGenerator generator;
  private final long startMillis;
  private final long endMillis;
  private final long firstSessionIndex;
  private final char[] bucketsBySession;

  /** Element {@code b} is the number of sessions in the buckets below {@code b}. */
  private final int[] sessionOffsets = new int[Buckets.BUCKET_COUNT + 1];

  private final IntArrayList[] sessionsByBucket = new IntArrayList[Buckets.BUCKET_COUNT];
  private final double rowsPerSession;
  private final TreeSet<Integer> hotBuckets = new TreeSet<>();
  private final List<PlannedFile> files = new ArrayList<>();

  BackfillPlan(Dataset dataset, long startMillis, long endMillis) {
    this.generator = dataset.generator();
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    firstSessionIndex = generator.findSessionIndex(startMillis - Session.MAX_DURATION_MILLIS);
    bucketsBySession =
        new char[Math.toIntExact(generator.findSessionIndex(endMillis) - firstSessionIndex)];
    IntStream.range(0, bucketsBySession.length)
        .parallel()
        .forEach(
            number -> {
              long userId = openSession(number).getUserId();
              bucketsBySession[number] =
                  (char)
                      (userId == Session.NULL
                          ? Buckets.NULL_KEY_BUCKET
                          : Buckets.computeBucket(userId));
            });
    for (char bucket : bucketsBySession) {
      sessionOffsets[bucket + 1]++;
    }
    Arrays.parallelPrefix(sessionOffsets, Integer::sum);
    rowsPerSession =
        (double) dataset.estimateRowCount(endMillis - startMillis)
            / Math.max(1, bucketsBySession.length);
    planSlices(
        BucketRange.ALL,
        (long) Math.ceil(LATE_ROW_SHARE * estimateRowCount(0, Buckets.BUCKET_COUNT)),
        true);
    for (int bucket = 0; bucket < Buckets.BUCKET_COUNT; bucket++) {
      long rowCount = estimateRowCount(bucket, bucket + 1);
      if (rowCount >= MAX_FILE_ROWS / 2) {
        hotBuckets.add(bucket);
        planSlices(new BucketRange(bucket, bucket + 1), rowCount, false);
      }
    }
    planFiles(BucketRange.ALL);
  }

  List<PlannedFile> getFiles() {
    return files;
  }

  private void planFiles(BucketRange buckets) {
    long hotRowCount =
        hotBuckets.subSet(buckets.start(), buckets.end()).stream()
            .mapToLong(bucket -> estimateRowCount(bucket, bucket + 1))
            .sum();
    // A node has at least two buckets, since two buckets that are not hot fit in one file.
    if (estimateRowCount(buckets.start(), buckets.end()) - hotRowCount <= MAX_FILE_ROWS) {
      files.add(new PlannedFile(buckets, startMillis, endMillis, false));
    } else {
      int middle = (buckets.start() + buckets.end()) / 2;
      planFiles(new BucketRange(buckets.start(), middle));
      planFiles(new BucketRange(middle, buckets.end()));
    }
  }

  private void planSlices(BucketRange buckets, long rowCount, boolean isLate) {
    long sliceCount = Math.max(1, Math.round((double) rowCount / SINGLE_BUCKET_FILE_ROWS));
    long durationMillis = endMillis - startMillis;
    for (long slice = 0; slice < sliceCount; slice++) {
      files.add(
          new PlannedFile(
              buckets,
              startMillis + durationMillis * slice / sliceCount,
              startMillis + durationMillis * (slice + 1) / sliceCount,
              isLate));
    }
  }

  private long estimateRowCount(int startBucket, int endBucket) {
    return (long)
        Math.ceil((sessionOffsets[endBucket] - sessionOffsets[startBucket]) * rowsPerSession);
  }

  /** Lists the sessions of the files that this machine will write. */
  void indexSessions(List<PlannedFile> ownFiles) {
    ownFiles.stream()
        .filter(file -> !file.isLate())
        .forEach(
            file ->
                IntStream.range(file.buckets().start(), file.buckets().end())
                    .forEach(
                        bucket ->
                            sessionsByBucket[bucket] =
                                new IntArrayList(
                                    sessionOffsets[bucket + 1] - sessionOffsets[bucket])));
    for (int number = 0; number < bucketsBySession.length; number++) {
      IntArrayList sessions = sessionsByBucket[bucketsBySession[number]];
      if (sessions != null) {
        sessions.add(number);
      }
    }
  }

  /**
   * Passes the rows of an indexed file to {@code consumer} in chunks of ascending bucket ranges.
   * Thread-safe.
   */
  void generateRows(
      PlannedFile file, int sourcePartition, long firstOffset, Consumer<List<Batch>> consumer) {
    if (file.isLate()) {
      generateLateRows(file, sourcePartition, firstOffset, consumer);
      return;
    }
    long firstNumber =
        generator.findSessionIndex(file.startMillis() - Session.MAX_DURATION_MILLIS)
            - firstSessionIndex;
    long endNumber = generator.findSessionIndex(file.endMillis()) - firstSessionIndex;
    Chunk chunk = new Chunk();
    long offset = firstOffset;
    for (int bucket = file.buckets().start(); bucket < file.buckets().end(); bucket++) {
      if (file.buckets().getBucketCount() > 1 && hotBuckets.contains(bucket)) {
        continue;
      }
      IntArrayList sessions = sessionsByBucket[bucket];
      for (int index = 0; index < sessions.size() && sessions.getInt(index) < endNumber; index++) {
        if (sessions.getInt(index) < firstNumber) {
          continue;
        }
        Session event = openSession(sessions.getInt(index));
        while (event.advance() && event.getArrivalMillis() < file.endMillis()) {
          if (event.getArrivalMillis() >= file.startMillis() && !isLate(event)) {
            chunk.appendEvent(event, sourcePartition, offset++);
          }
        }
      }
      if (chunk.rowCount >= CHUNK_ROWS) {
        consumer.accept(chunk.buildBatches());
        chunk = new Chunk();
      }
    }
    if (chunk.rowCount > 0) {
      consumer.accept(chunk.buildBatches());
    }
  }

  private void generateLateRows(
      PlannedFile file, int sourcePartition, long firstOffset, Consumer<List<Batch>> consumer) {
    Chunk chunk = new Chunk();
    generator.generateEvents(
        file.startMillis(),
        file.endMillis(),
        _ -> true,
        event -> {
          if (isLate(event)) {
            chunk.appendEvent(event, sourcePartition, firstOffset + chunk.rowCount);
          }
        });
    if (chunk.rowCount > 0) {
      consumer.accept(chunk.buildBatches());
    }
  }

  private static boolean isLate(Session event) {
    return event.getArrivalMillis() - event.getEventTimeMillis() > MAX_LATENESS_MILLIS;
  }

  private Session openSession(int number) {
    return generator.openSession(firstSessionIndex + number);
  }

  private static final class Chunk {
    private static final int BATCH_ROWS = 32_768;

    final List<EventBatchBuilder> builders = new ArrayList<>();
    int rowCount;

    List<Batch> buildBatches() {
      return builders.stream().map(EventBatchBuilder::build).toList();
    }

    void appendEvent(Session event, int sourcePartition, long offset) {
      if (rowCount++ % BATCH_ROWS == 0) {
        builders.add(new EventBatchBuilder(BATCH_ROWS));
      }
      builders.getLast().appendEvent(event, sourcePartition, offset);
    }
  }
}
