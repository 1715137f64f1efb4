package io.loglake.cache.column;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates vectors to the codes of a {@link ValueDictionary}, which it locks at most once per
 * vector. An integer first gets one more than its index among the distinct values, which go to the
 * dictionary together at the end.
 */
final class DictionaryEncoder {
  private final ValueDictionary dictionary;
  private final char[] codes;
  private final Long2IntOpenHashMap numberByLong = new Long2IntOpenHashMap(16, 0.25f);
  private final LongArrayList distinctLongs = new LongArrayList();
  private @Nullable BytesVector lastEntries;
  private int[] codeByEntry = new int[0];
  private int end;

  private DictionaryEncoder(ValueDictionary dictionary, int rowCount) {
    this.dictionary = dictionary;
    codes = new char[rowCount];
  }

  /**
   * Returns the codes of the {@code rowCount} values of {@code parts}, or null if the dictionary is
   * full.
   */
  static char @Nullable [] encodeParts(
      List<ColumnVector> parts, int rowCount, ValueDictionary dictionary) {
    if (dictionary.isFull()) {
      return null;
    }
    DictionaryEncoder encoder = new DictionaryEncoder(dictionary, rowCount);
    for (ColumnVector part : parts) {
      boolean fits =
          switch (part) {
            case LongVector longs -> encoder.numberLongs(longs);
            case DictionaryVector encoded -> encoder.encodeEntries(encoded);
            default -> encoder.encodeEntries(deduplicateText((BytesVector) part));
          };
      if (!fits) {
        dictionary.markFull();
        return null;
      }
      encoder.end += part.size();
    }
    return encoder.distinctLongs.isEmpty() || encoder.replaceNumbers() ? encoder.codes : null;
  }

  private boolean numberLongs(LongVector part) {
    long[] values = part.values();
    boolean[] nulls = part.nulls();
    long lastValue = 0;
    int number = 0;
    for (int position = 0; position < part.size(); position++) {
      if (nulls != null && nulls[position]) {
        continue;
      }
      if (values[position] != lastValue || number == 0) {
        lastValue = values[position];
        number = numberByLong.get(lastValue);
        if (number == 0) {
          distinctLongs.add(lastValue);
          number = distinctLongs.size();
          numberByLong.put(lastValue, number);
        }
      }
      codes[end + position] = (char) number;
    }
    return distinctLongs.size() <= ValueDictionary.MAX_CODE;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean encodeEntries(DictionaryVector part) {
    if (part.dictionary() != lastEntries) {
      lastEntries = part.dictionary();
      codeByEntry = dictionary.getEntryCodes(lastEntries);
    }
    if (copyCodes(part)) {
      return true;
    }
    BitSet unknownEntries = new BitSet();
    for (int position = 0; position < part.size(); position++) {
      int entry = part.codes()[position];
      if (entry >= 0 && codeByEntry[entry + 1] < 0) {
        unknownEntries.set(entry);
      }
    }
    int[] entries = unknownEntries.stream().toArray();
    int[] newCodes = dictionary.addValues(part.dictionary().gather(entries, entries.length));
    if (newCodes == null) {
      return false;
    }
    for (int index = 0; index < entries.length; index++) {
      codeByEntry[entries[index] + 1] = newCodes[index];
    }
    return copyCodes(part);
  }

  /** Returns whether the code of every position was known. */
  private boolean copyCodes(DictionaryVector part) {
    int[] entries = part.codes();
    int allBits = 0;
    for (int position = 0; position < part.size(); position++) {
      int code = codeByEntry[Math.max(0, entries[position] + 1)];
      codes[end + position] = (char) code;
      allBits |= code;
    }
    return allBits >= 0;
  }

  /** Replaces the numbers of the distinct integers with codes, and returns whether they fit. */
  private boolean replaceNumbers() {
    int[] mapping =
        dictionary.addValues(new LongVector(distinctLongs.elements(), null, distinctLongs.size()));
    if (mapping == null) {
      return false;
    }
    int[] codeByNumber = new int[mapping.length + 1];
    System.arraycopy(mapping, 0, codeByNumber, 1, mapping.length);
    for (int position = 0; position < end; position++) {
      codes[position] = (char) codeByNumber[codes[position]];
    }
    return true;
  }

  private static DictionaryVector deduplicateText(BytesVector part) {
    Object2IntOpenHashMap<ByteBuffer> entryByValue = new Object2IntOpenHashMap<>();
    entryByValue.defaultReturnValue(-1);
    IntArrayList firstPositions = new IntArrayList();
    int[] partCodes = new int[part.size()];
    Arrays.fill(partCodes, -1);
    for (int position = 0;
        position < part.size() && firstPositions.size() <= ValueDictionary.MAX_CODE;
        position++) {
      if (!part.isNull(position)) {
        partCodes[position] =
            entryByValue.putIfAbsent(
                ByteBuffer.wrap(part.bytes(), part.offsets()[position], part.getLength(position)),
                firstPositions.size());
        if (partCodes[position] < 0) {
          partCodes[position] = firstPositions.size();
          firstPositions.add(position);
        }
      }
    }
    // After an overflow the rest stays NULL, and the dictionary refuses the number of entries.
    return new DictionaryVector(
        partCodes,
        (BytesVector) part.gather(firstPositions.elements(), firstPositions.size()),
        partCodes.length);
  }
}
