package io.loglake.scan.funnel;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Runs of several segments, each with its unit and the steps that its rows may satisfy. */
final class RunList {
  private static final int UNROLLED_RUN_COUNT = 8;

  int count;
  int[] runs = new int[0];
  int[] units = new int[0];

  /** See {@link StepMasks#packSteps}. */
  byte[] steps = new byte[0];

  /**
   * From {@link RunBounds}: how many levels from 0 a run certainly reaches, and its upper bound.
   */
  byte[] certainLevelCounts = new byte[0];

  byte[] maxLevels = new byte[0];

  /** 1 for a run with equal times; otherwise 0. */
  byte[] tieFlags = new byte[0];

  private final FunnelContext context;
  private final IntArrayList segmentEnds = new IntArrayList();

  RunList(FunnelContext context) {
    this.context = context;
  }

  void clear() {
    count = 0;
    segmentEnds.clear();
  }

  /** Leaves spare elements for loops that write before they test. */
  void reserveRuns(int additionalCount) {
    long capacity = (long) count + additionalCount + Long.SIZE;
    if (capacity > runs.length) {
      runs = context.memory.grow(runs, capacity);
      units = context.memory.grow(units, capacity);
      steps = context.memory.grow(steps, capacity);
      certainLevelCounts = context.memory.grow(certainLevelCounts, capacity);
      maxLevels = context.memory.grow(maxLevels, capacity);
      tieFlags = context.memory.grow(tieFlags, capacity);
    }
  }

  /** Appends the selected runs of the current part of {@code segment}, without their units. */
  void addSelectedRuns(FunnelSegment segment, RunBounds bounds) {
    for (int word = segment.firstRun >>> 6; word << 6 < segment.endRun; word++) {
      long selected = segment.selectPartRuns(segment.selectedRuns, word);
      if (selected != 0) {
        reserveRuns(Long.SIZE);
        bounds.writeBounds(word, selected, this);
        addWordRuns(word, selected);
      }
    }
  }

  private void addWordRuns(int word, long selected) {
    int[] target = runs;
    int index = count;
    count += Long.bitCount(selected);
    do {
      // Writing a fixed number of runs makes the end of the loop easier to predict.
      for (int offset = 0; offset < UNROLLED_RUN_COUNT; offset++, selected &= selected - 1) {
        target[index + offset] = word << 6 | Long.numberOfTrailingZeros(selected);
      }
      index += UNROLLED_RUN_COUNT;
    } while (selected != 0);
  }

  /** Copies the run and its steps. */
  void copyRun(RunList source, int index, int target) {
    runs[target] = source.runs[index];
    steps[target] = source.steps[index];
  }

  /** Moves all but the units of {@code length} runs. */
  void moveRuns(int from, int target, int length) {
    if (from != target && length > 0) {
      System.arraycopy(runs, from, runs, target, length);
      System.arraycopy(steps, from, steps, target, length);
      System.arraycopy(certainLevelCounts, from, certainLevelCounts, target, length);
      System.arraycopy(tieFlags, from, tieFlags, target, length);
      System.arraycopy(maxLevels, from, maxLevels, target, length);
    }
  }

  /** Assigns the runs that were added since the last call to the next segment. */
  void finishSegment() {
    segmentEnds.add(count);
  }

  int getStart(int segmentIndex) {
    return segmentIndex == 0 ? 0 : segmentEnds.getInt(segmentIndex - 1);
  }

  int getEnd(int segmentIndex) {
    return segmentEnds.getInt(segmentIndex);
  }
}
