package io.loglake.compaction;

import com.github.luben.zstd.Zstd;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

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

  /** Returns the union of the positions that {@code parts} have for each path. */
  static Map<String, RowPositions> uniteParts(List<Map<String, RowPositions>> parts) {
    Map<String, RowPositions> union = new HashMap<>();
    parts.stream()
        .flatMap(part -> part.entrySet().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())))
        .forEach(
            (path, bitmaps) -> {
              BitSet positions = new BitSet();
              bitmaps.forEach(bitmap -> positions.or(bitmap.decompressBitmap()));
              union.put(path, compressBitmap(positions));
            });
    return union;
  }

  BitSet decompressBitmap() {
    return BitSet.valueOf(Zstd.decompress(compressedBitmap, bitmapBytes));
  }
}
