package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.format.encoding.PageCodec;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * A compressed dictionary that is decoded on first use. The entries are retained only until a
 * {@link DictionaryCache} evicts this page, so fetched rows keep no more than its compressed bytes
 * on the heap. Thread-safe.
 */
final class DictionaryPage implements Supplier<BytesVector> {
  private final FileDecoder decoder;
  private final byte[] bytes;
  private final long sizeBytes;
  private WeakReference<BytesVector> lastEntries = new WeakReference<>(null);
  private volatile @Nullable BytesVector retainedEntries;
  private boolean isEvicted;

  DictionaryPage(FileDecoder decoder, byte[] bytes) {
    this.decoder = decoder;
    this.bytes = bytes;
    sizeBytes =
        (long) bytes.length
            + decoder.decode(
                _ -> PageCodec.readHeader(bytes, 0, bytes.length).getUncompressed_page_size());
  }

  /** Returns about the heap of the compressed and the decoded form together. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the same instance for as long as that is referenced. */
  @Override
  public BytesVector get() {
    return retainedEntries instanceof BytesVector entries ? entries : findOrDecodeEntries();
  }

  private synchronized BytesVector findOrDecodeEntries() {
    BytesVector entries = lastEntries.get();
    if (entries == null) {
      entries = decodeEntries(decoder, bytes);
      lastEntries = new WeakReference<>(entries);
    }
    retainedEntries = isEvicted ? null : entries;
    return entries;
  }

  synchronized void releaseEntries() {
    isEvicted = true;
    retainedEntries = null;
  }

  static BytesVector decodeEntries(FileDecoder decoder, byte[] bytes) {
    return decoder.decode(
        codec -> {
          PageCodec.Page page = codec.readPage(bytes, 0, bytes.length);
          BytesVector entries =
              TextCodec.decode(
                  Encoding.PLAIN,
                  page.body(),
                  page.header().getDictionary_page_header().getNum_values(),
                  null,
                  codec);
          if (page.body().getPosition() != page.header().getUncompressed_page_size()) {
            throw new IllegalStateException(
                "Dictionary size differs from its header: header=" + page.header());
          }
          return entries;
        });
  }
}
