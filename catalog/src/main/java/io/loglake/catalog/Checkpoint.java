package io.loglake.catalog;

import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import java.util.List;

/** The files that hold exactly the records of the given source ranges. */
public record Checkpoint(
    long tableId,
    List<SourceRange> ranges,
    List<DataFile> dataFiles,
    List<DataFile> rejectedFiles) {
  /**
   * Offsets from {@code startOffset} up to {@code end}. A partition's first range may start
   * anywhere.
   */
  public record SourceRange(int partition, long startOffset, SourcePosition end) {}
}
