package io.loglake.catalog;

import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import java.util.List;

/**
 * The files that hold exactly the records of the given source ranges.
 *
 * @param parsingFingerprint {@link #computeParsingFingerprint} of the definition that the records
 *     were parsed with, or 0 for rows that were not parsed. The commit conflicts if it is out of
 *     date, so a record produced after ADD COLUMN cannot lose the new field.
 */
public record Checkpoint(
    long tableId,
    List<SourceRange> ranges,
    List<DataFile> dataFiles,
    List<DataFile> rejectedFiles,
    long parsingFingerprint) {
  public Checkpoint(
      long tableId,
      List<SourceRange> ranges,
      List<DataFile> dataFiles,
      List<DataFile> rejectedFiles) {
    this(tableId, ranges, dataFiles, rejectedFiles, 0);
  }

  /** Returns a positive value that changes when DDL changes how a record becomes a row. */
  public static long computeParsingFingerprint(TableDefinition definition) {
    return definition.schema().columns().size() * 16L
        + TableOptions.parse(definition).epochUnit().ordinal();
  }

  /**
   * Offsets from {@code startOffset} up to {@code end}. A partition's first range may start
   * anywhere.
   */
  public record SourceRange(int partition, long startOffset, SourcePosition end) {}
}
