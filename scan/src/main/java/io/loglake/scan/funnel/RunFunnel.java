package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.mapList;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.task.ScanTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The run path, which decides most units from whole runs. */
final class RunFunnel implements ShardFunnel {
  private final ScanTask task;
  private final KeyOrdinals ordinals;
  private final FunnelScan scan;
  private final List<FunnelSegment> segments = new ArrayList<>();
  private final List<RunBounds> bounds;
  private final Map<SideAggregate, RunSideRows> sideRows = new HashMap<>();

  RunFunnel(
      ScanTask task,
      FunnelQuery query,
      ScanFilter filter,
      KeyOrdinals ordinals,
      List<SegmentReader> readers,
      FunnelScan scan,
      SpanIndexes indexes) {
    this.task = task;
    this.ordinals = ordinals;
    this.scan = scan;
    for (SegmentReader reader : readers) {
      task.context.checkCanceled();
      FunnelSegment segment = FunnelSegment.tryBind(task, query, filter, ordinals, reader);
      if (segment != null) {
        // With the oldest segment first, the events of a unit are nearly sorted.
        segments.addFirst(segment);
      }
    }
    bounds =
        mapList(
            segments,
            segment ->
                new RunBounds(segment, indexes.findIndex(segment), indexes.findStepRanks(segment)));
  }

  @Override
  public long getSelectedCount() {
    return sumLongs(segments, segment -> Bitmaps.countBits(segment.selectedRuns));
  }

  @Override
  public UnitResults computePart(int endPart) {
    for (FunnelSegment segment : segments) {
      segment.advancePart(endPart);
    }
    scan.computeLevels(segments, bounds, ordinals.getLimit());
    return scan.units.getResults();
  }

  @Override
  public int getPartSize() {
    return scan.getPartSize();
  }

  @Override
  public void addSideRows(SideAggregate aggregate) {
    sideRows
        .computeIfAbsent(aggregate, _ -> new RunSideRows(task, scan, segments, aggregate))
        .addPartRows();
  }
}
