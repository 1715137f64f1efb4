package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The fetched pages of one leaf column, and their decoding. */
record FetchedChunk(
    int maxDefinitionLevel, List<Page> pages, @Nullable Supplier<BytesVector> dictionary) {

  /** A compressed page, of which {@code rows} are selected. */
  record Page(byte[] bytes, int offset, int length, int tag, int rowCount, List<RowRange> rows) {
    PageCodec.Page decompress(PageCodec codec) {
      PageCodec.Page content = codec.readPage(bytes, offset, length);
      if (IndexSegment.createPageTag(content.header().getData_page_header(), rowCount) != tag) {
        throw new IllegalStateException(
            "Page header differs from the index: header=" + content.header());
      }
      return content;
    }
  }

  /** The values of a text page, one for each definition level that is at least a map entry's. */
  private record TextPage(ColumnVector values, int[] repetitionLevels, int[] definitionLevels) {}

  FetchedChunk selectPage(int index) {
    return new FetchedChunk(maxDefinitionLevel, List.of(pages.get(index)), dictionary);
  }

  /** Decodes a fixed-width column; a double is its bits. */
  LongVector decodeNumbers(int valueBytes, int rowCount, PageCodec codec) {
    int maxPageRows = pages.stream().mapToInt(Page::rowCount).max().orElse(0);
    long[] values = new long[rowCount];
    long[] pageValues = new long[maxPageRows + 1];
    int[] levels = new int[maxDefinitionLevel == 0 ? 0 : maxPageRows];
    boolean[] nulls = null;
    int position = 0;
    for (Page page : pages) {
      PageCodec.Page content = page.decompress(codec);
      Encoding encoding = content.header().getData_page_header().getEncoding();
      int valueCount = page.rowCount;
      if (!skipLevelsWithoutNull(content.body(), page.rowCount)) {
        readLevels(content.body(), 1, levels, page.rowCount);
        valueCount = sumLevels(levels, 0, page.rowCount);
      }
      if (valueCount == page.rowCount && page.rows.getFirst().getRowCount() == valueCount) {
        NumberCodec.decode(encoding, content.body(), valueBytes, values, position, valueCount);
        position += valueCount;
        continue;
      }
      NumberCodec.decode(encoding, content.body(), valueBytes, pageValues, 0, valueCount);
      for (RowRange range : page.rows) {
        if (valueCount == page.rowCount) {
          System.arraycopy(pageValues, range.start(), values, position, range.getRowCount());
        } else {
          nulls = nulls == null ? new boolean[rowCount] : nulls;
          spreadNumbers(pageValues, levels, range, values, nulls, position);
        }
        position += range.getRowCount();
      }
    }
    return new LongVector(values, nulls, rowCount);
  }

  private static void spreadNumbers(
      long[] source, int[] levels, RowRange range, long[] values, boolean[] nulls, int position) {
    int next = sumLevels(levels, 0, range.start());
    int shift = position - range.start();
    for (int row = range.start(); row < range.end(); row++) {
      int level = levels[row];
      values[row + shift] = source[next] & -level;
      nulls[row + shift] = level == 0;
      next += level;
    }
  }

  private static int countLevelsBelow(int[] levels, int limit) {
    int count = 0;
    for (int level : levels) {
      count += (level - limit) >>> 31;
    }
    return count;
  }

  private static int sumLevels(int[] levels, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      sum += levels[index];
    }
    return sum;
  }

  /**
   * Returns whether a page of a flat column has no NULL, as one run of levels shows, and then skips
   * its levels.
   */
  private boolean skipLevelsWithoutNull(ByteSource source, int rowCount) {
    if (maxDefinitionLevel == 0) {
      return true;
    }
    int start = source.getPosition();
    source.readInt();
    if (source.readVarLong() == (long) rowCount << 1 && source.readByte() == 1) {
      return true;
    }
    source.advance(start - source.getPosition());
    return false;
  }

  private static void readLevels(ByteSource source, int maxLevel, int[] levels, int count) {
    int end = source.readInt() + source.getPosition();
    RleHybrid.decode(source, ParquetSchema.getLevelBits(maxLevel), levels, count);
    source.advance(end - source.getPosition());
  }

  ColumnVector decodeText(PageCodec codec) {
    List<VectorSlice> slices = new ArrayList<>();
    for (Page page : pages) {
      ColumnVector values = decodeTextPage(page, false, 0, codec).values;
      page.rows.forEach(range -> slices.add(new VectorSlice(values, range.start(), range.end())));
    }
    return VectorSlice.concatenate(slices);
  }

  /** Decodes a map column whose keys are this chunk. */
  ColumnVector decodeMaps(FetchedChunk valueChunk, PageCodec codec) {
    int entryLevel = maxDefinitionLevel;
    List<VectorSlice> slices = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      TextPage keys = decodeTextPage(page, true, entryLevel, codec);
      TextPage values =
          valueChunk.decodeTextPage(valueChunk.pages.get(pageIndex), true, entryLevel, codec);
      int[] offsets = new int[page.rowCount + 1];
      boolean[] nulls = new boolean[page.rowCount];
      for (int index = 0, row = -1, entryCount = 0; index < keys.definitionLevels.length; index++) {
        int level = keys.definitionLevels[index];
        row += 1 - keys.repetitionLevels[index];
        entryCount += level == entryLevel ? 1 : 0;
        nulls[row] = level < entryLevel - 1;
        offsets[row + 1] = entryCount;
      }
      MapVector maps = new MapVector(offsets, keys.values, values.values, nulls, page.rowCount);
      page.rows.forEach(range -> slices.add(new VectorSlice(maps, range.start(), range.end())));
    }
    return VectorSlice.concatenate(slices);
  }

  private TextPage decodeTextPage(Page page, boolean isRepeated, int entryLevel, PageCodec codec) {
    PageCodec.Page content = page.decompress(codec);
    ByteSource body = content.body();
    int levelCount =
        isRepeated ? content.header().getData_page_header().getNum_values() : page.rowCount;
    int[] repetitionLevels = new int[isRepeated ? levelCount : 0];
    boolean hasLevels = isRepeated || !skipLevelsWithoutNull(body, levelCount);
    int[] levels = new int[hasLevels ? levelCount : 0];
    if (isRepeated) {
      readLevels(body, 1, repetitionLevels, levelCount);
    }
    int valueCount = levelCount;
    int size = levelCount;
    if (hasLevels) {
      readLevels(body, maxDefinitionLevel, levels, levelCount);
      valueCount -= countLevelsBelow(levels, maxDefinitionLevel);
      size -= countLevelsBelow(levels, entryLevel);
    }
    Encoding encoding = content.header().getData_page_header().getEncoding();
    ColumnVector values;
    if (encoding == Encoding.RLE_DICTIONARY) {
      int[] codes = new int[valueCount];
      RleHybrid.decode(body, body.readByte(), codes, valueCount);
      values = new DictionaryVector(codes, Objects.requireNonNull(dictionary).get(), valueCount);
    } else if (valueCount == 0 && dictionary != null) {
      values = new DictionaryVector(new int[0], dictionary.get(), 0);
    } else {
      values = TextCodec.decode(encoding, body, valueCount);
    }
    if (valueCount < size) {
      int[] positions = new int[size + 1];
      for (int index = 0, count = 0, next = 0; index < levelCount; index++) {
        int absence = (levels[index] - maxDefinitionLevel) >> 31;
        positions[count] = next | absence;
        next += 1 + absence;
        count += 1 + ((levels[index] - entryLevel) >> 31);
      }
      values = values.gather(positions, size);
    }
    return new TextPage(values, repetitionLevels, levels);
  }
}
