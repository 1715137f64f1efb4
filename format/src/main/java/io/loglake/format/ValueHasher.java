package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Maps integers to themselves and text to 64-bit hashes, page by page. Not thread-safe. */
final class ValueHasher {
  private long[] hashes = new long[0];
  private @Nullable BytesVector dictionary;

  /** The hash of each dictionary entry, or 0 if it has not been computed. */
  private long[] hashByCode = new long[0];

  /**
   * Returns an array that is valid until the next call. The elements of NULL values are arbitrary.
   */
  long[] hashValues(ColumnVector values) {
    if (values instanceof LongVector numbers) {
      return numbers.values();
    }
    hashes = hashes.length < values.size() ? new long[values.size()] : hashes;
    if (values instanceof DictionaryVector encoded) {
      hashCodes(encoded);
    } else {
      for (int position = 0; position < values.size(); position++) {
        hashes[position] = RowChecksum.hashBytes((BytesVector) values, position);
      }
    }
    return hashes;
  }

  private void hashCodes(DictionaryVector encoded) {
    if (!encoded.dictionary().equals(dictionary)) {
      dictionary = encoded.dictionary();
      hashByCode = new long[dictionary.size()];
    }
    for (int position = 0; position < encoded.size(); position++) {
      int code = encoded.codes()[position];
      if (code >= 0) {
        if (hashByCode[code] == 0) {
          hashByCode[code] = RowChecksum.hashBytes(encoded.dictionary(), code);
        }
        hashes[position] = hashByCode[code];
      }
    }
  }
}
