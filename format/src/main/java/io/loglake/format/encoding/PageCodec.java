package io.loglake.format.encoding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Compresses and checksums pages. Instances are pooled, because they hold native zstd contexts. */
public final class PageCodec implements AutoCloseable {
  private static final Deque<PageCodec> POOL = new ConcurrentLinkedDeque<>();
  // Higher levels cost time and gain little on pages this small; see journal/design/file-format.md.
  private static final int COMPRESSION_LEVEL = 1;
  private static final int MAX_POOLED_BUFFER_BYTES = 4 << 20;
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private ByteSink body = new ByteSink();
  private ByteSink compressed = new ByteSink();

  private long[] longScratch = new long[0];
  private int[] intScratch = new int[0];

  /** A decompressed page. {@code body} is valid until the codec's next call. */
  public record Page(PageHeader header, ByteSource body) {}

  private PageCodec() {}

  public static PageCodec acquire() {
    PageCodec codec = POOL.pollFirst();
    return codec == null ? new PageCodec() : codec;
  }

  /** Returns the emptied buffer that {@link #compressBody} reads. */
  public ByteSink startBody() {
    body.clear();
    return body;
  }

  /**
   * Compresses each section of the body as one zstd frame, with its own entropy tables, and returns
   * the compressed length.
   */
  public int compressBody(MatchSearch search) {
    compressor.setMinMatch(search.minMatchBytes).setHashLog(search.hashTableBits);
    compressed.clear();
    int start = 0;
    for (int end : body.getSectionEnds()) {
      if (end < body.size()) {
        compressFrame(start, end);
        start = end;
      }
    }
    compressFrame(start, body.size());
    return compressed.size();
  }

  private void compressFrame(int start, int end) {
    int bound = Math.toIntExact(Zstd.compressBound(end - start));
    compressed.setSize(
        compressed.size()
            + compressor.compressByteArray(
                compressed.reserve(bound),
                compressed.size(),
                bound,
                body.getArray(),
                start,
                end - start));
  }

  /** Returns the header of the compressed body, without the part that depends on the page type. */
  public PageHeader createHeader(PageType type) {
    return new PageHeader(type, body.size(), compressed.size())
        .setCrc(computeCrc(compressed.getArray(), 0, compressed.size()));
  }

  /** Returns {@code header} followed by the compressed body. */
  public byte[] finishPage(PageHeader header) {
    ByteSink page = startBody();
    try {
      Util.writePageHeader(header, page);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    page.write(compressed.getArray(), 0, compressed.size());
    return page.toByteArray();
  }

  /** Verifies and decompresses the page at {@code bytes[offset..offset + length)}. */
  public Page readPage(byte[] bytes, int offset, int length) {
    PageHeader header = readHeader(bytes, offset, length);
    int compressedBytes = header.getCompressed_page_size();
    int start = offset + length - compressedBytes;
    verifyCrc(bytes, start, compressedBytes, header.getCrc());
    return new Page(
        header, decompress(bytes, start, compressedBytes, header.getUncompressed_page_size()));
  }

  /** Parses the header at the start of {@code bytes[offset..offset + length)}. */
  public static PageHeader readHeader(byte[] bytes, int offset, int length) {
    PageHeader header = new PageHeader();
    try {
      // Util.readPageHeader formats an error message for every header, valid or not.
      header.read(
          new TCompactProtocol(
              new TIOStreamTransport(new ByteArrayInputStream(bytes, offset, length)),
              length,
              length));
    } catch (TException exception) {
      throw new IllegalStateException("Page header is malformed", exception);
    }
    return header;
  }

  /** Returns a reused array for decoding, of at least {@code length} arbitrary elements. */
  public long[] getLongScratch(int length) {
    longScratch = longScratch.length < length ? new long[length] : longScratch;
    return longScratch;
  }

  /** As {@link #getLongScratch}. */
  public int[] getIntScratch(int length) {
    if (length > MAX_POOLED_BUFFER_BYTES / Integer.BYTES) {
      return new int[length];
    }
    intScratch = intScratch.length < length ? new int[length] : intScratch;
    return intScratch;
  }

  /** Returns the compressed body as an index block: a CRC-32 and a zstd frame. */
  public byte[] finishBlock() {
    compressBody(MatchSearch.DEFAULT);
    ByteSink block = startBody();
    block.writeInt(computeCrc(compressed.getArray(), 0, compressed.size()));
    block.write(compressed.getArray(), 0, compressed.size());
    return block.toByteArray();
  }

  public ByteSource readBlock(byte[] bytes, int offset, int length) {
    int start = offset + Integer.BYTES;
    verifyCrc(bytes, start, length - Integer.BYTES, (int) ByteSink.INTS.get(bytes, offset));
    return decompress(
        bytes, start, length - Integer.BYTES, getBlockContentBytes(bytes, offset, length));
  }

  /** Returns the decompressed size of the block at {@code bytes[offset..offset + length)}. */
  public static int getBlockContentBytes(byte[] bytes, int offset, int length) {
    return Math.toIntExact(
        Zstd.getFrameContentSize(bytes, offset + Integer.BYTES, length - Integer.BYTES));
  }

  private ByteSource decompress(byte[] bytes, int offset, int length, int contentBytes) {
    byte[] target = startBody().reserve(contentBytes);
    decompressor.decompressByteArray(target, 0, contentBytes, bytes, offset, length);
    return new ByteSource(target);
  }

  private static void verifyCrc(byte[] bytes, int offset, int length, int expectedCrc) {
    int actualCrc = computeCrc(bytes, offset, length);
    if (actualCrc != expectedCrc) {
      throw new IllegalStateException(
          "CRC mismatch: expectedCrc=%08x, actualCrc=%08x".formatted(expectedCrc, actualCrc));
    }
  }

  private static int computeCrc(byte[] bytes, int offset, int length) {
    CRC32 crc = new CRC32();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /**
   * Runs {@code decoder} with a pooled codec and reports any failure as corruption of {@code path}.
   */
  public static <T> T decode(String path, Function<PageCodec, T> decoder) {
    try (PageCodec codec = acquire()) {
      return decoder.apply(codec);
    } catch (LogLakeException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Data file is corrupted: path=%s, cause=%s".formatted(path, exception),
          exception);
    }
  }

  @Override
  public void close() {
    if (body.getArray().length > MAX_POOLED_BUFFER_BYTES) {
      body = new ByteSink();
      compressed = new ByteSink();
    }
    POOL.addFirst(this);
  }
}
