package io.loglake.scan.group;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.loglake.cache.column.Runs;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression;
import io.loglake.scan.task.CalendarFunctions;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TimeBinning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the groups of any deterministic GROUP BY expressions from 0, as they appear. Not
 * thread-safe.
 */
public final class Grouping {
  /** Stands for the group of a run whose rows may be in different groups. All its bits are set. */
  public static final int MIXED = -1;

  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  private final List<GroupDimension> dimensions;

  /** The first {@link TimeBinDimension}, or -1. */
  private final int timeBinIndex;

  private final MemoryAccount memory;
  private final IdTuples tuples;
  private final int[][] idsByDimension;
  private final RangeBatch constantRuns = new RangeBatch();
  private int[] hashes = new int[0];
  private boolean isOpaque;
  private @Nullable Runs boundRuns;

  /** Chooses the ranges that get a group. */
  public interface RangeSelector {
    /**
     * Receives a hash of the group of each range of {@code batch}. Replaces the first {@code
     * hashes} by the ascending indexes of the chosen ranges, and returns their number.
     */
    int selectRanges(RangeBatch batch, int[] hashes);
  }

  public Grouping(ScanTask task, List<Expression> expressions, MemoryAccount memory) {
    this.memory = memory;
    dimensions =
        expressions.stream().map(expression -> createDimension(task, expression, memory)).toList();
    tuples = new IdTuples(dimensions.size(), memory);
    idsByDimension = new int[dimensions.size()][0];
    timeBinIndex = Iterables.indexOf(dimensions, TimeBinDimension.class::isInstance);
  }

  /**
   * Returns a grouping whose ids only tell groups apart: they need not be dense. A code or a small
   * integer is then its own id, without a lookup.
   */
  public static Grouping createOpaque(
      ScanTask task, List<Expression> expressions, MemoryAccount memory) {
    Grouping grouping = new Grouping(task, expressions, memory);
    grouping.isOpaque = true;
    return grouping;
  }

  private static GroupDimension createDimension(
      ScanTask task, Expression expression, MemoryAccount memory) {
    ExpressionReader reader = new ExpressionReader(task.pipeline, expression);
    if (task.pipeline.isColumn(expression, task.schema.bucketFieldId())) {
      return new KeyDimension(reader, memory);
    }
    TimeBinning binning =
        TimeBinning.tryMatch(task.snapshot, task.shards, task.pipeline, expression);
    if (binning != null) {
      return new TimeBinDimension(reader, binning, false, memory);
    }
    if (CalendarFunctions.matches(task.pipeline, task.schema.timeFieldId(), expression)) {
      return new TimeBinDimension(reader, CalendarFunctions.QUARTERS, true, memory);
    }
    if (reader.isColumn()) {
      ValueDictionary dictionary =
          task.getDictionaries().getDictionary(reader.getColumns().getFirst());
      return dictionary.expectsCodes() && expression.type().kind() != TypeKind.MAP
          ? new CodeDimension(reader, dictionary, memory)
          : new ValueDimension(reader, memory);
    }
    return reader.getColumns().size() == 1
        ? new ColumnDimension(reader, memory)
        : new ValueDimension(reader, memory);
  }

  public boolean isEmpty() {
    return dimensions.isEmpty();
  }

  public Stream<Column> getColumns() {
    return dimensions.stream()
        .filter(
            dimension ->
                !(dimension instanceof KeyDimension || dimension instanceof TimeBinDimension))
        .flatMap(dimension -> dimension.expression.getColumns().stream());
  }

  /** Makes the following calls refer to the segment of {@code reader}. */
  public void bind(KeyOrdinals ordinals, SegmentReader reader) {
    boundRuns = reader.getRuns();
    for (GroupDimension dimension : dimensions) {
      dimension.bind(ordinals, reader);
    }
  }

  /**
   * Returns one more than the largest group id so far. Without dimensions there is always one
   * group.
   */
  public int getGroupLimit() {
    return isEmpty()
        ? 1
        : usesIdsAsGroups() ? dimensions.getFirst().getIdLimit() : tuples.getGroupCount();
  }

  private boolean usesIdsAsGroups() {
    return dimensions.size() == 1
        && (isOpaque || dimensions.getFirst().getIdLimit() != GroupDimension.NOT_DENSE);
  }

  /**
   * Sets the mark of each of {@code runs[0..count)} whose rows may be in different groups to {@link
   * #MIXED}.
   */
  private void markMixedRuns(int[] runs, int count, int[] marks) {
    for (GroupDimension dimension : dimensions) {
      dimension.markMixedRuns(runs, count, marks);
    }
  }

  /**
   * Sets {@code target} to {@code ranges} cut at the bounds of time bins, unless single rows would
   * cost less.
   */
  public boolean tryCutAtTimeBins(RangeBatch ranges, RangeBatch target) {
    return timeBinIndex >= 0
        && ((TimeBinDimension) dimensions.get(timeBinIndex)).tryCutRanges(ranges, target);
  }

  /**
   * Writes {@link #MIXED} for each range whose rows may be in different groups, and otherwise 0.
   */
  public void markMixedRanges(RangeBatch ranges, int[] marks) {
    Arrays.fill(marks, 0, ranges.count, 0);
    for (int index = 0; index < dimensions.size(); index++) {
      if (index != timeBinIndex || !ranges.isCutAtTimeBins) {
        dimensions.get(index).markMixedRuns(ranges.runs, ranges.count, marks);
      }
    }
  }

  /** Returns false if every run of the bound segment counts as mixed. */
  public boolean hasConstantRuns() {
    return dimensions.stream().allMatch(GroupDimension::hasConstantRuns);
  }

  /** Returns whether most rows of the bound segment would end up as single rows. */
  public boolean prefersSingleRows() {
    return !hasConstantRuns()
        || (timeBinIndex >= 0
            && ((TimeBinDimension) dimensions.get(timeBinIndex)).prefersSingleRows());
  }

  /** Returns false if every run of the bound segment has one group. */
  public boolean hasMixedRuns() {
    return Iterables.any(dimensions, GroupDimension::hasMixedRuns);
  }

  /** Returns those of the bitmap {@code candidateRuns} whose rows may be in different groups. */
  public long[] findMixedRuns(long[] candidateRuns) {
    long[] mixedRuns = new long[candidateRuns.length];
    int[] runs = new int[Long.SIZE];
    int[] marks = new int[Long.SIZE];
    for (int word = 0, end = hasMixedRuns() ? mixedRuns.length : 0; word < end; word++) {
      int count = 0;
      for (long bits = candidateRuns[word]; bits != 0; bits &= bits - 1, count++) {
        runs[count] = word << 6 | Long.numberOfTrailingZeros(bits);
        marks[count] = 0;
      }
      markMixedRuns(runs, count, marks);
      for (int index = 0; index < count; index++) {
        mixedRuns[word] |= (marks[index] & 1L) << runs[index];
      }
    }
    return mixedRuns;
  }

  /** Writes the group of all rows of each of {@code runs[0..count)}, or {@link #MIXED}. */
  public void findRunGroups(int[] runs, int count, int[] groups) {
    if (!hasMixedRuns()) {
      System.arraycopy(findConstantRunGroups(runs, count), 0, groups, 0, count);
      return;
    }
    Arrays.fill(groups, 0, count, 0);
    markMixedRuns(runs, count, groups);
    Runs bound = Objects.requireNonNull(boundRuns);
    constantRuns.clear(false);
    constantRuns.ensureCapacity(count + 1);
    boolean needsRows = needsRows();
    for (int index = 0; index < count; index++) {
      constantRuns.runs[constantRuns.count] = runs[index];
      constantRuns.rows[constantRuns.count] = needsRows ? bound.getStart(runs[index]) : 0;
      constantRuns.count += groups[index] - MIXED;
    }
    findGroups(constantRuns);
    for (int index = 0, range = 0; index < count; index++) {
      int mark = groups[index];
      groups[index] = mark | constantRuns.groups[range];
      range += mark - MIXED;
    }
  }

  /**
   * Returns the groups of {@code runs[0..count)}, none of which is mixed. The next call overwrites
   * them.
   */
  public int[] findConstantRunGroups(int[] runs, int count) {
    Runs bound = Objects.requireNonNull(boundRuns);
    constantRuns.clear(false);
    constantRuns.ensureCapacity(count + 1);
    constantRuns.count = count;
    System.arraycopy(runs, 0, constantRuns.runs, 0, count);
    if (needsRows()) {
      for (int index = 0; index < count; index++) {
        constantRuns.rows[index] = bound.getStart(runs[index]);
      }
    }
    findGroups(constantRuns);
    return constantRuns.groups;
  }

  /** The code of a constant run is found without its row, whose record would be a cache miss. */
  private boolean needsRows() {
    return !Iterables.all(dimensions, CodeDimension.class::isInstance);
  }

  /** Fills in the groups of {@code batch}. Unless it is per row, it must have no mixed run. */
  public void findGroups(RangeBatch batch) {
    if (dimensions.isEmpty() || batch.count == 0) {
      Arrays.fill(batch.groups, 0, batch.count, 0);
    } else if (usesIdsAsGroups()) {
      dimensions.getFirst().findIds(batch, batch.groups);
    } else {
      findIds(batch);
      tuples.findGroups(idsByDimension, batch.count, batch.groups);
    }
  }

  /** Like {@link #findGroups}, but may first remove the ranges that {@code selector} rejects. */
  public void findSelectedGroups(RangeBatch batch, RangeSelector selector) {
    if (usesIdsAsGroups()) {
      findGroups(batch);
      return;
    }
    findIds(batch);
    hashes = memory.grow(hashes, batch.count);
    Arrays.fill(hashes, 0, batch.count, 0);
    for (int[] ids : idsByDimension) {
      combineHashes(ids, batch.count, hashes);
    }
    batch.selectRanges(batch, hashes, selector.selectRanges(batch, hashes));
    for (int[] ids : idsByDimension) {
      for (int index = 0; index < batch.count; index++) {
        ids[index] = ids[hashes[index]];
      }
    }
    tuples.findGroups(idsByDimension, batch.count, batch.groups);
  }

  private static void combineHashes(int[] ids, int count, int[] hashes) {
    for (int index = 0; index < count; index++) {
      hashes[index] = ((hashes[index] ^ hashes[index] >>> 15) + ids[index]) * HASH_MULTIPLIER;
    }
  }

  private void findIds(RangeBatch batch) {
    for (int index = 0; index < idsByDimension.length; index++) {
      idsByDimension[index] =
          memory.grow(idsByDimension[index], (long) batch.count + RowLister.PADDING);
      dimensions.get(index).findIds(batch, idsByDimension[index]);
    }
  }

  /**
   * Keeps the hash tables within the CPU cache. The ids so far may be assigned again, unless they
   * are from {@link #listGroups}.
   */
  public void clearGroupsIfOverLimit(int maxGroupCount) {
    List<HashedValues> tables =
        Streams.stream(Iterables.filter(dimensions, ValueDimension.class))
            .map(dimension -> dimension.values)
            .toList();
    if (findOnlyCodes() == null
        && (tuples.getGroupCount() > maxGroupCount
            || tables.stream().anyMatch(table -> table.getCount() > maxGroupCount))) {
      tuples.clear();
      tables.forEach(HashedValues::clear);
    }
  }

  /** Notes that no bucket key so far will occur again. */
  public void finishShard() {
    if (Iterables.any(dimensions, KeyDimension.class::isInstance)) {
      tuples.closeGroups();
    }
  }

  /** Returns the groups that the bound segment has, or none if only its rows can tell. */
  public int[] listGroups(SegmentReader reader) {
    int[] groups =
        findOnlyCodes() instanceof CodeDimension codes ? codes.listIds(reader) : new int[0];
    if (groups.length > 0 && !usesIdsAsGroups()) {
      tuples.findGroups(new int[][] {groups}, groups.length, groups);
    }
    return groups;
  }

  private @Nullable CodeDimension findOnlyCodes() {
    return dimensions.size() == 1 && dimensions.getFirst() instanceof CodeDimension codes
        ? codes
        : null;
  }

  /** Returns the group columns of {@code groups}. */
  public List<ColumnVector> decodeGroups(int[] groups) {
    List<ColumnVector> columns = new ArrayList<>();
    for (int[] ids : usesIdsAsGroups() ? new int[][] {groups.clone()} : tuples.getIds(groups)) {
      columns.add(dimensions.get(columns.size()).decodeIds(ids));
    }
    return columns;
  }
}
