package io.loglake.scan.funnel;

/** Branch-free operations on masks of steps and of rows. Bit 0 of a step mask is the first step. */
final class StepMasks {

  private StepMasks() {}

  /** Returns the highest level that rows with the steps {@code mask} can reach. */
  static int getMaxLevel(int mask) {
    return Integer.numberOfTrailingZeros(~mask);
  }

  /**
   * Returns a byte whose sign stands for all steps from the eighth on. Widened to an int, it has
   * the steps of {@code mask}, and all later ones if {@code mask} has any of those.
   */
  static byte packSteps(int mask) {
    return (byte) (mask | testNonZero(mask >>> 7) << 7);
  }

  /** Returns the index after the highest set bit, or 0. */
  static int getBitLength(long bits) {
    return Long.SIZE - Long.numberOfLeadingZeros(bits);
  }

  /** Returns 1 if {@code left < right}, else 0. The difference must not overflow. */
  static int testLess(int left, int right) {
    return (left - right) >>> 31;
  }

  /** Returns 1 if {@code bits} has a set bit, else 0. */
  static int testNonZero(long bits) {
    return (int) ((bits | -bits) >>> 63);
  }

  /** Returns the bits of {@code bitmap[word]} whose indexes are in {@code from..to}. */
  static long selectRange(long[] bitmap, int word, int from, int to) {
    return bitmap[word]
        & (word == from >>> 6 ? -1L << from : -1)
        & (word == to >>> 6 ? ~(-1L << to) : -1);
  }
}
