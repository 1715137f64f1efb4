package io.loglake.format;

import com.google.common.collect.Lists;
import io.loglake.core.Futures;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.TypeKind;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ParquetSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Copies a data file without encoding its pages again, and appends a {@link SegmentSection}. A copy
 * to another level also gets that level's {@link SecondaryIndexes}, and keeps the bytes of the old
 * ones unused.
 */
public final class IndexRebuilder {
  private static final ReadPriority PRIORITY = ReadPriority.BACKGROUND;

  private final ObjectStore store = new MemoryObjectStore();
  private final DataFile file;
  private final byte[] content;
  private final DataFileReader reader;
  private final List<RowRange> pages;

  public IndexRebuilder(EncodedFile source) {
    file = source.file();
    content = source.content();
    Futures.await(store.writeObject(file.path(), content));
    reader = Futures.await(DataFileReader.open(store, file, PRIORITY));
    pages = Futures.await(reader.findPages(BucketRange.ALL, PRIORITY));
  }

  /**
   * Returns null if the file's columns differ from those of {@code schema}, or if it has corrupt
   * bytes outside its pages, which the copy's checksum would hide.
   */
  public @Nullable EncodedFile tryCopyFile(
      TableSchema schema,
      int level,
      SegmentSection.Encoder sectionEncoder,
      Supplier<String> pathAllocator) {
    pages.forEach(page -> fetchPage(schema.columns(), page).verifyPages());
    if (FileChecksum.hasMismatch(store, file)) {
      return null;
    }
    FileMetaData metadata = PageCodec.decode(file.path(), _ -> readFooter());
    if (!metadata.getSchema().equals(ParquetSchema.createElements(schema.columns()))) {
      return null;
    }
    RowGroup rowGroup = metadata.getRow_groups().getFirst();
    int tailOffset = content.length - file.footerBytes();
    ByteSink trailer = new ByteSink();
    WrittenColumns columns = describeColumns(schema, rowGroup);
    long chunksEndOffset = rowGroup.getFile_offset() + rowGroup.getTotal_compressed_size();
    Optional<SegmentSection.Content> sectionContent =
        sectionEncoder.encodeSection(
            columns, columns::getCompressedBytes, file.widestColumnBytes());
    List<ByteBuffer> parts = new ArrayList<>(List.of(ByteBuffer.wrap(content, 0, tailOffset)));
    sectionContent.ifPresent(
        present -> parts.addAll(Lists.transform(present.parts(), ByteBuffer::wrap)));
    Optional<SegmentSection> section =
        sectionContent.map(
            present ->
                SegmentSection.locateContent(sectionEncoder.getVersion(), present, tailOffset));
    int trailerOffset = Math.addExact(tailOffset, SegmentSection.getSizeBytes(section));
    SecondaryIndexes indexes =
        level == file.level()
            ? reader.getSecondaryIndexes()
            : SecondaryIndexes.buildIndexes(
                columns, level, trailer, trailerOffset, chunksEndOffset);
    FileDirectory directory = reader.getDirectory();
    int footerBytes;
    try (PageCodec codec = PageCodec.acquire()) {
      footerBytes =
          DataFileWriter.writeTail(
              Lists.transform(parts, ByteBuffer::duplicate),
              trailer,
              checksum ->
                  new FileDirectory(
                      directory.chunks(), directory.segments(), indexes, checksum, section),
              metadata,
              codec);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    ByteBuffer copy = ByteBuffer.allocate(Math.addExact(trailerOffset, trailer.size()));
    parts.forEach(copy::put);
    copy.put(trailer.getArray(), 0, trailer.size());
    return new EncodedFile(
        new DataFile(
            pathAllocator.get(),
            level,
            file.rowCount(),
            copy.capacity(),
            footerBytes,
            file.buckets(),
            file.times(),
            file.rowChecksum(),
            file.hotBucketRowCounts(),
            file.widestColumnBytes(),
            sectionEncoder.getVersion(),
            SegmentSection.getSizeBytes(section)),
        copy.array());
  }

  private FileMetaData readFooter() {
    // The footer is followed by its length and the magic number.
    int end = content.length - 2 * Integer.BYTES;
    int length = (int) ByteSink.INTS.get(content, end);
    try {
      return Util.readFileMetaData(new ByteArrayInputStream(content, end - length, length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private WrittenColumns describeColumns(TableSchema schema, RowGroup rowGroup) {
    Iterator<ColumnChunk> chunks = rowGroup.getColumnsIterator();
    List<WrittenColumns.Chunks> columnChunks = new ArrayList<>();
    for (Column column : schema.columns()) {
      List<ColumnMetaData> leaves =
          ParquetSchema.getLeaves(column).stream().map(_ -> chunks.next().getMeta_data()).toList();
      IntFunction<FetchedRows> pageReader = page -> fetchPage(List.of(column), pages.get(page));
      // The file records only the size of its widest column, which bounds that of any other text.
      boolean isText = !column.type().isLongBacked() && column.type().kind() != TypeKind.DOUBLE;
      columnChunks.add(
          new WrittenColumns.Chunks(
              leaves.stream().mapToLong(ColumnMetaData::getTotal_compressed_size).sum(),
              isText ? file.widestColumnBytes() * file.rowCount() : 0,
              leaves.getFirst()::getStatistics,
              pageReader));
    }
    return new WrittenColumns(schema, columnChunks, pages);
  }

  private FetchedRows fetchPage(List<Column> columns, RowRange page) {
    return Futures.await(reader.fetchRows(columns, List.of(page), PRIORITY));
  }
}
