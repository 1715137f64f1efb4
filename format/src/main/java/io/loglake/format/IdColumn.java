package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column in which each value is confined to a few pages, such as a session or order id.
 *
 * @param minValue with {@code maxValue}, the inclusive bounds of an integer column; for text, those
 *     of {@code long}
 * @param index an embedded file of {@link #INDEX_SCHEMA}, or null if it would exceed the budget
 */
record IdColumn(int fieldId, long minValue, long maxValue, @Nullable EmbeddedFile index) {
  /** The index locates values in granules of {@code 1 << GRANULE_BITS} rows. */
  static final int GRANULE_BITS = 12;

  /**
   * An absent value matches a fingerprint in under one of {@code 1 << SPARE_FINGERPRINT_BITS}
   * files.
   */
  private static final int SPARE_FINGERPRINT_BITS = 8;

  static final List<Column> ENTRY_COLUMNS =
      List.of(
          new Column(5, "fingerprint", DataType.INTEGER, false),
          new Column(6, "first_granule", DataType.INTEGER, false),
          new Column(7, "granule_count", DataType.INTEGER, false));

  /**
   * The bucket key is constant and the fingerprint is the time column, so page time bounds locate a
   * fingerprint.
   */
  static final TableSchema INDEX_SCHEMA =
      new TableSchema(
          Stream.concat(
                  ENTRY_COLUMNS.stream(), Stream.of(new Column(8, "zero", DataType.INTEGER, false)))
              .toList(),
          8,
          5,
          List.of());

  /** Returns a uniform non-negative number for a result of {@link ValueHasher}. */
  static int computeFingerprint(long hash) {
    return (int) (RowChecksum.mix(hash) >>> (Integer.SIZE + 1));
  }

  /**
   * Returns the leading bits of {@code fingerprint} that an index of {@code entryCount} entries
   * stores.
   */
  static int truncateFingerprint(int fingerprint, int entryCount) {
    return fingerprint
        >>> Math.max(0, Integer.numberOfLeadingZeros(entryCount) - 1 - SPARE_FINGERPRINT_BITS);
  }

  static IdColumn read(ByteSource source) {
    return new IdColumn(
        source.readVarInt(),
        source.readZigZag(),
        source.readZigZag(),
        source.readByte() == 0 ? null : EmbeddedFile.read(source));
  }

  void write(ByteSink sink) {
    sink.writeVarLong(fieldId);
    sink.writeZigZag(minValue);
    sink.writeZigZag(maxValue);
    sink.writeList(
        index == null ? List.<EmbeddedFile>of() : List.of(index), file -> file.write(sink));
  }
}
