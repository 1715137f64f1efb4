package io.loglake.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold exactly the records of the given source ranges.
 *
 * @param parsingFingerprint {@link #computeParsingFingerprint} of the definition that the records
 *     were parsed with, or 0 for rows that were not parsed. The commit conflicts if it is out of
 *     date, so a record produced after ADD COLUMN cannot lose the new field.
 * @param tombstoneFiles the records that delete a key; see {@link StagedBatch}
 */
public record Checkpoint(
    long tableId,
    List<SourceRange> ranges,
    List<DataFile> dataFiles,
    List<DataFile> rejectedFiles,
    long parsingFingerprint,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DataFile> tombstoneFiles) {
  public Checkpoint {
    tombstoneFiles = Objects.requireNonNullElse(tombstoneFiles, List.of());
  }

  public Checkpoint(
      long tableId,
      List<SourceRange> ranges,
      List<DataFile> dataFiles,
      List<DataFile> rejectedFiles,
      long parsingFingerprint) {
    this(tableId, ranges, dataFiles, rejectedFiles, parsingFingerprint, List.of());
  }

  public Checkpoint(
      long tableId,
      List<SourceRange> ranges,
      List<DataFile> dataFiles,
      List<DataFile> rejectedFiles) {
    this(tableId, ranges, dataFiles, rejectedFiles, 0);
  }

  public Checkpoint withRanges(List<SourceRange> newRanges) {
    return new Checkpoint(
        tableId, newRanges, dataFiles, rejectedFiles, parsingFingerprint, tombstoneFiles);
  }

  /** Returns a positive value that changes when DDL changes how a record becomes a row. */
  public static long computeParsingFingerprint(TableDefinition definition) {
    // This is the column count, plus the field ids that restores have skipped.
    int fieldCount =
        Column.HIDDEN_COLUMNS.size()
            + (TableDefinitions.computeNextFieldId(definition.schema().columns())
                    - Column.FIRST_USER_FIELD_ID)
                / Column.FIELD_ID_STEP;
    TableOptions options = TableOptions.parse(definition);
    List<Column> columns = definition.schema().columns();
    // Stored log entries hold fingerprints, so a table that has no such column must add 0.
    long changeHash =
        columns.stream()
            .filter(
                column ->
                    column.isDropped() || column.isWidened() || !column.formerNames().isEmpty())
            .mapToLong(
                column ->
                    Hashing.murmur3_128()
                        .hashUnencodedChars(
                            column.fieldId()
                                + ":"
                                + column.name()
                                + column.formerNames()
                                + Objects.toString(column.aliases(), "")
                                + describeWidening(column))
                        .asLong())
            .sum();
    return (changeHash >>> 2)
        + fieldCount * 16L
        + (options.roundsDecimals() ? 8 : 0)
        + options.epochUnit().ordinal();
  }

  private static String describeWidening(Column column) {
    return column.isWidened()
        ? ":" + column.type().kind().name() + column.type().precision() + column.nullable()
        : "";
  }

  /**
   * Offsets from {@code startOffset} up to {@code end}.
   *
   * @param requiresPosition whether the range conflicts if its partition has no position. A range
   *     that was read from a topic needs one, or records below it could be skipped. Without it, as
   *     for generated rows, a partition's first range may start anywhere.
   * @param startFingerprint what the reader saw before {@code startOffset}, or null. The range
   *     conflicts if the committed position has another fingerprint.
   */
  public record SourceRange(
      int partition,
      long startOffset,
      SourcePosition end,
      boolean requiresPosition,
      SourcePosition.@Nullable Fingerprint startFingerprint) {
    public SourceRange(int partition, long startOffset, SourcePosition end) {
      this(partition, startOffset, end, false, null);
    }
  }
}
