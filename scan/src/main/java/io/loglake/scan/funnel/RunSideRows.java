package io.loglake.scan.funnel;

import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ScanTask;
import java.util.List;

/** Finds the rows of a {@link SideAggregate} and their units on the run path. */
final class RunSideRows {
  private final FunnelScan scan;
  private final List<FunnelSegment> segments;
  private final SideAggregate aggregate;
  private final List<Selection> selections;
  private final int[] batch = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final RangeBatch rows = new RangeBatch();

  RunSideRows(
      ScanTask task, FunnelScan scan, List<FunnelSegment> segments, SideAggregate aggregate) {
    this.scan = scan;
    this.segments = segments;
    this.aggregate = aggregate;
    selections =
        segments.stream()
            .map(
                segment ->
                    ScanFilter.restrict(
                        segment.filter.selectWholeRuns(),
                        aggregate.allConditions,
                        segment.reader,
                        task.context))
            .toList();
  }

  /** Adds the rows of the part that the scan has computed to the aggregate. */
  void addPartRows() {
    for (int index = 0; index < segments.size(); index++) {
      FunnelSegment segment = segments.get(index);
      Selection selection = selections.get(index);
      segment.bindGroupings();
      aggregate.bindArguments(segment.reader);
      int count = 0;
      for (int word = segment.firstRun >>> 6; word << 6 < segment.endRun; word++) {
        for (long bits = segment.selectPartRuns(selection.getAnyRuns(), word);
            bits != 0;
            bits &= bits - 1) {
          batch[count++] = word << 6 | Long.numberOfTrailingZeros(bits);
        }
        if (count > segment.batchRunCount - Long.SIZE || (word + 1) << 6 >= segment.endRun) {
          addRuns(segment, selection, count);
          count = 0;
        }
      }
    }
  }

  private void addRuns(FunnelSegment segment, Selection selection, int runCount) {
    Chunks chunks = scan.chunks;
    int first = chunks.addRuns(segment, batch, runCount, true);
    chunks.restrictRows(selection, first);
    for (int chunk = first; chunk < chunks.count; ) {
      chunk = scan.splitter.splitChunks(segment, chunk, null);
      listRows(scan.splitter, chunks);
      if (rows.count > 0) {
        aggregate.addRows(rows);
      }
    }
    chunks.count = first;
  }

  private void listRows(UnitSplitter splitter, Chunks chunks) {
    rows.clear(true);
    for (int piece = 0, row = 0; piece < splitter.count; piece++) {
      chunks.listRows(splitter.pieceChunks[piece], splitter.pieceRows[piece], rows);
      for (; row < rows.count; row++) {
        rows.groups[row] = splitter.pieceUnits[piece];
      }
    }
  }
}
