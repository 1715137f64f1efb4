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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates vectors to the codes of a {@link ValueDictionary}, locking it once per vector. */
final class DictionaryEncoder {
  private DictionaryEncoder() {}

  /** Returns the codes of the concatenation of {@code parts}, or null if the dictionary is full. */
  static long @Nullable [] encodeParts(List<ColumnVector> parts, ValueDictionary dictionary) {
    if (dictionary.isFull()) {
      return null;
    }
    long[] codes = new long[parts.stream().mapToInt(ColumnVector::size).sum()];
    int start = 0;
    for (ColumnVector part : parts) {
      // Each position first gets one more than the index of its value among the distinct values.
      ColumnVector distinctValues =
          switch (part) {
            case LongVector longs -> numberLongs(longs, codes, start);
            case DictionaryVector encoded -> numberEntries(encoded, codes, start);
            default -> numberText((BytesVector) part, codes, start);
          };
      int[] mapping = distinctValues == null ? null : dictionary.addValues(distinctValues);
      if (mapping == null) {
        dictionary.markFull();
        return null;
      }
      for (int end = start + part.size(); start < end; start++) {
        codes[start] =
            codes[start] == 0 ? ValueDictionary.NULL_CODE : mapping[(int) codes[start] - 1];
      }
    }
    return codes;
  }

  private static @Nullable ColumnVector numberLongs(LongVector part, long[] numbers, int start) {
    Long2IntOpenHashMap numberByValue = new Long2IntOpenHashMap(16, 0.25f);
    LongArrayList values = new LongArrayList();
    for (int position = 0; position < part.size(); position++) {
      if (!part.isNull(position)) {
        int number = numberByValue.get(part.values()[position]);
        if (number == 0) {
          values.add(part.values()[position]);
          number = values.size();
          numberByValue.put(part.values()[position], number);
          if (number > ValueDictionary.MAX_CODE) {
            return null;
          }
        }
        numbers[start + position] = number;
      }
    }
    return new LongVector(values.elements(), null, values.size());
  }

  private static ColumnVector numberEntries(DictionaryVector part, long[] numbers, int start) {
    int[] numberByEntry = new int[part.dictionary().size()];
    IntArrayList entries = new IntArrayList();
    for (int position = 0; position < part.size(); position++) {
      int entry = part.codes()[position];
      if (entry >= 0) {
        if (numberByEntry[entry] == 0) {
          entries.add(entry);
          numberByEntry[entry] = entries.size();
        }
        numbers[start + position] = numberByEntry[entry];
      }
    }
    return part.dictionary().gather(entries.elements(), entries.size());
  }

  private static @Nullable ColumnVector numberText(BytesVector part, long[] numbers, int start) {
    Object2IntOpenHashMap<ByteBuffer> numberByValue = new Object2IntOpenHashMap<>();
    IntArrayList firstPositions = new IntArrayList();
    for (int position = 0; position < part.size(); position++) {
      if (!part.isNull(position)) {
        ByteBuffer value =
            ByteBuffer.wrap(part.bytes(), part.offsets()[position], part.getLength(position));
        int number = numberByValue.getInt(value);
        if (number == 0) {
          firstPositions.add(position);
          number = firstPositions.size();
          numberByValue.put(value, number);
          if (number > ValueDictionary.MAX_CODE) {
            return null;
          }
        }
        numbers[start + position] = number;
      }
    }
    return part.gather(firstPositions.elements(), firstPositions.size());
  }
}
