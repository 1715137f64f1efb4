package io.loglake.scan.group;

import io.loglake.scan.filter.Bitmaps;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Converts one word of a row bitmap to rows and their runs. */
public final class RowLister {
  /** The elements after its last row that {@link #listRows} may overwrite. */
  public static final int PADDING = 16;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;

  /** Without 512-bit vectors, or for fewer rows, the scalar loop is faster. */
  private static final int MIN_VECTORIZED_ROW_COUNT =
      IntVector.SPECIES_PREFERRED.equals(INTS) ? 5 : Integer.MAX_VALUE;

  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  /** Lane n has its lowest n bits set. */
  private static final IntVector LOWER_BITS =
      IntVector.broadcast(INTS, 1).lanewise(VectorOperators.LSHL, LANE_INDEXES).sub(1);

  private RowLister() {}

  /**
   * Writes a row for each of {@code bits} from {@code index} of {@code target} on.
   *
   * @param lastRows a bit for each row of the word that ends a run
   */
  public static void listRows(
      long bits, int firstRow, long lastRows, int firstRun, RangeBatch target, int index) {
    if (Long.bitCount(bits) >= MIN_VECTORIZED_ROW_COUNT) {
      compressRows(bits, firstRow, lastRows, firstRun, target, index);
      return;
    }
    // Like RangeBatch.addRows, this writes past the last bit to keep its branch predictable.
    do {
      for (int step = 0; step < RangeBatch.UNROLLED_ROW_COUNT; step++, index++, bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        target.rows[index] = firstRow + bit;
        target.runs[index] = firstRun + Bitmaps.countBitsBelow(lastRows, bit);
      }
    } while (bits != 0);
  }

  private static void compressRows(
      long bits, int firstRow, long lastRows, int firstRun, RangeBatch target, int index) {
    for (int bit = 0; bit < Long.SIZE; bit += INTS.length()) {
      VectorMask<Integer> lanes = VectorMask.fromLong(INTS, bits >>> bit);
      int ends = (char) (lastRows >>> bit);
      LANE_INDEXES.add(firstRow + bit).compress(lanes).intoArray(target.rows, index);
      LOWER_BITS
          .and(ends)
          .lanewise(VectorOperators.BIT_COUNT)
          .add(firstRun)
          .compress(lanes)
          .intoArray(target.runs, index);
      index += Integer.bitCount((char) (bits >>> bit));
      firstRun += Integer.bitCount(ends);
    }
  }
}
