package io.loglake.cache.column;

import com.google.common.primitives.Longs;
import io.loglake.cache.block.Block;
import io.loglake.cache.dictionary.DictionaryEncoder;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.DensePage;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the blocks of {@link VariableColumn} in two passes over the pages: the first measures the
 * values, and the second copies each to native memory. The heap holds the bytes of one page at a
 * time. No position may occur twice in a row mapping.
 */
final class VariableColumnEncoder {
  private VariableColumnEncoder() {}

  static Block encodeText(Iterable<ColumnVector> parts, int rowCount, int[] positions) {
    Sequence text = new Sequence(0, rowCount, null);
    parts.forEach(text::measurePart);
    return fillBlock(
        Block.allocate(new long[] {ColumnCodec.TEXT}, text.computeSectionSizes(positions)),
        block -> {
          text.writeIndex(block, positions);
          parts.forEach(part -> text.copyPart(block, part));
        });
  }

  static Block encodeMaps(
      Iterable<ColumnVector> parts,
      int rowCount,
      int[] positions,
      ValueDictionary keyDictionary,
      ValueDictionary valueDictionary) {
    Sequence keys = new Sequence(2, rowCount, keyDictionary);
    Sequence values =
        new Sequence(2 + VariableColumn.SEQUENCE_SECTION_COUNT, rowCount, valueDictionary);
    int[] firstEntries = new int[rowCount];
    int[] entryCounts = new int[rowCount];
    boolean[] nulls = new boolean[rowCount];
    int position = 0;
    for (ColumnVector part : parts) {
      MapVector maps = (MapVector) part;
      for (int index = 0; index < maps.size(); index++, position++) {
        firstEntries[position] = keys.slots.size() + maps.offsets()[index];
        entryCounts[position] = maps.offsets()[index + 1] - maps.offsets()[index];
        nulls[position] = maps.isNull(index);
      }
      keys.measurePart(maps.keys());
      values.measurePart(maps.values());
    }
    int[] entries = new int[Arrays.stream(positions).map(source -> entryCounts[source]).sum()];
    int[] offsets = new int[positions.length + 1];
    byte[] nullFlags = new byte[positions.length];
    for (int row = 0; row < positions.length; row++) {
      nullFlags[row] = (byte) (nulls[positions[row]] ? 1 : 0);
      offsets[row + 1] = offsets[row] + entryCounts[positions[row]];
      for (int entry = offsets[row]; entry < offsets[row + 1]; entry++) {
        entries[entry] = firstEntries[positions[row]] + entry - offsets[row];
      }
    }
    return fillBlock(
        Block.allocate(
            new long[] {ColumnCodec.MAP, keys.hasCodes() ? 1 : 0, values.hasCodes() ? 1 : 0},
            Longs.concat(
                new long[] {nullFlags.length, (long) Integer.BYTES * offsets.length},
                keys.computeSectionSizes(entries),
                values.computeSectionSizes(entries))),
        block -> {
          block.getWritableSection(0).copyFrom(MemorySegment.ofArray(nullFlags));
          block.getWritableSection(1).copyFrom(MemorySegment.ofArray(offsets));
          keys.writeIndex(block, entries);
          values.writeIndex(block, entries);
          if (!keys.hasCodes() || !values.hasCodes()) {
            for (ColumnVector part : parts) {
              keys.copyPart(block, ((MapVector) part).keys());
              values.copyPart(block, ((MapVector) part).values());
            }
          }
        });
  }

  private static Block fillBlock(Block block, Consumer<Block> writer) {
    try {
      writer.accept(block);
      return block;
    } catch (RuntimeException failure) {
      block.release();
      throw failure;
    }
  }

  /** One text sequence, which has codes if its dictionary takes all values. */
  private static final class Sequence {
    private static final int ABSENT = -1;

    private final int firstSection;

    /** For each source value its length, and after {@link #writeIndex} its offset in the block. */
    private final IntArrayList slots;

    private final CharArrayList codes = new CharArrayList();
    private @Nullable ValueDictionary dictionary;
    private int copiedCount;

    Sequence(int firstSection, int expectedCount, @Nullable ValueDictionary dictionary) {
      this.firstSection = firstSection;
      this.dictionary = dictionary;
      slots = new IntArrayList(expectedCount);
    }

    boolean hasCodes() {
      return dictionary != null;
    }

    void measurePart(ColumnVector part) {
      BytesVector entries = getEntries(part);
      for (int position = 0; position < part.size(); position++) {
        slots.add(part.isNull(position) ? ABSENT : entries.getLength(getEntry(part, position)));
      }
      if (dictionary == null) {
        return;
      }
      DensePage dense = DensePage.of(part);
      int[] partCodes = new DictionaryEncoder(dictionary).encodePart(dense);
      if (!dictionary.tryPublishCodes() || !dictionary.isSmall()) {
        dictionary.markFull();
        dictionary = null;
        return;
      }
      for (int index : dense.listValueIndexes()) {
        codes.add((char) (index < 0 ? ValueDictionary.NULL_CODE : partCodes[index]));
      }
    }

    long[] computeSectionSizes(int[] positions) {
      if (hasCodes()) {
        return new long[] {0, 0, (long) Character.BYTES * positions.length};
      }
      long byteCount =
          Arrays.stream(positions).mapToLong(position -> Math.max(0, slots.getInt(position))).sum();
      if (byteCount > Integer.MAX_VALUE) {
        throw new LogLakeException(
            ErrorCode.OUT_OF_MEMORY,
            "The text of a column exceeds 2 GiB in one cache segment; lower cache.segment_rows: sizeBytes="
                + byteCount);
      }
      return new long[] {positions.length, Integer.BYTES * (positions.length + 1L), byteCount};
    }

    /** Writes the codes, or the NULL flags and offsets, of the values at {@code positions}. */
    void writeIndex(Block block, int[] positions) {
      if (hasCodes()) {
        MemorySegment target = block.getWritableSection(firstSection + 2);
        for (int index = 0; index < positions.length; index++) {
          target.setAtIndex(ValueLayout.JAVA_CHAR, index, codes.getChar(positions[index]));
        }
        return;
      }
      MemorySegment nullFlags = block.getWritableSection(firstSection);
      MemorySegment offsets = block.getWritableSection(firstSection + 1);
      offsets.setAtIndex(ValueLayout.JAVA_INT, 0, 0);
      for (int index = 0, offset = 0; index < positions.length; index++) {
        int length = slots.getInt(positions[index]);
        offset += Math.max(0, length);
        nullFlags.set(ValueLayout.JAVA_BOOLEAN, index, length == ABSENT);
        offsets.setAtIndex(ValueLayout.JAVA_INT, index + 1L, offset);
      }
      Arrays.fill(slots.elements(), ABSENT);
      for (int index = 0; index < positions.length; index++) {
        slots.set(positions[index], offsets.getAtIndex(ValueLayout.JAVA_INT, index));
      }
    }

    void copyPart(Block block, ColumnVector part) {
      if (hasCodes()) {
        return;
      }
      MemorySegment target = block.getWritableSection(firstSection + 2);
      BytesVector entries = getEntries(part);
      for (int position = 0; position < part.size(); position++) {
        int offset = slots.getInt(copiedCount++);
        if (offset != ABSENT && !part.isNull(position)) {
          int entry = getEntry(part, position);
          MemorySegment.copy(
              entries.bytes(),
              entries.offsets()[entry],
              target,
              ValueLayout.JAVA_BYTE,
              offset,
              entries.getLength(entry));
        }
      }
    }

    private static BytesVector getEntries(ColumnVector part) {
      return part instanceof DictionaryVector encoded ? encoded.dictionary() : (BytesVector) part;
    }

    private static int getEntry(ColumnVector part, int position) {
      return part instanceof DictionaryVector encoded ? encoded.codes()[position] : position;
    }
  }
}
