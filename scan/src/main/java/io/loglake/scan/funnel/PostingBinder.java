package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which shards of a funnel a {@link PostingIndex} serves, and binds them. */
final class PostingBinder {
  /** A condition that lists more than one of this many values of its column is not selective. */
  private static final int MIN_CODES_PER_VALUE = 32;

  private static final int MAX_VALUE_COUNT = 64;

  /** With more postings, the other paths cost less. */
  private static final int MIN_ROWS_PER_POSTING = 10;

  private final ScanTask task;
  private final FunnelQuery query;
  private final PostingScan scan;
  private final Condition condition;
  private final Column stepColumn;
  private final PostingIndex.Type type;

  /** Whether the other conditions, the groups or the steps have ruled out an earlier shard. */
  private boolean isUnsuitable;

  private long[] flagsByCode = new long[0];

  private PostingBinder(
      ScanTask task, FunnelQuery query, PostingScan scan, Condition condition, Column stepColumn) {
    this.task = task;
    this.query = query;
    this.scan = scan;
    this.condition = condition;
    this.stepColumn = stepColumn;
    type = new PostingIndex.Type(condition.getColumns().getFirst().fieldId(), stepColumn.fieldId());
  }

  /**
   * Returns null unless all steps test one coded column, and a condition a few codes of another.
   */
  static @Nullable PostingBinder tryCreate(ScanTask task, FunnelQuery query, PostingScan scan) {
    if (query.otherConditions.isEmpty()
        || query.readsAllRows
        || task.isLookup()
        || query.steps.getFirst().isEmpty()
        || !allMatch(query.aggregate.calls(), query::isResult)) {
      return null;
    }
    List<Column> stepColumns = query.steps.getFirst().getFirst().getColumns();
    if (!allMatch(query.steps, step -> areOnCodes(step, stepColumns))
        || !areOnCodes(query.impliedConditions, stepColumns)) {
      return null;
    }
    for (Condition condition : query.otherConditions) {
      if (isSelective(task, condition)) {
        return new PostingBinder(task, query, scan, condition, stepColumns.getFirst());
      }
    }
    return null;
  }

  private static boolean areOnCodes(List<Condition> conditions, List<Column> columns) {
    return allMatch(
        conditions, condition -> condition.isOnCodes() && condition.getColumns().equals(columns));
  }

  private static boolean isSelective(ScanTask task, Condition condition) {
    if (!condition.isOnCodes()
        || condition.getValues() == null
        || condition.getValues().size() > MAX_VALUE_COUNT
        || SelectedRuns.isOnKey(task, condition)) {
      return false;
    }
    int codeCount = getCodeLimit(task, condition.getColumns().getFirst());
    return codeCount >= MIN_CODES_PER_VALUE * condition.getValues().size()
        && codeCount <= PostingIndex.MAX_CODE_COUNT
        && condition.findCodeRanges() instanceof int[] ranges
        && (ranges.length == 0 || ranges[0] > 0);
  }

  private static int getCodeLimit(ScanTask task, Column column) {
    return task.getDictionaries().getDictionary(column).getCodeLimit();
  }

  /** Returns null if another path must compute {@code split}. */
  @Nullable PostingFunnel tryBind(Split split) {
    List<SegmentReader> readers = split.getSegments();
    if (isUnsuitable || readers.isEmpty() || !ShardIndexes.requestAll(readers, type)) {
      return null;
    }
    List<Condition> others = new ArrayList<>(query.otherConditions);
    others.remove(condition);
    List<CodedRows> rows = new ArrayList<>();
    for (SegmentReader reader : readers) {
      if (!(CodedRows.tryOpen(reader, stepColumn.fieldId()) instanceof CodedRows coded)
          || (query.selectsNullTimes && coded.runs().getTimes().minMillis() == Long.MIN_VALUE)) {
        return null;
      }
      rows.add(coded);
    }
    // The builds and loads may have added codes.
    if (!(SelectedRuns.trySelect(task, query, split, others) instanceof SelectedRuns selected
        && condition.findCodeRanges() instanceof int[] ranges
        && tryUpdateFlags())) {
      isUnsuitable = true;
      return null;
    }
    List<PostingFunnel.Cursor> cursors = new ArrayList<>();
    for (int position = readers.size() - 1; position >= 0; position--) {
      SegmentReader reader = readers.get(position);
      PostingIndex index = new PostingIndex(reader.getIndex(type));
      PostingFunnel.Segment segment =
          new PostingFunnel.Segment(
              reader, index, rows.get(position), selected.bitmaps().get(reader), flagsByCode);
      for (int range = 0; range < ranges.length; range += 2) {
        for (int code = ranges[range]; code < ranges[range + 1]; code++) {
          if (index.getListStart(code) < index.getListStart(code + 1)) {
            cursors.add(new PostingFunnel.Cursor(segment, code));
          }
        }
      }
    }
    PostingFunnel funnel = new PostingFunnel(split.getOrdinals(), cursors, flagsByCode, scan);
    long rowCount = sumLongs(readers, reader -> reader.getRuns().getRowCount());
    if (funnel.getSelectedCount() * MIN_ROWS_PER_POSTING > rowCount) {
      return null;
    }
    task.context.addCount(Counter.ROWS_SCANNED, rowCount);
    task.context.addCount(Counter.PATH_FUNNEL_POSTINGS, 1);
    return funnel;
  }

  /**
   * Extends {@link #flagsByCode} to all codes so far, unless the matching ones cannot be listed.
   */
  private boolean tryUpdateFlags() {
    int codeCount = Math.min(getCodeLimit(task, stepColumn), PostingIndex.MAX_CODE_COUNT);
    if (flagsByCode.length == codeCount) {
      return true;
    }
    long[] flags = new long[codeCount];
    Arrays.fill(flags, PostingFunnel.SELECTED | Integer.toUnsignedLong(query.getAllSteps()));
    boolean isListed = tryClearFlags(query.impliedConditions, -1, flags);
    for (int step = 0; step < query.stepCount; step++) {
      isListed &= tryClearFlags(query.steps.get(step), 1L << step, flags);
    }
    flagsByCode = flags;
    return isListed;
  }

  /** Clears {@code mask} in the flags of each code that fails one of {@code conditions}. */
  private static boolean tryClearFlags(List<Condition> conditions, long mask, long[] flags) {
    for (Condition stepCondition : conditions) {
      if (!(stepCondition.findCodeRanges() instanceof int[] ranges)) {
        return false;
      }
      for (int gap = 0; gap <= ranges.length; gap += 2) {
        int end = gap == ranges.length ? flags.length : Math.min(flags.length, ranges[gap]);
        for (int code = gap == 0 ? 0 : ranges[gap - 1]; code < end; code++) {
          flags[code] &= ~mask;
        }
      }
    }
    return true;
  }
}
