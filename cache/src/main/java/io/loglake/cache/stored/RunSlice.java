package io.loglake.cache.stored;

import io.loglake.cache.column.Runs;
import io.loglake.cache.order.SortedBatches;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The runs of one slice. An instance is reused for the next slice. */
final class RunSlice {
  int runCount;

  /** The first row of each run, and then the row count. */
  int[] starts = new int[1];

  long[] firstTimes = new long[0];
  long[] spans = new long[0];

  /** 1 if two rows of the run have the same time, and otherwise 0. */
  long[] ties = new long[0];

  /** Returns the longest time between the first and the last row of a run. */
  static int write(SortedBatches batch, SliceOutput output) {
    int runCount = batch.getRunCount();
    int[] starts = batch.getRunStarts();
    long[] times = batch.getTimes();
    IntToLongFunction spans = run -> times[starts[run + 1] - 1] - times[starts[run]];
    long[] values = new long[runCount];
    for (IntToLongFunction field :
        List.<IntToLongFunction>of(
            run -> starts[run + 1] - starts[run],
            run -> times[starts[run]],
            spans,
            run -> Integer.signum(batch.countTies(run)))) {
      Arrays.setAll(values, field);
      output.writeNumbers(values, runCount);
    }
    output.finishSlice();
    return (int) IntStream.range(0, runCount).mapToLong(spans).max().orElseThrow();
  }

  RunSlice read(SliceInput input, int count) {
    reserveRuns(count);
    runCount = count;
    input.readNumbers(count, spans);
    for (int run = 0, start = 0; run < count; run++) {
      start += (int) spans[run];
      starts[run + 1] = start;
    }
    input.readNumbers(count, firstTimes);
    input.readNumbers(count, spans);
    input.readNumbers(count, ties);
    return this;
  }

  void addRun(int length, long firstTime, long span, boolean hasTies) {
    reserveRuns(runCount + 1);
    starts[runCount + 1] = starts[runCount] + length;
    firstTimes[runCount] = firstTime;
    spans[runCount] = span;
    ties[runCount++] = hasTies ? 1 : 0;
  }

  void appendTo(Runs.Builder builder) {
    for (int run = 0; run < runCount; run++) {
      builder.addRun(
          firstTimes[run],
          firstTimes[run] + spans[run],
          starts[run + 1] - starts[run],
          (int) ties[run]);
    }
  }

  private void reserveRuns(int count) {
    starts = IntArrays.grow(starts, count + 1);
    firstTimes = LongArrays.grow(firstTimes, count);
    spans = LongArrays.grow(spans, count);
    ties = LongArrays.grow(ties, count);
  }
}
