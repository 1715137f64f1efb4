package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.ChangeBitmap;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.PackedArray;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * The position of each row of a segment in an input, as a list of extents: rows at adjacent
 * positions, in any number of runs. A bitmap marks the first row of each extent, and a packed array
 * has its <i>distance</i>, the position minus the row.
 */
public final class RowExtents {
  /** The block counts the extents before every so many words of the bitmap. */
  private static final int WORDS_PER_RANK = 8;

  private final int extentCount;
  private final int minDistance;
  private final long startBits;
  private final long ranks;
  private final PackedArray distances;

  /** Without a {@code block}, each row is at its own position. */
  public RowExtents(@Nullable Block block) {
    extentCount = block == null ? 1 : (int) block.getHeader(0);
    minDistance = block == null ? 0 : (int) block.getHeader(1);
    startBits = block == null ? 0 : block.getSection(0);
    ranks = block == null ? 0 : block.getSection(1);
    distances =
        block == null
            ? new PackedArray(0, 0)
            : new PackedArray(block.getSection(2), (int) block.getHeader(2));
  }

  /** Returns the positions of the rows of {@code ranges}. */
  public int[] readPositions(Runs runs, RowRanges ranges) {
    int[] positions = new int[ranges.getRowCount()];
    for (int range = 0, count = 0; count < positions.length; ) {
      int firstRow = runs.getStart(ranges.getRun(range)) + ranges.getOffset(range);
      int length = ranges.getLength(range++);
      while (count + length < positions.length
          && runs.getStart(ranges.getRun(range)) + ranges.getOffset(range) == firstRow + length) {
        length += ranges.getLength(range++);
      }
      copyPositions(firstRow, length, positions, count);
      count += length;
    }
    return positions;
  }

  /**
   * Writes the positions of {@code count} rows from {@code firstRow} to {@code target} at {@code
   * start}.
   */
  void copyPositions(int firstRow, int count, int[] target, int start) {
    int extent = count == 0 ? 0 : findExtent(firstRow);
    int shift = start - firstRow;
    for (int row = firstRow, end; row < firstRow + count; row = end) {
      end = findExtentEnd(row, firstRow + count);
      int distance = getDistance(extent++);
      for (int next = row; next < end; next++) {
        target[next + shift] = next + distance;
      }
    }
  }

  /**
   * Lists the extents of {@code count} rows from {@code firstRow}, and returns their number. Writes
   * the offset of each among these rows and then {@code count} to {@code starts}, and its position
   * minus that offset to {@code shifts}.
   */
  int listExtents(int firstRow, int count, int[] starts, int[] shifts) {
    int listedCount = 1;
    shifts[0] = 0;
    if (extentCount > 1) {
      for (int offset = 1; offset < count; offset += Long.SIZE) {
        long bits =
            NativeMemory.getBits(startBits, firstRow + offset)
                & -1L >>> Math.max(0, offset + Long.SIZE - count);
        for (; bits != 0; bits &= bits - 1) {
          starts[listedCount++] = offset + Long.numberOfTrailingZeros(bits);
        }
      }
      distances.unpackElements(findExtent(firstRow), listedCount, shifts);
    }
    for (int index = 0; index < listedCount; index++) {
      shifts[index] += minDistance + firstRow;
    }
    starts[listedCount] = count;
    return listedCount;
  }

  /**
   * Sets the bit at the position of each of {@code rows} in {@code positions}, which has a spare
   * word.
   */
  public void scatterBits(long[] rows, int rowCount, long[] positions) {
    visitWords(
        rows,
        rowCount,
        (row, mask, position) -> {
          long bits = (rows[row >>> 6] & mask) >>> row;
          positions[position >>> 6] |= bits << position;
          // Shifts twice, because a shift by 64 would change nothing.
          positions[(position >>> 6) + 1] |= bits >>> 1 >>> ~position;
        });
  }

  /** Clears those of {@code rows} whose bit is not set in the result of {@link #scatterBits}. */
  public void gatherBits(long[] positions, int rowCount, long[] rows) {
    visitWords(
        rows,
        rowCount,
        (row, mask, position) -> {
          long bits =
              positions[position >>> 6] >>> position
                  | positions[(position >>> 6) + 1] << 1 << ~position;
          rows[row >>> 6] &= ~mask | bits << row;
        });
  }

  /**
   * Receives the rows of one extent within one word of a bitmap: the first, a mask of all, and the
   * first position.
   */
  private interface WordVisitor {
    void visitRows(int row, long mask, int position);
  }

  private void visitWords(long[] rows, int rowCount, WordVisitor visitor) {
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      if (rows[start >>> 6] == 0) {
        continue;
      }
      int limit = Math.min(rowCount, start + Long.SIZE);
      for (int row = start, extent = findExtent(row), end; row < limit; row = end) {
        end = findExtentEnd(row, limit);
        visitor.visitRows(row, -1L >>> (row - end) << row, row + getDistance(extent++));
      }
    }
  }

  private int getDistance(int extent) {
    return minDistance + (extentCount == 1 ? 0 : (int) distances.getElement(extent));
  }

  private int findExtent(int row) {
    if (extentCount == 1) {
      return 0;
    }
    int lastWord = row >>> 6;
    int count = NativeMemory.getInt(ranks, lastWord / WORDS_PER_RANK);
    for (int word = lastWord & -WORDS_PER_RANK; word < lastWord; word++) {
      count += Long.bitCount(NativeMemory.getLong(startBits, word));
    }
    // The shift drops the bits of the rows after this one.
    return count + Long.bitCount(NativeMemory.getLong(startBits, lastWord) << ~row) - 1;
  }

  /** Returns the row after the extent of {@code row}, or {@code limit} if that is less. */
  private int findExtentEnd(int row, int limit) {
    for (int next = row + 1; extentCount > 1 && next < limit; next += Long.SIZE) {
      long bits = NativeMemory.getBits(startBits, next);
      if (bits != 0) {
        return Math.min(limit, next + Long.numberOfTrailingZeros(bits));
      }
    }
    return limit;
  }

  /** Collects the positions of the rows in order. */
  public static final class Builder implements AutoCloseable {
    private static final int PACKED_BATCH_SIZE = 1024;

    private final ChangeBitmap changes = new ChangeBitmap();
    private final long[] words;
    private final PackedIntegers distances = new PackedIntegers(Integer.SIZE, 0);
    private int[] starts = new int[0];
    private int rowCount;
    private int nextPosition = -1;
    private int minDistance = Integer.MAX_VALUE;
    private int maxDistance = Integer.MIN_VALUE;

    public Builder(int maxRowCount) {
      words = new long[Math.ceilDiv(maxRowCount, Long.SIZE)];
    }

    /** Adds the rows at {@code positions[0..count)}. */
    public void addRows(int[] positions, int count) {
      if (count == 0) {
        return;
      }
      changes.reset(count);
      changes.addOtherSteps(positions, 1);
      starts = IntArrays.grow(starts, changes.countChanges() + 2, 0);
      int startCount = changes.listStarts(starts);
      int addedCount = 0;
      for (int index = positions[0] == nextPosition ? 1 : 0; index < startCount; index++) {
        int row = rowCount + starts[index];
        int distance = positions[starts[index]] - row;
        words[row >>> 6] |= 1L << row;
        minDistance = Math.min(minDistance, distance);
        maxDistance = Math.max(maxDistance, distance);
        starts[addedCount++] = distance;
      }
      distances.addInts(starts, addedCount);
      nextPosition = positions[count - 1] + 1;
      rowCount += count;
    }

    public Block build() {
      int extentCount = distances.size();
      int wordCount = extentCount == 1 ? 0 : Math.ceilDiv(rowCount, Long.SIZE);
      int[] ranks = new int[Math.ceilDiv(wordCount, WORDS_PER_RANK)];
      for (int word = 0, count = 0; word < wordCount; count += Long.bitCount(words[word++])) {
        if (word % WORDS_PER_RANK == 0) {
          ranks[word / WORDS_PER_RANK] = count;
        }
      }
      int bits = PackedIntegers.computeBits(Math.max(0, (long) maxDistance - minDistance));
      try (PackedIntegers packed = new PackedIntegers(bits, extentCount)) {
        int[] batch = new int[Math.min(extentCount, PACKED_BATCH_SIZE)];
        while (packed.size() < extentCount) {
          packNextDistances(batch, packed);
        }
        return Block.create(
            new long[] {extentCount, minDistance, bits},
            MemorySegment.ofArray(words).asSlice(0, (long) Long.BYTES * wordCount),
            MemorySegment.ofArray(ranks),
            packed.asSegment());
      }
    }

    @Override
    public void close() {
      distances.close();
    }

    private void packNextDistances(int[] batch, PackedIntegers packed) {
      int count = Math.min(batch.length, distances.size() - packed.size());
      MemorySegment.copy(
          distances.asSegment(),
          ValueLayout.JAVA_INT,
          (long) Integer.BYTES * packed.size(),
          batch,
          0,
          count);
      for (int index = 0; index < count; index++) {
        batch[index] -= minDistance;
      }
      packed.addInts(batch, count);
    }
  }
}
