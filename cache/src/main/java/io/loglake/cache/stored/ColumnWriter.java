package io.loglake.cache.stored;

import io.loglake.cache.column.FixedColumnSections;
import io.loglake.cache.column.FixedColumnSections.Layout;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import io.loglake.format.FilePages;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one field for some slices of a file: all of them, or a sample that estimates its size.
 */
final class ColumnWriter {
  private final FilePages file;
  private final StoredField field;
  private final List<SortedSlice> slices;
  private final List<SortedSlice> sample;
  private final long maxBytes;

  /** See {@link SectionIndex.StoredColumn}. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedColumn(
      Layout layout,
      long base,
      long maxInteger,
      int valueCount,
      byte[] dictionary,
      SliceOutput stream) {
    long getSizeBytes() {
      return dictionary.length + stream.getSizeBytes();
    }
  }

  /** The {@code sample} of {@code slices} decides on the layout. */
  ColumnWriter(
      FilePages file,
      StoredField field,
      List<SortedSlice> slices,
      List<SortedSlice> sample,
      long maxBytes) {
    this.file = file;
    this.field = field;
    this.slices = slices;
    this.sample = sample;
    this.maxBytes = maxBytes;
  }

  /** Returns null if the field needs over {@code maxBytes}, or its values have no stored form. */
  @Nullable EncodedColumn tryEncodeColumn() {
    DataType type = field.getType(file.schema());
    boolean isKey = field.fieldId() == file.schema().bucketFieldId();
    EncodedColumn column;
    try {
      column =
          ValueDictionary.supportsType(type) && !isKey ? tryEncodeCodes(type) : tryEncodeNumbers();
    } catch (SectionDictionary.OverflowException _) {
      column = type.isLongBacked() ? tryEncodeNumbers() : null;
    } catch (PageReader.DuplicateKeyException _) {
      column = null;
    }
    return column == null || column.getSizeBytes() > maxBytes ? null : column;
  }

  private @Nullable EncodedColumn tryEncodeCodes(DataType type) {
    try (SectionDictionary dictionary = new SectionDictionary(type)) {
      PageReader<long[]> codes =
          PageReader.create(
              file, field, page -> spreadIntegers(dictionary.encodeValues(page.values()), page));
      Layout layout = selectLayout(codes, FixedColumnSections.NOMINAL_CODE_BITS, false);
      SliceOutput stream = new SliceOutput();
      int valueCount = tryWriteSlices(codes, layout, 1, stream);
      return valueCount < 0
          ? null
          : new EncodedColumn(
              layout, 0, dictionary.getSize(), valueCount, dictionary.encodeBlock(), stream);
    }
  }

  private @Nullable EncodedColumn tryEncodeNumbers() {
    LongSummaryStatistics bounds = new LongSummaryStatistics();
    PageReader<Boolean> measurer =
        PageReader.create(
            file,
            field,
            page -> {
              long[] values = ((LongVector) page.values()).values();
              bounds.combine(Arrays.stream(values, 0, page.values().size()).summaryStatistics());
              return true;
            });
    slices.forEach(slice -> measurer.readRows(slice.slice().rows(), (_, _, _, _) -> {}));
    if (!(NumberBounds.tryCreate(bounds) instanceof NumberBounds(long base, long maxInteger))) {
      return null;
    }
    PageReader<long[]> integers =
        PageReader.create(file, field, page -> spreadIntegers(subtractBase(page, base), page));
    Layout layout =
        field.fieldId() == file.schema().bucketFieldId()
            ? Layout.RUNS
            : selectLayout(integers, FixedColumnSections.computeNumberBits(maxInteger), true);
    SliceOutput stream = new SliceOutput();
    int width = SectionIndex.StoredColumn.computeWidth(maxInteger);
    int valueCount = tryWriteSlices(integers, layout, width, stream);
    return valueCount < 0
        ? null
        : new EncodedColumn(layout, base, maxInteger, valueCount, new byte[0], stream);
  }

  private Layout selectLayout(PageReader<long[]> reader, int nominalBits, boolean mayBeSparse) {
    int rowCount = 0;
    int runCount = 0;
    int valueCount = 0;
    long constantRowCount = 0;
    for (SortedSlice slice : sample) {
      long[] integers = slice.readIntegers(reader);
      char[] starts = slice.runStarts();
      for (int run = 0; run < starts.length - 1; run++) {
        if (ColumnSlice.isConstant(integers, starts[run], starts[run + 1])) {
          constantRowCount += starts[run + 1] - starts[run];
        }
      }
      rowCount += integers.length;
      runCount += starts.length - 1;
      valueCount += ColumnSlice.countValues(integers, integers.length);
    }
    if (mayBeSparse
        && FixedColumnSections.prefersSparseLayout(valueCount, rowCount, runCount == rowCount)) {
      return Layout.SPARSE;
    }
    int sampleCount = FixedColumnSections.LAYOUT_SAMPLE_COUNT;
    return FixedColumnSections.prefersFlatLayout(
            nominalBits,
            file.getRowCount(),
            (long) runCount * file.getRowCount() / rowCount,
            (int) Math.round((double) sampleCount * constantRowCount / rowCount),
            sampleCount)
        ? Layout.FLAT
        : Layout.RUNS;
  }

  /** Returns the number of rows that are not NULL, or -1 once {@code stream} is too large. */
  private int tryWriteSlices(
      PageReader<long[]> reader, Layout layout, int width, SliceOutput stream) {
    int valueCount = 0;
    for (SortedSlice slice : slices) {
      long[] integers = slice.readIntegers(reader);
      valueCount += ColumnSlice.countValues(integers, integers.length);
      ColumnSlice.write(integers, slice.runStarts(), layout, width, stream);
      if (stream.getSizeBytes() > maxBytes) {
        return -1;
      }
    }
    return valueCount;
  }

  private static long[] subtractBase(DensePage page, long base) {
    long[] values = ((LongVector) page.values()).values();
    long[] integers = new long[page.values().size()];
    for (int index = 0; index < integers.length; index++) {
      integers[index] = values[index] - base;
    }
    return integers;
  }

  /** Returns an integer for each row of {@code page}, given one for each of its values. */
  private static long[] spreadIntegers(long[] integers, DensePage page) {
    if (!(page.presence() instanceof long[] presence)) {
      return integers;
    }
    long[] rows = new long[page.rowCount()];
    for (int word = 0, next = 0; next < integers.length; word++) {
      for (long bits = presence[word]; bits != 0; bits &= bits - 1) {
        rows[Long.SIZE * word + Long.numberOfTrailingZeros(bits)] = integers[next++];
      }
    }
    return rows;
  }
}
