package io.loglake.bench.querynode;

import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.EventChunk;
import io.loglake.bench.table.EventOrder;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.Session;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rows of one query node of the full-size peak, in the files that ingest and compaction leave.
 * Its ten shards are spread over all buckets, and it has one time stripe of the largest hot key.
 *
 * <p>Nine writers commit in turn, one checkpoint a second. Checkpoint 0 is the first live one.
 */
final class NodeTable {
  static final long HISTORY_MILLIS = 10_000_000;

  /** A level-0 merge takes this many checkpoints, which are 4 GiB at full size. */
  static final int LEVEL_1_CHECKPOINTS = 40;

  /** The checkpoints that are committed while a level-0 merge runs. */
  static final int MERGE_DELAY_CHECKPOINTS = 15;

  private static final int LEVEL_2_CHECKPOINTS = 32 * LEVEL_1_CHECKPOINTS;

  /** The first checkpoint whose rows are at level 1 at the start. */
  private static final int LEVEL_1_START = -LEVEL_2_CHECKPOINTS / 2;

  /** The time between the level-1 merges of two shards. */
  private static final int TURN_CHECKPOINTS = 3 * LEVEL_1_CHECKPOINTS;

  private static final int WRITER_COUNT = 9;
  private static final int SHARD_COUNT = 10;
  private static final double TABLE_SHARE = SHARD_COUNT / 2048.0;
  private static final double ORDINARY_KEY_SHARE = 0.88;
  private static final int STRIPE_COUNT = 128;

  /** Puts the stripe into 35% of the ranges, which is the mean over all stripes. */
  private static final long STRIPE_AGE_MILLIS = 1_440_000;

  private static final long MAX_LATENESS_MILLIS = 720_000;
  private static final long LIVE_START_MILLIS = 1_800_000_000_000L;

  private final EventGenerator generator;
  private final EventGenerator hotKeyGenerator;
  private final long hotKey;
  private final Shard stripe;
  private final List<Shard> shards = new ArrayList<>();

  /**
   * A file of the table. {@code name} identifies its rows among the tables of one scale. Event ids
   * serve as offsets, so that a merge keeps the row checksum.
   */
  record PlannedFile(String name, int level, Consumer<EventChunk> rows) {}

  record Merge(List<PlannedFile> inputs, List<PlannedFile> outputs) {}

  /** {@code scale} multiplies the rows and the users. */
  NodeTable(double scale) {
    double recordsPerSecond = scale * Dataset.FULL_SCALE_RECORDS_PER_SECOND;
    generator =
        new EventGenerator(
            1,
            recordsPerSecond * TABLE_SHARE * ORDINARY_KEY_SHARE,
            (long) Math.ceil(scale * TABLE_SHARE * EventGenerator.DEFAULT_USER_COUNT),
            false,
            0);
    hotKeyGenerator = EventGenerator.create(2, recordsPerSecond);
    hotKey =
        Collections.max(
                LongStream.range(0, 1000)
                    .mapToObj(hotKeyGenerator::openSession)
                    .collect(Collectors.groupingBy(Session::getUserId, Collectors.counting()))
                    .entrySet(),
                Map.Entry.comparingByValue())
            .getKey();
    int hotBucket = Buckets.computeBucket(hotKey);
    stripe =
        new Shard(
            new BucketRange(hotBucket, hotBucket + 1),
            Math.floorMod(
                (LIVE_START_MILLIS - STRIPE_AGE_MILLIS) / Shard.STRIPE_MILLIS, STRIPE_COUNT),
            STRIPE_COUNT);
    int lowerCount = Math.round((float) SHARD_COUNT * hotBucket / Buckets.BUCKET_COUNT);
    addShards(0, hotBucket, lowerCount);
    shards.add(stripe);
    addShards(hotBucket + 1, Buckets.BUCKET_COUNT, SHARD_COUNT - lowerCount);
  }

  private void addShards(int startBucket, int endBucket, int count) {
    int width = endBucket - startBucket;
    for (int index = 0; index < count; index++) {
      shards.add(
          Shard.of(
              new BucketRange(
                  startBucket + width * index / count, startBucket + width * (index + 1) / count)));
    }
  }

  /** Returns the shards in the order of their buckets. */
  List<Shard> getShards() {
    return shards;
  }

  /** Returns a description from which queries draw their literals and ranges. */
  Dataset createDataset(String tableName) {
    return new Dataset(tableName, generator, HISTORY_MILLIS, LIVE_START_MILLIS, 1, true);
  }

  /** Returns the time at which {@code checkpoint} is committed. */
  static long getCommitMillis(int checkpoint) {
    return LIVE_START_MILLIS + (checkpoint + 1) * 1000L;
  }

  /** Returns all files that exist at any time up to {@code checkpointCount} live checkpoints. */
  List<PlannedFile> planFiles(int checkpointCount) {
    List<PlannedFile> files = planHistory();
    for (int checkpoint = 0; checkpoint < checkpointCount; checkpoint++) {
      files.add(planCheckpoint(checkpoint));
      planMerges(checkpoint).forEach(merge -> files.addAll(merge.outputs));
    }
    return files;
  }

  /**
   * Returns the merges that commit after {@code checkpoint}. The shards take turns to merge their
   * level-1 files, each once.
   */
  List<Merge> planMerges(int checkpoint) {
    int end = checkpoint + 1 - MERGE_DELAY_CHECKPOINTS;
    if (end <= 0 || end % LEVEL_1_CHECKPOINTS != 0) {
      return List.of();
    }
    int start = end - LEVEL_1_CHECKPOINTS;
    List<Merge> merges = new ArrayList<>();
    merges.add(
        new Merge(
            IntStream.range(start, end).mapToObj(this::planCheckpoint).toList(),
            planLevel1Files(start)));
    int turn = end / TURN_CHECKPOINTS;
    if (end % TURN_CHECKPOINTS == LEVEL_1_CHECKPOINTS && turn < SHARD_COUNT) {
      BucketRange buckets = listOrdinaryBuckets().get(turn);
      merges.add(
          new Merge(
              IntStream.iterate(
                      LEVEL_1_START, first -> first < end, first -> first + LEVEL_1_CHECKPOINTS)
                  .mapToObj(first -> planLevel1File(first, buckets))
                  .toList(),
              List.of(planFile(2, LEVEL_1_START, end, buckets, false))));
    }
    return merges;
  }

  private List<BucketRange> listOrdinaryBuckets() {
    return shards.stream().filter(shard -> !shard.equals(stripe)).map(Shard::buckets).toList();
  }

  /** Returns the files before checkpoint 0, which comes halfway between two level-1 merges. */
  List<PlannedFile> planHistory() {
    List<PlannedFile> files = new ArrayList<>();
    for (int start = LEVEL_1_START; start < 0; start += LEVEL_1_CHECKPOINTS) {
      files.addAll(planLevel1Files(start));
    }
    int firstCheckpoint = (int) (-HISTORY_MILLIS / 1000);
    for (int end = LEVEL_1_START; end > firstCheckpoint; end -= LEVEL_2_CHECKPOINTS) {
      int start = Math.max(firstCheckpoint, end - LEVEL_2_CHECKPOINTS);
      files.add(planFile(2, start, end, BucketRange.ALL, true));
      for (BucketRange buckets : listOrdinaryBuckets()) {
        files.add(planFile(2, start, end, buckets, false));
      }
    }
    for (long age = STRIPE_AGE_MILLIS;
        age < HISTORY_MILLIS;
        age += STRIPE_COUNT * Shard.STRIPE_MILLIS) {
      files.add(planStripeFile(LIVE_START_MILLIS - age, 0));
      files.add(planStripeFile(LIVE_START_MILLIS - age, 1));
    }
    return files;
  }

  /** Returns the outputs of the level-0 merge of the checkpoints from {@code start} on. */
  private List<PlannedFile> planLevel1Files(int start) {
    return Stream.concat(
            listOrdinaryBuckets().stream().map(buckets -> planLevel1File(start, buckets)),
            Stream.of(planFile(1, start, start + LEVEL_1_CHECKPOINTS, BucketRange.ALL, true)))
        .toList();
  }

  private PlannedFile planLevel1File(int start, BucketRange buckets) {
    PlannedFile file = planFile(1, start, start + LEVEL_1_CHECKPOINTS, buckets, false);
    return new PlannedFile(file.name + "_to_" + buckets.end(), file.level, file.rows);
  }

  PlannedFile planCheckpoint(int checkpoint) {
    return planFile(0, checkpoint, checkpoint + 1, BucketRange.ALL, false);
  }

  /** Above level 0, rows that are far older than the others have a file of their own. */
  private PlannedFile planFile(int level, int start, int end, BucketRange buckets, boolean isLate) {
    return new PlannedFile(
        "level%d_%d_%d%s".formatted(level, start, buckets.start(), isLate ? "_late" : ""),
        level,
        chunk ->
            generator.generateEvents(
                getCommitMillis(start - WRITER_COUNT),
                getCommitMillis(end - 1),
                session ->
                    buckets.contains(EventOrder.computeBucket(session))
                        && !stripe.buckets().contains(EventOrder.computeBucket(session)),
                event -> {
                  long checkpoint = findCheckpoint(event);
                  long latenessMillis = event.getArrivalMillis() - event.getEventTimeMillis();
                  if (checkpoint >= start
                      && checkpoint < end
                      && (level == 0 || isLate == (latenessMillis > MAX_LATENESS_MILLIS))) {
                    chunk.appendEvent(event, event.getEventId());
                  }
                }));
  }

  /** Returns the first checkpoint of the event's writer after its arrival. */
  private static long findCheckpoint(Session event) {
    long second = Math.floorDiv(event.getArrivalMillis() - LIVE_START_MILLIS, 1000);
    return second + Math.floorMod(event.getUserId() - second, WRITER_COUNT);
  }

  /** Returns one {@code half} of the stripe's rows of the 30 s from {@code stripeStartMillis}. */
  private PlannedFile planStripeFile(long stripeStartMillis, int half) {
    long startMillis = stripeStartMillis + half * Shard.STRIPE_MILLIS / 2;
    TimeRange times = new TimeRange(startMillis, startMillis + Shard.STRIPE_MILLIS / 2 - 1);
    return new PlannedFile(
        "stripe_" + startMillis,
        2,
        chunk ->
            hotKeyGenerator.generateEvents(
                startMillis,
                startMillis + MAX_LATENESS_MILLIS,
                session -> session.getUserId() == hotKey,
                event -> {
                  long timeMillis = event.getEventTimeMillis();
                  if (timeMillis >= times.minMillis() && timeMillis <= times.maxMillis()) {
                    chunk.appendEvent(event, event.getEventId());
                  }
                }));
  }
}
