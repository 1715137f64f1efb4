package io.loglake.format;

import com.google.common.base.Suppliers;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.EncodingSelector;
import io.loglake.format.encoding.MatchSearch;
import io.loglake.format.encoding.NumberCodec;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ParquetSchema;
import io.loglake.format.encoding.ParquetSchema.Leaf;
import io.loglake.format.encoding.RleHybrid;
import io.loglake.format.encoding.ValueBounds;
import io.loglake.format.encoding.ValueLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Encodes the pages of one leaf column and keeps them until the file is assembled. */
final class ColumnChunkWriter {
  private static final List<ValueLayout> CODE_LAYOUTS =
      List.of(ValueLayout.PACKED_CODES, ValueLayout.CODE_RUNS);

  /** The heap of an empty writer. */
  private static final int BASE_HEAP_BYTES = 2048;

  /** The heap of a page's header and bounds, which exceeds that of a short page's content. */
  private static final int PAGE_HEAP_BYTES = 256;

  private final Leaf leaf;
  private final DictionaryBuilder dictionary;
  private final ValueBounds bounds;
  private final EncodingSelector manyKeySelector;
  private final EncodingSelector singleKeySelector;
  private EncodingSelector selector;
  private final List<byte[]> pages = new ArrayList<>();
  private final List<DataPageHeader> pageHeaders = new ArrayList<>();
  private final Set<Encoding> usedEncodings = EnumSet.of(Encoding.RLE);
  private PageLevels levels;
  private byte[] dictionaryPage = new byte[0];
  private int dictionaryPageCount;

  private int[] scratch = new int[0];
  private long levelCount;
  private long uncompressedBytes;
  private long sizeBytes;

  ColumnChunkWriter(Leaf leaf, int level, DictionaryBuilder dictionary, double decodingWeight) {
    manyKeySelector = new EncodingSelector(level, decodingWeight);
    singleKeySelector = new EncodingSelector(level, decodingWeight);
    selector = manyKeySelector;
    this.leaf = leaf;
    levels = new PageLevels(leaf);
    this.dictionary = dictionary;
    bounds = new ValueBounds(leaf.type());
  }

  long getSizeBytes() {
    return sizeBytes
        + (dictionaryPage.length == 0
            ? dictionary.getEntries().offsets()[dictionary.getEntries().size()]
            : 0);
  }

  long estimatePageHeapBytes() {
    return sizeBytes + (long) PAGE_HEAP_BYTES * pages.size();
  }

  long estimateHeapBytes() {
    return BASE_HEAP_BYTES + estimatePageHeapBytes() + dictionary.estimateHeapBytes();
  }

  /** Frees the buffers that have grown to the largest page, of which each column has its own. */
  void releaseBuffers() {
    levels = new PageLevels(leaf);
    scratch = new int[0];
  }

  DataPageHeader getPageHeader(int page) {
    return pageHeaders.get(page);
  }

  int getFieldId() {
    return leaf.fieldId();
  }

  Statistics getStatistics() {
    return bounds.getStatistics();
  }

  FetchedChunk getWrittenPage(int page, int rowCount) {
    return new FetchedChunk(
        ParquetSchema.getPhysicalType(leaf.type()),
        leaf.maxDefinitionLevel(),
        List.of(
            new FetchedChunk.Page(
                pages.get(page),
                0,
                getPageBytes(page),
                IndexSegment.createPageTag(getPageHeader(page), rowCount),
                rowCount,
                List.of(new RowRange(0, rowCount)))),
        dictionaryPageCount == 0 ? null : Suppliers.ofInstance(dictionary.getEntries()));
  }

  int getPageBytes(int page) {
    return pages.get(page).length;
  }

  /**
   * Returns the values of {@code slices} as codes of this chunk's dictionary, or null once it is
   * full.
   */
  @Nullable DictionaryVector encodeWithDictionary(List<VectorSlice> slices, BitSet skipped) {
    return dictionary.encode(slices, skipped);
  }

  /**
   * Declares whether the next pages lie within one bucket key. Such rows are in time order, which
   * favors other encodings than the short runs of many keys do.
   */
  void setSingleKey(boolean isSingleKey) {
    selector = isSingleKey ? singleKeySelector : manyKeySelector;
  }

  /** Writes a page of a column that is not a map. Doubles come as their bits. */
  void writeFlatPage(ColumnVector values, PageCodec codec) {
    writeValues(values, levels.encodeFlatLevels(values), codec);
  }

  /** Writes a page of the keys or the values of {@code maps}; {@code entries} is that child. */
  void writeMapPage(MapVector maps, ColumnVector entries, int emptyMapLevel, PageCodec codec) {
    writeValues(entries, levels.encodeMapLevels(maps, entries, emptyMapLevel), codec);
  }

  private int[] getScratch(int length) {
    if (scratch.length < length) {
      scratch = new int[length];
    }
    return scratch;
  }

  /** Writes the values that are not NULL. The arrays of {@code values} are overwritten. */
  private void writeValues(ColumnVector values, int valueCount, PageCodec codec) {
    int pageLevelCount = levels.getLevelCount();
    int nullCount = pageLevelCount - valueCount;
    Encoding encoding;
    if (values instanceof DictionaryVector encoded
        && encoded.dictionary() == dictionary.getEntries()
        && encoded.dictionary().size() > 0) {
      compressCodes(encoded, valueCount, nullCount, codec);
      encoding = Encoding.RLE_DICTIONARY;
    } else if (values instanceof DictionaryVector || values instanceof BytesVector) {
      BytesVector text = Vectors.flatten(values);
      BytesVector present = valueCount == text.size() ? text : removeNulls(text);
      int prefixLength = TextCodec.findCommonPrefixLength(present);
      bounds.addText(present, prefixLength, nullCount);
      encoding =
          compressWithBestLayout(
              TextCodec.LAYOUTS,
              valueCount,
              codec,
              (candidate, sink) -> TextCodec.encode(candidate, present, prefixLength, sink));
    } else {
      long[] numbers = ((LongVector) values).values();
      if (nullCount > 0) {
        levels.removeNulls(numbers);
      }
      bounds.addNumbers(numbers, valueCount, nullCount);
      int valueBytes = NumberCodec.getValueBytes(leaf.type());
      encoding =
          compressWithBestLayout(
              NumberCodec.getLayouts(leaf.type()),
              valueCount,
              codec,
              (candidate, sink) ->
                  NumberCodec.encode(candidate, numbers, valueCount, valueBytes, sink));
    }
    PageHeader header =
        codec
            .createHeader(PageType.DATA_PAGE)
            .setData_page_header(
                new DataPageHeader(pageLevelCount, encoding, Encoding.RLE, Encoding.RLE));
    pages.add(finishPage(header, codec));
    pageHeaders.add(header.getData_page_header());
    usedEncodings.add(encoding);
    levelCount += pageLevelCount;
  }

  private BytesVector removeNulls(BytesVector text) {
    int[] positions = getScratch(text.size() + 1);
    int count = 0;
    for (int position = 0; position < text.size(); position++) {
      positions[count] = position;
      count += text.isNull(position) ? 0 : 1;
    }
    return text.gather(positions, count);
  }

  private void compressCodes(
      DictionaryVector values, int valueCount, int nullCount, PageCodec codec) {
    int[] codes = values.codes();
    for (int position = 0, count = 0;
        valueCount < values.size() && position < values.size();
        position++) {
      int code = codes[position];
      codes[count] = code;
      count += ~code >>> 31;
    }
    int entryCount = values.dictionary().size();
    bounds.addCodes(values.dictionary(), codes, leaf.isRepeated() ? 0 : valueCount, nullCount);
    // Codes that are aligned with bytes let zstd find repeats and entropy-code them.
    int bitWidth = entryCount <= 4 ? 2 : entryCount <= 16 ? 4 : entryCount <= 256 ? 8 : 16;
    selector.compressPage(
        CODE_LAYOUTS,
        codec,
        layout -> {
          ByteSink body = startBody(codec);
          body.write(bitWidth);
          if (layout == ValueLayout.CODE_RUNS) {
            RleHybrid.encodeRuns(codes, valueCount, bitWidth, body);
          } else {
            RleHybrid.encode(codes, valueCount, bitWidth, body);
          }
        });
    dictionaryPageCount = pages.size() + 1;
  }

  private Encoding compressWithBestLayout(
      List<ValueLayout> candidates,
      int valueCount,
      PageCodec codec,
      BiConsumer<ValueLayout, ByteSink> encoder) {
    if (valueCount == 0) {
      startBody(codec);
      codec.compressBody(MatchSearch.DEFAULT);
      return Encoding.PLAIN;
    }
    return selector
        .compressPage(candidates, codec, layout -> encoder.accept(layout, startBody(codec)))
        .getEncoding();
  }

  private ByteSink startBody(PageCodec codec) {
    ByteSink body = codec.startBody();
    levels.writeTo(body);
    return body;
  }

  private byte[] finishPage(PageHeader header, PageCodec codec) {
    byte[] page = codec.finishPage(header);
    sizeBytes += page.length;
    uncompressedBytes +=
        page.length - header.getCompressed_page_size() + header.getUncompressed_page_size();
    return page;
  }

  /**
   * Appends the chunk to {@code parts} and returns its position, given its {@code offset} in the
   * file.
   */
  FileDirectory.Chunk finishChunk(long offset, List<byte[]> parts, PageCodec codec) {
    if (dictionaryPageCount > 0) {
      TextCodec.encode(ValueLayout.PLAIN, dictionary.getEntries(), 0, codec.startBody());
      codec.compressBody(MatchSearch.DEFAULT);
      dictionaryPage =
          finishPage(
              codec
                  .createHeader(PageType.DICTIONARY_PAGE)
                  .setDictionary_page_header(
                      new DictionaryPageHeader(dictionary.getEntries().size(), Encoding.PLAIN)),
              codec);
      usedEncodings.add(Encoding.PLAIN);
      parts.add(dictionaryPage);
    }
    parts.addAll(pages);
    return new FileDirectory.Chunk(
        leaf.fieldId(),
        leaf.maxDefinitionLevel(),
        offset,
        dictionaryPage.length,
        dictionaryPageCount);
  }

  /**
   * Returns the chunk's metadata and appends its page index to {@code index}, which starts at
   * {@code indexOffset}.
   */
  ColumnChunk writePageIndex(
      long offset, List<IndexSegment.Page> pageRows, ByteSink index, long indexOffset)
      throws IOException {
    long pageOffset = offset + dictionaryPage.length;
    ColumnMetaData metadata =
        new ColumnMetaData(
            ParquetSchema.getPhysicalType(leaf.type()),
            List.copyOf(usedEncodings),
            leaf.path(),
            CompressionCodec.ZSTD,
            levelCount,
            uncompressedBytes,
            sizeBytes,
            pageOffset);
    if (dictionaryPageCount > 0) {
      metadata.setDictionary_page_offset(offset);
    }
    ColumnChunk chunk = new ColumnChunk(0).setMeta_data(metadata);
    if (!leaf.isRepeated()) {
      metadata.setStatistics(bounds.getStatistics());
      if (bounds.getColumnIndex() instanceof ColumnIndex columnIndex) {
        int start = index.size();
        Util.writeColumnIndex(columnIndex, index);
        chunk
            .setColumn_index_offset(indexOffset + start)
            .setColumn_index_length(index.size() - start);
      }
    }
    List<PageLocation> locations = new ArrayList<>();
    for (int page = 0; page < pages.size(); page++) {
      locations.add(
          new PageLocation(pageOffset, getPageBytes(page), pageRows.get(page).rows().start()));
      pageOffset += getPageBytes(page);
    }
    int start = index.size();
    Util.writeOffsetIndex(new OffsetIndex(locations), index);
    return chunk
        .setOffset_index_offset(indexOffset + start)
        .setOffset_index_length(index.size() - start);
  }
}
