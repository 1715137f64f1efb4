package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.ShardView;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.cache.column.VectorParts;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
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

  default Stream<Column> getColumns() {
    return Stream.empty();
  }

  void bind(ShardView view, SegmentReader reader, Selection selection);

  int getRunCode(int run);

  void readCodes(int run, int offset, int length, int[] target, int position);

  /** May overwrite {@code codes}. */
  ColumnVector decodeCodes(int[] codes);

  /** A column with dictionary codes. */
  final class Coded implements GroupDimension {
    private final Column column;
    private final ValueDictionary dictionary;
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
    public Stream<Column> getColumns() {
      return Stream.of(column);
    }

    @Override
    public void bind(ShardView view, SegmentReader reader, Selection selection) {
      if (!(reader.getColumn(column) instanceof FixedColumn fixed && fixed.isCoded())) {
        throw new KernelDeclinedException("group column without dictionary codes");
      }
      values = fixed;
    }

    @Override
    public int getRunCode(int run) {
      FixedColumn bound = Objects.requireNonNull(values);
      return bound.isConstant(run) ? (int) bound.getRunValue(run) : Grouping.MIXED;
    }

    @Override
    public void readCodes(int run, int offset, int length, int[] target, int position) {
      Objects.requireNonNull(values).readCodes(run, offset, length, target, position);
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
    private static final long NULL_BIN = Long.MIN_VALUE;

    private final long widthMillis;
    private final long originMillis;
    private final Long2IntOpenHashMap codeByStart = new Long2IntOpenHashMap();
    private final LongArrayList starts = new LongArrayList(List.of(NULL_BIN));
    private final long[] recentStarts = new long[RECENT_BIN_COUNT];
    private final int[] recentCodes = new int[RECENT_BIN_COUNT];
    private @Nullable SegmentReader reader;
    private @Nullable Runs runs;
    private @Nullable TimeColumn times;

    /** The start of the bin that {@link #findCode} found last. */
    private long binStart;

    TimeBin(long widthMillis, long originMillis) {
      this.widthMillis = widthMillis;
      this.originMillis = originMillis;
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
    public void bind(ShardView view, SegmentReader newReader, Selection selection) {
      reader = newReader;
      runs = newReader.getRuns();
      times = null;
    }

    @Override
    public int getRunCode(int run) {
      Runs bound = Objects.requireNonNull(runs);
      if (bound.getMinTime(run) == NULL_BIN) {
        return 0;
      }
      if (bound.getSpan(run) >= widthMillis) {
        return Grouping.MIXED;
      }
      int code = findCode(bound.getMinTime(run));
      return bound.getMaxTime(run) < binStart + widthMillis ? code : Grouping.MIXED;
    }

    @Override
    public void readCodes(int run, int offset, int length, int[] target, int position) {
      Runs bound = Objects.requireNonNull(runs);
      long runTime = bound.getMinTime(run);
      if (runTime == NULL_BIN) {
        Arrays.fill(target, position, position + length, 0);
        return;
      }
      if (times == null) {
        times = Objects.requireNonNull(reader).getTimes();
      }
      TimeColumn column = times;
      int firstRow = bound.getStart(run) + offset;
      long binEndOffset = -1;
      for (int index = 0, code = 0; index < length; index++) {
        int timeOffset = column.getOffset(firstRow + index);
        if (timeOffset >= binEndOffset) {
          code = findCode(runTime + timeOffset);
          binEndOffset = binStart + widthMillis - runTime;
        }
        target[position + index] = code;
      }
    }

    @Override
    public ColumnVector decodeCodes(int[] codes) {
      Arrays.setAll(codes, index -> codes[index] == 0 ? -1 : codes[index]);
      return new LongVector(starts.elements(), null, starts.size()).gather(codes, codes.length);
    }

    private int findCode(long timeMillis) {
      long bin = Math.floorDiv(timeMillis - originMillis, widthMillis);
      int slot = (int) bin & (RECENT_BIN_COUNT - 1);
      binStart = bin * widthMillis + originMillis;
      if (recentStarts[slot] != binStart || recentCodes[slot] == 0) {
        if (codeByStart.putIfAbsent(binStart, starts.size()) == 0) {
          starts.add(binStart);
        }
        if (starts.size() > 1 << CODE_BITS) {
          throw new KernelDeclinedException("too many time bins");
        }
        recentStarts[slot] = binStart;
        recentCodes[slot] = codeByStart.get(binStart);
      }
      return recentCodes[slot];
    }
  }

  /** The bucket key. Keys are numbered as they appear; shards have no key in common. */
  final class Key implements GroupDimension {
    private static final int CODE_BITS = 24;

    private final DataType type;
    private final List<ColumnVector> keyParts = new ArrayList<>();
    private @Nullable ShardView boundView;
    private @Nullable KeyOrdinals ordinals;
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
    public void bind(ShardView view, SegmentReader reader, Selection selection) {
      if (ordinals == null || !view.equals(boundView)) {
        boundView = view;
        ordinals = view.getKeyOrdinals();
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
      return codeByOrdinal[NativeMemory.getInt(runOrdinals, run)] - 1;
    }

    @Override
    public void readCodes(int run, int offset, int length, int[] target, int position) {
      Arrays.fill(target, position, position + length, getRunCode(run));
    }

    @Override
    public ColumnVector decodeCodes(int[] codes) {
      return VectorParts.gather(type, keyParts, codes);
    }
  }
}
