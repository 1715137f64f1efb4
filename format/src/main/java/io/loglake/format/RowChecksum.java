package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The checksum of {@link DataFile#rowChecksum}: the sum of one hash per row over all its values. It
 * does not depend on row order or encodings, and NULL adds nothing, so an added column keeps it.
 */
public final class RowChecksum {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private final long[] rowHashes;
  private final IdentityHashMap<BytesVector, long[]> hashesByDictionary = new IdentityHashMap<>();

  RowChecksum(int rowCount) {
    rowHashes = new long[rowCount];
  }

  public static long computeChecksum(List<Column> columns, Batch batch) {
    RowChecksum checksum = new RowChecksum(batch.rowCount());
    for (int index = 0; index < columns.size(); index++) {
      checksum.addValues(columns.get(index).fieldId(), batch.getColumn(index), 0);
    }
    return checksum.computeSum();
  }

  /** Adds the values of one column to the rows from {@code firstRow}. */
  void addValues(int fieldId, ColumnVector vector, int firstRow) {
    addHashes(mix(fieldId), vector, rowHashes, firstRow);
  }

  long computeSum() {
    long sum = 0;
    for (long rowHash : rowHashes) {
      sum += mix(rowHash);
    }
    return sum;
  }

  private void addHashes(long seed, ColumnVector vector, long[] target, int offset) {
    int size = vector.size();
    switch (vector) {
      case LongVector(long[] values, boolean[] nulls, _) -> {
        for (int index = 0; index < size; index++) {
          long hash = mix(values[index] + seed);
          target[offset + index] += nulls != null && nulls[index] ? 0 : hash;
        }
      }
      case DoubleVector doubles -> {
        for (int index = 0; index < size; index++) {
          target[offset + index] +=
              doubles.isNull(index)
                  ? 0
                  : mix(Double.doubleToLongBits(doubles.values()[index]) + seed);
        }
      }
      case BytesVector text -> {
        for (int index = 0; index < size; index++) {
          target[offset + index] += text.isNull(index) ? 0 : mix(hashBytes(text, index) + seed);
        }
      }
      case DictionaryVector(int[] codes, BytesVector dictionary, _) -> {
        long[] hashes = hashesByDictionary.computeIfAbsent(dictionary, RowChecksum::hashEntries);
        for (int index = 0; index < size; index++) {
          target[offset + index] += codes[index] < 0 ? 0 : mix(hashes[codes[index]] + seed);
        }
      }
      case MapVector maps -> {
        long[] entryHashes = new long[Math.max(maps.keys().size(), maps.values().size())];
        addHashes(seed + 1, maps.keys(), entryHashes, 0);
        addHashes(seed + 2, maps.values(), entryHashes, 0);
        for (int index = 0; index < size; index++) {
          long hash = seed;
          for (int entry = maps.offsets()[index]; entry < maps.offsets()[index + 1]; entry++) {
            hash = mix(hash + entryHashes[entry]);
          }
          target[offset + index] += maps.isNull(index) ? 0 : hash;
        }
      }
      case ObjectVector _ ->
          throw new IllegalArgumentException("ObjectVector is not a stored type");
    }
  }

  private static long[] hashEntries(BytesVector dictionary) {
    long[] hashes = new long[dictionary.size()];
    Arrays.setAll(hashes, index -> hashBytes(dictionary, index));
    return hashes;
  }

  static long hashBytes(BytesVector text, int index) {
    byte[] bytes = text.bytes();
    int position = text.offsets()[index];
    int end = text.offsets()[index + 1];
    long hash = (end - position) * MULTIPLIER;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ (long) ByteSink.LONGS.get(bytes, position)) * MULTIPLIER, 29);
    }
    long tail = 0;
    if (position + Long.BYTES <= bytes.length) {
      tail =
          (long) ByteSink.LONGS.get(bytes, position) & ((1L << Byte.SIZE * (end - position)) - 1);
    } else {
      for (int next = end - 1; next >= position; next--) {
        tail = tail << Byte.SIZE | (bytes[next] & 0xFF);
      }
    }
    return mix(hash ^ tail);
  }

  private static long mix(long value) {
    long hash = (value ^ value >>> 32) * MULTIPLIER;
    hash = (hash ^ hash >>> 29) * MULTIPLIER;
    return hash ^ hash >>> 32;
  }
}
