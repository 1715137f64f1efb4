package io.loglake.cache.checkpoint;

import io.loglake.cache.checkpoint.TableManifest.StoredColumn;
import io.loglake.cache.checkpoint.TableManifest.StoredSet;
import io.loglake.cache.dictionary.StoredDictionary;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import java.util.List;

/**
 * Limits the JSON size of the columns, dictionaries and file sets in a manifest. Not thread-safe.
 */
final class ManifestBudget {
  private long remainingColumnBytes;
  private long remainingDictionaryBytes;
  private long remainingSetBytes;

  ManifestBudget(long maxManifestBytes) {
    remainingColumnBytes = maxManifestBytes / 6;
    remainingDictionaryBytes = maxManifestBytes / 3;
    remainingSetBytes = maxManifestBytes / 2;
  }

  /**
   * Charges a table with {@code columns} and no dictionary, or returns false if it does not fit.
   */
  boolean tryAdmitTable(List<Column> columns) {
    List<StoredColumn> stored =
        columns.stream().map(column -> new StoredColumn(column, false, List.of())).toList();
    int jsonBytes =
        Json.encode(new TableManifest(Long.MIN_VALUE, Long.MIN_VALUE, List.of(), stored)).length;
    if (jsonBytes > remainingColumnBytes) {
      return false;
    }
    remainingColumnBytes -= jsonBytes;
    return true;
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
