package io.loglake.compaction;

import com.google.common.collect.ComparisonChain;
import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which version of each key remains. It holds the records of one pass of a {@link KeyTask},
 * and what the table has for their keys.
 */
final class KeyReplay {
  private static final int NO_ROW = -1;
  private static final int STORED_ROW = -2;

  private final KeyTask task;
  private final KeyIndex index;
  private final int[] sourceIndexes;
  private final int[] positions;
  private final @Nullable LongVector sequences;
  private final IntComparator arrivalOrder;

  // These are indexed by the first record of a key.
  private final int[] targetIndexes;
  private final int[] targetPositions;
  private final long[] targetSequences;
  private final long[] tombstoneSequences;

  /** Receives a row of a source or a target, by the index of that file in the task. */
  interface RowConsumer {
    void acceptRow(int fileIndex, int position);
  }

  /**
   * {@code records} has the columns of {@link #listRecordColumns}.
   *
   * @param sourceIndexes the index of each record's source in {@code task}
   * @param positions the row of each record in its source
   */
  KeyReplay(KeyTask task, Batch records, int[] sourceIndexes, int[] positions) {
    this.task = task;
    this.sourceIndexes = sourceIndexes;
    this.positions = positions;
    index = new KeyIndex(records, task.key().columns().size());
    sequences = findSequences(records);
    int columnCount = records.columns().size();
    long[] partitions = ((LongVector) records.getColumn(columnCount - 2)).values();
    long[] offsets = ((LongVector) records.getColumn(columnCount - 1)).values();
    long[] ranks = task.sources().stream().mapToLong(KeyTask.Source::rank).toArray();
    arrivalOrder =
        (left, right) ->
            ComparisonChain.start()
                .compare(ranks[sourceIndexes[left]], ranks[sourceIndexes[right]])
                .compare(partitions[left], partitions[right])
                .compare(offsets[left], offsets[right])
                .result();
    targetIndexes = new int[records.rowCount()];
    Arrays.fill(targetIndexes, NO_ROW);
    targetPositions = new int[records.rowCount()];
    targetSequences = new long[sequences == null ? 0 : records.rowCount()];
    tombstoneSequences = new long[targetSequences.length];
    Arrays.fill(tombstoneSequences, Long.MIN_VALUE);
  }

  /** Returns the key columns, followed by the sequence column. */
  static List<Column> listStoredColumns(PrimaryKey key) {
    return Stream.concat(key.columns().stream(), Stream.ofNullable(key.sequenceColumn())).toList();
  }

  static List<Column> listRecordColumns(PrimaryKey key) {
    return Stream.concat(
            listStoredColumns(key).stream(),
            Stream.of(Column.SOURCE_PARTITION, Column.SOURCE_OFFSET))
        .toList();
  }

  /**
   * Adds the rows of a target from {@code firstPosition} on. Threads may add different files,
   * because a key has one live row.
   */
  void addStoredRows(
      int targetIndex, int firstPosition, Batch rows, long[] hashes, BitSet deletedRows) {
    int[] records = index.findRecords(rows, hashes);
    LongVector rowSequences = findSequences(rows);
    for (int row = 0; row < records.length; row++) {
      int record = records[row];
      if (record != KeyIndex.NO_RECORD && !deletedRows.get(firstPosition + row)) {
        targetIndexes[record] = targetIndex;
        targetPositions[record] = firstPosition + row;
        if (rowSequences != null) {
          targetSequences[record] = getSequence(rowSequences, row);
        }
      }
    }
  }

  /** Adds published tombstones. */
  void addTombstones(Batch rows, long[] hashes) {
    int[] records = index.findRecords(rows, hashes);
    LongVector rowSequences = findSequences(rows);
    for (int row = 0; row < records.length; row++) {
      if (records[row] != KeyIndex.NO_RECORD) {
        tombstoneSequences[records[row]] =
            Math.max(tombstoneSequences[records[row]], getSequence(rowSequences, row));
      }
    }
  }

  /** Reports the records that need not be stored, and the stored rows that are no longer live. */
  void replayRecords(RowConsumer discardedRecords, RowConsumer deletedRows) {
    IntArrayList records = new IntArrayList();
    index
        .streamFirstRecords()
        .forEach(
            first -> {
              records.clear();
              for (int record = first;
                  record != KeyIndex.NO_RECORD;
                  record = index.getNextRecord(record)) {
                records.add(record);
              }
              if (records.size() > 1) {
                records.unstableSort(arrivalOrder);
              }
              int liveRow = findLiveRow(first, records);
              for (int position = 0; position < records.size(); position++) {
                int record = records.getInt(position);
                if (record != liveRow && !(isTombstone(record) && hasSequence(record))) {
                  discardedRecords.acceptRow(sourceIndexes[record], positions[record]);
                }
              }
              if (targetIndexes[first] != NO_ROW && liveRow != STORED_ROW) {
                deletedRows.acceptRow(targetIndexes[first], targetPositions[first]);
              }
            });
  }

  /**
   * Returns a record, {@link #STORED_ROW} or {@link #NO_ROW}. The result does not depend on how
   * publications divide the records.
   */
  private int findLiveRow(int first, IntArrayList records) {
    int liveRow = targetIndexes[first] == NO_ROW ? NO_ROW : STORED_ROW;
    long liveSequence = sequences == null ? Long.MIN_VALUE : targetSequences[first];
    long minSequence = sequences == null ? Long.MIN_VALUE : tombstoneSequences[first];
    boolean replacesRows = task.key().mergeEngine() == PrimaryKey.MergeEngine.DEDUPLICATE;
    for (int position = 0; position < records.size(); position++) {
      int record = records.getInt(position);
      long sequence = getSequence(sequences, record);
      if (isTombstone(record)) {
        minSequence = Math.max(minSequence, sequence);
        liveRow = hasSequence(record) && sequence < liveSequence ? liveRow : NO_ROW;
      } else if (sequence >= minSequence
          && (liveRow == NO_ROW || (replacesRows && sequence >= liveSequence))) {
        liveRow = record;
        liveSequence = sequence;
      }
    }
    return liveRow;
  }

  private boolean isTombstone(int record) {
    return task.sources().get(sourceIndexes[record]).hasTombstones();
  }

  private boolean hasSequence(int record) {
    return sequences != null && !sequences.isNull(record);
  }

  private @Nullable LongVector findSequences(Batch rows) {
    return task.key().sequenceColumn() == null
        ? null
        : (LongVector) rows.getColumn(task.key().columns().size());
  }

  private static long getSequence(@Nullable LongVector values, int row) {
    return values == null || values.isNull(row) ? Long.MIN_VALUE : values.values()[row];
  }
}
