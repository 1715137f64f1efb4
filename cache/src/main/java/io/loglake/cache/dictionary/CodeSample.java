package io.loglake.cache.dictionary;

import java.util.BitSet;
import java.util.stream.Stream;

/**
 * A bitmap of every 256th code that a block holds. The union of the samples of all blocks estimates
 * how much of a {@link ValueTable} is still in use.
 */
public final class CodeSample {
  private static final int INTERVAL = 256;

  /** While all codes are below this, a block counts as holding each of them, which is quicker. */
  private static final int MAX_UNSAMPLED_LIMIT = 4096;

  private final BitSet sample = new BitSet();

  public void addCodes(int[] codes, int count, int maxCode) {
    if (maxCode < MAX_UNSAMPLED_LIMIT) {
      sample.set(0, maxCode / INTERVAL);
      return;
    }
    for (int index = 0; index < count; index++) {
      if ((codes[index] & (INTERVAL - 1)) == INTERVAL - 1) {
        sample.set(codes[index] / INTERVAL);
      }
    }
  }

  public long[] toWords() {
    return sample.toLongArray();
  }

  /** Returns whether the blocks of {@code samples} hold at most half of the codes. */
  public static boolean isMostlyUnused(Stream<long[]> samples, int codeLimit) {
    BitSet union = new BitSet();
    samples.map(BitSet::valueOf).forEach(union::or);
    return union.cardinality() <= codeLimit / INTERVAL / 2;
  }
}
