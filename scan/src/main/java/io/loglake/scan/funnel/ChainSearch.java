package io.loglake.scan.funnel;

import java.util.List;

/** Computes the exact result of a unit from the times of its {@link Pieces}. */
final class ChainSearch {
  /** A search is quadratic in the worst case, so past these limits the events are sorted. */
  private static final int MAX_PIECE_COUNT = 127;

  private static final int MAX_PROBE_COUNT = 4000;

  private static final int RECENT_PIECE_COUNT = 32;

  private static final long NO_TIME = Long.MIN_VALUE;

  private final FunnelContext context;
  private final FunnelUnits units;
  private final Chunks chunks;
  private final Pieces pieces;
  private long[] eventTimes = new long[0];
  private int[] eventMasks = new int[0];

  /** The pieces of the current unit, and a range that contains the times of each. */
  private int pieceCount;

  private final int[] pieceChunks = new int[MAX_PIECE_COUNT];
  private final long[] pieceRows = new long[MAX_PIECE_COUNT];
  private final long[] minTimes = new long[MAX_PIECE_COUNT];
  private final long[] maxTimes = new long[MAX_PIECE_COUNT];
  private int remainingProbeCount;

  ChainSearch(FunnelContext context, FunnelUnits units, Chunks chunks, Pieces pieces) {
    this.context = context;
    this.units = units;
    this.chunks = chunks;
    this.pieces = pieces;
  }

  /** Raises the level of {@code unit} to the longest chain of its pieces. */
  void raiseLevel(int unit) {
    int level = units.levels[unit];
    int maxLevel = StepMasks.getMaxLevel(units.possibleSteps[unit]);
    remainingProbeCount = -1;
    if (!context.getQuery().hasModes && pieces.pieceCounts[unit] <= MAX_PIECE_COUNT) {
      remainingProbeCount = MAX_PROBE_COUNT;
      loadPieces(unit, MAX_PIECE_COUNT);
      if (pieceCount == 1) {
        int orderedLevel = chunks.computeOrderedLevel(pieceChunks[0], pieceRows[0]);
        if (maxTimes[0] - minTimes[0] <= context.getQuery().windowMillis && isInTimeRange(0)) {
          level = Math.max(level, orderedLevel);
        }
        if (!chunks.hasTies[pieceChunks[0]]) {
          maxLevel = orderedLevel;
        }
      }
      while (level < maxLevel && hasChain(level)) {
        level++;
      }
    }
    if (level < maxLevel && remainingProbeCount < 0) {
      int count = loadEvents(unit);
      level = Math.max(level, context.getMatcher().computeLevel(eventTimes, eventMasks, 0, count));
    }
    units.levels[unit] = level;
  }

  /** Returns whether the newest pieces of {@code unit} have a chain of {@code level} steps. */
  boolean hasRecentChain(int unit, int level) {
    remainingProbeCount = RECENT_PIECE_COUNT;
    loadPieces(unit, RECENT_PIECE_COUNT);
    return hasChain(level - 1);
  }

  /** Sets the level and the step times of {@code unit}, whose pieces have all its events. */
  void computeStepTimes(int unit) {
    int count = loadEvents(unit);
    List<Long> times = context.getMatcher().computeStepTimes(eventTimes, eventMasks, 0, count);
    units.eventResults[unit] = times;
    units.levels[unit] = times == null ? 0 : times.size();
  }

  /** Sets the state of {@code unit}, whose pieces have all its events. */
  void encodeState(int unit) {
    int count = loadEvents(unit);
    units.eventResults[unit] =
        context
            .getMatcher()
            .encodeState(eventTimes, eventMasks, 0, count, context.getQuery().needsStepTimes);
  }

  private void loadPieces(int unit, int maxCount) {
    int count = 0;
    for (int piece = pieces.firstPieces[unit];
        piece != Pieces.NONE && count < maxCount;
        piece = pieces.nextPieces[piece], count++) {
      int chunk = pieces.chunks[piece];
      pieceChunks[count] = chunk;
      pieceRows[count] = pieces.rows[piece];
      minTimes[count] = chunks.minTimes[chunk];
      maxTimes[count] = chunks.maxTimes[chunk];
    }
    pieceCount = count;
  }

  private boolean isInTimeRange(int piece) {
    FunnelQuery query = context.getQuery();
    return minTimes[piece] >= query.minTime && maxTimes[piece] <= query.maxTime;
  }

  /** Returns whether a chain ends at some row of {@code lastStep}. */
  private boolean hasChain(int lastStep) {
    for (int piece = 0; piece < pieceCount; piece++) {
      for (long rows = getStepRows(piece, lastStep); rows != 0; rows &= rows - 1) {
        remainingProbeCount -= pieceCount;
        if (remainingProbeCount < 0) {
          return false;
        }
        if (endsChain(lastStep, piece, Long.numberOfTrailingZeros(rows))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Takes the latest possible row of each earlier step, which gives the shortest chain. */
  private boolean endsChain(int lastStep, int lastPiece, int lastBit) {
    FunnelQuery query = context.getQuery();
    int piece = lastPiece;
    int bit = lastBit;
    long time = chunks.getTime(pieceChunks[piece], bit);
    if (time > query.maxTime) {
      return false;
    }
    long minTime = Math.max(query.minTime, time - query.windowMillis);
    for (int step = lastStep - 1; step >= 0 && time >= minTime; step--) {
      // The own piece comes first: its rows are in order, and its result excludes most others.
      int ownPiece = piece;
      long maxTime = time;
      bit = findRowInOwnPiece(piece, step, bit, maxTime);
      time = bit < 0 ? NO_TIME : chunks.getTime(pieceChunks[piece], bit);
      time = Math.max(time, minTime - 1);
      // Any row of the first step will do.
      for (int other = step == 0 && time >= minTime ? pieceCount : 0; other < pieceCount; other++) {
        // One branch for: maxTimes > time && minTimes <= maxTime && other != ownPiece.
        if (((time - maxTimes[other]) & ~(maxTime - minTimes[other]) & -(other ^ ownPiece)) < 0) {
          int otherBit =
              chunks.findLatestRow(pieceChunks[other], getStepRows(other, step), maxTime);
          long otherTime = otherBit < 0 ? NO_TIME : chunks.getTime(pieceChunks[other], otherBit);
          if (otherTime > time) {
            piece = other;
            bit = otherBit;
            time = otherTime;
          }
        }
      }
    }
    return time >= minTime;
  }

  /** Returns the last row of {@code step} up to {@code time}, the time of {@code bit}, or -1. */
  private int findRowInOwnPiece(int piece, int step, int bit, long time) {
    long rows = getStepRows(piece, step);
    long laterRows = rows & -2L << bit;
    if (chunks.hasTies[pieceChunks[piece]]) {
      while (laterRows != 0
          && chunks.getTime(pieceChunks[piece], Long.numberOfTrailingZeros(laterRows)) == time) {
        laterRows &= laterRows - 1;
      }
    }
    return StepMasks.getBitLength(rows ^ laterRows) - 1;
  }

  private long getStepRows(int piece, int step) {
    return chunks.stepRows[pieceChunks[piece] * chunks.stepCount + step] & pieceRows[piece];
  }

  /** Copies the events of {@code unit}, oldest piece first, and returns their count. */
  private int loadEvents(int unit) {
    int count = 0;
    for (int piece = pieces.firstPieces[unit];
        piece != Pieces.NONE;
        piece = pieces.nextPieces[piece]) {
      pieces.rows[piece] &= chunks.getEventRows(pieces.chunks[piece]);
      count += Long.bitCount(pieces.rows[piece]);
    }
    if (count > eventMasks.length) {
      eventTimes = context.memory.grow(eventTimes, count);
      eventMasks = context.memory.grow(eventMasks, count);
    }
    int start = count;
    for (int piece = pieces.firstPieces[unit];
        piece != Pieces.NONE;
        piece = pieces.nextPieces[piece]) {
      int chunk = pieces.chunks[piece];
      long rows = pieces.rows[piece];
      start -= Long.bitCount(rows);
      int event = start;
      for (long remaining = rows; remaining != 0; remaining &= remaining - 1, event++) {
        eventTimes[event] = chunks.getTime(chunk, Long.numberOfTrailingZeros(remaining));
        eventMasks[event] = chunks.getRowSteps(chunk, Long.numberOfTrailingZeros(remaining));
      }
    }
    return count;
  }
}
