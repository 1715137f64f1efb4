package io.loglake.scan.funnel;

import io.loglake.cache.block.CodeMatcher;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import org.jspecify.annotations.Nullable;

/** Splits the rows of chunks into pieces, each with rows of one unit. */
final class UnitSplitter {
  static final int MAX_ROW_COUNT = 2048;

  /** The pieces of the last call. */
  int count;

  final int[] pieceChunks = new int[MAX_ROW_COUNT];
  final long[] pieceRows = new long[MAX_ROW_COUNT];
  final int[] pieceUnits = new int[MAX_ROW_COUNT];

  private final FunnelContext context;
  private final FunnelUnits units;
  private final Chunks chunks;
  private final RangeBatch rowBatch = new RangeBatch();
  private final long[] pieceGroups = new long[MAX_ROW_COUNT];
  private final int[] pieceRuns = new int[MAX_ROW_COUNT];
  private final int[] outputGroups = new int[MAX_ROW_COUNT + Long.SIZE];
  private final int[] hiddenGroups = new int[MAX_ROW_COUNT + Long.SIZE];

  UnitSplitter(FunnelContext context, FunnelUnits units, Chunks chunks) {
    this.context = context;
    this.units = units;
    this.chunks = chunks;
  }

  /**
   * Splits {@link Chunks#rows} of some chunks from {@code first}, and returns the next chunk. The
   * groupings must be bound to {@code segment}.
   *
   * @param skippedGroups if not null, a bitmap of the output groups whose rows are dropped
   */
  int splitChunks(FunnelSegment segment, int first, long @Nullable [] skippedGroups) {
    FunnelQuery query = context.getQuery();
    int end = first;
    rowBatch.clear(true);
    for (; end < chunks.count && rowBatch.count <= MAX_ROW_COUNT - Long.SIZE; end++) {
      chunks.listRows(end, chunks.rows[end], rowBatch);
    }
    readGroups(query.outputGrouping, outputGroups);
    readGroups(query.hiddenGrouping, hiddenGroups);
    if (skippedGroups != null) {
      dropRows(first, end, skippedGroups);
    }
    findPieces(first, end);
    units.reserveUnits(count);

    units.addUnits(segment.runOrdinals, pieceRuns, 0, count, pieceGroups, pieceUnits);
    return end;
  }

  private void readGroups(Grouping grouping, int[] groups) {
    grouping.findGroups(rowBatch);
    System.arraycopy(rowBatch.groups, 0, groups, 0, rowBatch.count);
  }

  /** The last word of {@code skippedGroups} is 0 and stands for all later groups. */
  private void dropRows(int first, int end, long[] skippedGroups) {
    int keptCount = 0;
    for (int chunk = first, position = 0; chunk < end; chunk++) {
      long kept = 0;
      for (int index = 0, rowCount = Long.bitCount(chunks.rows[chunk]); index < rowCount; index++) {
        int group = outputGroups[position++];
        long isKept = ~skippedGroups[Math.min(group >>> 6, skippedGroups.length - 1)] >>> group & 1;
        outputGroups[keptCount] = group;
        keptCount += (int) isKept;
        kept |= isKept << index;
      }
      // Bit i of kept stands for the i-th set bit of the rows.
      chunks.rows[chunk] = Long.expand(kept, chunks.rows[chunk]);
    }
  }

  private void findPieces(int first, int end) {
    int pieceCount = 0;
    boolean hasOutputGroups = !context.getQuery().outputGrouping.isEmpty();
    boolean hasHiddenGroups = !context.getQuery().hiddenGrouping.isEmpty();
    for (int chunk = first, position = 0; chunk < end; chunk++) {
      long rows = chunks.rows[chunk];
      int rowCount = Long.bitCount(rows);
      // A bit for each of the chunk's rows, without the gaps between them.
      for (long remaining = Long.compress(rows, rows); remaining != 0; pieceCount++) {
        int outputGroup = outputGroups[position + Long.numberOfTrailingZeros(remaining)];
        int hiddenGroup = hiddenGroups[position + Long.numberOfTrailingZeros(remaining)];
        long matches =
            remaining
                & (hasOutputGroups
                    ? CodeMatcher.matchInts(outputGroups, position, rowCount, outputGroup)
                    : -1)
                & (hasHiddenGroups
                    ? CodeMatcher.matchInts(hiddenGroups, position, rowCount, hiddenGroup)
                    : -1);
        pieceChunks[pieceCount] = chunk;
        pieceRuns[pieceCount] = chunks.runs[chunk];
        pieceGroups[pieceCount] = FunnelUnits.packGroups(outputGroup, hiddenGroup);
        pieceRows[pieceCount] = Long.expand(matches, rows);
        remaining ^= matches;
      }
      position += rowCount;
    }
    count = pieceCount;
  }
}
