package io.loglake.format;

import io.loglake.core.vector.Batch;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Hashes the primary keys of rows, which have no NULL. The hashes are never stored. Not
 * thread-safe.
 */
public final class KeyHasher {
  /** Random, so that no producer can choose composite keys that collide. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private final List<ValueHasher> columnHashers;

  public KeyHasher(int columnCount) {
    columnHashers = Stream.generate(ValueHasher::new).limit(columnCount).toList();
  }

  /** The key is in the first columns of {@code rows}. */
  public long[] hashKeys(Batch rows) {
    long[] hashes = new long[rows.rowCount()];
    for (int column = 0; column < columnHashers.size(); column++) {
      long[] values = columnHashers.get(column).hashValues(rows.getColumn(column));
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = RowChecksum.mix(hashes[row] + SEED + values[row]);
      }
    }
    return hashes;
  }
}
