package io.loglake.scan.funnel;

import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** For each unit, a linked list of its pieces, newest first. A piece is some rows of one chunk. */
final class Pieces {
  /** Ends a list. */
  static final int NONE = 0;

  int[] chunks = new int[0];
  long[] rows = new long[0];
  int[] nextPieces = new int[0];

  /** By unit, the head and the length of its list. */
  int[] firstPieces = new int[0];

  int[] pieceCounts = new int[0];

  int count;

  private final FunnelContext context;
  private int unitCount;

  Pieces(FunnelContext context) {
    this.context = context;
  }

  void clear() {
    count = NONE + 1;
    unitCount = 0;
  }

  /**
   * Must precede the addition of {@code additionalCount} pieces to units below {@code unitLimit}.
   */
  void reservePieces(int additionalCount, int unitLimit) {
    MemoryAccount memory = context.memory;
    chunks = memory.grow(chunks, (long) count + additionalCount);
    rows = memory.grow(rows, (long) count + additionalCount);
    nextPieces = memory.grow(nextPieces, (long) count + additionalCount);
    if (unitLimit > unitCount) {
      firstPieces = memory.grow(firstPieces, unitLimit);
      pieceCounts = memory.grow(pieceCounts, unitLimit);
      Arrays.fill(firstPieces, unitCount, unitLimit, NONE);
      Arrays.fill(pieceCounts, unitCount, unitLimit, 0);
      unitCount = unitLimit;
    }
  }

  void addPiece(int unit, int chunk, long someRows) {
    chunks[count] = chunk;
    rows[count] = someRows;
    nextPieces[count] = firstPieces[unit];
    firstPieces[unit] = count++;
    pieceCounts[unit]++;
  }
}
