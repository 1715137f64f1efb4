package io.loglake.cache.dictionary;

import io.loglake.cache.block.IntRanges;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.format.DensePage;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Translates the parts of one column of a segment to the codes of a {@link ValueDictionary}. */
public final class DictionaryEncoder {
  /** Repeats are removed before the lookup if at most this share of the values is left. */
  private static final double MAX_DISTINCT_TEXT_SHARE = 0.75;

  private static final double MAX_DISTINCT_SHARE = 0.2;

  private final ValueDictionary dictionary;
  private final Repeats repeats = new Repeats();
  private final CodeSample sample = new CodeSample();
  private int[] codes = new int[0];
  private int[] expandedCodes = new int[0];
  private @Nullable BytesVector lastEntries;

  /** {@link ValueDictionary#getEntryCodes} of {@link #lastEntries}. */
  private int @Nullable [] codeByEntry;

  public DictionaryEncoder(ValueDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /**
   * Returns an array that starts with the codes of the values of {@code part} until the next call.
   * They are valid only if {@link ValueDictionary#tryPublishCodes} succeeds afterwards.
   */
  public int[] encodePart(DensePage part) {
    ColumnVector values = part.values();
    dictionary.countRows(part.rowCount(), values instanceof DictionaryVector ? 0 : values.size());
    int count = repeats.findSequences(values);
    if (count
        >= values.size()
            * (values instanceof BytesVector ? MAX_DISTINCT_TEXT_SHARE : MAX_DISTINCT_SHARE)) {
      findCodes(values, values.size());
      return codes;
    }
    int[] starts = repeats.listStarts();
    findCodes(values.gather(starts, count), values.size());
    expandedCodes = IntArrays.grow(expandedCodes, values.size() + IntRanges.PADDING, 0);
    IntRanges.fillRanges(codes, starts, count, expandedCodes);
    return expandedCodes;
  }

  /** Returns the {@link CodeSample} of all parts. */
  public long[] getCodeSample() {
    return sample.toWords();
  }

  /** Fills {@link #codes} for {@code values}, which stand for {@code valueCount} values of rows. */
  private void findCodes(ColumnVector values, int valueCount) {
    codes = IntArrays.grow(codes, values.size(), 0);
    if (dictionary.isFull()) {
      return;
    }
    if (values instanceof DictionaryVector encoded) {
      addEntries(encoded, valueCount);
    } else {
      dictionary.tryInsertValues(values, codes);
    }
    sample.addCodes(codes, values.size(), dictionary.getMaxAssignedCode());
  }

  @SuppressWarnings("ReferenceEquality")
  private void addEntries(DictionaryVector part, int valueCount) {
    if (part.dictionary() != lastEntries) {
      lastEntries = part.dictionary();
      codeByEntry = dictionary.getEntryCodes(lastEntries);
    }
    if (codeByEntry == null) {
      for (int position = 0; position < part.size(); position++) {
        codes[position] = part.codes()[position] + 1;
      }
    } else if (!copyKnownCodes(part.codes(), part.size(), codeByEntry, codes)) {
      dictionary.countRows(0, valueCount);
      insertEntries(part, codeByEntry);
      copyKnownCodes(part.codes(), part.size(), codeByEntry, codes);
    }
  }

  /** Returns whether the code of each of the {@code entries} is known, which is not 0. */
  private static boolean copyKnownCodes(int[] entries, int count, int[] knownCodes, int[] codes) {
    int signs = 0;
    for (int position = 0; position < count; position++) {
      int code = knownCodes[entries[position]];
      signs |= code - 1;
      codes[position] = code;
    }
    return signs >= 0;
  }

  private void insertEntries(DictionaryVector part, int[] knownCodes) {
    BitSet isMissing = new BitSet();
    for (int position = 0; position < part.size(); position++) {
      if (codes[position] == 0) {
        isMissing.set(part.codes()[position]);
      }
    }
    int[] missing = isMissing.stream().toArray();
    if (dictionary.tryInsertValues(part.dictionary().gather(missing, missing.length), codes)) {
      for (int index = 0; index < missing.length; index++) {
        knownCodes[missing[index]] = codes[index];
      }
    }
  }
}
