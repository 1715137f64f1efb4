package io.loglake.iceberg;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.loglake.core.storage.ByteRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 * @param blankedBytes the parts before {@code offset} that are served as zeros
 */
record ServedFooter(long offset, ByteBuffer bytes, RangeSet<Long> blankedBytes) {
  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = 8;

  /** "PAR1" in little-endian order. */
  private static final int MAGIC = 0x31524150;

  /** Returns null if no Parquet file ends at {@code sizeBytes}, which comes from the client. */
  static @Nullable ServedFooter readFooter(
      long sizeBytes,
      Set<Integer> zonedFieldIds,
      Set<Integer> omittedFieldIds,
      Function<ByteRange, byte[]> reader)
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
    RangeSet<Long> blankedBytes = ImmutableRangeSet.of();
    if (!omittedFieldIds.isEmpty()) {
      DroppedColumns.removeColumns(metadata, omittedFieldIds);
      blankedBytes = DroppedColumns.findUnreferencedBytes(metadata);
    }
    rewriteTimestampColumns(metadata, zonedFieldIds);
    renameAmbiguousColumns(metadata);
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, footer);
    return new ServedFooter(
        offset,
        ByteBuffer.allocate(storedLength + TRAILER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .position(storedLength - footer.size())
            .put(footer.toByteArray())
            .putInt(footer.size())
            .putInt(MAGIC),
        blankedBytes);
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
   * pyiceberg refuses a file with a column "m.key" beside a map "m". Readers match columns by field
   * id, so that column is named by an unused number, which is never longer.
   */
  private static void renameAmbiguousColumns(FileMetaData metadata) {
    List<List<String>> paths =
        metadata.getRow_groups().stream()
            .flatMap(rowGroup -> rowGroup.getColumns().stream())
            .map(chunk -> chunk.getMeta_data().getPath_in_schema())
            .toList();
    Set<String> columnNames = paths.stream().map(List::getFirst).collect(Collectors.toSet());
    Iterator<String> unusedNames =
        Stream.iterate(0, number -> number + 1)
            .map(Object::toString)
            .filter(name -> !columnNames.contains(name))
            .iterator();
    Map<String, String> newNames = new HashMap<>();
    for (List<String> path : paths) {
      String nestedName = path.getFirst() + "." + path.getLast();
      if (path.size() > 1 && columnNames.contains(nestedName)) {
        newNames.computeIfAbsent(nestedName, _ -> unusedNames.next());
      }
    }
    paths.forEach(path -> path.set(0, newNames.getOrDefault(path.getFirst(), path.getFirst())));
    for (SchemaElement element : metadata.getSchema()) {
      element.setName(newNames.getOrDefault(element.getName(), element.getName()));
    }
  }

  /** Turns {@code content}, the stored bytes from {@code contentOffset}, into the served ones. */
  void rewriteContent(byte[] content, long contentOffset) {
    long start = Math.max(offset, contentOffset);
    long end = contentOffset + content.length;
    for (Range<Long> range :
        blankedBytes.subRangeSet(Range.closedOpen(contentOffset, end)).asRanges()) {
      Arrays.fill(
          content,
          (int) (range.lowerEndpoint() - contentOffset),
          (int) (range.upperEndpoint() - contentOffset),
          (byte) 0);
    }
    if (start < end) {
      bytes.get(
          (int) (start - offset), content, (int) (start - contentOffset), (int) (end - start));
    }
  }
}
