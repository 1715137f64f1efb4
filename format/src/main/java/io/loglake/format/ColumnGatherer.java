package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.encoding.ByteSink;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the columns of many batches into pages in sort order, one column at a time.
 *
 * <p>A direct gather misses the CPU cache for nearly every value. Here a column is first copied
 * into a staging array in which each block of input rows is in sort order. That copy stays within
 * one cached block, and pages then read each block sequentially. A column that fits the cache, as
 * in the chunks of a merge, is staged in input order.
 */
final class ColumnGatherer {
  private static final int BLOCK_BITS = 14;
  private static final int MAX_CACHED_ROW_COUNT = 1 << 18;
  private static final int CACHE_LINE_BYTES = 64;
  private static final long NULL_SPAN = -1;

  private final boolean isStagedInInputOrder;

  /** The staging index of each input row. */
  private final int[] slots;

  /** The staging index of each output row. */
  private final int[] sortedSlots;

  private final long[] stagedLongs;
  private final int[] stagedInts;
  private final boolean[] stagedNulls;
  private final long[] pageLongs;
  private final int[] pageInts;
  private final int[] pageOffsets;
  private final boolean[] pageNulls;
  private final ByteSink pageBytes = new ByteSink();

  /** Keeps the loads of {@link #gatherText} that only warm the cache from being optimized away. */
  @SuppressWarnings("unused")
  private int touchedBytesSum;

  /** A staged column. A result is valid until the next call, and the caller may overwrite it. */
  interface StagedColumn {
    ColumnVector gatherRows(int start, int count);
  }

  private ColumnGatherer(int[] slots, int[] sortedSlots, int maxPageRows) {
    int inputRowCount = slots.length;
    isStagedInInputOrder = inputRowCount <= MAX_CACHED_ROW_COUNT;
    this.slots = slots;
    this.sortedSlots = sortedSlots;
    stagedLongs = new long[inputRowCount + 1];
    stagedInts = new int[inputRowCount + 1];
    stagedNulls = new boolean[inputRowCount + 1];
    pageLongs = new long[maxPageRows];
    pageInts = new int[maxPageRows];
    pageOffsets = new int[maxPageRows + 1];
    pageNulls = new boolean[maxPageRows];
  }

  /** {@code positions} are distinct input rows in output order. */
  static ColumnGatherer create(int inputRowCount, int[] positions, int maxPageRows) {
    int[] slots = new int[inputRowCount];
    if (inputRowCount > MAX_CACHED_ROW_COUNT) {
      return new ColumnGatherer(slots, assignSlots(positions, slots), maxPageRows);
    }
    Arrays.setAll(slots, row -> row);
    return new ColumnGatherer(slots, positions, maxPageRows);
  }

  /** Returns a gatherer of the same rows with its own buffers, for another thread. */
  ColumnGatherer copyWithNewBuffers() {
    return new ColumnGatherer(slots, sortedSlots, pageLongs.length);
  }

  /** Fills {@code slots}, and returns the slot of each position. */
  private static int[] assignSlots(int[] positions, int[] slots) {
    int[] nextSlots = new int[(slots.length >> BLOCK_BITS) + 1];
    Arrays.setAll(nextSlots, block -> block << BLOCK_BITS);
    // Rows that are not selected share one spare slot.
    Arrays.fill(slots, slots.length);
    int[] sortedSlots = new int[positions.length];
    for (int row = 0; row < positions.length; row++) {
      sortedSlots[row] = nextSlots[positions[row] >> BLOCK_BITS]++;
      slots[positions[row]] = sortedSlots[row];
    }
    return sortedSlots;
  }

  /** Stages a fixed-width column. A double becomes its bits. */
  StagedColumn stageNumbers(List<VectorSlice> slices) {
    boolean hasNulls =
        slices.stream().anyMatch(slice -> VectorSlice.getNulls(slice.vector()) != null);
    int firstRow = 0;
    for (VectorSlice slice : slices) {
      scatterLongs(VectorSlice.getBits(slice.vector()), firstRow, slice.size());
      if (hasNulls) {
        scatterNulls(VectorSlice.getNulls(slice.vector()), firstRow, slice.size());
      }
      firstRow += slice.size();
    }
    return (start, count) ->
        new LongVector(
            gatherLongs(start, count), hasNulls ? gatherNulls(start, count) : null, count);
  }

  StagedColumn stageCodes(DictionaryVector column) {
    int[] codes = column.codes();
    for (int row = 0; !isStagedInInputOrder && row < slots.length; row++) {
      stagedInts[slots[row]] = codes[row];
    }
    int[] staged = isStagedInInputOrder ? codes : stagedInts;
    return (start, count) ->
        new DictionaryVector(gatherInts(staged, start, count), column.dictionary(), count);
  }

  /** Stages only the position of each value; its bytes are copied once, into its page. */
  StagedColumn stageText(List<VectorSlice> slices) {
    byte[][] sources = new byte[slices.size()][];
    int firstRow = 0;
    for (int source = 0; source < sources.length; source++) {
      VectorSlice slice = slices.get(source);
      int[] codes = slice.vector() instanceof DictionaryVector encoded ? encoded.codes() : null;
      BytesVector values =
          slice.vector() instanceof DictionaryVector encoded
              ? encoded.dictionary()
              : (BytesVector) slice.vector();
      sources[source] = values.bytes();
      for (int row = 0; row < slice.size(); row++) {
        int index = codes == null ? row : codes[row];
        stagedLongs[slots[firstRow + row]] =
            index < 0 || values.isNull(index) ? NULL_SPAN : packSpan(values.offsets(), index);
        stagedInts[slots[firstRow + row]] = source;
      }
      firstRow += slice.size();
    }
    return (start, count) -> gatherText(sources, start, count);
  }

  /** {@code keys} and {@code values} are the entries of all {@code slices}. */
  StagedColumn stageMaps(List<VectorSlice> slices, ColumnVector keys, ColumnVector values) {
    int firstRow = 0;
    long firstEntry = 0;
    for (VectorSlice slice : slices) {
      MapVector maps = (MapVector) slice.vector();
      long shift = (firstEntry - maps.offsets()[0]) << Integer.SIZE;
      for (int row = 0; row < slice.size(); row++) {
        stagedLongs[slots[firstRow + row]] =
            maps.isNull(row) ? NULL_SPAN : packSpan(maps.offsets(), row) + shift;
      }
      firstRow += slice.size();
      firstEntry += maps.offsets()[slice.size()] - maps.offsets()[0];
    }
    if (keys instanceof DictionaryVector keyCodes
        && values instanceof DictionaryVector valueCodes
        && Math.max(keyCodes.dictionary().size(), valueCodes.dictionary().size())
            <= Short.MAX_VALUE) {
      return stageCodePairs(keyCodes, valueCodes);
    }
    return (start, count) -> {
      int[] entries = listEntries(gatherSpans(start, count), count);
      return new MapVector(
          pageOffsets,
          keys.gather(entries, pageOffsets[count]),
          values.gather(entries, pageOffsets[count]),
          pageNulls,
          count);
    };
  }

  /** Joins the two codes of each map entry, so that gathering it misses the cache only once. */
  private StagedColumn stageCodePairs(DictionaryVector keys, DictionaryVector values) {
    int[] pairs = new int[keys.size()];
    int[] allKeyCodes = keys.codes();
    int[] allValueCodes = values.codes();
    for (int entry = 0; entry < keys.size(); entry++) {
      pairs[entry] = allKeyCodes[entry] << Short.SIZE | (allValueCodes[entry] & 0xFFFF);
    }
    return (start, count) -> {
      int[] keyCodes = listEntries(gatherSpans(start, count), count);
      int entryCount = pageOffsets[count];
      int[] valueCodes = new int[entryCount];
      for (int entry = 0; entry < entryCount; entry++) {
        keyCodes[entry] = pairs[keyCodes[entry]];
      }
      for (int entry = 0; entry < entryCount; entry++) {
        valueCodes[entry] = (short) keyCodes[entry];
        keyCodes[entry] >>= Short.SIZE;
      }
      return new MapVector(
          pageOffsets,
          new DictionaryVector(keyCodes, keys.dictionary(), entryCount),
          new DictionaryVector(valueCodes, values.dictionary(), entryCount),
          pageNulls,
          count);
    };
  }

  /** Returns the start of a value in the upper half and its length in the lower half. */
  private static long packSpan(int[] offsets, int index) {
    return (long) offsets[index] << Integer.SIZE | (offsets[index + 1] - offsets[index]);
  }

  /** Gathers packed spans, and sets {@link #pageOffsets} and {@link #pageNulls} from them. */
  private long[] gatherSpans(int start, int count) {
    long[] spans = gatherLongs(start, count);
    for (int row = 0, offset = 0; row < count; row++) {
      pageNulls[row] = spans[row] < 0;
      spans[row] &= ~(spans[row] >> 63);
      offset = Math.addExact(offset, (int) spans[row]);
      pageOffsets[row + 1] = offset;
    }
    return spans;
  }

  private int[] listEntries(long[] spans, int count) {
    int[] entries = new int[pageOffsets[count] + 1];
    // Each row records how far its first entry is from the previous row's last; no loop depends on
    // a map's size.
    for (int row = 0, previousShift = 0; row < count; row++) {
      int shift = (int) (spans[row] >>> Integer.SIZE) - pageOffsets[row];
      entries[pageOffsets[row]] += shift - previousShift;
      previousShift = shift;
    }
    for (int entry = 0, shift = 0; entry < entries.length; entry++) {
      shift += entries[entry];
      entries[entry] = entry + shift;
    }
    return entries;
  }

  private BytesVector gatherText(byte[][] sources, int start, int count) {
    long[] spans = gatherSpans(start, count);
    int[] sourceIndexes = gatherInts(stagedInts, start, count);
    // Independent loads overlap their cache misses, which the copies below would take one by one.
    int sum = 0;
    for (int row = 0; row < count; row++) {
      int offset = (int) (spans[row] >>> Integer.SIZE);
      int length = (int) spans[row];
      if (length > 0) {
        sum +=
            sources[sourceIndexes[row]][offset]
                + sources[sourceIndexes[row]][offset + Math.min(length - 1, CACHE_LINE_BYTES)];
      }
    }
    touchedBytesSum = sum;
    byte[] bytes = pageBytes.reserve(pageOffsets[count]);
    for (int row = 0; row < count; row++) {
      System.arraycopy(
          sources[sourceIndexes[row]],
          (int) (spans[row] >>> Integer.SIZE),
          bytes,
          pageOffsets[row],
          (int) spans[row]);
    }
    return new BytesVector(bytes, pageOffsets, pageNulls, count);
  }

  private void scatterLongs(long[] values, int firstRow, int count) {
    if (isStagedInInputOrder) {
      System.arraycopy(values, 0, stagedLongs, firstRow, count);
      return;
    }
    for (int row = 0; row < count; row++) {
      stagedLongs[slots[firstRow + row]] = values[row];
    }
  }

  private void scatterNulls(boolean @Nullable [] nulls, int firstRow, int count) {
    if (isStagedInInputOrder && nulls != null) {
      System.arraycopy(nulls, 0, stagedNulls, firstRow, count);
      return;
    }
    for (int row = 0; row < count; row++) {
      stagedNulls[slots[firstRow + row]] = nulls != null && nulls[row];
    }
  }

  private long[] gatherLongs(int start, int count) {
    for (int row = 0; row < count; row++) {
      pageLongs[row] = stagedLongs[sortedSlots[start + row]];
    }
    return pageLongs;
  }

  private int[] gatherInts(int[] staged, int start, int count) {
    for (int row = 0; row < count; row++) {
      pageInts[row] = staged[sortedSlots[start + row]];
    }
    return pageInts;
  }

  private boolean[] gatherNulls(int start, int count) {
    for (int row = 0; row < count; row++) {
      pageNulls[row] = stagedNulls[sortedSlots[start + row]];
    }
    return pageNulls;
  }
}
