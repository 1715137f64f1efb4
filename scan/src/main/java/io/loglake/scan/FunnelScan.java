package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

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

  void addSegment(
      FunnelSegment segment,
      RunTimeFilter times,
      @Nullable SpanIndex index,
      Grouping grouping,
      KeyOrdinals ordinals) {
    records.addSegment(segment, times, index, ordinals.getRunOrdinals(segment.reader()));
    if (!grouping.isEmpty()) {
      grouping.bind(ordinals, segment.reader(), segment.filter());
      groups.addSegment(grouping);
    }
  }

  /** Leaves the result in {@link #state}. Calls {@code progressListener} as memory use grows. */
  void computeLevels(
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

  void clear() {
    state.clear();
    records.clear();
    groups.clear();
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
