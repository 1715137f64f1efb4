package io.loglake.ingest.json;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The text values of a batch. They are dictionary codes while the distinct values are few, because
 * hashing a value that is in the CPU cache costs less than copying it now and hashing it later.
 */
final class TextBuffer {
  private static final int NULL_CODE = -1;
  private static final int INITIAL_CAPACITY = 16;

  /** A dictionary that fills within this many values has too many distinct ones to be useful. */
  private static final int MIN_VALUES_PER_DICTIONARY = 1 << 16;

  /** After that, this many values are stored flat before a dictionary is tried again. */
  private static final int FLAT_VALUE_COUNT = 1 << 22;

  private ByteStrings flatValues = new ByteStrings();
  private @Nullable TextDictionary dictionary = new TextDictionary();
  private int[] codes = new int[INITIAL_CAPACITY];
  private int size;

  /** The values of earlier batches since the dictionary was created or discarded. */
  private long earlierValueCount;

  private long flatValueLimit;

  int size() {
    return size;
  }

  /** Returns the cache of the dictionary, or null if values are stored flat. */
  @Nullable ShortStringCache getCache() {
    return dictionary == null ? null : dictionary.shortStrings;
  }

  /** Appends NULL values until there are {@code newSize}, and returns the codes to be set. */
  int[] reserveCodes(int newSize) {
    setSize(newSize);
    return codes;
  }

  /** Appends the JSON string whose opening quote is at {@code start}, and returns its end. */
  int readString(JsonScanner scanner, byte[] bytes, int start) {
    if (dictionary != null) {
      ShortStringCache cache = dictionary.shortStrings;
      int code = cache.findCode(bytes, start + 1);
      if (code != ShortStringCache.MISSING && size < codes.length) {
        codes[size++] = code;
        return cache.endPosition;
      }
    }
    return readUncachedString(scanner, start);
  }

  private int readUncachedString(JsonScanner scanner, int start) {
    int end = scanner.scanString(start);
    appendValue(scanner.stringBytes, scanner.stringStart, scanner.stringLength);
    if (dictionary != null) {
      dictionary.shortStrings.addCode(scanner.bytes, start + 1, end, codes[size - 1]);
    }
    return end;
  }

  /** Returns the dictionary code of the last value, or -1 if values are stored flat. */
  int getLastCode() {
    return dictionary == null ? NULL_CODE : codes[size - 1];
  }

  /** Appends a value from a padded array. */
  void appendValue(byte[] source, int start, int length) {
    if (dictionary != null) {
      int code = dictionary.findOrAddValue(source, start, length);
      if (code != TextDictionary.FULL) {
        if (size == codes.length) {
          codes = Arrays.copyOf(codes, 2 * size);
        }
        codes[size++] = code;
        return;
      }
      discardDictionary(dictionary);
    }
    flatValues.appendValue(source, start, length);
    size++;
  }

  /** Appends NULL values until there are {@code newSize}, or removes the values from there on. */
  void setSize(int newSize) {
    if (dictionary == null) {
      flatValues.setSize(newSize);
    } else if (newSize > size) {
      if (newSize > codes.length) {
        codes = Arrays.copyOf(codes, 2 * newSize);
      }
      Arrays.fill(codes, size, newSize, NULL_CODE);
    }
    size = newSize;
  }

  boolean areEqual(int left, int right) {
    return dictionary == null ? flatValues.areEqual(left, right) : codes[left] == codes[right];
  }

  /** Returns a value that is not NULL. */
  byte[] getValue(int index) {
    return dictionary == null
        ? flatValues.getValue(index)
        : dictionary.values.getValue(codes[index]);
  }

  /** Returns a copy of the values and empties this buffer. */
  ColumnVector takeVector(boolean @Nullable [] nulls) {
    ColumnVector vector =
        dictionary == null
            ? flatValues.copyVector(nulls)
            : new DictionaryVector(Arrays.copyOf(codes, size), dictionary.getSnapshot(), size);
    earlierValueCount += size;
    setSize(0);
    if (dictionary == null && earlierValueCount >= flatValueLimit) {
      dictionary = new TextDictionary();
      earlierValueCount = 0;
    }
    return vector;
  }

  long getRetainedBytes() {
    return flatValues.getRetainedBytes()
        + (long) Integer.BYTES * codes.length
        + (dictionary == null ? 0 : dictionary.getRetainedBytes());
  }

  /** Frees the arrays that have grown, and empties the dictionary. The buffer must be empty. */
  void releaseMemory() {
    flatValues = new ByteStrings();
    codes = new int[INITIAL_CAPACITY];
    if (dictionary != null) {
      dictionary = new TextDictionary();
      earlierValueCount = 0;
    }
  }

  private void discardDictionary(TextDictionary fullDictionary) {
    for (int index = 0; index < size; index++) {
      if (codes[index] == NULL_CODE) {
        flatValues.setSize(index + 1);
      } else {
        flatValues.appendFrom(fullDictionary.values, codes[index]);
      }
    }
    dictionary = null;
    flatValueLimit = earlierValueCount < MIN_VALUES_PER_DICTIONARY ? FLAT_VALUE_COUNT : 0;
    earlierValueCount = 0;
  }
}
