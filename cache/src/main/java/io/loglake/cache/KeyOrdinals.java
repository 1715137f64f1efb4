package io.loglake.cache;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the bucket keys of one shard densely, so that kernels index arrays by key across
 * segments. The NULL key is 0. Thread-safe.
 */
public final class KeyOrdinals {
  public static final int NULL_ORDINAL = 0;
  private static final int LONG_KEY_BYTES = 32;
  private static final int TEXT_KEY_BYTES = 128;

  /** Names this numbering's blocks without keeping its maps reachable. */
  private final Object blockName = new Object();

  private final Long2IntOpenHashMap ordinalByLong = new Long2IntOpenHashMap();
  private final Object2IntOpenHashMap<ByteBuffer> ordinalByText = new Object2IntOpenHashMap<>();

  /** The key of each ordinal from 1, in the list of its type. */
  private final LongArrayList longKeys = new LongArrayList();

  private final List<byte[]> textKeys = new ArrayList<>();
  private volatile int limit = 1;

  KeyOrdinals() {}

  /** Returns the address of an int array with the ordinal of each run of {@code reader}. */
  public long getRunOrdinals(SegmentReader reader) {
    return reader.getDerivedBlock(blockName, () -> buildBlock(reader)).getSection(0);
  }

  /** Returns what the name of a block that holds ordinals must include. */
  public Object getBlockName() {
    return blockName;
  }

  /** Returns the keys of {@code ordinals}. */
  public synchronized ColumnVector decodeKeys(DataType type, int[] ordinals) {
    if (type.isLongBacked()) {
      long[] values = new long[ordinals.length];
      boolean[] nulls = new boolean[ordinals.length];
      for (int index = 0; index < values.length; index++) {
        nulls[index] = ordinals[index] == NULL_ORDINAL;
        values[index] = nulls[index] ? 0 : longKeys.getLong(ordinals[index] - 1);
      }
      return new LongVector(values, nulls, values.length);
    }
    VectorBuilder keys = new VectorBuilder(type);
    for (int ordinal : ordinals) {
      if (ordinal == NULL_ORDINAL) {
        keys.appendNull();
      } else {
        keys.appendBytes(textKeys.get(ordinal - 1), 0, textKeys.get(ordinal - 1).length);
      }
    }
    return keys.build();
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
    return Block.create(new long[0], MemorySegment.ofArray(ordinals));
  }

  private synchronized int[] assignOrdinals(ColumnVector keys) {
    int[] ordinals = new int[keys.size()];
    for (int position = 0; position < ordinals.length; position++) {
      if (!keys.isNull(position)) {
        ordinals[position] =
            keys instanceof BytesVector text
                ? assignOrdinal(
                    Arrays.copyOfRange(
                        text.bytes(), text.offsets()[position], text.offsets()[position + 1]))
                : assignOrdinal(((LongVector) keys).values()[position]);
      }
    }
    limit = 1 + longKeys.size() + textKeys.size();
    return ordinals;
  }

  private int assignOrdinal(long key) {
    int ordinal = ordinalByLong.putIfAbsent(key, longKeys.size() + 1);
    if (ordinal != NULL_ORDINAL) {
      return ordinal;
    }
    longKeys.add(key);
    return longKeys.size();
  }

  private int assignOrdinal(byte[] key) {
    int ordinal = ordinalByText.putIfAbsent(ByteBuffer.wrap(key), textKeys.size() + 1);
    if (ordinal != NULL_ORDINAL) {
      return ordinal;
    }
    textKeys.add(key);
    return textKeys.size();
  }
}
