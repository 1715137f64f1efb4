package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.function.FixedTimeBins;
import io.loglake.engine.plan.Expression;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.RunIndex;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps rows to small group ids without hashing their values. With one dimension the id is that
 * dimension's code; several codes are packed into a word and numbered. Not thread-safe.
 */
final class Grouping {
  /** The result of {@link #getRunGroup} for a run whose rows may be in different groups. */
  static final int MIXED = -1;

  static final int BYTES_PER_GROUP = 48;
  private static final int MIN_LONG_RUN_ROWS = 256;

  private final GroupDimension[] dimensions;
  private final Long2IntOpenHashMap groupByCodes = new Long2IntOpenHashMap();
  private final LongArrayList codesByGroup = new LongArrayList();
  private final long[] packedCodes = new long[Long.SIZE];

  /**
   * The run that {@link #readGroups} saw last: its constant codes, and its last mixed dimension.
   */
  private int analyzedRun = -1;

  private long constantCodes;
  private int mixedCount;
  private int mixedShift;

  private @Nullable GroupDimension mixedDimension;

  /** One more than the group of each of {@link #knownCodes}, and 0 for other codes. */
  private int[] groupsByMixedCode = new int[0];

  private final IntArrayList knownCodes = new IntArrayList();
  private long knownConstantCodes;
  private @Nullable GroupDimension knownDimension;
  private boolean usesKnownCodes;
  private @Nullable Runs runs;

  /** Throws {@link KernelDeclinedException} unless each expression is a supported dimension. */
  Grouping(ScanTask task, List<Expression> expressions) {
    dimensions =
        expressions.stream()
            .map(expression -> createDimension(task, expression))
            .toArray(GroupDimension[]::new);
    if (Arrays.stream(dimensions).mapToInt(GroupDimension::getCodeBits).sum() > Long.SIZE) {
      throw new KernelDeclinedException("too many group columns");
    }

    groupByCodes.defaultReturnValue(-1);
  }

  boolean isEmpty() {
    return dimensions.length == 0;
  }

  /** Returns an estimate of the heap that the groups use, their decoded columns included. */
  long getSizeBytes() {
    return (long) BYTES_PER_GROUP * getGroupLimit();
  }

  Stream<Column> getColumns() {
    return Arrays.stream(dimensions).flatMap(GroupDimension::getColumns);
  }

  /** Makes the following calls refer to the runs of {@code selection} in {@code reader}. */
  void bind(KeyOrdinals ordinals, SegmentReader reader, Selection selection) {
    analyzedRun = -1;
    runs = reader.getRuns();
    for (GroupDimension dimension : dimensions) {
      dimension.bind(ordinals, reader, selection);
    }
  }

  /** Returns one more than the largest group id so far. */
  int getGroupLimit() {
    return dimensions.length == 0
        ? 1
        : dimensions.length == 1 ? dimensions[0].getCodeLimit() : codesByGroup.size();
  }

  /** Returns the group of every row of {@code run}, or {@link #MIXED}. */
  int getRunGroup(int run) {
    if (dimensions.length <= 1) {
      return dimensions.length == 0 ? 0 : dimensions[0].getRunCode(run);
    }
    long codes = 0;
    for (GroupDimension dimension : dimensions) {
      int code = dimension.getRunCode(run);
      if (code == MIXED) {
        return MIXED;
      }
      codes = codes << dimension.getCodeBits() | code;
    }
    return findGroup(codes);
  }

  /** Returns the groups that the bound segment has, or none if only its rows can tell. */
  int[] listGroups(SegmentReader reader) {
    return dimensions.length == 1 && dimensions[0] instanceof GroupDimension.Coded coded
        ? new RunIndex(reader, coded.column.fieldId(), (FixedColumn) reader.getColumn(coded.column))
            .listCodes()
        : new int[0];
  }

  /** Fills in the entries of the ranges of {@code batch}. */
  void computeGroups(RangeGroups batch) {
    RowRanges ranges = batch.ranges;
    for (GroupDimension dimension : dimensions) {
      dimension.prefetchRanges(batch);
    }
    if (!batch.isMasked) {
      if (dimensions.length == 1 && dimensions[0].tryComputeGroups(batch)) {
        return;
      }
      batch.startEntries(false, false);
      for (int range = 0, group;
          range < ranges.getCount() && (group = getRunGroup(ranges.getRun(range))) != MIXED;
          range++) {
        batch.addEntry(group, ranges.getLength(range));
        batch.firstEntries[range + 1] = range + 1;
      }
      if (batch.entryCount == ranges.getCount()) {
        return;
      }
    }
    batch.startEntries(true, true);
    for (int range = 0; range < ranges.getCount(); range++) {
      int run = ranges.getRun(range);
      if (batch.isMasked) {
        long rows = batch.masks[range];
        readGroups(run, ranges.getOffset(range), rows, batch.groups, batch.entryCount);
        batch.entryCount += Long.bitCount(rows);
      } else {
        for (int index = 0, length = ranges.getLength(range); index < length; index += Long.SIZE) {
          readGroups(
              run,
              ranges.getOffset(range) + index,
              Bitmaps.getLowBits(length - index),
              batch.groups,
              batch.entryCount + index);
        }
        batch.entryCount += ranges.getLength(range);
      }
      batch.firstEntries[range + 1] = batch.entryCount;
    }
  }

  /**
   * Writes the group of each row of {@code rows}, a bit mask from {@code offset} of {@code run}.
   */
  void readGroups(int run, int offset, long rows, int[] target, int position) {
    if (dimensions.length == 1) {
      dimensions[0].readCodes(run, offset, rows, target, position);
      return;
    }
    int count = Long.bitCount(rows);
    if (run != analyzedRun) {
      analyzeRun(run);
    }
    if (mixedDimension == null) {
      Arrays.fill(target, position, position + count, getRunGroup(run));
    } else if (mixedCount == 1 && usesKnownCodes) {
      mixedDimension.readCodes(run, offset, rows, target, position);
      findGroups(target, position, position + count);
    } else {
      readMixedGroups(run, offset, rows, target, position);
    }
  }

  private void analyzeRun(int run) {

    analyzedRun = run;
    constantCodes = 0;
    mixedCount = 0;
    mixedDimension = null;
    for (GroupDimension dimension : dimensions) {
      int code = dimension.getRunCode(run);
      constantCodes = constantCodes << dimension.getCodeBits() | Math.max(0, code);
      mixedShift = code == MIXED ? 0 : mixedShift + dimension.getCodeBits();
      mixedDimension = code == MIXED ? dimension : mixedDimension;
      mixedCount += code == MIXED ? 1 : 0;
    }
    // Only a long run takes over the known codes, so a hot key keeps them across other keys' runs.
    usesKnownCodes =
        constantCodes == knownConstantCodes && Objects.equals(mixedDimension, knownDimension);
    if (!usesKnownCodes && Objects.requireNonNull(runs).getLength(run) >= MIN_LONG_RUN_ROWS) {
      knownCodes.forEach(code -> groupsByMixedCode[code] = 0);
      knownCodes.clear();
      knownConstantCodes = constantCodes;
      knownDimension = mixedDimension;
      usesKnownCodes = true;
    }
  }

  /**
   * Replaces codes of the only mixed dimension by groups, hashing each code once per {@link
   * #constantCodes}.
   */
  private void findGroups(int[] codes, int from, int to) {
    int[] known = groupsByMixedCode;
    for (int index = from; index < to; index++) {
      int code = codes[index];
      if (code >= known.length) {
        known = Arrays.copyOf(known, 2 * code + 1);
        groupsByMixedCode = known;
      }
      if (known[code] == 0) {
        known[code] = 1 + findGroup(constantCodes | (long) code << mixedShift);
        knownCodes.add(code);
      }
      codes[index] = known[code] - 1;
    }
  }

  private void readMixedGroups(int run, int offset, long rows, int[] target, int position) {
    int count = Long.bitCount(rows);
    Arrays.fill(packedCodes, 0);
    for (GroupDimension dimension : dimensions) {
      dimension.readCodes(run, offset, rows, target, position);
      for (int index = 0, bits = dimension.getCodeBits(); index < count; index++) {
        packedCodes[index] = packedCodes[index] << bits | target[position + index];
      }
    }
    for (int index = 0; index < count; index++) {
      target[position + index] = findGroup(packedCodes[index]);
    }
  }

  /** Returns the mean size of a row of {@link #decodeGroups}. */
  long estimateRowBytes() {
    return Arrays.stream(dimensions).mapToLong(GroupDimension::estimateValueBytes).sum();
  }

  /** Returns the group columns of {@code groups}. */
  List<ColumnVector> decodeGroups(int[] groups) {
    List<ColumnVector> columns = new ArrayList<>();
    int shift = 0;
    for (GroupDimension dimension : Arrays.asList(dimensions).reversed()) {
      int[] codes = groups.clone();
      for (int index = 0; index < codes.length && dimensions.length > 1; index++) {
        codes[index] =
            (int)
                (codesByGroup.getLong(groups[index]) >>> shift
                    & Bitmaps.getLowBits(dimension.getCodeBits()));
      }
      shift += dimension.getCodeBits();
      columns.addFirst(dimension.decodeCodes(codes));
    }
    return columns;
  }

  private int findGroup(long codes) {
    int group = groupByCodes.putIfAbsent(codes, codesByGroup.size());
    if (group >= 0) {
      return group;
    }
    codesByGroup.add(codes);
    return codesByGroup.size() - 1;
  }

  static GroupDimension createDimension(ScanTask task, Expression expression) {
    Column column = task.pipeline.findColumn(expression);
    if (column != null && column.fieldId() == task.schema.bucketFieldId()) {
      return new GroupDimension.Key(column.type());
    }
    if (column != null
        && column.type().kind() != TypeKind.MAP
        && !task.table.getCodec(column).getDictionary().isFull()) {
      return new GroupDimension.Coded(column, task.table.getCodec(column).getDictionary());
    }
    FixedTimeBins bins = FixedTimeBins.findBins(expression, task::computeRowTimes);
    if (bins != null
        && bins.widthMillis() >= 1000
        && bins.widthMillis() <= 1 << 30
        && task.pipeline.isColumn(bins.time(), task.schema.timeFieldId())) {
      return new GroupDimension.TimeBin(bins.widthMillis(), bins.originMillis());
    }
    throw new KernelDeclinedException("unsupported group expression");
  }
}
