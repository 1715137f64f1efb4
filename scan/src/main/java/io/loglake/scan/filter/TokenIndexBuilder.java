package io.loglake.scan.filter;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.block.PackedArray;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Builds the signatures of a {@link TokenIndex} and the blocks of some positions in one pass. */
final class TokenIndexBuilder {
  private static final int MAX_DICTIONARY_BYTES_PER_ROW = 24;

  /** The first rows add more new tokens than the later ones. */
  private static final int DICTIONARY_SLACK_BYTES = 1 << 20;

  private static final int[] BYTE_CLASSES =
      IntStream.range(0, 1 << Byte.SIZE).map(TokenIndex::computeByteClass).toArray();

  private final List<PositionBuilder> positions = new ArrayList<>();
  private final boolean[] signatures =
      new boolean[(TokenIndex.OVERFLOW_POSITION + 1) * TokenIndex.SIGNATURE_BITS];

  /** The offsets of the tokens in the last value, up to {@link #lastPosition}. */
  private final int[] tokenStarts = new int[TokenIndex.OVERFLOW_POSITION + 1];

  private int lastPosition;
  private int positionCount;

  private TokenIndexBuilder() {}

  /** Returns the positions that {@code search} reads in an index of a segment's first rows. */
  static BitSet predictPositions(
      SegmentReader reader, Column column, TokenSearch search, QueryContext context) {
    TokenIndexBuilder builder = new TokenIndexBuilder();
    CachedColumn values = reader.getColumn(column);
    for (RowRanges ranges : Iterables.limit(IndexBuilds.splitRows(reader, values, context), 1)) {
      builder.addValues(values.readValues(ranges));
    }
    Block block = builder.buildSignatures();
    try {
      return search.findPositions(new TokenIndex(reader, column.fieldId(), block));
    } finally {
      block.release();
    }
  }

  /** Caches the signatures and the blocks of {@code positions}, if the query has the memory. */
  static void tryBuildIndex(SegmentReader reader, Column column, BitSet positions) {
    // The pass counts as the build of one missing block, so concurrent scans wait for it and
    // eviction knows its cost.
    BlockKey name =
        positions.stream()
            .<BlockKey>mapToObj(position -> new TokenIndex.Type(column.fieldId(), position))
            .filter(tokens -> reader.findBlock(tokens) == null)
            .reduce((_, last) -> last)
            .orElse(TokenIndex.Type.ofSignatures(column.fieldId()));
    IndexBuilds.tryRun(
        () -> reader.getDerivedBlock(name, () -> buildIndex(reader, column, positions, name)));
  }

  /** Returns the block {@code resultName}, and caches the others. */
  static Block buildIndex(
      SegmentReader reader, Column column, BitSet positions, BlockKey resultName) {
    try (MemoryAccount memory = IndexBuilds.openMemory(reader)) {
      return buildIndex(reader, column, positions, resultName, memory);
    }
  }

  private static Block buildIndex(
      SegmentReader reader,
      Column column,
      BitSet positions,
      BlockKey resultName,
      MemoryAccount memory) {
    TokenIndexBuilder builder = new TokenIndexBuilder();
    int rowCount = reader.getRuns().getRowCount();
    positions.stream()
        .forEach(
            position -> builder.positions.add(new PositionBuilder(position, rowCount, memory)));
    CachedColumn values = reader.getColumn(column);
    for (RowRanges ranges : IndexBuilds.splitRows(reader, values, memory.getContext())) {
      builder.addValues(values.readValues(ranges));
    }
    Map<BlockKey, Supplier<Block>> blocks = new HashMap<>();
    blocks.put(TokenIndex.Type.ofSignatures(column.fieldId()), builder::buildSignatures);
    for (PositionBuilder position : builder.positions) {
      blocks.put(new TokenIndex.Type(column.fieldId(), position.position), position::buildBlock);
    }
    Supplier<Block> result = Objects.requireNonNull(blocks.remove(resultName));
    blocks.forEach(reader::getDerivedBlock);
    return result.get();
  }

  private void addValues(ColumnVector values) {
    BytesVector text = (BytesVector) KeyOrder.flattenKeys(values);
    byte[] bytes = text.bytes();
    int previousStart = 0;
    int previousEnd = 0;
    for (int row = 0; row < text.size(); row++) {
      if (text.isNull(row)) {
        positions.forEach(position -> position.appendCode(TokenIndex.ABSENT_CODE));
        continue;
      }
      int start = text.offsets()[row];
      int end = text.offsets()[row + 1];
      int sharedLength = Arrays.mismatch(bytes, start, end, bytes, previousStart, previousEnd);
      splitValue(bytes, start, end, sharedLength < 0 ? end - start : sharedLength);
      appendTokens(bytes, start, end);
      previousStart = start;
      previousEnd = end;
    }
    positions.forEach(PositionBuilder::encodeTokens);
  }

  /** Skips the first {@code sharedLength} bytes, which the last value also has. */
  private void splitValue(byte[] bytes, int start, int end, int sharedLength) {
    int position = lastPosition;
    while (position > 0 && tokenStarts[position] >= sharedLength) {
      position--;
    }
    int previousClass =
        sharedLength == 0 ? 0 : BYTE_CLASSES[bytes[start + sharedLength - 1] & 0xff];
    for (int offset = start + sharedLength;
        offset < end && position < TokenIndex.OVERFLOW_POSITION;
        offset++) {
      int byteClass = BYTE_CLASSES[bytes[offset] & 0xff];
      // No pattern asks for a pair that ends in a delimiter, and the next start is overwritten
      // until a delimiter keeps it.
      signatures[
              position * TokenIndex.SIGNATURE_BITS
                  + (previousClass << TokenIndex.BYTE_CLASS_BITS | byteClass)] =
          true;
      tokenStarts[position + 1] = offset - start;
      position += (byteClass - TokenIndex.DELIMITERS.length()) >>> 31;
      previousClass = byteClass;
    }
    lastPosition = position;
    positionCount = Math.max(positionCount, position + 1);
  }

  private void appendTokens(byte[] bytes, int start, int end) {
    for (PositionBuilder builder : positions) {
      int position = builder.position;
      if (position > lastPosition) {
        builder.appendCode(TokenIndex.ABSENT_CODE);
      } else {
        int tokenStart = start + tokenStarts[position];
        int tokenEnd = position < lastPosition ? start + tokenStarts[position + 1] : end;
        builder.appendToken(
            bytes,
            tokenStart,
            position == TokenIndex.OVERFLOW_POSITION ? 0 : tokenEnd - tokenStart);
      }
    }
  }

  private Block buildSignatures() {
    int bitCount = positionCount * TokenIndex.SIGNATURE_BITS;
    long[] bitmap = Bitmaps.createEmpty(bitCount);
    IntStream.range(0, bitCount)
        .filter(bit -> signatures[bit])
        .forEach(bit -> Bitmaps.setBit(bitmap, bit));
    return Block.create(new long[] {positionCount}, MemorySegment.ofArray(bitmap));
  }

  /** The dictionary and the codes of one position. */
  private static final class PositionBuilder {
    private static final int CACHE_BITS = 15;

    private static final VarHandle LONG_VIEW =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Each slot is a result of {@link #packToken} and then its code. */
    private final long[] cache;

    /** The row of each of {@link #tokens}, which the cache lacked. */
    private final IntArrayList missedRows = new IntArrayList();

    private final int position;
    private final MemoryAccount memory;
    private final GroupTable dictionary;
    private final int[] codes;
    private VectorBuilder tokens = new VectorBuilder(DataType.VARCHAR);
    private int rowCount;
    private long dictionaryBytes;
    private boolean isTooLarge;

    PositionBuilder(int position, int segmentRowCount, MemoryAccount memory) {
      this.position = position;
      this.memory = memory;
      codes = memory.grow(new int[0], segmentRowCount);
      cache =
          memory.grow(
              new long[0],
              2L * Math.min(1 << CACHE_BITS, Integer.highestOneBit(segmentRowCount | 1)));
      dictionary = new GroupTable(List.of(DataType.VARCHAR), memory);
      // The first group is the absent token.
      dictionary.insertRows(
          new Batch(
              List.of(Vectors.createVector(DataType.VARCHAR, Collections.singletonList(null))), 1));
    }

    void appendCode(int code) {
      codes[rowCount++] = code;
    }

    void appendToken(byte[] bytes, int start, int length) {
      long packed = packToken(bytes, start, length);
      int slot = findSlot(packed);
      if ((packed == 0 || cache[slot] != packed) && !isTooLarge) {
        missedRows.add(rowCount);
        tokens.appendBytes(bytes, start, length);
      }
      appendCode((int) cache[slot + 1]);
    }

    /**
     * Returns a token of up to 7 bytes with a 1 after them, or 0 if it is longer or too near the
     * end of {@code bytes}.
     */
    private static long packToken(byte[] bytes, int start, int length) {
      long end = 1L << Byte.SIZE * length;
      return length < Long.BYTES && start + Long.BYTES <= bytes.length
          ? ((long) LONG_VIEW.get(bytes, start) & (end - 1)) | end
          : 0;
    }

    private int findSlot(long packed) {
      return (int) (Hashes.mix(packed) >>> Integer.SIZE) & (cache.length - 2);
    }

    void encodeTokens() {
      BytesVector batch = (BytesVector) tokens.build();
      tokens = new VectorBuilder(DataType.VARCHAR);
      if (isTooLarge) {
        return;
      }
      int nextCode = dictionary.getGroupCount();
      int[] batchCodes = dictionary.insertRows(new Batch(List.of(batch), batch.size()));
      for (int index = 0; index < batch.size(); index++) {
        codes[missedRows.getInt(index)] = batchCodes[index];
        long packed = packToken(batch.bytes(), batch.offsets()[index], batch.getLength(index));
        cache[findSlot(packed)] = packed;
        cache[findSlot(packed) + 1] = batchCodes[index];
        if (batchCodes[index] == nextCode) {
          dictionaryBytes += Integer.BYTES + batch.getLength(index);
          nextCode++;
        }
      }
      missedRows.clear();
      isTooLarge =
          dictionaryBytes > DICTIONARY_SLACK_BYTES + (long) MAX_DICTIONARY_BYTES_PER_ROW * rowCount;
    }

    Block buildBlock() {
      if (isTooLarge) {
        return Block.create(new long[] {TokenIndex.UNINDEXED}, MemorySegment.ofArray(new byte[1]));
      }
      memory.reserve(2 * dictionaryBytes);
      int codeCount = dictionary.getGroupCount();
      BytesVector entries =
          (BytesVector) KeyOrder.flattenKeys(dictionary.getKeys(0, codeCount).getFirst());
      return Block.create(
          new long[] {codeCount, Ints.contains(codes, TokenIndex.ABSENT_CODE) ? 0 : 1},
          PackedArray.packValues(codes, PackedArray.computeBits(codeCount - 1)),
          MemorySegment.ofArray(entries.offsets()).asSlice(0, Integer.BYTES * (codeCount + 1L)),
          MemorySegment.ofArray(entries.bytes()).asSlice(0, entries.offsets()[codeCount]));
    }
  }
}
