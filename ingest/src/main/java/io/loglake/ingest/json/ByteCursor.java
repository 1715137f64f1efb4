package io.loglake.ingest.json;

import java.io.EOFException;
import java.io.IOException;

/**
 * Reads the primitives that Avro and Protobuf share from a range of a padded array. The libraries'
 * decoders are slower; see journal/design/record-formats.md.
 */
public final class ByteCursor {
  private byte[] bytes = {};
  private int position;
  private int end;

  public void reset(byte[] bytes, int start, int end) {
    if (this.bytes != bytes) {
      // A reference store costs a write barrier.
      this.bytes = bytes;
    }
    position = start;
    this.end = end;
  }

  public int getPosition() {
    return position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Reads a varint that usually has one byte: a tag, index or length. */
  public long readShortVarint() throws IOException {
    int first = bytes[position];
    if (first >= 0 && position < end) {
      position++;
      return first;
    }
    return readVarint();
  }

  /** Reads a varint without a branch on its length, up to eight bytes. */
  public long readVarint() throws IOException {
    long word = JsonScanner.readWord(bytes, position);
    long lastByteFlags = ~word & JsonScanner.HIGH_BITS;
    int next = position + (Long.numberOfTrailingZeros(lastByteFlags) >>> 3) + 1;
    if (lastByteFlags == 0 || next > end) {
      return readLongVarint(word);
    }
    position = next;
    return Long.compress(word & (lastByteFlags ^ (lastByteFlags - 1)), ~JsonScanner.HIGH_BITS);
  }

  private long readLongVarint(long word) throws IOException {
    long ninth = bytes[skipBytes(Long.BYTES + 1) + Long.BYTES];
    long tenth = ninth < 0 ? bytes[skipBytes(1)] : 0;
    if (tenth >>> 1 != 0) {
      throw new IOException("a varint has over 64 bits");
    }
    return Long.compress(word, ~JsonScanner.HIGH_BITS) | (ninth & 0x7f) << 56 | tenth << 63;
  }

  public int readFixed32() throws IOException {
    return (int) JsonScanner.readWord(bytes, skipBytes(Integer.BYTES));
  }

  public long readFixed64() throws IOException {
    return JsonScanner.readWord(bytes, skipBytes(Long.BYTES));
  }

  /** Returns the position of the first skipped byte. */
  public int skipBytes(long length) throws IOException {
    int start = position;
    if (length < 0 || length > end - start) {
      throw new EOFException();
    }
    position = start + (int) length;
    return start;
  }
}
