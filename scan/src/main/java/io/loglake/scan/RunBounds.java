package io.loglake.scan;

import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Bounds of the rank that each run of a segment reaches on its own, with chains in row order. They
 * are computed on bitmaps, 64 runs at a time, without reading a row.
 */
final class RunBounds {
  final FunnelSegment segment;

  /** The runs that may make an entity exist. */
  final long[] selectedRuns;

  /** Per level from 0, the runs that certainly reach it. */
  final long[][] certainRuns;

  /** Per level from 1, the runs that may reach it. */
  final long[][] possibleRuns;

  RunBounds(FunnelSegment segment, RunTimeFilter times, @Nullable SpanIndex index) {
    this.segment = segment;
    Selection[] steps = segment.steps();
    long[] allRuns = segment.filter().getAllRuns();
    long[] wholeRuns = new long[allRuns.length];
    long[] earlyRuns = new long[allRuns.length];
    for (int word = 0; word < allRuns.length; word++) {
      wholeRuns[word] = allRuns[word] & ~times.lateRuns[word] & ~times.earlyRuns[word];
      earlyRuns[word] = allRuns[word] & ~times.lateRuns[word] & times.earlyRuns[word];
    }
    int indexedCount = index == null ? 0 : index.getStepCount();
    certainRuns = new long[Math.max(1, indexedCount) + 1][];
    possibleRuns = new long[steps.length][];
    long[] certain = new long[allRuns.length];
    if (index == null) {
      removeUncertainRuns(wholeRuns);
      addCertainRuns(steps[0], wholeRuns, certain);
      certainRuns[1] = certain.clone();
    } else {
      long[] bodyRuns = index.findBodiesAfter(earlyRuns, times.startRank);
      for (int step = indexedCount - 1; step >= 0; step--) {
        possibleRuns[step] = new long[allRuns.length];
        index.matchRuns(step, wholeRuns, bodyRuns, certain, possibleRuns[step]);
        certainRuns[step + 1] = certain.clone();
      }
    }
    for (int step = indexedCount; step < steps.length; step++) {
      possibleRuns[step] = steps[step].getAnyRuns().clone();
      Bitmaps.intersect(possibleRuns[step], possibleRuns[Math.max(0, step - 1)]);
    }
    certainRuns[0] = certain;
    selectedRuns = new long[allRuns.length];
    Selection existence = segment.existence();
    for (Selection rows : existence == null ? steps : new Selection[] {existence}) {
      addCertainRuns(rows, wholeRuns, certain);
      long[] anyRuns = rows.getAnyRuns();
      for (int word = 0; word < anyRuns.length; word++) {
        selectedRuns[word] |= anyRuns[word];
      }
    }
  }

  private void removeUncertainRuns(long[] wholeRuns) {
    for (Selection rows : segment.steps()) {
      long[] uncertainRuns = rows.getUncertainRuns();
      for (int word = 0; word < wholeRuns.length; word++) {
        wholeRuns[word] &= ~uncertainRuns[word];
      }
    }
  }

  /** Adds to {@code target} those of {@code wholeRuns} that certainly have one of {@code rows}. */
  private static void addCertainRuns(Selection rows, long[] wholeRuns, long[] target) {
    long[] anyRuns = rows.getAnyRuns();
    long[] uncertainRuns = rows.getUncertainRuns();
    for (int word = 0; word < target.length; word++) {
      target[word] |= anyRuns[word] & ~uncertainRuns[word] & wholeRuns[word];
    }
  }
}
