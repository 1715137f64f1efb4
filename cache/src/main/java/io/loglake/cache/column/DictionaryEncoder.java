package io.loglake.cache.column;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Translates vectors to the codes of a {@link ValueDictionary}. */
final class DictionaryEncoder {
  private DictionaryEncoder() {}

  /**
   * Returns the codes of the {@code rowCount} values of {@code parts}, or null if the dictionary is
   * full.
   */
  static char @Nullable [] encodeParts(
      Iterable<ColumnVector> parts, int rowCount, ValueDictionary dictionary) {
    if (dictionary.isFull()) {
      return null;
    }
    char[] codes = new char[rowCount];
    int start = 0;
    for (ColumnVector part : parts) {
      boolean fits =
          switch (part) {
            case LongVector numbers -> dictionary.encodeNumbers(numbers, codes, start);
            case DictionaryVector encoded -> encodeEntries(encoded, dictionary, codes, start);
            default -> encodeText(part, dictionary, codes, start);
          };
      if (!fits) {
        return null;
      }
      start += part.size();
    }
    return codes;
  }

  private static boolean encodeText(
      ColumnVector text, ValueDictionary dictionary, char[] codes, int start) {
    for (int position = 0; position < text.size(); position++) {
      if (!text.isNull(position)) {
        codes[start + position] = (char) dictionary.addValue(text, position);
        if (codes[start + position] == ValueDictionary.NULL_CODE) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean encodeEntries(
      DictionaryVector part, ValueDictionary dictionary, char[] codes, int start) {
    int[] entries = part.codes();
    char[] codeByEntry = dictionary.getEntryCodes(part.dictionary());
    if (codeByEntry == null) {
      for (int position = 0; position < part.size(); position++) {
        codes[start + position] = (char) Math.max(0, entries[position] + 1);
      }
      return true;
    }
    int position = 0;
    while ((position = copyKnownCodes(part, codeByEntry, position, codes, start)) < part.size()) {
      char code = (char) dictionary.addValue(part.dictionary(), entries[position]);
      if (code == ValueDictionary.NULL_CODE) {
        return false;
      }
      codeByEntry[entries[position] + 1] = code;
    }
    return true;
  }

  /** Returns the first position from {@code from} whose code is not known, or the size. */
  private static int copyKnownCodes(
      DictionaryVector part, char[] codeByEntry, int from, char[] codes, int start) {
    int[] entries = part.codes();
    for (int position = from; position < part.size(); position++) {
      int entry = entries[position];
      char code = codeByEntry[Math.max(0, entry + 1)];
      // One branch, taken only if the code is 0 and the entry is not NULL.
      if (((code - 1) & ~entry) < 0) {
        return position;
      }
      codes[start + position] = code;
    }
    return part.size();
  }
}
