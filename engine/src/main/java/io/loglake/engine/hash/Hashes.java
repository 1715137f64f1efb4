package io.loglake.engine.hash;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.value.ValueKeys;
import io.loglake.engine.value.ValueOrder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Fixed 64-bit hash functions, equal on every node. */
public final class Hashes {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final long NULL_HASH = 0x5BD1E9955BD1E995L;

  private static final int CACHED_HASH_COUNT = 512;

  private Hashes() {}

  /** A bijection whose high 32 bits depend on every input bit. */
  public static long mix(long value) {
    long product = (value ^ (value >>> 32)) * FIRST_MULTIPLIER;
    return (product ^ (product >>> 29)) * SECOND_MULTIPLIER;
  }

  public static long hashBytes(byte[] bytes, int start, int end) {
    long hash = (end - start) * SECOND_MULTIPLIER;
    if (end - start < Long.BYTES) {
      long word = 0;
      for (int offset = start; offset < end; offset++) {
        word = word << Byte.SIZE | (bytes[offset] & 0xFF);
      }
      return mix(hash ^ word);
    }
    for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
      hash = mix(hash ^ (long) LONG_VIEW.get(bytes, offset));
    }
    return mix(hash ^ (long) LONG_VIEW.get(bytes, end - Long.BYTES));
  }

  /** Hashes one value; equal SQL values have equal hashes in every vector encoding. */
  public static long hashValue(ColumnVector vector, int position) {
    if (vector.isNull(position)) {
      return NULL_HASH;
    }
    return switch (vector) {
      case LongVector longs -> mix(longs.values()[position]);
      case DoubleVector doubles -> mix(ValueOrder.toSortableLong(doubles.values()[position]));
      case BytesVector bytes ->
          hashBytes(bytes.bytes(), bytes.offsets()[position], bytes.offsets()[position + 1]);
      case DictionaryVector encoded -> hashValue(encoded.dictionary(), encoded.codes()[position]);
      case ObjectVector _, MapVector _ -> {
        byte[] key = ValueKeys.encodeValue(Vectors.getValue(vector, DataType.MAP, position));
        yield hashBytes(key, 0, key.length);
      }
    };
  }

  /** Returns one hash per row over {@code columns}. */
  public static long[] hashRows(Batch batch, List<Integer> columns) {
    long[] hashes = new long[batch.rowCount()];
    columns.forEach(column -> combineHashes(batch.getColumn(column), hashes));
    return hashes;
  }

  private static void combineHashes(ColumnVector vector, long[] hashes) {
    if (vector instanceof LongVector(long[] values, boolean[] nulls, _) && nulls == null) {
      for (int position = 0; position < hashes.length; position++) {
        hashes[position] = mix(hashes[position] + mix(values[position]));
      }
    } else if (vector instanceof LongVector(long[] values, boolean[] nulls, _)) {
      for (int position = 0; position < hashes.length; position++) {
        hashes[position] =
            mix(
                hashes[position]
                    + (nulls != null && nulls[position] ? NULL_HASH : mix(values[position])));
      }
    } else if (vector instanceof DictionaryVector(int[] codes, BytesVector dictionary, _)
        && dictionary.size() < hashes.length) {
      long[] entryHashes = new long[dictionary.size()];
      Arrays.setAll(entryHashes, code -> hashValue(dictionary, code));
      for (int position = 0; position < hashes.length; position++) {
        hashes[position] =
            mix(
                hashes[position]
                    + (codes[position] < 0 ? NULL_HASH : entryHashes[codes[position]]));
      }
    } else if (vector instanceof DictionaryVector encoded && hashes.length > CACHED_HASH_COUNT) {
      combineCachedHashes(encoded, hashes);
    } else {
      for (int position = 0; position < hashes.length; position++) {
        hashes[position] = mix(hashes[position] + hashValue(vector, position));
      }
    }
  }

  /** The rows of a batch often use few entries of a large dictionary. */
  private static void combineCachedHashes(DictionaryVector vector, long[] hashes) {
    int[] cachedCodes = new int[CACHED_HASH_COUNT];
    long[] cachedHashes = new long[CACHED_HASH_COUNT];
    Arrays.fill(cachedCodes, Integer.MIN_VALUE);
    for (int position = 0; position < hashes.length; position++) {
      int code = vector.codes()[position];
      int slot = code & (CACHED_HASH_COUNT - 1);
      if (cachedCodes[slot] != code) {
        cachedCodes[slot] = code;
        cachedHashes[slot] = hashValue(vector, position);
      }
      hashes[position] = mix(hashes[position] + cachedHashes[slot]);
    }
  }
}
