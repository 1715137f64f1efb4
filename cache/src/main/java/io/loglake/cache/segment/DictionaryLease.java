package io.loglake.cache.segment;

import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import java.util.HashMap;
import java.util.Map;

/**
 * The dictionaries and key ordinals of one scan. They stay the same, and in memory, until it is
 * closed. Not thread-safe.
 */
public final class DictionaryLease implements AutoCloseable {
  private final SegmentTable table;
  private final TableCodecs.Generation codecs;
  private final Map<Shard, KeyOrdinals> ordinalsByShard = new HashMap<>();
  private boolean isClosed;

  DictionaryLease(SegmentTable table) {
    this.table = table;
    codecs = table.codecs.acquireGeneration();
  }

  public TableCodecs.Generation getCodecs() {
    return codecs;
  }

  /** Returns the dictionary of every coded block of {@code column} that this scan reads. */
  public ValueDictionary getDictionary(Column column) {
    return codecs.getCodec(column).getDictionary();
  }

  public KeyOrdinals getKeyOrdinals(Shard shard) {
    return ordinalsByShard.computeIfAbsent(shard, table::acquireKeyOrdinals);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      ordinalsByShard.values().forEach(KeyOrdinals::release);
      table.codecs.releaseGeneration(codecs);
    }
  }
}
