package io.loglake.iceberg;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.SnapshotSummary;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import java.time.Clock;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots at which SQL can read a table. Other tables' commits create some of them. Entries
 * are computed during iteration, so a response that waits for its client holds no copy of them.
 */
final class SnapshotHistory extends AbstractCollection<SnapshotHistory.Entry> {
  private final List<SnapshotSummary> summaries;
  private final long tableId;
  private final long firstSnapshotId;
  private final long lastSnapshotId;
  private final long lastCommitMillis;
  private final @Nullable Long initialRowCount;

  /**
   * The clocks of catalog leaders can differ. For each commit whose time is before that of its
   * predecessor, this has the earliest time of that commit and all later ones.
   */
  private final NavigableMap<Long, Long> maxMillisById = new TreeMap<>();

  /** {@code rowCount} is null if the commit that set it has expired. */
  record Entry(
      long snapshotId,
      long committedAtMillis,
      @Nullable Long rowCount,
      boolean isLastInMillisecond) {}

  private SnapshotHistory(
      Catalog catalog, TableSnapshot table, long minSnapshotId, long lastSnapshotId, Clock clock) {
    List<SnapshotSummary> allSummaries = catalog.listSnapshots();
    int endIndex =
        Iterables.indexOf(allSummaries, summary -> summary.snapshotId() > lastSnapshotId);
    summaries = endIndex < 0 ? allSummaries : allSummaries.subList(0, endIndex);
    tableId = table.getDefinition().tableId();
    this.lastSnapshotId = lastSnapshotId;
    long firstId = Math.min(catalog.getFirstRetainedSnapshotId(), lastSnapshotId);
    boolean hasOwnCommit = false;
    long millis = summaries.isEmpty() ? clock.millis() : Long.MIN_VALUE;
    for (SnapshotSummary summary : summaries) {
      if (summary.committedAtMillis() < millis) {
        maxMillisById.put(summary.snapshotId(), summary.committedAtMillis());
      }
      millis = summary.committedAtMillis();
      if (summary.tableId() == tableId) {
        hasOwnCommit = true;
        if (summary.operation() == TableChange.Operation.CREATE) {
          firstId = summary.snapshotId();
        }
      }
    }
    firstSnapshotId =
        skipOtherTablesOfName(
            catalog, table.getDefinition().name(), Math.max(firstId, minSnapshotId));
    lastCommitMillis = millis;
    initialRowCount = hasOwnCommit ? null : table.getRowCount();
    for (Map.Entry<Long, Long> bound : maxMillisById.descendingMap().entrySet()) {
      millis = Math.min(millis, bound.getValue());
      bound.setValue(millis);
    }
  }

  /**
   * Returns the first snapshot from {@code firstId} on since which no other table has had {@code
   * name}. At an earlier one, SQL may read that other table.
   */
  private long skipOtherTablesOfName(Catalog catalog, String name, long firstId) {
    List<SnapshotSummary> commits =
        summaries.stream()
            .filter(summary -> summary.snapshotId() > firstId && summary.tableName().equals(name))
            .toList();
    // Only an ALTER renames a table.
    if (commits.stream().noneMatch(summary -> summary.operation() == TableChange.Operation.ALTER)) {
      return firstId;
    }
    long ownerId;
    try (CatalogSnapshot first = catalog.openSnapshot(firstId)) {
      ownerId = first.findTable(name).map(table -> table.getDefinition().tableId()).orElse(tableId);
    } catch (LogLakeException failure) {
      if (failure.getErrorCode() != ErrorCode.SNAPSHOT_EXPIRED) {
        throw failure;
      }
      return skipOtherTablesOfName(
          catalog,
          name,
          Math.clamp(catalog.getFirstRetainedSnapshotId(), firstId + 1, lastSnapshotId));
    }
    long sinceId = firstId;
    for (SnapshotSummary commit : commits) {
      if (commit.tableId() != ownerId) {
        ownerId = commit.tableId();
        sinceId = commit.snapshotId();
      }
    }
    return sinceId;
  }

  /**
   * Returns the unexpired snapshots from {@code minSnapshotId} to {@code lastSnapshotId}, at which
   * {@code table} was read. Their ids are consecutive and their times never decrease.
   */
  static Collection<Entry> listEntries(
      Catalog catalog, TableSnapshot table, long minSnapshotId, long lastSnapshotId, Clock clock) {
    return new SnapshotHistory(catalog, table, minSnapshotId, lastSnapshotId, clock);
  }

  @Override
  public int size() {
    return Math.toIntExact(lastSnapshotId - firstSnapshotId + 1);
  }

  @Override
  public Iterator<Entry> iterator() {
    return new EntryIterator();
  }

  private final class EntryIterator extends AbstractIterator<Entry> {
    private int summaryIndex;
    private long nextSnapshotId = firstSnapshotId;
    private @Nullable Long rowCount = initialRowCount;

    @Override
    protected @Nullable Entry computeNext() {
      if (nextSnapshotId > lastSnapshotId) {
        return endOfData();
      }
      long snapshotId = nextSnapshotId++;
      long millis = advanceToSnapshot(snapshotId);
      long nextMillis = advanceToSnapshot(nextSnapshotId);
      return new Entry(
          snapshotId, millis, rowCount, nextMillis > millis || snapshotId == lastSnapshotId);
    }

    /** Applies the commits before {@code snapshotId}, and returns the time of that snapshot. */
    private long advanceToSnapshot(long snapshotId) {
      while (summaryIndex < summaries.size()
          && summaries.get(summaryIndex).snapshotId() < snapshotId) {
        SnapshotSummary summary = summaries.get(summaryIndex++);
        if (summary.tableId() == tableId) {
          rowCount = summary.rowCount();
        }
      }
      // A DROP TABLE or a restore has no summary, and takes the time of the next commit.
      long millis =
          summaryIndex < summaries.size()
              ? summaries.get(summaryIndex).committedAtMillis()
              : lastCommitMillis;
      Map.Entry<Long, Long> bound = maxMillisById.ceilingEntry(snapshotId);
      return bound == null ? millis : Math.min(millis, bound.getValue());
    }
  }
}
