package io.loglake.iceberg;

import io.loglake.core.storage.ByteRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The end of a data file as Iceberg clients receive it: a footer without the bounds of timestamp
 * columns. Iceberg's Java readers convert millisecond values, but compare the bounds with
 * microsecond literals as they are, and would skip row groups that match. They also need
 * TIMESTAMPTZ columns to be marked as adjusted to UTC, which only the catalog records.
 *
 * @param offset the position of the stored footer in the file
 * @param bytes replace the file from {@code offset} to its end, so the file's size is unchanged
 */
record ServedFooter(long offset, ByteBuffer bytes) {
  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = 8;

  /** "PAR1" in little-endian order. */
  private static final int MAGIC = 0x31524150;

  /** Returns null if no Parquet file ends at {@code sizeBytes}, which comes from the client. */
  static @Nullable ServedFooter readFooter(
      long sizeBytes, Set<Integer> zonedFieldIds, Function<ByteRange, byte[]> reader)
      throws IOException {
    if (sizeBytes < TRAILER_BYTES) {
      return null;
    }
    ByteBuffer trailer =
        ByteBuffer.wrap(reader.apply(new ByteRange(sizeBytes - TRAILER_BYTES, TRAILER_BYTES)))
            .order(ByteOrder.LITTLE_ENDIAN);
    int storedLength = trailer.getInt();
    long offset = sizeBytes - TRAILER_BYTES - storedLength;
    if (trailer.getInt() != MAGIC || storedLength <= 0 || offset < 0) {
      return null;
    }
    FileMetaData metadata =
        Util.readFileMetaData(
            new ByteArrayInputStream(reader.apply(new ByteRange(offset, storedLength))));
    rewriteTimestampColumns(metadata, zonedFieldIds);
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, footer);
    return new ServedFooter(
        offset,
        ByteBuffer.allocate(storedLength + TRAILER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .position(storedLength - footer.size())
            .put(footer.toByteArray())
            .putInt(footer.size())
            .putInt(MAGIC));
  }

  private static void rewriteTimestampColumns(FileMetaData metadata, Set<Integer> zonedFieldIds) {
    List<SchemaElement> leaves =
        metadata.getSchema().stream().filter(SchemaElement::isSetType).toList();
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      for (int index = 0; index < leaves.size(); index++) {
        SchemaElement leaf = leaves.get(index);
        if (leaf.isSetLogicalType() && leaf.getLogicalType().isSetTIMESTAMP()) {
          leaf.getLogicalType()
              .getTIMESTAMP()
              .setIsAdjustedToUTC(zonedFieldIds.contains(leaf.getField_id()));
          ColumnChunk chunk = rowGroup.getColumns().get(index);
          chunk.getMeta_data().unsetStatistics();
          chunk.unsetColumn_index_offset();
          chunk.unsetColumn_index_length();
        }
      }
    }
  }

  /**
   * Overwrites the footer's part of {@code content}, the file's bytes from {@code contentOffset}.
   */
  void overwriteFooter(byte[] content, long contentOffset) {
    long start = Math.max(offset, contentOffset);
    long end = contentOffset + content.length;
    if (start < end) {
      bytes.get(
          (int) (start - offset), content, (int) (start - contentOffset), (int) (end - start));
    }
  }
}
