package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.List;

/**
 * The rows of the rare values of a {@code partition_by} column, as an embedded file whose bucket
 * key is that column and whose time column is {@link #ROW_NUMBER}. Its other columns are copies.
 *
 * @param omittedBuckets the buckets of the values that occur in the outer file but not in the index
 * @param copiedFieldIds the columns of the outer file that the index has
 */
record PartitionIndex(
    int fieldId, List<Integer> omittedBuckets, List<Integer> copiedFieldIds, EmbeddedFile file) {
  /** The position of a row in the outer file. Field ids 4 to 9 belong to no table column. */
  static final Column ROW_NUMBER = new Column(4, "_row_number", DataType.INTEGER, false);

  static PartitionIndex read(ByteSource source) {
    return new PartitionIndex(
        source.readVarInt(),
        source.readList(ByteSource::readVarInt),
        source.readList(ByteSource::readVarInt),
        EmbeddedFile.read(source));
  }

  void write(ByteSink sink) {
    sink.writeVarLong(fieldId);
    sink.writeList(omittedBuckets, bucket -> sink.writeVarLong(bucket));
    sink.writeList(copiedFieldIds, id -> sink.writeVarLong(id));
    file.write(sink);
  }
}
