package io.loglake.cache.dictionary;

import io.loglake.cache.block.ChangeBitmap;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Divides vectors without NULL into sequences of equal values. A dictionary with duplicate entries
 * can give adjacent sequences of one value. Not thread-safe.
 */
public final class Repeats {
  private final ChangeBitmap changes = new ChangeBitmap();
  private int[] starts = new int[0];

  /** Returns the number of sequences in {@code values}. */
  public int findSequences(ColumnVector values) {
    changes.reset(values.size());
    switch (values) {
      case LongVector numbers -> changes.addStepsOutside(numbers.values(), 0, 0);
      case DictionaryVector encoded -> changes.addOtherSteps(encoded.codes(), 0);
      default ->
          changes.addOtherTexts(((BytesVector) values).bytes(), ((BytesVector) values).offsets());
    }
    return Math.min(values.size(), changes.countChanges() + 1);
  }

  /**
   * Returns the first position of each sequence, and then the size of the vector, in a reused
   * array.
   */
  public int[] listStarts() {
    starts = IntArrays.grow(starts, changes.countChanges() + 2, 0);
    changes.listStarts(starts);
    return starts;
  }
}
