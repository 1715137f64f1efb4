package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The part of a file's directory that describes how to find rows by other columns than the bucket
 * key.
 *
 * @param pageCount the number of pages of each column chunk
 * @param chunksEndOffset the end of the last column chunk
 */
public record SecondaryIndexes(
    int pageCount,
    long chunksEndOffset,
    List<PartitionIndex> partitionIndexes,
    List<IdColumn> idColumns,
    List<TextIndex> textIndexes) {
  static final SecondaryIndexes NONE = new SecondaryIndexes(0, 0, List.of(), List.of(), List.of());

  /** A smaller file has too few pages to prune. */
  public static final int MIN_FILE_ROWS = 16_384;

  /**
   * The size limit of all indexes over that of the column chunks. Level-1 files are short-lived.
   */
  private static final double LEVEL_1_BUDGET = 0.005;

  /** The same for the partition indexes of a level-2 file, and again for its id indexes. */
  private static final double LEVEL_2_BUDGET = 0.03;

  /** A text index adds a fifth to the cost of writing, so only the files of closed days get one. */
  private static final int TEXT_INDEX_LEVEL = 3;

  /** The size limit of the text indexes over that of the column chunks. */
  private static final double TEXT_BUDGET = 0.02;

  /**
   * Appends the indexes that fit the budget to {@code sink}, which starts at {@code sinkOffset}.
   */
  static SecondaryIndexes buildIndexes(
      WrittenColumns columns, int level, ByteSink sink, long sinkOffset, long chunksEndOffset) {
    if (level == 0 || columns.getRowCount() < MIN_FILE_ROWS) {
      return NONE;
    }
    TableSchema schema = columns.schema();
    Function<EncodedFile, EmbeddedFile> appender =
        file -> EmbeddedFile.appendFile(file, sink, sinkOffset);
    long budgetBytes = (long) (chunksEndOffset * (level == 1 ? LEVEL_1_BUDGET : LEVEL_2_BUDGET));
    List<Column> candidates =
        columns.listColumnsBySize().stream()
            .filter(
                column ->
                    !column.isHidden()
                        && column.fieldId() != schema.bucketFieldId()
                        && column.fieldId() != schema.timeFieldId()
                        && ValueSearch.isSearchable(column.type()))
            .toList();
    List<PartitionIndex> partitionIndexes = new ArrayList<>();
    long sinkLimit = sink.size() + budgetBytes;
    for (Column column : candidates) {
      if (schema.partitionFieldIds().contains(column.fieldId())) {
        new PartitionIndexBuilder(columns, column)
            .buildIndex(sinkLimit - sink.size(), level > 1, appender)
            .ifPresent(partitionIndexes::add);
      }
    }
    List<IdColumn> idColumns = new ArrayList<>();
    sinkLimit = level == 1 ? sinkLimit : sink.size() + budgetBytes;
    for (Column column : candidates) {
      if (IdIndexBuilder.isIdColumn(columns, column)) {
        idColumns.add(
            IdIndexBuilder.buildColumn(columns, column, sinkLimit - sink.size(), appender));
      }
    }
    List<TextIndex> textIndexes = new ArrayList<>();
    sinkLimit =
        sink.size() + (level < TEXT_INDEX_LEVEL ? 0 : (long) (chunksEndOffset * TEXT_BUDGET));
    for (Column column : candidates.reversed()) {
      TextIndexBuilder.buildIndex(columns, column, sinkLimit - sink.size(), sink, sinkOffset)
          .ifPresent(textIndexes::add);
    }
    return new SecondaryIndexes(
        columns.pages().size(), chunksEndOffset, partitionIndexes, idColumns, textIndexes);
  }

  /** The directory of an older file ends, at {@code endPosition}, before the text indexes. */
  static SecondaryIndexes read(ByteSource source, long endPosition) {
    return new SecondaryIndexes(
        source.readVarInt(),
        source.readVarLong(),
        source.readList(PartitionIndex::read),
        source.readList(IdColumn::read),
        source.getPosition() < endPosition ? source.readList(TextIndex::read) : List.of());
  }

  void write(ByteSink sink) {
    sink.writeVarLong(pageCount);
    sink.writeVarLong(chunksEndOffset);
    sink.writeList(partitionIndexes, index -> index.write(sink));
    sink.writeList(idColumns, column -> column.write(sink));
    sink.writeList(textIndexes, index -> index.write(sink));
  }
}
