package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The fetched pages of one leaf column, and their decoding. */
record FetchedChunk(int maxDefinitionLevel, List<Page> pages, @Nullable BytesVector dictionary) {

  /** A compressed page, of which {@code rows} are selected. */
  record Page(byte[] bytes, int offset, int length, int tag, int rowCount, List<RowRange> rows) {
    Encoding getEncoding() {
      return IndexSegment.getEncoding(tag);
    }

    boolean isFullySelected() {
      return rows.getFirst().getRowCount() == rowCount;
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
    return new FetchedChunk(maxDefinitionLevel, List.of(pages.get(index)), dictionary);
  }

  /** Decodes a fixed-width column; a double is its bits. */
  LongVector decodeNumbers(
      int valueBytes, int rowCount, @Nullable ColumnVector unused, PageCodec codec) {
    long[] values =
        unused instanceof LongVector numbers && numbers.values().length >= rowCount
            ? numbers.values()
            : new long[rowCount];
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
      ColumnVector values =
          decodeValues(
              page, body, presence == null ? page.rowCount : presence.countValues(page.rowCount));
      if (presence != null) {
        int[] indexes = new int[values.size()];
        Arrays.setAll(indexes, index -> index);
        int[] positions = new int[page.rowCount];
        presence.spreadCodes(indexes, new RowRange(0, page.rowCount), positions, 0);
        values = values.gather(positions, page.rowCount);
      }
      for (RowRange range : page.rows) {
        slices.add(new VectorSlice(values, range.start(), range.end()));
      }
    }
    return VectorSlice.concatenate(slices);
  }

  private DictionaryVector decodeCodes(
      int rowCount, @Nullable ColumnVector unused, PageCodec codec) {
    int[] codes =
        unused instanceof DictionaryVector text && text.codes().length >= rowCount
            ? text.codes()
            : new int[rowCount];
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
      for (RowRange range : page.rows) {
        if (presence == null) {
          System.arraycopy(dense, range.start(), codes, position, range.getRowCount());
        } else {
          presence.spreadCodes(dense, range, codes, position);
        }
        position += range.getRowCount();
      }
    }
    return new DictionaryVector(codes, Objects.requireNonNull(dictionary), rowCount);
  }

  /** Decodes the text values of a page that are not NULL. */
  private ColumnVector decodeValues(Page page, ByteSource body, int valueCount) {
    if (page.getEncoding() == Encoding.RLE_DICTIONARY) {
      int[] codes = new int[valueCount];
      RleHybrid.decode(body, body.readByte(), codes, 0, valueCount);
      return new DictionaryVector(codes, Objects.requireNonNull(dictionary), valueCount);
    }
    return valueCount == 0 && dictionary != null
        ? new DictionaryVector(new int[0], dictionary, 0)
        : TextCodec.decode(page.getEncoding(), body, valueCount);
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
      ColumnVector keys = decodeValues(page, content.body(), offsets[page.rowCount]);
      ColumnVector values = valueChunk.decodeMapValues(pageIndex, keys.size(), codec);
      MapVector maps = new MapVector(offsets, keys, values, nulls, page.rowCount);
      page.rows.forEach(range -> slices.add(new VectorSlice(maps, range.start(), range.end())));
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
    ColumnVector values = decodeValues(page, body, valueCount);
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
