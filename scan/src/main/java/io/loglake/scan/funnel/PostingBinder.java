package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.CodeSearch;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards of a funnel the posting path serves, and binds them. A segment without a
 * {@link PostingIndex} is searched for the rows of the condition.
 */
final class PostingBinder {
  /** A condition that lists more than one of this many values of its column is not selective. */
  private static final int MIN_CODES_PER_VALUE = 32;

  private static final int MAX_VALUE_COUNT = 64;

  /** With more postings, the other paths cost less. */
  private static final int MIN_ROWS_PER_POSTING = 10;

  /** So many matches of one segment do not show that the condition is frequent. */
  private static final int MIN_FREQUENT_ROW_COUNT = 2048;

  private final ScanTask task;
  private final FunnelQuery query;
  private final PostingScan scan;
  private final Condition condition;
  private final Column stepColumn;
  private final PostingIndex.Type type;

  /** Whether the conditions or the steps have ruled out an earlier shard. */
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
    // Before the first load, the matches of each segment decide alone.
    return (codeCount <= 1 || codeCount >= MIN_CODES_PER_VALUE * condition.getValues().size())
        && codeCount <= PostingIndex.MAX_CODE_COUNT
        && condition.findCodeRanges() instanceof int[] ranges
        && (ranges.length == 0 || ranges[0] > 0);
  }

  private static int getCodeLimit(ScanTask task, Column column) {
    return task.getDictionaries().getDictionary(column).getCodeLimit();
  }

  /** Returns null if another path must compute {@code split}. */
  @Nullable PostingFunnel tryBind(Split split, MemoryAccount memory) {
    if (isUnsuitable || split.getSegments().isEmpty() || !variesWithinRuns(split.getSegments())) {
      return null;
    }
    PostingFunnel funnel = tryBindSegments(split, memory);
    isUnsuitable = funnel == null;
    if (funnel != null) {
      task.context.addCount(
          Counter.ROWS_SCANNED,
          sumLongs(split.getSegments(), reader -> reader.getRuns().getRowCount()));
      task.context.addCount(Counter.PATH_FUNNEL_POSTINGS, 1);
    }
    return funnel;
  }

  /** The run path needs only a small run index for a column that is constant in most runs. */
  private boolean variesWithinRuns(List<SegmentReader> readers) {
    // The result of a file search has only the matching rows, in which the column is constant.
    SegmentReader largest =
        Collections.max(
            readers,
            Comparator.comparingLong(
                reader -> reader.getSegment().isPartial() ? 0 : reader.getEstimatedRowCount()));
    return largest.hasBlock(type)
        || (CodedRows.tryOpen(largest, type.conditionFieldId()) instanceof CodedRows values
            && 2L * values.column().getEntryCount() > values.runs().getRowCount());
  }

  private @Nullable PostingFunnel tryBindSegments(Split split, MemoryAccount memory) {
    List<Condition> others = new ArrayList<>(query.otherConditions);
    others.remove(condition);
    if (!(SelectedRuns.trySelect(task, split, others) instanceof SelectedRuns selected)) {
      return null;
    }
    List<PostingCursor> cursors = new ArrayList<>();
    for (SegmentReader reader : split.getSegments().reversed()) {
      task.checkCanceled();
      if (!(CodedRows.tryOpen(reader, stepColumn.fieldId()) instanceof CodedRows rows)
          || (query.selectsNullTimes && rows.runs().getTimes().minMillis() == Long.MIN_VALUE)
          || !tryAddCursors(
              new PostingFunnel.Segment(reader, rows, selected.bitmaps().get(reader)),
              cursors,
              memory)) {
        return null;
      }
    }
    return new PostingFunnel(split.getOrdinals(), cursors, flagsByCode, scan);
  }

  private boolean tryAddCursors(
      PostingFunnel.Segment segment, List<PostingCursor> cursors, MemoryAccount memory) {
    Runs runs = segment.rows().runs();
    int maxCount = MIN_FREQUENT_ROW_COUNT + runs.getRowCount() / MIN_ROWS_PER_POSTING;
    PostingIndex index = PostingIndex.requestIndex(segment.reader(), type);
    // Opening the segment may have added codes.
    if (!tryUpdateFlags()) {
      return false;
    }
    if (index == null) {
      if (!(CodedRows.tryOpen(segment.reader(), type.conditionFieldId()) instanceof CodedRows values
          && CodeSearch.findRows(condition, values.column(), runs, task.getTimes())
              instanceof long[] matches)) {
        return false;
      }
      int count = Bitmaps.countBits(matches);
      if (count > 0 && count <= maxCount) {
        memory.reserve((long) Integer.BYTES * count);
        cursors.add(new PostingCursor.Listed(segment, matches, count));
      }
      return count <= maxCount;
    }
    if (!(condition.findCodeRanges() instanceof int[] ranges)) {
      return false;
    }
    int count = 0;
    for (int range = 0; range < ranges.length; range += 2) {
      for (int code = ranges[range]; code < ranges[range + 1]; code++) {
        if (index.getListStart(code) < index.getListStart(code + 1)) {
          cursors.add(new PostingCursor.Indexed(segment, index, code, flagsByCode));
          count += cursors.getLast().countRemaining();
        }
      }
    }
    return count <= maxCount;
  }

  /**
   * Extends {@link #flagsByCode} to all codes so far, unless the matching ones cannot be listed.
   */
  private boolean tryUpdateFlags() {
    int codeCount = getCodeLimit(task, stepColumn);
    if (flagsByCode.length == codeCount || codeCount > PostingIndex.MAX_CODE_COUNT) {
      return flagsByCode.length == codeCount;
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
