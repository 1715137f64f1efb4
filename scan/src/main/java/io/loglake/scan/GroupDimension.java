package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.cache.column.VectorParts;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One group column as small non-negative codes. The methods mirror those of {@link Grouping}. */
sealed interface GroupDimension {
  int getCodeBits();

  int getCodeLimit();

  /** Returns a value that is equal for equal dimensions of any query. */
  Object describe();

  default Stream<Column> getColumns() {
    return Stream.empty();
  }

  void bind(KeyOrdinals ordinals, SegmentReader reader, Selection selection);

  int getRunCode(int run);

  default void prefetchRanges(RangeGroups batch) {}

  /** Fills in the entries of {@code batch} if this dimension has a faster way than row by row. */
  default boolean tryComputeGroups(RangeGroups batch) {
    return false;
  }

  void readCodes(int run, int offset, long rows, int[] target, int position);

  /** Returns the mean size of a decoded value. */
  default long estimateValueBytes() {
    return ResultMemory.BYTES_PER_VALUE;
  }

  /** May overwrite {@code codes}. */
  ColumnVector decodeCodes(int[] codes);

  /** A column with dictionary codes. */
  final class Coded implements GroupDimension {
    final Column column;
    final ValueDictionary dictionary;
    private @Nullable FixedColumn values;

    Coded(Column column, ValueDictionary dictionary) {
      this.column = column;
      this.dictionary = dictionary;
    }

    @Override
    public int getCodeBits() {
      return Short.SIZE;
    }

    @Override
    public int getCodeLimit() {
      return dictionary.getCodeLimit();
    }

    @Override
    public Object describe() {
      return column.fieldId();
    }

    @Override
    public Stream<Column> getColumns() {
      return Stream.of(column);
    }

    @Override
    public void bind(KeyOrdinals ordinals, SegmentReader reader, Selection selection) {
      if (!(reader.getColumn(column) instanceof FixedColumn fixed && fixed.isCoded())) {
        throw new KernelDeclinedException("group column without dictionary codes");
      }
      values = fixed;
    }

    @Override
    public void prefetchRanges(RangeGroups batch) {
      Objects.requireNonNull(values).prefetchRanges(batch.ranges, batch.prefetcher);
    }

    @Override
    public int getRunCode(int run) {
      FixedColumn bound = Objects.requireNonNull(values);
      return bound.isConstant(run) ? (int) bound.getRunValue(run) : Grouping.MIXED;
    }

    @Override
    public void readCodes(int run, int offset, long rows, int[] target, int position) {
      FixedColumn bound = Objects.requireNonNull(values);
      if ((rows & (rows + 1)) == 0 || bound.isConstant(run)) {
        bound.readCodes(run, offset, Long.bitCount(rows), target, position);
        return;
      }
      for (int firstEntry = bound.getFirstEntry(run) + offset; rows != 0; rows &= rows - 1) {
        target[position++] = (int) bound.getEntry(firstEntry + Long.numberOfTrailingZeros(rows));
      }
    }

    @Override
    public ColumnVector decodeCodes(int[] codes) {
      return dictionary.decodeCodes(codes, codes.length);
    }
  }

  /** The time, rounded down to bins of a fixed width. Bins are numbered as they appear. */
  final class TimeBin implements GroupDimension {
    private static final int CODE_BITS = 24;
    private static final int RECENT_BIN_COUNT = 512;

    final long widthMillis;
    final long originMillis;
    private final BlockName blockName;
    private final Long2IntOpenHashMap codeByBin = new Long2IntOpenHashMap();

    /** The start of each code's bin. Code 0 is NULL. */
    private final LongArrayList starts = new LongArrayList(new long[1]);

    private final long[] recentBins = new long[RECENT_BIN_COUNT];
    private final int[] recentCodes = new int[RECENT_BIN_COUNT];
    private @Nullable TimeBins bins;

    TimeBin(long widthMillis, long originMillis) {
      this.widthMillis = widthMillis;
      this.originMillis = originMillis;
      blockName = BlockName.of(TimeBins.class, widthMillis, originMillis);
      Arrays.fill(recentBins, Long.MIN_VALUE);
    }

    @Override
    public int getCodeBits() {
      return CODE_BITS;
    }

    @Override
    public int getCodeLimit() {
      return starts.size();
    }

    @Override
    public Object describe() {
      return blockName;
    }

    @Override
    public void bind(KeyOrdinals ordinals, SegmentReader reader, Selection selection) {
      bins = new TimeBins(reader, blockName, widthMillis, originMillis);
    }

    @Override
    public int getRunCode(int run) {
      TimeBins bound = Objects.requireNonNull(bins);
      int piece = bound.getFirstPiece(run);
      return bound.getFirstPiece(run + 1) == piece + 1 ? findCode(bound, piece) : Grouping.MIXED;
    }

    @Override
    public void prefetchRanges(RangeGroups batch) {
      Objects.requireNonNull(bins).prefetchRanges(batch.ranges, batch.prefetcher);
    }

    @Override
    public boolean tryComputeGroups(RangeGroups batch) {
      TimeBins bound = Objects.requireNonNull(bins);
      RowRanges ranges = batch.ranges;
      batch.startEntries(false, true);
      for (int range = 0; range < ranges.getCount(); range++) {
        int offset = ranges.getOffset(range);
        int end = offset + ranges.getLength(range);
        for (int piece = bound.getFirstPiece(ranges.getRun(range)); offset < end; piece++) {
          int pieceEnd = Math.min(end, bound.getEnd(piece));
          if (pieceEnd > offset) {
            batch.addEntry(findCode(bound, piece), pieceEnd - offset);
            offset = pieceEnd;
          }
        }
        batch.firstEntries[range + 1] = batch.entryCount;
      }
      return true;
    }

    @Override
    public void readCodes(int run, int offset, long rows, int[] target, int position) {
      TimeBins bound = Objects.requireNonNull(bins);
      for (int piece = bound.getFirstPiece(run); rows != 0; piece++) {
        long pieceRows =
            bound.getEnd(piece) > offset
                ? rows & Bitmaps.getLowBits(bound.getEnd(piece) - offset)
                : 0;
        if (pieceRows != 0) {
          Arrays.fill(
              target, position, position + Long.bitCount(pieceRows), findCode(bound, piece));
          position += Long.bitCount(pieceRows);
          rows ^= pieceRows;
        }
      }
    }

    @Override
    public ColumnVector decodeCodes(int[] codes) {
      Arrays.setAll(codes, index -> codes[index] == 0 ? -1 : codes[index]);
      return new LongVector(starts.elements(), null, starts.size()).gather(codes, codes.length);
    }

    private int findCode(TimeBins bound, int piece) {
      if (bound.getBin(piece) == TimeBins.NULL_BIN) {
        return 0;
      }
      long bin = bound.getFirstBin() + bound.getBin(piece);
      int slot = (int) bin & (RECENT_BIN_COUNT - 1);
      if (recentBins[slot] != bin) {
        recentBins[slot] = bin;
        recentCodes[slot] = assignCode(bin);
      }
      return recentCodes[slot];
    }

    private int assignCode(long bin) {
      if (codeByBin.putIfAbsent(bin, starts.size()) == 0) {
        starts.add(bin * widthMillis + originMillis);
      }
      if (starts.size() > 1 << CODE_BITS) {
        throw new KernelDeclinedException("too many time bins");
      }
      return codeByBin.get(bin);
    }
  }

  /** The bucket key. Keys are numbered as they appear; shards have no key in common. */
  final class Key implements GroupDimension {
    private static final int CODE_BITS = 24;

    private final DataType type;
    private final List<ColumnVector> keyParts = new ArrayList<>();
    private @Nullable KeyOrdinals boundOrdinals;
    private int[] codeByOrdinal = new int[0];
    private long runOrdinals;
    private int keyCount;

    Key(DataType type) {
      this.type = type;
    }

    @Override
    public int getCodeBits() {
      return CODE_BITS;
    }

    @Override
    public int getCodeLimit() {
      return keyCount;
    }

    @Override
    public Object describe() {
      return Key.class;
    }

    @Override
    public void bind(KeyOrdinals ordinals, SegmentReader reader, Selection selection) {
      if (!ordinals.equals(boundOrdinals)) {
        boundOrdinals = ordinals;
        codeByOrdinal = new int[0];
      }
      runOrdinals = ordinals.getRunOrdinals(reader);
      if (codeByOrdinal.length < ordinals.getLimit()) {
        codeByOrdinal = Arrays.copyOf(codeByOrdinal, ordinals.getLimit());
      }
      RowRanges firstRows = new RowRanges();
      long[] anyRuns = selection.getAnyRuns();
      for (int word = 0; word < anyRuns.length; word++) {
        for (long bits = anyRuns[word]; bits != 0; bits &= bits - 1) {
          int run = word << 6 | Long.numberOfTrailingZeros(bits);
          int ordinal = NativeMemory.getInt(runOrdinals, run);
          if (codeByOrdinal[ordinal] == 0) {
            codeByOrdinal[ordinal] = ++keyCount;
            firstRows.addRange(run, 0, 1);
          }
        }
      }
      if (keyCount >= 1 << CODE_BITS) {
        throw new KernelDeclinedException("too many keys");
      }
      keyParts.add(reader.getKeys().readValues(firstRows));
    }

    @Override
    public int getRunCode(int run) {
      return getOrdinalCode(NativeMemory.getInt(runOrdinals, run));
    }

    /** Returns the code of a key that a bound selection of the current shard has. */
    int getOrdinalCode(int ordinal) {
      return codeByOrdinal[ordinal] - 1;
    }

    @Override
    public void readCodes(int run, int offset, long rows, int[] target, int position) {
      Arrays.fill(target, position, position + Long.bitCount(rows), getRunCode(run));
    }

    @Override
    public long estimateValueBytes() {
      return ResultMemory.estimateValueBytes(keyParts);
    }

    @Override
    public ColumnVector decodeCodes(int[] codes) {
      return VectorParts.gather(type, keyParts, codes);
    }
  }
}
