package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.scan.filter.Bitmaps;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Computes the funnels of one shard in stages. Each stage works only on the entities whose level
 * the cheaper ones before it have left below its upper bound. Reused between shards and queries.
 */
final class FunnelScan {
  final FunnelState state = new FunnelState();
  final FunnelRecords records = new FunnelRecords();
  final FunnelGroups groups = new FunnelGroups(state, records);
  final FunnelChunks chunks = new FunnelChunks();
  private final FunnelRunScan runScan = new FunnelRunScan(state, records, chunks);
  private final FunnelSolver solver = new FunnelSolver(state, records, chunks);
  private FunnelEventSort events = new FunnelEventSort();

  /** {@code partRunCount} is the least mean number of selected runs in a part. */
  record ShardSegments(
      BucketRange buckets, KeyOrdinals ordinals, List<RunBounds> bounds, int partRunCount) {}

  /**
   * Passes the states of the entities of {@code segments} to {@code consumer}, in parts whose
   * arrays fit the CPU's cache. Calls {@code progressListener} as memory use grows.
   */
  void computeShard(
      FunnelQuery query,
      Grouping grouping,
      ShardSegments segments,
      Consumer<FunnelState> consumer,
      Runnable progressListener) {
    long runCount =
        segments.bounds.stream().mapToLong(bounds -> Bitmaps.countBits(bounds.selectedRuns)).sum();
    int partCount = Math.clamp(runCount / segments.partRunCount, 1, BucketParts.COUNT);
    for (int part = 0; part < partCount; part++) {
      for (RunBounds bounds : segments.bounds) {
        SegmentReader reader = bounds.segment.reader();
        records.addRuns(
            bounds,
            segments.ordinals.getRunOrdinals(reader),
            BucketParts.findFirstRun(
                reader, segments.buckets, BucketParts.COUNT * part / partCount),
            BucketParts.findFirstRun(
                reader, segments.buckets, BucketParts.COUNT * (part + 1) / partCount));
        if (!grouping.isEmpty()) {
          grouping.bind(segments.ordinals, reader, bounds.segment.filter());
          groups.addSegment(grouping);
        }
      }
      computeLevels(query, grouping, segments.ordinals, progressListener);
      consumer.accept(state);
      state.clear();
      records.clear();
      groups.clear();
    }
  }

  private void computeLevels(
      FunnelQuery query, Grouping grouping, KeyOrdinals ordinals, Runnable progressListener) {
    if (grouping.isEmpty()) {
      state.ensureEntities(ordinals.getLimit());
    } else {
      groups.assignEntities();
    }
    progressListener.run();
    runScan.addRecords(query);
    MixedRunScan mixedRuns =
        groups.mixedRuns.isEmpty() ? null : new MixedRunScan(this, query, grouping, ordinals);
    if (mixedRuns != null) {
      mixedRuns.addBounds(progressListener);
    }
    BitSet unfinished = new BitSet();
    solver.resolveLevels(query, unfinished, progressListener);
    if (mixedRuns != null) {
      mixedRuns.entities.stream()
          .filter(entity -> FunnelState.isUndecided(state.states[entity]) != 0)
          .forEach(unfinished::set);
    }
    if (!unfinished.isEmpty()) {
      collectRecordRows(query, unfinished, progressListener);
      if (mixedRuns != null) {
        mixedRuns.collectRows(unfinished, events, progressListener);
      }
      events.raiseLevels(query, state);
      events = new FunnelEventSort();
    }
  }

  private void collectRecordRows(FunnelQuery query, BitSet entities, Runnable progressListener) {
    for (int record = 0, segment = 0; record < records.count; record++) {
      if (entities.get(records.entities[record])) {
        while (record >= records.segmentEnds.getInt(segment)) {
          segment++;
        }
        chunks.clear(query.stepCount());
        chunks.addRuns(
            records.segments.get(segment),
            records.runs,
            records.entities,
            record,
            record + 1,
            query);
        for (int chunk = 0; chunk < chunks.count; chunk++) {
          for (long rows = chunks.rows[chunk]; rows != 0; rows &= rows - 1) {
            int bit = Long.numberOfTrailingZeros(rows);
            events.addRow(
                chunks.owners[chunk], chunks.getTime(chunk, bit), chunks.getSteps(chunk, bit));
          }
        }
        progressListener.run();
      }
    }
  }

  long getSizeBytes() {
    return state.getSizeBytes()
        + records.getSizeBytes()
        + groups.getSizeBytes()
        + chunks.getSizeBytes()
        + runScan.getSizeBytes()
        + solver.getSizeBytes()
        + events.getSizeBytes();
  }
}
