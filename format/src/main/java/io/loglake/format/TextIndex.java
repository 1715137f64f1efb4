package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Tells which granules of a text column may contain a substring. Each granule has a signature, with
 * a bit for the hash of each of its <em>grams</em>: four adjacent bytes, in ASCII lower case. The
 * file stores one <em>slice</em> for each bit position, with that bit of all granules, so a search
 * reads only the slices of its own grams.
 *
 * @param hashBits a signature has {@code 1 << hashBits} bits
 * @param offset the position of the first group of slices; each group ends with its CRC-32
 */
record TextIndex(int fieldId, int hashBits, int sliceBytes, long offset) {
  static final int MAX_HASH_BITS = 15;
  static final int SLICES_PER_GROUP = 32;
  private static final int MAX_READ_SLICE_COUNT = 24;

  /** The lower case of each byte, with the sign bit set unless it is a hexadecimal digit. */
  private static final int[] FOLDED_BYTES =
      IntStream.range(0, 1 << Byte.SIZE)
          .map(value -> value >= 'A' && value <= 'Z' ? value + ('a' - 'A') : value)
          .map(value -> "0123456789abcdef".indexOf(value) < 0 ? value | Integer.MIN_VALUE : value)
          .toArray();

  /**
   * Sets the elements of {@code signature}, of {@link #MAX_HASH_BITS}, for the grams of a text.
   * Grams of only hexadecimal digits are left out, because random ids would set every bit.
   */
  static void addGrams(byte[] bytes, int start, int end, boolean[] signature) {
    int gram = 0;
    int nonDigitMask = 0;
    for (int index = start; index < end; index++) {
      int folded = FOLDED_BYTES[bytes[index] & 0xFF];
      gram = gram << Byte.SIZE | (folded & 0xFF);
      nonDigitMask = nonDigitMask << 1 | folded >>> 31;
      if (index - start >= Integer.BYTES - 1 && (nonDigitMask & 0xF) != 0) {
        signature[(gram * 0x9E3779B1) >>> (Integer.SIZE - MAX_HASH_BITS)] = true;
      }
    }
  }

  /** Returns ascending bits that the signature of a text with all {@code substrings} has. */
  int[] selectBits(List<byte[]> substrings) {
    boolean[] signature = new boolean[1 << MAX_HASH_BITS];
    substrings.forEach(bytes -> addGrams(bytes, 0, bytes.length, signature));
    return IntStream.range(0, signature.length)
        .filter(hash -> signature[hash])
        .map(hash -> hash >>> (MAX_HASH_BITS - hashBits))
        .distinct()
        .limit(MAX_READ_SLICE_COUNT)
        .toArray();
  }

  ByteRange locateGroup(int bit) {
    int groupBytes = SLICES_PER_GROUP * sliceBytes + Integer.BYTES;
    return new ByteRange(offset + (long) groupBytes * (bit / SLICES_PER_GROUP), groupBytes);
  }

  long getSizeBytes() {
    return locateGroup(1 << hashBits).offset() - offset;
  }

  /** Keeps the {@code rows} whose granules have all {@code bits}, given the group of each. */
  List<RowRange> restrictRows(List<RowRange> rows, int[] bits, List<byte[]> groups) {
    BitSet granules = new BitSet();
    granules.set(0, Byte.SIZE * sliceBytes);
    for (int index = 0; index < bits.length; index++) {
      byte[] group = groups.get(index);
      int length = group.length - Integer.BYTES;
      if (computeChecksum(group, 0, length) != (int) ByteSink.INTS.get(group, length)) {
        throw new IllegalStateException(
            "Text index checksum mismatch: fieldId=%d, bit=%d".formatted(fieldId, bits[index]));
      }
      int start = bits[index] % SLICES_PER_GROUP * sliceBytes;
      granules.and(BitSet.valueOf(Arrays.copyOfRange(group, start, start + sliceBytes)));
    }
    List<RowRange> matches = new ArrayList<>();
    for (RowRange range : rows) {
      for (int start = range.start(), end; start < range.end(); start = end) {
        int granule = start >>> IdColumn.GRANULE_BITS;
        end = (int) Math.min(range.end(), (granule + 1L) << IdColumn.GRANULE_BITS);
        if (granules.get(granule)) {
          RowRange.appendRows(matches, start, end);
        }
      }
    }
    return matches;
  }

  static int computeChecksum(byte[] bytes, int start, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }

  static TextIndex read(ByteSource source) {
    return new TextIndex(
        source.readVarInt(), source.readVarInt(), source.readVarInt(), source.readVarLong());
  }

  void write(ByteSink sink) {
    sink.writeVarLong(fieldId);
    sink.writeVarLong(hashBits);
    sink.writeVarLong(sliceBytes);
    sink.writeVarLong(offset);
  }
}
