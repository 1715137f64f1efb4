package io.loglake.scan.task;

import com.google.common.collect.Lists;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.ShardView;
import io.loglake.cache.shard.ValueSegments;
import io.loglake.cache.shard.ViewSnapshot;
import io.loglake.cache.source.UnreadableFileException;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the splits of one task, and is the only way in which a scan gets at cached segments. It
 * chooses between whole segments, the pages of a lookup's keys and the result of a file search. Not
 * thread-safe.
 */
public final class SplitLoader {
  private final ScanTask task;
  private final List<Condition> searchableConditions;
  private final List<ShardView> views = new ArrayList<>();
  private final Set<DataFile> unreadableFiles = new HashSet<>();
  private @Nullable List<Column> readColumns;

  /** Columns whose use is recorded once a shard is read without a search of its files. */
  private List<Column> unrecordedColumns = List.of();

  SplitLoader(ScanTask task) {
    this.task = task;
    searchableConditions =
        task.isLookup()
            ? List.of()
            : FileSearches.selectConditions(task.schema, task.getConditions());
  }

  /** Notes that the task reads {@code columns}; columns in repeated use are prefetched. */
  public void recordColumnUse(List<Column> columns) {
    if (searchableConditions.isEmpty()) {
      task.table.recordUse(columns, task.context.getTaskIdentity(), task.isCostly());
    } else {
      unrecordedColumns = columns;
    }
  }

  /**
   * Returns the segments of {@code shard} that overlap the time range. A segment that lacks one
   * block loads all {@code expectedColumns} with it.
   */
  public Split loadSplit(Shard shard, List<Column> expectedColumns) {
    task.checkCanceled();
    TimeRange times = task.getTimes();
    ColumnVector keys = task.findKeys(shard);
    ScanFilter filter = task.createFilter(shard, keys);
    ShardView view = getView(shard).omitOlderSets(times);
    views.add(view);
    ValueSegments.Result matches = searchFiles(view, shard, expectedColumns);
    if (!task.isLookup() && matches.isEmpty()) {
      view.recordScan(times);
    }
    List<SegmentReader> segments = new ArrayList<>();
    int prunedFileCount = view.countOmittedFiles() + matches.getPrunedFileCount();
    for (SegmentReader reader : openReaders(view, keys, matches, expectedColumns)) {
      if (reader.getTimeBounds().overlaps(times)) {
        segments.add(reader);
      } else {
        prunedFileCount += reader.getFileCount();
      }
    }
    return new Split(task, shard, segments, filter, prunedFileCount, matches);
  }

  /** Returns a range that has the time of every row that the task selects. Loads nothing. */
  public TimeRange findTimeBounds() {
    TimeRange times = task.getTimes();
    long minMillis = Long.MAX_VALUE;
    long maxMillis = Long.MIN_VALUE;
    for (Shard shard : task.shards) {
      for (FileSet set : getView(shard).getFileSetsSince(times.minMillis())) {
        for (Segment segment : set.getSegments()) {
          TimeRange bounds = segment.getTimes();
          if (bounds.overlaps(times)) {
            minMillis = Math.min(minMillis, bounds.minMillis());
            maxMillis = Math.max(maxMillis, bounds.maxMillis());
          }
        }
      }
    }
    return new TimeRange(
        Math.max(minMillis, times.minMillis()), Math.min(maxMillis, times.maxMillis()));
  }

  /**
   * Returns whether {@code failure} is that of a file that was not yet known to be unreadable.
   * Later splits may not need that file: compaction may have replaced it, or only other files of
   * its segment may match.
   */
  public boolean recoverFrom(RuntimeException failure) {
    boolean hasNewFile = false;
    if (failure instanceof UnreadableFileException unreadable
        && !(task.snapshot instanceof ViewSnapshot)) {
      for (ShardView view : views) {
        List<DataFile> failedFiles =
            view.listFiles(file -> file.path().equals(unreadable.getPath()));
        hasNewFile |= unreadableFiles.addAll(failedFiles);
        if (view.hasReplacedFiles() && !failedFiles.isEmpty()) {
          task.await(view.stopUsingReplacedFiles(task.snapshot));
        }
      }
    }
    views.clear();
    return hasNewFile;
  }

  private ShardView getView(Shard shard) {
    return unreadableFiles.isEmpty()
        ? task.table.getView(task.snapshot, shard)
        : task.table.createIsolatingView(task.snapshot, shard, unreadableFiles::contains);
  }

  private ValueSegments.Result searchFiles(
      ShardView view, Shard shard, List<Column> expectedColumns) {
    ValueSegments.Result matches =
        view.searchFiles(
            Lists.transform(
                searchableConditions,
                condition -> FileSearches.createRequest(task.schema, condition, expectedColumns)),
            task.getTimes(),
            new ValueSegments.Scan(shard, this::listReadColumns, task));
    if (matches.isEmpty() && !unrecordedColumns.isEmpty()) {
      task.table.recordUse(unrecordedColumns, task.context.getTaskIdentity(), task.isCostly());
      unrecordedColumns = List.of();
    }
    return matches;
  }

  /** Returns the stored columns that the result depends on. */
  private List<Column> listReadColumns() {
    if (readColumns == null) {
      List<Column> columns = new ArrayList<>(FileSearches.listReferencedColumns(task.pipeline));
      if (task.restrictsKeys()) {
        columns.add(task.schema.getColumn(task.schema.bucketFieldId()));
      }
      readColumns = task.table.getDerivedColumns().listStoredColumns(columns);
    }
    return readColumns;
  }

  private List<SegmentReader> openReaders(
      ShardView view,
      @Nullable ColumnVector keys,
      ValueSegments.Result matches,
      List<Column> expectedColumns) {

    if (keys == null) {
      return view.openMatchReaders(matches, expectedColumns, task.getTimes(), task);
    }
    Stream<Column> filterColumns =
        task.getConditions().stream()
            .filter(Condition::isOnCodes)
            .flatMap(condition -> condition.getColumns().stream());
    return view.openKeyReaders(
        keys,
        Stream.concat(expectedColumns.stream(), filterColumns).distinct().toList(),
        task.getTimes(),
        task);
  }
}
