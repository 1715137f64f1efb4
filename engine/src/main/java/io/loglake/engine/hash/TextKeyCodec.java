package io.loglake.engine.hash;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Interns byte strings, hashing each entry of a dictionary at most once. */
final class TextKeyCodec implements KeyCodec {
  private final BytesTable table;

  /** All entries, shared by the batches that have more rows than there are entries. */
  private @Nullable BytesVector dictionary;

  TextKeyCodec(MemoryAccount memory) {
    table = new BytesTable(memory);
  }

  @Override
  public int getDenseCodeCount() {
    return table.size;
  }

  @Override
  public Encoder createEncoder(boolean insertsAbsent) {
    DictionaryCache cache = new DictionaryCache();
    return (vector, count, buffer) -> {
      if (vector instanceof DictionaryVector encoded) {
        encodeDictionary(encoded, count, buffer, cache, insertsAbsent);
      } else {
        table.findIds((BytesVector) vector, null, count, insertsAbsent, buffer);
      }
      return buffer;
    };
  }

  private void encodeDictionary(
      DictionaryVector vector,
      int count,
      long[] buffer,
      DictionaryCache cache,
      boolean insertsAbsent) {
    int[] codes = vector.codes();
    BytesVector dictionary = vector.dictionary();
    int[] cachedIds = cache.findSlots(dictionary, count);
    if (table.isLarge()
        && (cachedIds == null || (cache.isFirstUse(count) && 2 * dictionary.size() > count))) {
      // Few rows would hit the cache, and a batch overlaps its misses in the table.
      table.findIds(dictionary, codes, count, insertsAbsent, buffer);
      return;
    }
    for (int row = 0; row < count; row++) {
      int code = codes[row];
      int slot = DictionaryCache.toSlot(code);
      int id = cachedIds == null ? DictionaryCache.EMPTY : cachedIds[slot];
      if (id == DictionaryCache.EMPTY) {
        id =
            code < 0
                ? table.findNullId(insertsAbsent)
                : table.findId(dictionary, code, insertsAbsent);
        if (cachedIds != null) {
          cachedIds[slot] = id;
        }
      }
      buffer[row] = id;
    }
  }

  @Override
  public ColumnVector decode(long[] codes, int count) {
    int[] ids = new int[count];
    if (table.size >= count) {
      Arrays.setAll(ids, row -> (int) codes[row]);
      return table.getEntries(ids);
    }
    if (dictionary == null || dictionary.size() != table.size) {
      BytesVector entries = table.getEntries(IntStream.range(0, table.size).toArray());
      dictionary = new BytesVector(entries.bytes(), entries.offsets(), null, table.size);
    }
    for (int row = 0; row < count; row++) {
      ids[row] = codes[row] == table.getNullId() ? -1 : (int) codes[row];
    }
    return new DictionaryVector(ids, dictionary, count);
  }
}
