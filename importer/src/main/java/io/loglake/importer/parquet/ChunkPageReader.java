package io.loglake.importer.parquet;

import com.google.common.hash.Hashing;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads, verifies and decompresses the pages of one column chunk, one at a time. */
final class ChunkPageReader implements PageReader {
  private static final int MAX_PAGE_BYTES = 512 << 20;

  private final ColumnMetaData chunk;
  private final InputStream input;
  private @Nullable PageHeader nextHeader;

  ChunkPageReader(ParquetFile file, ColumnMetaData chunk) {
    this.chunk = chunk;
    long dictionaryOffset = chunk.getDictionary_page_offset();
    input =
        new BufferedInputStream(
            file.openStream(
                dictionaryOffset > 0
                    ? Math.min(dictionaryOffset, chunk.getData_page_offset())
                    : chunk.getData_page_offset()));
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getNum_values();
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    try {
      PageHeader header = readHeader();
      if (header.getType() != PageType.DICTIONARY_PAGE) {
        nextHeader = header;
        return null;
      }
      DictionaryPageHeader dictionary = header.getDictionary_page_header();
      if (dictionary.getNum_values() > header.getUncompressed_page_size()) {
        throw new InvalidParquetException("a dictionary has more entries than bytes");
      }
      return new DictionaryPage(
          decompressBytes(readBody(header), header.getUncompressed_page_size()),
          dictionary.getNum_values(),
          convertEncoding(dictionary.getEncoding()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public DataPage readPage() {
    try {
      while (true) {
        PageHeader header = readHeader();
        byte[] body = readBody(header);
        if (header.getType() == PageType.DICTIONARY_PAGE) {
          throw new InvalidParquetException("the column chunk ends early");
        }
        if (header.getType() != PageType.INDEX_PAGE) {
          DataPage page =
              header.getType() == PageType.DATA_PAGE
                  ? createVersion1Page(header, body)
                  : createVersion2Page(header, body);
          if (page.getValueCount() > 0) {
            return page;
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private DataPage createVersion1Page(PageHeader header, byte[] body) throws IOException {
    DataPageHeader page = header.getData_page_header();
    int length = header.getUncompressed_page_size();
    return new DataPageV1(
        decompressBytes(body, length),
        page.getNum_values(),
        length,
        null,
        convertEncoding(page.getRepetition_level_encoding()),
        convertEncoding(page.getDefinition_level_encoding()),
        convertEncoding(page.getEncoding()));
  }

  /** The levels precede the values, and are never compressed. */
  private DataPage createVersion2Page(PageHeader header, byte[] body) throws IOException {
    DataPageHeaderV2 page = header.getData_page_header_v2();
    int repetitionBytes = page.getRepetition_levels_byte_length();
    int levelBytes = repetitionBytes + page.getDefinition_levels_byte_length();
    byte[] values = Arrays.copyOfRange(body, levelBytes, body.length);
    return DataPageV2.uncompressed(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        BytesInput.from(body, 0, repetitionBytes),
        BytesInput.from(body, repetitionBytes, levelBytes - repetitionBytes),
        convertEncoding(page.getEncoding()),
        page.isIs_compressed()
            ? decompressBytes(values, header.getUncompressed_page_size() - levelBytes)
            : BytesInput.from(values),
        null);
  }

  private PageHeader readHeader() throws IOException {
    PageHeader header = nextHeader == null ? Util.readPageHeader(input) : nextHeader;
    nextHeader = null;
    long pageBytes =
        Math.max(
            Integer.toUnsignedLong(header.getCompressed_page_size()),
            Integer.toUnsignedLong(header.getUncompressed_page_size()));
    if (pageBytes > MAX_PAGE_BYTES) {
      throw new InvalidParquetException(
          "a page can have at most %d MiB: pageBytes=%d"
              .formatted(MAX_PAGE_BYTES >> 20, pageBytes));
    }
    return header;
  }

  private byte[] readBody(PageHeader header) throws IOException {
    byte[] body = new byte[header.getCompressed_page_size()];
    if (input.readNBytes(body, 0, body.length) < body.length) {
      throw new InvalidParquetException("a page extends past the end of the file");
    }
    if (header.isSetCrc() && Hashing.crc32().hashBytes(body).asInt() != header.getCrc()) {
      throw new InvalidParquetException("a page does not match its checksum");
    }
    return body;
  }

  private BytesInput decompressBytes(byte[] bytes, int length) throws IOException {
    return BytesInput.from(
        ByteBuffer.wrap(PageDecompressor.decompressPage(chunk.getCodec(), bytes, length)));
  }

  private static Encoding convertEncoding(org.apache.parquet.format.Encoding encoding) {
    return Encoding.valueOf(encoding.name());
  }
}
