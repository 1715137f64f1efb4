package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.format.encoding.ByteSink;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;

/** Builds the {@link TextIndex} of one column. */
final class TextIndexBuilder {
  /** A narrower column, or one of few values, costs little to filter without an index. */
  private static final int MIN_TEXT_BYTES_PER_ROW = 16;

  private static final int MIN_COMPRESSED_BYTES_PER_ROW = 2;
  private static final int MIN_HASH_BITS = 11;

  /** With more of the bits set, a search excludes too few granules. */
  private static final double MAX_DENSITY = 0.6;

  /** A build stops early only after it has seen this many granules. */
  private static final int SAMPLE_GRANULE_COUNT = 4;

  private final TextIndex index;
  private final byte[] slices;
  private final boolean[] signature = new boolean[1 << TextIndex.MAX_HASH_BITS];
  private int granuleCount;
  private long setBitCount;

  private TextIndexBuilder(TextIndex index) {
    this.index = index;
    slices = new byte[index.sliceBytes() << index.hashBits()];
  }

  /**
   * Appends an index of at most {@code budgetBytes} to {@code sink}, which starts at {@code
   * sinkOffset}, if it would be selective.
   */
  static Optional<TextIndex> buildIndex(
      WrittenColumns columns, Column column, long budgetBytes, ByteSink sink, long sinkOffset) {
    long rowCount = columns.getRowCount();
    if (column.type().kind() != TypeKind.VARCHAR
        || columns.getChunks(column).textBytes() < MIN_TEXT_BYTES_PER_ROW * rowCount
        || columns.getChunks(column).compressedBytes() < MIN_COMPRESSED_BYTES_PER_ROW * rowCount) {
      return Optional.empty();
    }
    int sliceBytes = (int) Math.ceilDiv(rowCount, Byte.SIZE << IdColumn.GRANULE_BITS);
    for (int hashBits = TextIndex.MAX_HASH_BITS; hashBits >= MIN_HASH_BITS; hashBits--) {
      var index = new TextIndex(column.fieldId(), hashBits, sliceBytes, sinkOffset + sink.size());
      if (index.getSizeBytes() <= budgetBytes) {
        TextIndexBuilder builder = new TextIndexBuilder(index);
        if (!builder.addPages(columns, column)) {
          break;
        }
        builder.writeGroups(sink);
        return Optional.of(index);
      }
    }
    return Optional.empty();
  }

  /** Returns false if the signatures are too dense. */
  private boolean addPages(WrittenColumns columns, Column column) {
    ColumnVector values = null;
    for (int page = 0; page < columns.pages().size(); page++) {
      values = columns.decodePage(column, page, values);
      int firstRow = columns.pages().get(page).start();
      for (int position = 0; position < values.size(); position++) {
        if ((firstRow + position) >>> IdColumn.GRANULE_BITS > granuleCount && !finishGranule()) {
          return false;
        }
        if (values.isNull(position)) {
          continue;
        }
        if (values instanceof DictionaryVector encoded) {
          addText(encoded.dictionary(), encoded.codes()[position]);
        } else {
          addText((BytesVector) values, position);
        }
      }
    }
    return finishGranule();
  }

  private void addText(BytesVector texts, int position) {
    byte[] bytes = texts.bytes();
    int start = texts.offsets()[position];
    int end = texts.offsets()[position + 1];
    TextIndex.addGrams(bytes, start, end, signature);
    for (int offset = start + 1; offset < end; offset++) {
      // ILIKE matches U+0130 and U+212A, which end with these bytes, to the ASCII i and k.
      if (bytes[offset] < 0
          && ((bytes[offset - 1] == (byte) 0xC4 && bytes[offset] == (byte) 0xB0)
              || (bytes[offset - 1] == (byte) 0x84 && bytes[offset] == (byte) 0xAA))) {
        byte[] folded =
            texts
                .getString(position)
                .replace('\u0130', 'i')
                .replace('\u212A', 'k')
                .getBytes(StandardCharsets.UTF_8);
        TextIndex.addGrams(folded, 0, folded.length, signature);
        return;
      }
    }
  }

  /** Moves the signature into the slices, and returns false if those are too dense. */
  private boolean finishGranule() {
    int shift = TextIndex.MAX_HASH_BITS - index.hashBits();
    int mask = 1 << (granuleCount % Byte.SIZE);
    for (int hash = 0; hash < signature.length; hash++) {
      if (signature[hash]) {
        int offset = (hash >>> shift) * index.sliceBytes() + granuleCount / Byte.SIZE;
        setBitCount += (slices[offset] & mask) == 0 ? 1 : 0;
        slices[offset] |= (byte) mask;
      }
    }
    Arrays.fill(signature, false);
    granuleCount++;
    return granuleCount < SAMPLE_GRANULE_COUNT
        || setBitCount <= MAX_DENSITY * ((long) granuleCount << index.hashBits());
  }

  private void writeGroups(ByteSink sink) {
    int length = TextIndex.SLICES_PER_GROUP * index.sliceBytes();
    for (int start = 0; start < slices.length; start += length) {
      sink.write(slices, start, length);
      sink.writeInt(TextIndex.computeChecksum(slices, start, length));
    }
  }
}
