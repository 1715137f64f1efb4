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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates vectors to the codes of a {@link ValueDictionary}. Each position first gets one more
 * than the index of its value among the pending distinct values, which then go to the dictionary
 * together, so that it is rarely locked.
 */
final class DictionaryEncoder {
  private final ValueDictionary dictionary;
  private final char[] codes;
  private final Long2IntOpenHashMap numberByLong = new Long2IntOpenHashMap(16, 0.25f);
  private final LongArrayList pendingLongs = new LongArrayList();
  private final IntArrayList pendingEntries = new IntArrayList();

  /** The vector that {@code pendingEntries} index, or null while longs are pending. */
  private @Nullable BytesVector entries;

  /** Indexed by one more than the entry, so that NULL is at 0. */
  private int[] numberByEntry = new int[0];

  private int pendingStart;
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
            case DictionaryVector encoded -> encoder.numberEntries(encoded);
            default -> encoder.numberEntries(deduplicateText((BytesVector) part));
          };
      if (!fits) {
        dictionary.markFull();
        return null;
      }
      encoder.end += part.size();
    }
    return encoder.flushPending() ? encoder.codes : null;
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
          pendingLongs.add(lastValue);
          number = pendingLongs.size();
          numberByLong.put(lastValue, number);
        }
      }
      codes[end + position] = (char) number;
    }
    return pendingLongs.size() <= ValueDictionary.MAX_CODE;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean numberEntries(DictionaryVector part) {
    if (part.dictionary() != entries) {
      if (!flushPending()) {
        return false;
      }
      entries = part.dictionary();
      numberByEntry = new int[entries.size() + 1];
      Arrays.fill(numberByEntry, 1, numberByEntry.length, -1);
    }
    int[] partCodes = part.codes();
    for (int position = 0; position < part.size(); position++) {
      int number = numberByEntry[Math.max(0, partCodes[position] + 1)];
      if (number < 0) {
        pendingEntries.add(partCodes[position]);
        number = pendingEntries.size();
        numberByEntry[partCodes[position] + 1] = number;
      }
      codes[end + position] = (char) number;
    }
    return pendingEntries.size() <= ValueDictionary.MAX_CODE;
  }

  /** Replaces the numbers of the pending values with codes, and returns whether they fit. */
  private boolean flushPending() {
    if (pendingStart == end) {
      return true;
    }
    int[] mapping =
        dictionary.addValues(
            entries == null
                ? new LongVector(pendingLongs.elements(), null, pendingLongs.size())
                : entries.gather(pendingEntries.elements(), pendingEntries.size()));
    if (mapping == null) {
      return false;
    }
    int[] codeByNumber = new int[mapping.length + 1];
    System.arraycopy(mapping, 0, codeByNumber, 1, mapping.length);
    for (int position = pendingStart; position < end; position++) {
      codes[position] = (char) codeByNumber[codes[position]];
    }
    pendingStart = end;
    pendingEntries.clear();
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
    // After an overflow the rest stays NULL, and the caller refuses the number of entries.
    return new DictionaryVector(
        partCodes,
        (BytesVector) part.gather(firstPositions.elements(), firstPositions.size()),
        partCodes.length);
  }
}
