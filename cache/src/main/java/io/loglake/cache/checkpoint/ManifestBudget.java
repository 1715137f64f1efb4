package io.loglake.cache.checkpoint;

import io.loglake.cache.checkpoint.TableManifest.StoredSet;
import io.loglake.cache.dictionary.StoredDictionary;
import io.loglake.core.Json;
import java.util.List;

/** Limits the JSON size of the dictionaries and the file sets in one manifest. Not thread-safe. */
final class ManifestBudget {
  private long remainingDictionaryBytes;
  private long remainingSetBytes;

  /** Leaves a sixth of {@code maxManifestBytes} for the definitions of the columns. */
  ManifestBudget(long maxManifestBytes) {
    remainingDictionaryBytes = maxManifestBytes / 3;
    remainingSetBytes = maxManifestBytes / 2;
  }

  /**
   * Returns all {@code dictionaries} of one column and charges them, or none if they do not fit.
   */
  List<StoredDictionary> admitDictionaries(List<StoredDictionary> dictionaries) {
    long jsonBytes = dictionaries.stream().mapToLong(StoredDictionary::estimateJsonBytes).sum();
    if (jsonBytes > remainingDictionaryBytes) {
      return List.of();
    }
    remainingDictionaryBytes -= jsonBytes;
    return dictionaries;
  }

  /** Charges {@code set}, or returns false if it does not fit. */
  boolean tryAdmitSet(StoredSet set) {
    int jsonBytes = Json.encode(set).length;
    if (jsonBytes > remainingSetBytes) {
      return false;
    }
    remainingSetBytes -= jsonBytes;
    return true;
  }
}
