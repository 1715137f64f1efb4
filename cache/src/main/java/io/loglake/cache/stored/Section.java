package io.loglake.cache.stored;

import com.google.common.primitives.Bytes;
import io.loglake.cache.stored.SectionIndex.SliceStream;
import io.loglake.cache.stored.SectionIndex.StoredColumn;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.FilePages;
import io.loglake.format.SegmentSection;
import io.loglake.format.encoding.PageCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open section of one file, or its replacement on the heap. Methods that read block the calling
 * thread, and throw {@code DATA_CORRUPTED} for corrupt bytes. Thread-safe.
 */
final class Section {
  private final String path;
  private final SectionHeader header;
  private final RangeReader reader;
  private final SectionIndex index;
  private final Map<StoredField, Translation> translationByField = new ConcurrentHashMap<>();

  /** Reads ranges that count from the start of the section. */
  interface RangeReader {
    CompletableFuture<List<byte[]>> readRanges(List<ByteRange> ranges, ReadPriority priority);
  }

  Section(String path, SectionHeader header, RangeReader reader) {
    this.path = path;
    this.header = header;
    this.reader = reader;
    // The index is small and shared, so a lookup may be waiting for it.
    byte[] block = readRange(header.index(), ReadPriority.LOOKUP);
    index =
        PageCodec.decode(path, codec -> SectionIndex.read(codec.readBlock(block, 0, block.length)));
  }

  /** The file of {@code file} must {@link SegmentEncoder#hasSegment have a segment}. */
  static Section open(DataFileReader file) {
    SegmentSection section = findSection(file);
    long offset = section.location().offset();
    return new Section(
        file.getFile().path(),
        SectionHeader.read(section.header()),
        (ranges, priority) ->
            file.readRanges(
                ranges.stream()
                    .map(range -> new ByteRange(offset + range.offset(), range.length()))
                    .toList(),
                priority));
  }

  /** Encodes the section of {@code file} again from its pages, with the rows in the same order. */
  static Section rebuild(DataFileReader file, TableSchema schema, ReadPriority priority) {
    SectionHeader header = SectionHeader.read(findSection(file).header());
    FilePages pages = FilePages.open(file, schema, priority);
    SectionWriter writer =
        new SectionWriter(pages, header.clusterFieldId(), header.splitsAtPauses());
    if (writer.tryAddRowOrder(SliceBounds.findSlices(pages), Long.MAX_VALUE)) {
      header.fields().forEach(field -> writer.tryAddField(field, Long.MAX_VALUE));
      SegmentSection.Content content = writer.finishSection();
      SectionHeader rebuilt = SectionHeader.read(content.header());
      if (rebuilt.orderChecksum() == header.orderChecksum()) {
        byte[] bytes = Bytes.concat(content.parts().toArray(byte[][]::new));
        return new Section(
            file.getFile().path(),
            rebuilt,
            (ranges, _) ->
                CompletableFuture.completedFuture(
                    ranges.stream().map(range -> copyRange(bytes, range)).toList()));
      }
    }
    throw new LogLakeException(
        ErrorCode.DATA_CORRUPTED,
        "The pages of a file give another row order than its stored segment: path="
            + file.getFile().path());
  }

  String getPath() {
    return path;
  }

  SectionIndex getIndex() {
    return index;
  }

  List<StoredField> getFields() {
    return header.fields();
  }

  @Nullable StoredColumn findColumn(StoredField field) {
    int position = header.fields().indexOf(field);
    return position < 0 ? null : index.columns().get(position);
  }

  /** Reads the dictionaries of {@code columns} in one request, for {@link SectionDictionary}. */
  List<byte[]> readDictionaries(List<StoredColumn> columns, ReadPriority priority) {
    return Futures.await(
        reader.readRanges(columns.stream().map(StoredColumn::dictionary).toList(), priority));
  }

  ColumnVector readDictionary(StoredColumn column, boolean isText, ReadPriority priority) {
    return SectionDictionary.decodeBlock(path, readRange(column.dictionary(), priority), isText);
  }

  /** Reads the ascending slices of each stream in one request. */
  FetchedSlices fetchSlices(
      Map<SliceStream, int[]> slicesByStream, ReadPriority priority, Waiter waiter) {
    return new FetchedSlices(
        slicesByStream, ranges -> waiter.await(reader.readRanges(ranges, priority)));
  }

  /** Returns the translations that loads of this file share. */
  Map<StoredField, Translation> getTranslations() {
    return translationByField;
  }

  long estimateHeapBytes() {
    return index.estimateHeapBytes()
        + translationByField.values().stream().mapToLong(Translation::estimateHeapBytes).sum();
  }

  private byte[] readRange(ByteRange range, ReadPriority priority) {
    return Futures.await(reader.readRanges(List.of(range), priority)).getFirst();
  }

  private static SegmentSection findSection(DataFileReader file) {
    return file.getSegmentSection()
        .filter(section -> section.version() == SegmentEncoder.VERSION)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.DATA_CORRUPTED,
                    "A file lacks the stored segment that the catalog lists: path="
                        + file.getFile().path()));
  }

  private static byte[] copyRange(byte[] bytes, ByteRange range) {
    return Arrays.copyOfRange(bytes, (int) range.offset(), (int) range.offset() + range.length());
  }
}
