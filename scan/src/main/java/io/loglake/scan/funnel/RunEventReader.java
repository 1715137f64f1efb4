package io.loglake.scan.funnel;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.KernelDeclinedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the events of scattered runs of a shard into {@link UnitEvents}, for steps that are each
 * one code of a column. It works in batches, so that the cache misses of their runs overlap.
 */
final class RunEventReader {
  private static final int BATCH_RUNS = 128;

  private final FunnelContext context;
  private final UnitEvents events;
  private final Prefetcher prefetcher = new Prefetcher();
  private final Map<SegmentReader, CodedRows> rowsByReader = new IdentityHashMap<>();

  /** By run of the batch: its segment, the run, its unit, and the times to read. */
  private final List<CodedRows> segments = new ArrayList<>();

  private final int[] runs = new int[BATCH_RUNS];
  private final int[] units = new int[BATCH_RUNS];
  private final long[] minTimes = new long[BATCH_RUNS];
  private final long[] maxTimes = new long[BATCH_RUNS];

  /** The runs of the batch that overlap their times. */
  private final int[] overlappingIndexes = new int[BATCH_RUNS];

  private final char[] runCodes = new char[Runs.MAX_RUN_LENGTH + Long.SIZE];
  private final int[] stepOffsets = new int[Runs.MAX_RUN_LENGTH + 1];
  private final byte[] stepsByCode = new byte[1 << LaneIndex.MAX_CODE_BITS];

  private int fieldId;
  private int[] flags = new int[0];

  RunEventReader(FunnelContext context, UnitEvents events) {
    this.context = context;
    this.events = events;
  }

  /** Empties the events. {@code stepCodes} are as in {@link LaneFunnel}. */
  void startReading(int stepFieldId, int[] stepCodes, int unitCount) {
    fieldId = stepFieldId;
    flags = context.memory.grow(flags, unitCount);
    Arrays.fill(flags, 0, unitCount, 0);
    events.count = 0;
    Arrays.fill(stepsByCode, (byte) 0);
    for (int step = 0; step < stepCodes.length; step++) {
      if (stepCodes[step] > 0 && stepCodes[step] <= stepsByCode.length) {
        stepsByCode[stepCodes[step] - 1] |= (byte) (1 << step);
      }
    }
  }

  /** Adds the rows of {@code run} from {@code minMillis} to {@code maxMillis}, if it has any. */
  void addRun(CodedRows rows, int run, int unit, long minMillis, long maxMillis) {
    int index = segments.size();
    segments.add(rows);
    runs[index] = run;
    units[index] = unit;
    minTimes[index] = minMillis;
    maxTimes[index] = maxMillis;
    if (segments.size() == BATCH_RUNS) {
      readBatch();
    }
  }

  /** Returns by unit the steps of its events, and {@link LaneMatcher#HAS_ROW} if that counts. */
  int[] finishReading() {
    readBatch();
    rowsByReader.clear();
    return flags;
  }

  CodedRows openRows(SegmentReader reader) {
    return rowsByReader.computeIfAbsent(reader, this::openNewRows);
  }

  private CodedRows openNewRows(SegmentReader reader) {
    if (CodedRows.tryOpen(reader, fieldId) instanceof CodedRows rows) {
      return rows;
    }
    throw new KernelDeclinedException(
        Counter.DECLINED_DATA_ERROR, "The column of the steps was loaded again without codes");
  }

  private void readBatch() {
    context.checkCanceled();
    for (int index = 0; index < segments.size(); index++) {
      segments.get(index).runs().prefetchRun(runs[index], prefetcher);
    }
    prefetcher.loadLines();
    int count = 0;
    for (int index = 0; index < segments.size(); index++) {
      Runs segmentRuns = segments.get(index).runs();
      overlappingIndexes[count] = index;
      count +=
          segmentRuns.getMaxTime(runs[index]) >= minTimes[index]
                  && segmentRuns.getMinTime(runs[index]) <= maxTimes[index]
              ? 1
              : 0;
    }
    for (int position = 0; position < count; position++) {
      int index = overlappingIndexes[position];
      segments.get(index).prefetchRows(runs[index], prefetcher);
    }
    prefetcher.loadLines();
    for (int position = 0; position < count; position++) {
      int index = overlappingIndexes[position];
      readRun(segments.get(index), runs[index], units[index], minTimes[index], maxTimes[index]);
    }
    segments.clear();
  }

  private void readRun(CodedRows rows, int run, int unit, long minMillis, long maxMillis) {
    Runs segmentRuns = rows.runs();
    TimeColumn times = rows.times();
    long runMillis = segmentRuns.getMinTime(run);
    int start = minMillis > runMillis ? times.findOffset(run, minMillis) : 0;
    int end =
        maxMillis < segmentRuns.getMaxTime(run)
            ? times.findOffset(run, maxMillis + 1)
            : segmentRuns.getLength(run);
    rows.copyCodes(run, start, end - start, runCodes);
    int count = 0;
    for (int offset = 0; offset < end - start; offset++) {
      stepOffsets[count] = offset;
      count += -stepsByCode[runCodes[offset] & stepsByCode.length - 1] >>> 31;
    }
    events.reserveEvents(count);
    int firstRow = segmentRuns.getStart(run) + start;
    int steps =
        end > start && context.getQuery().impliedConditions.isEmpty() ? LaneMatcher.HAS_ROW : 0;
    for (int index = 0; index < count; index++) {
      int offset = stepOffsets[index];
      int eventSteps = stepsByCode[runCodes[offset]];
      steps |= eventSteps;
      events.addEventIfStep(unit, runMillis + times.getOffset(firstRow + offset), eventSteps);
    }
    flags[unit] |= steps;
  }
}
