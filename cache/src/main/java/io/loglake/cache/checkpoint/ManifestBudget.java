package io.loglake.cache.checkpoint;

import io.loglake.cache.dictionary.StoredDictionary;
import java.util.List;

/** Limits the total JSON size of the dictionaries in one manifest. Not thread-safe. */
final class ManifestBudget {
  private long remainingBytes;

  ManifestBudget(long maxBytes) {
    remainingBytes = maxBytes;
  }

  /**
   * Returns all {@code dictionaries} of one column and charges them, or none if they do not fit.
   */
  List<StoredDictionary> admitDictionaries(List<StoredDictionary> dictionaries) {
    long jsonBytes = dictionaries.stream().mapToLong(StoredDictionary::estimateJsonBytes).sum();
    if (jsonBytes > remainingBytes) {
      return List.of();
    }
    remainingBytes -= jsonBytes;
    return dictionaries;
  }
}
