package io.loglake.format;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.encoding.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The sort columns of some rows, and the table's total order over them. */
public final class SortKeys {
  private static final int MAX_KEY_BOUND_BYTES = 64;
  private final ColumnVector keys;
  private final LongVector times;
  private final LongVector partitions;
  private final LongVector offsets;

  /** Joins the sort columns of {@code batches}, which have all columns of {@code schema}. */
  public SortKeys(TableSchema schema, List<Batch> batches) {
    ColumnVector keyColumn =
        VectorSlice.concatenateCompactly(
            VectorSlice.listColumn(batches, schema.getColumnIndex(schema.bucketFieldId())));
    keys =
        keyColumn instanceof DictionaryVector encoded && !VectorSlice.of(encoded).hasLongEntries()
            ? encoded.flatten()
            : keyColumn;
    times =
        (LongVector)
            VectorSlice.concatenateColumn(batches, schema.getColumnIndex(schema.timeFieldId()));
    partitions =
        (LongVector)
            VectorSlice.concatenateColumn(
                batches, schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId()));
    offsets =
        (LongVector)
            VectorSlice.concatenateColumn(
                batches, schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()));
  }

  int size() {
    return keys.size();
  }

  public int computeBucket(int position) {
    return Buckets.computeBucket(keys, position);
  }

  /** Returns the time of a row; NULL is {@code Long.MIN_VALUE}. */
  public long getTime(int position) {
    return times.isNull(position) ? Long.MIN_VALUE : times.values()[position];
  }

  /** Returns a number whose order agrees with that of the keys. Different keys may share it. */
  long getKeyPrefix(int position) {
    if (keys.isNull(position)) {
      return Long.MIN_VALUE;
    }
    if (keys instanceof LongVector longs) {
      return longs.values()[position];
    }
    BytesVector text = getEntries(keys);
    int entry = getEntryIndex(keys, position);
    return Long.reverseBytes(
            ByteSink.readPartialWord(text.bytes(), text.offsets()[entry], text.getLength(entry)))
        ^ Long.MIN_VALUE;
  }

  /** Returns whether two keys of one bucket are equal whenever their prefixes are. */
  boolean isKeyPrefixExact() {
    // NULL shares its prefix only with Long.MIN_VALUE, which hashes to another bucket.
    return keys instanceof LongVector;
  }

  /**
   * Compares the row at {@code position} with the row of {@code other} at {@code otherPosition}.
   */
  public int compareRows(int position, SortKeys other, int otherPosition) {
    int order = Integer.compare(computeBucket(position), other.computeBucket(otherPosition));
    return order != 0 ? order : compareWithinBucket(position, other, otherPosition);
  }

  int compareWithinBucket(int position, SortKeys other, int otherPosition) {
    int order = compareKeys(position, other.keys, otherPosition);
    if (order == 0) {
      order = Long.compare(getTime(position), other.getTime(otherPosition));
    }
    if (order == 0) {
      order = Long.compare(partitions.values()[position], other.partitions.values()[otherPosition]);
    }
    return order != 0
        ? order
        : Long.compare(offsets.values()[position], other.offsets.values()[otherPosition]);
  }

  private int compareKeys(int position, ColumnVector otherKeys, int otherPosition) {
    if (keys.isNull(position) || otherKeys.isNull(otherPosition)) {
      return Boolean.compare(otherKeys.isNull(otherPosition), keys.isNull(position));
    }
    if (keys instanceof LongVector longs) {
      return Long.compare(
          longs.values()[position], ((LongVector) otherKeys).values()[otherPosition]);
    }
    BytesVector text = getEntries(keys);
    BytesVector otherText = getEntries(otherKeys);
    int entry = getEntryIndex(keys, position);
    int otherEntry = getEntryIndex(otherKeys, otherPosition);
    return Arrays.compareUnsigned(
        text.bytes(),
        text.offsets()[entry],
        text.offsets()[entry + 1],
        otherText.bytes(),
        otherText.offsets()[otherEntry],
        otherText.offsets()[otherEntry + 1]);
  }

  private static BytesVector getEntries(ColumnVector text) {
    return text instanceof DictionaryVector encoded ? encoded.dictionary() : (BytesVector) text;
  }

  private static int getEntryIndex(ColumnVector text, int position) {
    return text instanceof DictionaryVector encoded ? encoded.codes()[position] : position;
  }

  /**
   * Returns bytes whose unsigned order agrees with the order of (bucket, key). Different keys may
   * share them.
   */
  static byte[] createKeyBound(ColumnVector keys, int position) {
    ByteBuffer bound =
        ByteBuffer.allocate(Short.BYTES + MAX_KEY_BOUND_BYTES)
            .putShort((short) Buckets.computeBucket(keys, position));
    if (!keys.isNull(position)) {
      if (keys instanceof LongVector longs) {
        bound.putLong(longs.values()[position] ^ Long.MIN_VALUE);
      } else {
        BytesVector text = Vectors.flatten(keys.gather(new int[] {position}, 1));
        bound.put(text.bytes(), 0, Math.min(text.getLength(0), MAX_KEY_BOUND_BYTES));
      }
    }
    return Arrays.copyOf(bound.array(), bound.position());
  }
}
