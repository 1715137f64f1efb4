package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.group.Grouping;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns the runs whose rows belong to several units into {@link Pieces}. A unit of a hot key is
 * searched as its pieces arrive. Once it has the highest level that its key's steps allow, it is
 * saturated and takes no more pieces, and a key whose units are all saturated is not read.
 */
final class MixedRuns {
  /** From this count on, a unit's newest pieces are searched when one has its key's last step. */
  private static final int MIN_HOT_PIECE_COUNT = 24;

  /** From this count on, all its pieces are searched whenever they double instead. */
  private static final int MIN_SORTED_PIECE_COUNT = 1024;

  private static final int SKIPPED_GROUP_LIMIT = 1 << 16;

  private final FunnelContext context;
  private final FunnelUnits units;
  private final Chunks chunks;
  private final Pieces pieces;
  private final UnitSplitter splitter;
  private final ChainSearch search;
  private final RunList list;
  private final int[] batch = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final int[] outputGroups = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final int[] hiddenGroups = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final long[] runGroups = new long[FunnelSegment.MAX_BATCH_RUNS];
  private final int[] pieceSteps = new int[UnitSplitter.MAX_ROW_COUNT];
  private final BitSet saturatedUnits = new BitSet();

  /** The output groups of the saturated units of the key {@link #skippedOrdinal}. */
  private final long[] skippedGroups = new long[SKIPPED_GROUP_LIMIT / Long.SIZE + 1];

  private int skippedOrdinal;

  /** By key ordinal, the steps that its rows may satisfy. Filled for the first hot unit. */
  private @Nullable Int2IntOpenHashMap stepsByOrdinal;

  MixedRuns(
      FunnelContext context,
      FunnelUnits units,
      Chunks chunks,
      Pieces pieces,
      UnitSplitter splitter,
      ChainSearch search) {
    this.context = context;
    this.units = units;
    this.chunks = chunks;
    this.pieces = pieces;
    this.splitter = splitter;
    this.search = search;
    list = new RunList(context);
  }

  void clear() {
    list.clear();
    saturatedUnits.clear();
    skippedOrdinal = -1;
    stepsByOrdinal = null;
  }

  /** Takes the mixed runs out of {@code runs} from {@code first} on, and gives the others units. */
  void separateRuns(FunnelSegment segment, RunList runs, int first) {
    FunnelQuery query = context.getQuery();
    segment.bindGroupings();
    list.reserveRuns(runs.count - first);
    int keptCount = first;
    for (int from = first; from < runs.count; from += batch.length) {
      int count = Math.min(batch.length, runs.count - from);
      System.arraycopy(runs.runs, from, batch, 0, count);
      query.outputGrouping.findRunGroups(batch, count, outputGroups);
      if (query.hiddenGrouping.isEmpty()) {
        Arrays.fill(hiddenGroups, 0, count, 0);
      } else {
        query.hiddenGrouping.findRunGroups(batch, count, hiddenGroups);
      }
      keptCount = separateBatch(segment, runs, from, count, keptCount);
    }
    runs.count = keptCount;
  }

  /** Takes all of {@code runs} from {@code first} on. */
  void takeRuns(RunList runs, int first) {
    list.reserveRuns(runs.count - first);
    for (int index = first; index < runs.count; index++) {
      list.copyRun(runs, index, list.count++);
    }
    runs.count = first;
  }

  void finishSegment() {
    list.finishSegment();
  }

  /** Moves the runs of one unit to {@code firstTarget}, and returns the index after them. */
  private int separateBatch(
      FunnelSegment segment, RunList runs, int from, int count, int firstTarget) {
    int target = firstTarget;
    for (int start = 0; start < count; ) {
      int end = start;
      for (; end < count && (outputGroups[end] | hiddenGroups[end]) != Grouping.MIXED; end++) {
        runGroups[target - firstTarget + end - start] =
            FunnelUnits.packGroups(outputGroups[end], hiddenGroups[end]);
      }
      runs.moveRuns(from + start, target, end - start);
      target += end - start;
      if (end < count) {
        list.copyRun(runs, from + end, list.count++);
      }
      start = end + 1;
    }
    units.addUnits(segment.runOrdinals, runs.runs, firstTarget, target, runGroups, runs.units);
    return target;
  }

  /** Adds the pieces of the mixed runs of one segment. */
  void addPieces(int segmentIndex) {
    FunnelSegment segment = context.segments.get(segmentIndex);
    int end = list.getEnd(segmentIndex);
    for (int index = list.getStart(segmentIndex); index < end; ) {
      segment.bindGroupings();
      int ordinal = getOrdinal(segment, index);
      if (isKeySaturated(segment, ordinal)) {
        while (index < end && getOrdinal(segment, index) == ordinal) {
          index++;
        }
      } else {
        int runCount = Math.min(segment.batchRunCount, end - index);
        System.arraycopy(list.runs, index, batch, 0, runCount);
        addBatch(
            segmentIndex,
            runCount,
            getOrdinal(segment, index + runCount - 1) == ordinal
                ? findSkippedGroups(ordinal)
                : null);
        index += runCount;
      }
    }
  }

  private long @Nullable [] findSkippedGroups(int ordinal) {
    if (saturatedUnits.isEmpty()
        || context.getQuery().outputGrouping.isEmpty()
        || !context.getQuery().hiddenGrouping.isEmpty()) {
      return null;
    }
    if (ordinal != skippedOrdinal) {
      skippedOrdinal = ordinal;
      Arrays.fill(skippedGroups, 0);
      saturatedUnits.stream().forEach(this::skipGroup);
    }
    return skippedGroups;
  }

  private void skipGroup(int unit) {
    if (units.ordinals[unit] == skippedOrdinal && units.groups[unit] < SKIPPED_GROUP_LIMIT) {
      Bitmaps.setBit(skippedGroups, (int) units.groups[unit]);
    }
  }

  private void addBatch(int segmentIndex, int runCount, long @Nullable [] groupsToSkip) {
    FunnelSegment segment = context.segments.get(segmentIndex);
    int first = chunks.addRuns(segment, batch, runCount, true);
    chunks.readSteps(segment, first);
    chunks.bindTimes(segmentIndex, first);
    for (int chunk = first; chunk < chunks.count; chunk++) {
      chunks.rows[chunk] = chunks.matchSelectedRows(segment, chunk);
    }
    int pieceCount = pieces.count;
    for (int chunk = first; chunk < chunks.count; ) {
      chunk = splitter.splitChunks(segment, chunk, groupsToSkip);
      addSplitPieces();
    }
    if (pieces.count == pieceCount) {
      chunks.count = first;
    }
  }

  private void addSplitPieces() {
    pieces.reservePieces(splitter.count, units.count);
    chunks.findSteps(splitter.pieceChunks, splitter.pieceRows, splitter.count, pieceSteps);
    boolean hasSaturatedUnits = !saturatedUnits.isEmpty();
    for (int piece = 0; piece < splitter.count; piece++) {
      int unit = splitter.pieceUnits[piece];
      if (hasSaturatedUnits && saturatedUnits.get(unit)) {
        continue;
      }
      int steps = pieceSteps[piece];
      units.possibleSteps[unit] |= steps;
      units.seenSteps[unit] |= steps;
      units.levels[unit] = Math.max(units.levels[unit], steps & 1);
      pieces.addPiece(unit, splitter.pieceChunks[piece], splitter.pieceRows[piece]);
      if (pieces.pieceCounts[unit] >= MIN_HOT_PIECE_COUNT) {
        searchHotUnit(unit, steps);
      }
    }
  }

  private void searchHotUnit(int unit, int newSteps) {
    FunnelQuery query = context.getQuery();
    // Later rows can interrupt a chain in strict order, and can change a result made of events.
    if (query.readsAllRows || query.needsEvents) {
      return;
    }
    int keySteps = getKeySteps(units.ordinals[unit]);
    int maxLevel = StepMasks.getMaxLevel(keySteps);
    int pieceCount = pieces.pieceCounts[unit];
    if (units.levels[unit] < maxLevel
        && StepMasks.getMaxLevel(units.possibleSteps[unit]) == maxLevel) {
      if (pieceCount >= MIN_SORTED_PIECE_COUNT) {
        if (Integer.bitCount(pieceCount) == 1) {
          search.raiseLevel(unit);
        }
      } else if (!query.hasModes
          && (newSteps >>> (maxLevel - 1) & 1) != 0
          && search.hasRecentChain(unit, maxLevel)) {
        units.levels[unit] = maxLevel;
      }
    }
    if (units.levels[unit] == maxLevel
        && (!query.needsSeenSteps || units.seenSteps[unit] == keySteps)) {
      saturatedUnits.set(unit);
      skipGroup(unit);
    }
  }

  private int getKeySteps(int ordinal) {
    if (stepsByOrdinal == null) {
      stepsByOrdinal = new Int2IntOpenHashMap();
      for (int unit = 0; unit < units.count; unit++) {
        stepsByOrdinal.mergeInt(
            units.ordinals[unit], units.possibleSteps[unit], (left, right) -> left | right);
      }
      for (int segment = 0; segment < context.segments.size(); segment++) {
        for (int index = list.getStart(segment); index < list.getEnd(segment); index++) {
          stepsByOrdinal.mergeInt(
              getOrdinal(context.segments.get(segment), index),
              list.steps[index] & context.getQuery().getAllSteps(),
              (left, right) -> left | right);
        }
      }
    }
    return stepsByOrdinal.get(ordinal);
  }

  /** Returns whether the key has a saturated unit for each group of {@code segment}. */
  private boolean isKeySaturated(FunnelSegment segment, int ordinal) {
    FunnelQuery query = context.getQuery();
    if (saturatedUnits.isEmpty() || !query.hiddenGrouping.isEmpty()) {
      return false;
    }
    int[] groups = segment.listOutputGroups();
    for (int group : groups) {
      int unit = units.findUnit(ordinal, FunnelUnits.packGroups(group, 0));
      if (unit < 0 || !saturatedUnits.get(unit)) {
        return false;
      }
    }
    return groups.length > 0;
  }

  private int getOrdinal(FunnelSegment segment, int index) {
    return NativeMemory.getInt(segment.runOrdinals, list.runs[index]);
  }
}
