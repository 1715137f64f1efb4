package io.loglake.format;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ParquetSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * Encodes sorted rows into a Parquet file of one row group, in memory and one column at a time.
 * Batches have all columns of the schema; text may be flat or dictionary-encoded. Not thread-safe.
 */
public final class DataFileWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /**
   * Each query node reads a thin slice of a level-0 file, so its pages and dictionaries are
   * smaller.
   */
  private static final int LEVEL_0_PAGE_ROWS = 2048;

  private static final int MIN_LEVEL_0_PAGE_ROWS = 512;
  private static final int LEVEL_0_DICTIONARY_BYTES = 128 << 10;
  public static final int COMPACTED_PAGE_ROWS = 4096;
  private static final int COMPACTED_DICTIONARY_BYTES = 1 << 20;

  /**
   * The limit of all dictionaries of a file, which its writer and each reader hold decoded. Text
   * columns get equal shares.
   */
  private static final long MAX_TOTAL_DICTIONARY_BYTES = 32 << 20;

  /** A dictionary has at most one entry for this many bytes of its share. */
  private static final int SHARE_BYTES_PER_ENTRY = 16;

  private static final int INDEX_PAGE_ROWS = 2048;

  /** A number of rows for {@link #appendRows} that fills the pages of a secondary index. */
  static final int INDEX_BATCH_ROWS = 32 * INDEX_PAGE_ROWS;

  private static final int MIN_STREAMED_LEVEL = 3;
  private static final double DECODING_WEIGHT = 0.15;
  private static final double TIME_DECODING_WEIGHT = 0.4;

  private final TableSchema schema;
  private final int level;
  private final List<List<ColumnChunkWriter>> writersByColumn;
  private final List<ColumnChunkWriter> writers;
  private final IndexBuilder index = new IndexBuilder();
  private final List<ColumnWidth> widths;
  private int maxPageRows;
  private int threadCount = 1;
  private long rowCount;
  private long rowChecksum;

  public DataFileWriter(TableSchema schema, int level) {
    this(schema, level, MAX_TOTAL_DICTIONARY_BYTES);
  }

  /** {@code totalDictionaryBytes} can only lower the limit of all dictionaries together. */
  public DataFileWriter(TableSchema schema, int level, long totalDictionaryBytes) {
    this.schema = schema;
    this.level = level;
    maxPageRows = level == 0 ? LEVEL_0_PAGE_ROWS : COMPACTED_PAGE_ROWS;
    long textLeafCount =
        schema.columns().stream()
            .flatMap(column -> ParquetSchema.getLeaves(column).stream())
            .filter(leaf -> leaf.type().kind() == TypeKind.VARCHAR)
            .count();
    int shareBytes =
        (int)
            (Math.min(totalDictionaryBytes, MAX_TOTAL_DICTIONARY_BYTES)
                / Math.max(1, textLeafCount));
    int dictionaryBytes =
        Math.min(shareBytes, level == 0 ? LEVEL_0_DICTIONARY_BYTES : COMPACTED_DICTIONARY_BYTES);
    int entryCount =
        Math.min(shareBytes / SHARE_BYTES_PER_ENTRY, DictionaryBuilder.MAX_ENTRY_COUNT);
    writersByColumn =
        schema.columns().stream()
            .map(
                column ->
                    ParquetSchema.getLeaves(column).stream()
                        .map(
                            leaf ->
                                new ColumnChunkWriter(
                                    leaf,
                                    level,
                                    new DictionaryBuilder(dictionaryBytes, entryCount, level > 0),
                                    selectDecodingWeight(column)))
                        .toList())
            .toList();
    widths = writersByColumn.stream().map(_ -> new ColumnWidth()).toList();
    writers = writersByColumn.stream().flatMap(List::stream).toList();
  }

  /**
   * Scans decode daily files again and again, so those trade bytes for speed, most of all in the
   * time column; see journal/design/streamed-scans.md.
   */
  private double selectDecodingWeight(Column column) {
    if (level < MIN_STREAMED_LEVEL || column.isHidden() || !column.type().isLongBacked()) {
      return 0;
    }
    return column.fieldId() == schema.timeFieldId() ? TIME_DECODING_WEIGHT : DECODING_WEIGHT;
  }

  /**
   * Sorts the rows of {@code batches}, of which there is at least one, and encodes them as one
   * file.
   */
  public static EncodedFile writeFile(
      TableSchema schema, int level, String path, List<Batch> batches) {
    return new DataFileWriter(schema, level).writeRows(path, batches);
  }

  /**
   * As {@link #writeFile}, with pages of about the slice of one of {@code readerCount} nodes. The
   * content does not depend on {@code threadCount}, which includes the calling thread.
   */
  public static EncodedFile writeLevel0File(
      TableSchema schema, int readerCount, int threadCount, String path, List<Batch> batches) {
    DataFileWriter writer = new DataFileWriter(schema, 0);
    writer.threadCount = threadCount;
    long sliceRows = batches.stream().mapToLong(Batch::rowCount).sum() / Math.max(1, readerCount);
    writer.maxPageRows = Math.clamp(sliceRows, MIN_LEVEL_0_PAGE_ROWS, LEVEL_0_PAGE_ROWS);
    return writer.writeRows(path, batches);
  }

  /** Returns the writer of an {@link EmbeddedFile}. */
  static DataFileWriter createIndexWriter(TableSchema schema) {
    DataFileWriter writer = new DataFileWriter(schema, 0);
    writer.maxPageRows = INDEX_PAGE_ROWS;
    return writer;
  }

  private EncodedFile writeRows(String path, List<Batch> batches) {
    appendRows(batches, RowSorter.sortRows(schema, batches));
    return finishFile(path);
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the pages written so far, with dictionaries not yet compressed. */
  public long getSizeBytes() {
    return writers.stream().mapToLong(ColumnChunkWriter::getSizeBytes).sum();
  }

  /** Returns the heap of the pages written so far, with their headers and bounds. */
  public long estimatePageHeapBytes() {
    return writers.stream().mapToLong(ColumnChunkWriter::estimatePageHeapBytes).sum();
  }

  /** As {@link #estimatePageHeapBytes}, with the dictionaries and the state of each column. */
  public long estimateHeapBytes() {
    return writers.stream().mapToLong(ColumnChunkWriter::estimateHeapBytes).sum();
  }

  /**
   * Appends the rows at {@code positions}, which count through all {@code batches}. They must be in
   * sort order and follow the earlier rows. A call ends its last page, so it should pass many rows.
   */
  public void appendRows(List<Batch> batches, int[] positions) {
    if (positions.length == 0) {
      return;
    }
    int inputRowCount = batches.stream().mapToInt(Batch::rowCount).reduce(0, Math::addExact);

    List<RowRange> pages = PageSplitter.splitRows(batches, inputRowCount, positions, maxPageRows);
    ColumnGatherer gatherer = ColumnGatherer.create(inputRowCount, positions, maxPageRows);
    // The text of a row that is not written must not outlive that row in a dictionary of this file.
    BitSet skippedRows = new BitSet();
    if (positions.length < inputRowCount) {
      skippedRows.set(0, inputRowCount);
      for (int position : positions) {
        skippedRows.clear(position);
      }
    }
    RowChecksum checksum = new RowChecksum(positions.length);
    var rows = new AppendedRows(batches, skippedRows, pages);
    // The bounds of the bucket key tell the other columns which pages have one key.
    int keyIndex = schema.getColumnIndex(schema.bucketFieldId());
    Queue<Integer> columnIndexes = new ConcurrentLinkedQueue<>(List.of(keyIndex));
    writeColumns(rows, columnIndexes, gatherer, checksum);
    IntStream.range(0, writersByColumn.size())
        .filter(columnIndex -> columnIndex != keyIndex)
        .forEach(columnIndexes::add);
    List<Future<RowChecksum>> otherChecksums = new ArrayList<>();
    for (int count = 1; count < threadCount; count++) {
      var task =
          new FutureTask<>(
              () -> {
                var partialChecksum = new RowChecksum(positions.length);
                writeColumns(rows, columnIndexes, gatherer.copyWithNewBuffers(), partialChecksum);
                return partialChecksum;
              });
      Thread.ofPlatform().daemon().name("column-encoder").start(task);
      otherChecksums.add(task);
    }
    writeColumns(rows, columnIndexes, gatherer, checksum);
    otherChecksums.forEach(
        other -> checksum.addColumns(Objects.requireNonNull(Futures.getUnchecked(other))));
    pages.forEach(page -> index.finishPage(page.getRowCount()));
    rowCount += positions.length;
    rowChecksum += checksum.computeSum();
  }

  private record AppendedRows(List<Batch> batches, BitSet skippedRows, List<RowRange> pages) {}

  /** Removes and writes columns until {@code columnIndexes}, which threads may share, is empty. */
  private void writeColumns(
      AppendedRows rows,
      Queue<Integer> columnIndexes,
      ColumnGatherer gatherer,
      RowChecksum checksum) {
    try (PageCodec codec = PageCodec.acquire()) {
      while (columnIndexes.poll() instanceof Integer columnIndex) {
        writeColumn(
            columnIndex,
            stageColumn(columnIndex, rows.batches(), rows.skippedRows(), gatherer),
            rows.pages(),
            checksum,
            codec);
      }
    }
  }

  private ColumnGatherer.StagedColumn stageColumn(
      int columnIndex, List<Batch> batches, BitSet skippedRows, ColumnGatherer gatherer) {
    List<ColumnChunkWriter> leaves = writersByColumn.get(columnIndex);
    List<VectorSlice> slices = VectorSlice.listColumn(batches, columnIndex);
    return switch (schema.columns().get(columnIndex).type().kind()) {
      case VARCHAR ->
          leaves.getFirst().encodeWithDictionary(slices, skippedRows)
                  instanceof DictionaryVector codes
              ? gatherer.stageCodes(codes)
              : gatherer.stageText(slices);
      case BINARY -> gatherer.stageText(slices);
      case MAP -> {
        BitSet skippedEntries = findEntriesOfRows(slices, skippedRows);
        yield gatherer.stageMaps(
            slices,
            joinEntries(slices, skippedEntries, MapVector::keys, leaves.getFirst()),
            joinEntries(slices, skippedEntries, MapVector::values, leaves.getLast()));
      }
      default -> gatherer.stageNumbers(slices);
    };
  }

  /** Returns the positions of the entries of {@code rows} among all entries of {@code maps}. */
  private static BitSet findEntriesOfRows(List<VectorSlice> maps, BitSet rows) {
    BitSet entries = new BitSet();
    int row = rows.nextSetBit(0);
    int firstRow = 0;
    int firstEntry = 0;
    for (VectorSlice slice : maps) {
      int[] offsets = ((MapVector) slice.vector()).offsets();
      int shift = firstEntry - offsets[0];
      for (; row >= 0 && row < firstRow + slice.size(); row = rows.nextSetBit(row + 1)) {
        entries.set(offsets[row - firstRow] + shift, offsets[row - firstRow + 1] + shift);
      }
      firstRow += slice.size();
      firstEntry = offsets[slice.size()] + shift;
    }
    return entries;
  }

  private static ColumnVector joinEntries(
      List<VectorSlice> maps,
      BitSet skippedEntries,
      Function<MapVector, ColumnVector> child,
      ColumnChunkWriter leaf) {
    List<VectorSlice> entries = maps.stream().map(slice -> slice.sliceEntries(child)).toList();
    return Objects.requireNonNullElseGet(
        leaf.encodeWithDictionary(entries, skippedEntries),
        () -> VectorSlice.concatenateCompactly(entries));
  }

  private void writeColumn(
      int columnIndex,
      ColumnGatherer.StagedColumn source,
      List<RowRange> pages,
      RowChecksum checksum,
      PageCodec codec) {
    Column column = schema.columns().get(columnIndex);
    List<ColumnChunkWriter> leaves = writersByColumn.get(columnIndex);
    int pageIndex = index.getPages().size();
    for (RowRange page : pages) {
      ColumnVector values = source.gatherRows(page.start(), page.getRowCount());
      checksum.addValues(column, values, page.start());
      widths.get(columnIndex).addPage(page.getRowCount(), VectorSlice.of(values).countTextBytes());
      if (column.fieldId() == schema.bucketFieldId()) {
        index.addKeys(values);
      }
      if (column.fieldId() == schema.timeFieldId()) {
        index.addTimes((LongVector) values);
      }
      boolean isSingleKey = index.hasSingleKey(pageIndex++);
      leaves.forEach(leaf -> leaf.setSingleKey(isSingleKey));
      if (values instanceof MapVector maps) {
        int emptyMapLevel = column.nullable() ? 1 : 0;
        leaves.getFirst().writeMapPage(maps, maps.keys(), emptyMapLevel, codec);
        leaves.getLast().writeMapPage(maps, maps.values(), emptyMapLevel, codec);
      } else {
        leaves.getFirst().writeFlatPage(values, codec);
      }
    }
    leaves.forEach(ColumnChunkWriter::releaseBuffers);
  }

  /** Assembles the file, which needs at least one row. The writer cannot be used afterwards. */
  public EncodedFile finishFile(String path) {
    return finishFile(path, SegmentSection.Encoder.NONE);
  }

  /** As the other overload, with the section that {@code sectionEncoder} returns. */
  public EncodedFile finishFile(String path, SegmentSection.Encoder sectionEncoder) {
    if (rowCount == 0) {
      throw new IllegalStateException("A data file needs at least one row: path=" + path);
    }
    List<byte[]> parts = new ArrayList<>(List.of(MAGIC));
    List<FileDirectory.Chunk> chunks = new ArrayList<>();
    ByteSink trailer = new ByteSink();
    long trailerOffset = MAGIC.length;
    int footerBytes;
    int widestColumnBytes =
        widths.stream().mapToInt(ColumnWidth::computeRowBytes).max().orElseThrow();
    Optional<SegmentSection> section;
    try (PageCodec codec = PageCodec.acquire()) {
      for (ColumnChunkWriter writer : writers) {
        chunks.add(writer.finishChunk(trailerOffset, parts, codec));
        trailerOffset += writer.getSizeBytes();
      }
      long chunksEndOffset = trailerOffset;
      WrittenColumns columns =
          new WrittenColumns(
              schema,
              IntStream.range(0, writersByColumn.size()).mapToObj(this::describeChunks).toList(),
              Lists.transform(index.getPages(), IndexSegment.Page::rows));
      Optional<SegmentSection.Content> content =
          sectionEncoder.encodeSection(columns, columns::getCompressedBytes, widestColumnBytes);
      section =
          content.map(
              present ->
                  SegmentSection.locateContent(
                      sectionEncoder.getVersion(), present, chunksEndOffset));
      content.ifPresent(present -> parts.addAll(present.parts()));
      trailerOffset += SegmentSection.getSizeBytes(section);
      SecondaryIndexes secondaryIndexes =
          SecondaryIndexes.buildIndexes(columns, level, trailer, trailerOffset, chunksEndOffset);
      List<ColumnChunk> columnChunks = new ArrayList<>();
      for (int chunk = 0; chunk < chunks.size(); chunk++) {
        columnChunks.add(
            writers
                .get(chunk)
                .writePageIndex(
                    chunks.get(chunk).offset(), index.getPages(), trailer, trailerOffset));
      }
      List<FileDirectory.Segment> segments =
          index.writeSegments(writers, chunks, trailer, trailerOffset, codec);
      footerBytes =
          writeTail(
              Lists.transform(parts, ByteBuffer::wrap),
              trailer,
              checksum -> new FileDirectory(chunks, segments, secondaryIndexes, checksum, section),
              createMetadata(columnChunks),
              codec);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(trailerOffset + trailer.size()));
    parts.forEach(content::put);
    content.put(trailer.getArray(), 0, trailer.size());
    return new EncodedFile(
        new DataFile(
            path,
            level,
            rowCount,
            content.capacity(),
            footerBytes,
            index.getBuckets(),
            index.getTimes(),
            rowChecksum,
            index.findHotBuckets(),
            widestColumnBytes,
            sectionEncoder.getVersion(),
            SegmentSection.getSizeBytes(section)),
        content.array());
  }

  private WrittenColumns.Chunks describeChunks(int columnIndex) {
    Column column = schema.columns().get(columnIndex);
    List<ColumnChunkWriter> leaves = writersByColumn.get(columnIndex);
    return new WrittenColumns.Chunks(
        leaves.stream().mapToLong(ColumnChunkWriter::getSizeBytes).sum(),
        widths.get(columnIndex).getTotalBytes(),
        leaves.getFirst()::getStatistics,
        page -> {
          int pageRowCount = index.getPages().get(page).rows().getRowCount();
          return new FetchedRows(
              new FileDecoder(column.name()),
              List.of(column),
              pageRowCount,
              leaves.stream()
                  .collect(
                      Collectors.toMap(
                          ColumnChunkWriter::getFieldId,
                          leaf -> leaf.getWrittenPage(page, pageRowCount))),
              0);
        });
  }

  private FileMetaData createMetadata(List<ColumnChunk> chunks) {
    RowGroup rowGroup =
        new RowGroup(
                chunks,
                chunks.stream()
                    .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                    .sum(),
                rowCount)
            .setFile_offset(MAGIC.length)
            .setTotal_compressed_size(getSizeBytes());
    return new FileMetaData(
            2, ParquetSchema.createElements(schema.columns()), rowCount, List.of(rowGroup))
        .setCreated_by("loglake version %d.0.0 (build 0)".formatted(FileDirectory.FORMAT_VERSION))
        .setColumn_orders(
            Collections.nCopies(chunks.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
  }

  /**
   * Appends the directory and the Parquet footer to {@code trailer}, which follows {@code parts} in
   * the file, and returns their size. {@code directoryFactory} receives the {@link FileChecksum}.
   */
  static int writeTail(
      List<ByteBuffer> parts,
      ByteSink trailer,
      Function<OptionalLong, FileDirectory> directoryFactory,
      FileMetaData metadata,
      PageCodec codec)
      throws IOException {
    int directoryStart = trailer.size();
    ByteSink footer = new ByteSink();
    writeFooter(
        metadata, parts.stream().mapToLong(ByteBuffer::remaining).sum() + directoryStart, footer);
    CRC32 checksum = new CRC32();
    parts.forEach(checksum::update);
    checksum.update(trailer.getArray(), 0, trailer.size());
    checksum.update(footer.getArray(), 0, footer.size());
    directoryFactory.apply(OptionalLong.of(checksum.getValue())).write(trailer, codec);
    trailer.write(footer.getArray(), 0, footer.size());
    return trailer.size() - directoryStart;
  }

  private static void writeFooter(FileMetaData metadata, long directoryOffset, ByteSink sink)
      throws IOException {
    metadata.setKey_value_metadata(
        List.of(
            new KeyValue("loglake.format_version")
                .setValue(Integer.toString(FileDirectory.FORMAT_VERSION)),
            new KeyValue("loglake.index_offset").setValue(Long.toString(directoryOffset))));
    int start = sink.size();
    Util.writeFileMetaData(metadata, sink);
    sink.writeInt(sink.size() - start);
    sink.write(MAGIC);
  }
}
