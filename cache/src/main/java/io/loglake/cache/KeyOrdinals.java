package io.loglake.cache;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Numbers the bucket keys of one shard densely, so that kernels index arrays by key across
 * segments. The NULL key is 0. Thread-safe.
 */
public final class KeyOrdinals {
  public static final int NULL_ORDINAL = 0;
  private static final int LONG_KEY_BYTES = 24;
  private static final int TEXT_KEY_BYTES = 128;

  /** Names this numbering's blocks without keeping its maps reachable. */
  private final Object blockName = new Object();

  private final Long2IntOpenHashMap ordinalByLong = new Long2IntOpenHashMap();
  private final Object2IntOpenHashMap<ByteBuffer> ordinalByText = new Object2IntOpenHashMap<>();
  private volatile int limit = 1;

  KeyOrdinals() {}

  /** Returns the address of an int array with the ordinal of each run of {@code reader}. */
  public long getRunOrdinals(SegmentReader reader) {
    return reader.getDerivedBlock(blockName, () -> buildBlock(reader)).getSection(0);
  }

  /** Returns one more than the largest ordinal so far. */
  public int getLimit() {
    return limit;
  }

  synchronized long getSizeBytes() {
    return (long) LONG_KEY_BYTES * ordinalByLong.size()
        + (long) TEXT_KEY_BYTES * ordinalByText.size();
  }

  private Block buildBlock(SegmentReader reader) {
    RowRanges firstRows = new RowRanges();
    for (int run = 0; run < reader.getRuns().getRunCount(); run++) {
      firstRows.addRange(run, 0, 1);
    }
    return Block.create(
        new long[0],
        MemorySegment.ofArray(
            assignOrdinals(KeyOrder.flattenKeys(reader.getKeys().readValues(firstRows)))));
  }

  private synchronized int[] assignOrdinals(ColumnVector keys) {
    int[] ordinals = new int[keys.size()];
    int next = limit;
    for (int position = 0; position < ordinals.length; position++) {
      if (keys.isNull(position)) {
        continue;
      }
      int ordinal =
          keys instanceof BytesVector text
              ? ordinalByText.putIfAbsent(
                  ByteBuffer.wrap(
                      Arrays.copyOfRange(
                          text.bytes(), text.offsets()[position], text.offsets()[position + 1])),
                  next)
              : ordinalByLong.putIfAbsent(((LongVector) keys).values()[position], next);
      ordinals[position] = ordinal == 0 ? next++ : ordinal;
    }
    limit = next;
    return ordinals;
  }
}
