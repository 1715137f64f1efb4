package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.encoding.ByteSink;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
      checksum.addValues(columns.get(index), batch.getColumn(index), 0);
    }
    return checksum.computeSum();
  }

  /** Adds the values of one column to the rows from {@code firstRow}. */
  void addValues(Column column, ColumnVector vector, int firstRow) {
    long seed = mix(column.fieldId());
    if (column.type().kind() == TypeKind.DOUBLE) {
      // Round numbers differ only in their upper bits, which a linear term would mostly discard.
      long[] hashes =
          Arrays.stream(VectorSlice.getBits(vector), 0, vector.size())
              .map(bits -> mix(Double.doubleToLongBits(Double.longBitsToDouble(bits))))
              .toArray();
      addNumbers(seed, hashes, VectorSlice.getNulls(vector), vector.size(), rowHashes, firstRow);
    } else {
      addHashes(seed, vector, rowHashes, firstRow);
    }
  }

  /** Adds the columns of {@code other}, which has the same rows. */
  void addColumns(RowChecksum other) {
    for (int row = 0; row < rowHashes.length; row++) {
      rowHashes[row] += other.rowHashes[row];
    }
  }

  long computeSum() {
    long sum = 0;
    for (long rowHash : rowHashes) {
      sum += mix(rowHash);
    }
    return sum;
  }

  /** A value adds a linear term, which vectorizes; only whole rows and map entries are mixed. */
  private void addHashes(long seed, ColumnVector vector, long[] target, int offset) {
    int size = vector.size();
    long factor = seed | 1;
    switch (vector) {
      case LongVector longs ->
          addNumbers(seed, longs.values(), longs.nulls(), size, target, offset);

      case BytesVector text -> {
        for (int index = 0; index < size; index++) {
          target[offset + index] += text.isNull(index) ? 0 : (hashBytes(text, index) + 1) * factor;
        }
      }
      case DictionaryVector encoded ->
          addCodes(
              factor,
              encoded.codes(),
              hashesByDictionary.computeIfAbsent(encoded.dictionary(), RowChecksum::hashEntries),
              size,
              target,
              offset);
      case MapVector maps -> addMaps(seed, maps, target, offset);
      default ->
          throw new IllegalArgumentException(
              "Unexpected vector: " + vector.getClass().getSimpleName());
    }
  }

  private static void addNumbers(
      long seed, long[] values, boolean @Nullable [] nulls, int size, long[] target, int offset) {
    long factor = seed | 1;
    if (nulls == null) {
      for (int index = 0; index < size; index++) {
        target[offset + index] += (values[index] + seed) * factor;
      }
    } else {
      for (int index = 0; index < size; index++) {
        target[offset + index] += (values[index] + seed) * factor * (nulls[index] ? 0 : 1);
      }
    }
  }

  private static void addCodes(
      long factor, int[] codes, long[] hashes, int size, long[] target, int offset) {
    for (int index = 0; index < size; index++) {
      target[offset + index] += hashes[Math.max(0, codes[index] + 1)] * factor;
    }
  }

  private void addMaps(long seed, MapVector maps, long[] target, int offset) {
    long[] sums = new long[Math.max(maps.keys().size(), maps.values().size()) + 1];
    addHashes(mix(seed + 1), maps.keys(), sums, 1);
    addHashes(mix(seed + 2), maps.values(), sums, 1);
    for (int entry = 1; entry < sums.length; entry++) {
      sums[entry] = sums[entry - 1] + mix(sums[entry]);
    }
    int[] offsets = maps.offsets();
    for (int index = 0; index < maps.size(); index++) {
      target[offset + index] +=
          maps.isNull(index) ? 0 : seed + sums[offsets[index + 1]] - sums[offsets[index]];
    }
  }

  /** Returns 0 for NULL, followed by the term of each entry. */
  private static long[] hashEntries(BytesVector dictionary) {
    long[] hashes = new long[dictionary.size() + 1];
    Arrays.setAll(hashes, index -> index == 0 ? 0 : hashBytes(dictionary, index - 1) + 1);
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
    return mix(hash ^ ByteSink.readPartialWord(bytes, position, end - position));
  }

  static long mix(long value) {
    long hash = (value ^ value >>> 32) * MULTIPLIER;
    hash = (hash ^ hash >>> 29) * MULTIPLIER;
    return hash ^ hash >>> 32;
  }
}
