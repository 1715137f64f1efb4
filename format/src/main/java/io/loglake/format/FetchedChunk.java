package io.loglake.format;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.NumberCodec;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ParquetSchema;
import io.loglake.format.encoding.RleHybrid;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The fetched pages of one leaf column, and their decoding.
 *
 * @param storedType the type in the file, which is narrower than that of a column widened since
 */
record FetchedChunk(
    Type storedType,
    int maxDefinitionLevel,
    List<Page> pages,
    @Nullable Supplier<BytesVector> dictionary) {

  /** A compressed page, of which {@code rows} are selected. */
  record Page(byte[] bytes, int offset, int length, int tag, int rowCount, List<RowRange> rows) {
    Encoding getEncoding() {
      return IndexSegment.getEncoding(tag);
    }

    boolean isFullySelected() {
      return rows.getFirst().getRowCount() == rowCount;
    }

    /** Copies the selected rows of a partly selected page, so that the rest is not retained. */
    VectorSlice selectRows(ColumnVector values) {
      return VectorSlice.of(
          VectorSlice.concatenate(
              rows.stream()
                  .map(range -> new VectorSlice(values, range.start(), range.end()))
                  .toList()));
    }

    PageCodec.Page decompress(PageCodec codec) {
      PageCodec.Page content = codec.readPage(bytes, offset, length);
      if (IndexSegment.createPageTag(content.header().getData_page_header(), rowCount) != tag) {
        throw new IllegalStateException(
            "Page header differs from the index: header=" + content.header());
      }
      return content;
    }
  }

  FetchedChunk selectPage(int index) {
    return new FetchedChunk(storedType, maxDefinitionLevel, List.of(pages.get(index)), dictionary);
  }

  /** Selects all rows of the first page. */
  FetchedChunk selectWholePage() {
    return selectRowsOfPage(List.of(new RowRange(0, pages.getFirst().rowCount)));
  }

  /** Selects {@code rows}, which count from the start of the first page. */
  FetchedChunk selectRowsOfPage(List<RowRange> rows) {
    Page page = pages.getFirst();
    return new FetchedChunk(
        storedType,
        maxDefinitionLevel,
        List.of(new Page(page.bytes, page.offset, page.length, page.tag, page.rowCount, rows)),
        dictionary);
  }

  /** Decodes a fixed-width column; a double is its bits. */
  LongVector decodeNumbers(
      DataType type, int rowCount, @Nullable ColumnVector unused, PageCodec codec) {
    int valueBytes = NumberCodec.getStoredValueBytes(type, storedType);
    long[] values = reuseLongs(unused, rowCount);
    boolean[] nulls = null;
    int position = 0;
    for (Page page : pages) {
      ByteSource body = page.decompress(codec).body();
      PresenceBitmap presence = readPresence(body, page);
      int valueCount = presence == null ? page.rowCount : presence.countValues(page.rowCount);
      if (valueCount == page.rowCount && page.isFullySelected()) {
        NumberCodec.decode(page.getEncoding(), body, valueBytes, values, position, valueCount);
        position += valueCount;
        continue;
      }
      long[] dense = codec.getLongScratch(valueCount);
      NumberCodec.decode(page.getEncoding(), body, valueBytes, dense, 0, valueCount);
      for (RowRange range : page.rows) {
        if (presence == null || valueCount == page.rowCount) {
          System.arraycopy(dense, range.start(), values, position, range.getRowCount());
        } else {
          nulls = nulls == null ? new boolean[rowCount] : nulls;
          presence.spreadNumbers(dense, range, values, nulls, position);
        }
        position += range.getRowCount();
      }
    }
    return new LongVector(values, nulls, rowCount);
  }

  private @Nullable PresenceBitmap readPresence(ByteSource body, Page page) {
    return maxDefinitionLevel == 0 ? null : PresenceBitmap.read(body, page.rowCount);
  }

  ColumnVector decodeText(int rowCount, @Nullable ColumnVector unused, PageCodec codec) {
    if (pages.stream().allMatch(page -> page.getEncoding() == Encoding.RLE_DICTIONARY)) {
      return decodeCodes(rowCount, unused, codec);
    }
    List<VectorSlice> slices = new ArrayList<>();
    for (Page page : pages) {
      ByteSource body = page.decompress(codec).body();
      PresenceBitmap presence = readPresence(body, page);
      int valueCount = presence == null ? page.rowCount : presence.countValues(page.rowCount);
      if (valueCount == page.rowCount && page.isFullySelected()) {
        slices.add(
            VectorSlice.of(
                decodeValues(page, body, valueCount, slices.isEmpty() ? unused : null, codec)));
        continue;
      }
      int[] indexes = listValueIndexes(page, presence, valueCount, codec);
      slices.add(
          VectorSlice.of(
              page.getEncoding() == Encoding.PLAIN || page.getEncoding() == Encoding.RLE_DICTIONARY
                  ? decodeValues(page, body, valueCount, null, codec)
                      .gather(indexes, indexes.length)
                  : DeltaTextPage.read(page.getEncoding(), body, valueCount, codec)
                      .decodeValues(indexes)));
    }
    return VectorSlice.concatenate(slices);
  }

  /** Returns the index of each selected row among the page's values, or -1 for NULL. */
  private static int[] listValueIndexes(
      Page page, @Nullable PresenceBitmap presence, int valueCount, PageCodec codec) {
    int[] identity = codec.getIntScratch(valueCount);
    for (int index = 0; index < valueCount; index++) {
      identity[index] = index;
    }
    int[] indexes = new int[RowRange.countRows(page.rows)];
    spreadCodes(page, presence, identity, indexes, 0);
    return indexes;
  }

  /**
   * Copies the selected rows from {@code dense} to {@code codes} at {@code offset}, and returns
   * their end.
   */
  static int spreadCodes(
      Page page, @Nullable PresenceBitmap presence, int[] dense, int[] codes, int offset) {
    int position = offset;
    for (RowRange rows : page.rows) {
      if (presence == null) {
        System.arraycopy(dense, rows.start(), codes, position, rows.getRowCount());
      } else {
        presence.spreadCodes(dense, rows, codes, position);
      }
      position += rows.getRowCount();
    }
    return position;
  }

  private DictionaryVector decodeCodes(
      int rowCount, @Nullable ColumnVector unused, PageCodec codec) {
    int[] codes =
        reuseInts(unused instanceof DictionaryVector text ? text.codes() : null, rowCount);
    int position = 0;
    for (Page page : pages) {
      ByteSource body = page.decompress(codec).body();
      PresenceBitmap presence = readPresence(body, page);
      if (presence == null && page.isFullySelected()) {
        RleHybrid.decode(body, body.readByte(), codes, position, page.rowCount);
        position += page.rowCount;
        continue;
      }
      int valueCount = presence == null ? page.rowCount : presence.countValues(page.rowCount);
      int[] dense = codec.getIntScratch(valueCount);
      RleHybrid.decode(body, body.readByte(), dense, 0, valueCount);
      position = spreadCodes(page, presence, dense, codes, position);
    }
    return new DictionaryVector(codes, Objects.requireNonNull(dictionary).get(), rowCount);
  }

  /** Returns {@code unused} if it has at least {@code length} elements, or else a new array. */
  static int[] reuseInts(int @Nullable [] unused, int length) {
    return unused == null
        ? new int[length]
        : unused.length < length ? new int[length + length / 8] : unused;
  }

  /** Decodes all rows of the first page of a flat column of {@code type}. */
  DensePage decodeDensePage(DataType type, @Nullable DensePage unused, PageCodec codec) {
    Page page = pages.getFirst();
    ByteSource body = page.decompress(codec).body();
    PresenceBitmap presence = readPresence(body, page);
    int valueCount = presence == null ? page.rowCount : presence.countValues(page.rowCount);
    long[] rows = presence == null ? null : presence.getWords();
    ColumnVector unusedValues = unused == null ? null : unused.values();
    if (type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.BINARY) {
      return new DensePage(
          decodeValues(page, body, valueCount, unusedValues, codec), rows, page.rowCount);
    }
    long[] values = reuseLongs(unusedValues, page.rowCount);
    NumberCodec.decode(
        page.getEncoding(),
        body,
        NumberCodec.getStoredValueBytes(type, storedType),
        values,
        0,
        valueCount);
    return new DensePage(new LongVector(values, null, valueCount), rows, page.rowCount);
  }

  private static long[] reuseLongs(@Nullable ColumnVector unused, int length) {
    return unused instanceof LongVector numbers && numbers.values().length >= length
        ? numbers.values()
        : new long[length];
  }

  /** Decodes the text values of a page that are not NULL. */
  ColumnVector decodeValues(
      Page page, ByteSource body, int valueCount, @Nullable ColumnVector unused, PageCodec codec) {
    if (page.getEncoding() == Encoding.RLE_DICTIONARY) {
      int[] codes =
          reuseInts(unused instanceof DictionaryVector text ? text.codes() : null, valueCount);
      RleHybrid.decode(body, body.readByte(), codes, 0, valueCount);
      return new DictionaryVector(codes, Objects.requireNonNull(dictionary).get(), valueCount);
    }
    return valueCount == 0 && dictionary != null
        ? new DictionaryVector(new int[0], dictionary.get(), 0)
        : TextCodec.decode(page.getEncoding(), body, valueCount, unused, codec);
  }

  /** Decodes a map column whose keys are this chunk. */
  ColumnVector decodeMaps(FetchedChunk valueChunk, PageCodec codec) {
    int entryLevel = maxDefinitionLevel;
    List<VectorSlice> slices = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      PageCodec.Page content = page.decompress(codec);
      int levelCount = content.header().getData_page_header().getNum_values();
      // The repetition levels, followed by the definition levels.
      int[] levels = codec.getIntScratch(2 * levelCount);
      readLevels(content.body(), 1, levels, 0, levelCount);
      readLevels(content.body(), entryLevel, levels, levelCount, levelCount);
      int[] offsets = new int[page.rowCount + 1];
      boolean[] nulls = new boolean[page.rowCount];
      for (int index = 0, row = -1, entryCount = 0; index < levelCount; index++) {
        int level = levels[levelCount + index];
        row += 1 - levels[index];
        entryCount += 1 + ((level - entryLevel) >> 31);
        nulls[row] = (level - entryLevel + 1) >>> 31 != 0;
        offsets[row + 1] = entryCount;
      }
      ColumnVector keys = decodeValues(page, content.body(), offsets[page.rowCount], null, codec);
      ColumnVector values = valueChunk.decodeMapValues(pageIndex, keys.size(), codec);
      MapVector maps = new MapVector(offsets, keys, values, nulls, page.rowCount);
      slices.add(page.selectRows(maps));
    }
    return VectorSlice.concatenate(slices);
  }

  private ColumnVector decodeMapValues(int pageIndex, int entryCount, PageCodec codec) {
    Page page = pages.get(pageIndex);
    PageCodec.Page content = page.decompress(codec);
    ByteSource body = content.body();
    int levelCount = content.header().getData_page_header().getNum_values();
    // The repetition levels equal those of the keys.
    body.advance(body.readInt());
    int[] levels = codec.getIntScratch(levelCount);
    readLevels(body, maxDefinitionLevel, levels, 0, levelCount);
    int valueCount = levelCount;
    for (int index = 0; index < levelCount; index++) {
      valueCount += (levels[index] - maxDefinitionLevel) >> 31;
    }
    ColumnVector values = decodeValues(page, body, valueCount, null, codec);
    if (valueCount == entryCount) {
      return values;
    }
    int[] positions = new int[entryCount + 1];
    for (int index = 0, entry = 0, next = 0; index < levelCount; index++) {
      int absence = (levels[index] - maxDefinitionLevel) >> 31;
      positions[entry] = next | absence;
      next += 1 + absence;
      entry += 1 + ((levels[index] - maxDefinitionLevel + 1) >> 31);
    }
    return values.gather(positions, entryCount);
  }

  private static void readLevels(
      ByteSource source, int maxLevel, int[] levels, int offset, int count) {
    int end = source.readInt() + source.getPosition();
    RleHybrid.decode(source, ParquetSchema.getLevelBits(maxLevel), levels, offset, count);
    source.advance(end - source.getPosition());
  }
}
