package io.loglake.compaction;

import com.github.luben.zstd.Zstd;
import java.util.BitSet;

/**
 * The positions of some rows of one file. The bitmap is compressed, so its size follows {@code
 * rowCount}, which a DELETE accounts for, and not the size of the file.
 */
@SuppressWarnings("ArrayRecordComponent") // Jackson encodes only arrays as binary.
record RowPositions(int rowCount, int bitmapBytes, byte[] compressedBitmap) {
  static RowPositions compressBitmap(BitSet positions) {
    byte[] bitmap = positions.toByteArray();
    return new RowPositions(positions.cardinality(), bitmap.length, Zstd.compress(bitmap));
  }

  BitSet decompressBitmap() {
    return BitSet.valueOf(Zstd.decompress(compressedBitmap, bitmapBytes));
  }
}
