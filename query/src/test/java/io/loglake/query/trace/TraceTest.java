package io.loglake.query.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.value.RecordCodec;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TraceTest {
  private static final long MILLI_NANOS = 1_000_000;

  private final AtomicLong clock = new AtomicLong(-5 * MILLI_NANOS);

  @Test
  void dividesElapsedTimeByDriverStates() {
    TaskTimer timer = new TaskTimer(clock::get);
    clock.addAndGet(MILLI_NANOS);
    timer.markStarted();
    clock.addAndGet(20 * MILLI_NANOS);
    timer.addDrivers(2, 0);
    clock.addAndGet(4 * MILLI_NANOS);
    timer.addDrivers(-1, 1);
    clock.addAndGet(4 * MILLI_NANOS);
    timer.addDrivers(-1, 0);
    clock.addAndGet(7 * MILLI_NANOS);

    // The drivers held cores for 12 ms.
    assertThat(timer.measureTimes(9 * MILLI_NANOS))
        .isEqualTo(new TaskTimes(1000, 20_000, 7000, 2000, 6000));
  }

  @Test
  void convertsTasksOfCombinerWithAnotherClock() {
    long combinerOrigin = 987_654_321 * MILLI_NANOS;
    TraceRecorder combiner = new TraceRecorder(combinerOrigin);
    TaskTimes times = new TaskTimes(0, 0, 0, 0, 40_000);
    combiner.recordTask(
        "worker",
        new TraceRecorder.Call(
            combinerOrigin,
            combinerOrigin + MILLI_NANOS,
            combinerOrigin + 45 * MILLI_NANOS,
            40 * MILLI_NANOS),
        times);
    TraceRecorder coordinator = new TraceRecorder(0);

    coordinator.recordGroup(
        new TraceRecorder.Call(
            9 * MILLI_NANOS, 10 * MILLI_NANOS, 66 * MILLI_NANOS, 50 * MILLI_NANOS),
        combiner.listTasks());

    assertThat(coordinator.listTasks())
        .containsExactly(new TaskTrace("worker", 9000, 16_000, 58_000, times));
  }

  @Test
  void namesLastNodeOfMainStageAndItsCause() {
    TraceRecorder recorder = new TraceRecorder(0);
    for (int index = 1; index < 20; index++) {
      recordTask(recorder, "node-" + index, 0, new TaskTimes(0, 100_000, 0, 0, 1000L * index));
    }
    // Its queue is its longest phase, but no longer than that of the others.
    recordTask(recorder, "reader", 0, new TaskTimes(0, 100_000, 80_000, 0, 1000));
    recordTask(recorder, "later-stage", 200, new TaskTimes(0, 0, 0, 0, 5000));

    NodeTimes times = NodeTimes.summarizeTasks(recorder.listTasks());

    assertThat(times.describeLastNode())
        .isEqualTo(
            "reader, 181.0 ms (waiting for a disk or another node: 80.0 ms); nodes=20 half=110.0 ms 90%=118.0 ms");
    assertThat(times.phaseMicros()).containsExactly(0L, 0L, 100_000L, 0L, 0L, 9500L, 0L);
  }

  @Test
  void returnsEachTraceOnce() {
    TraceLog log = new TraceLog(clock::incrementAndGet);
    QueryTrace first = new QueryTrace(QueryTrace.Kind.LOOKUP, 1, 0, 0, 1, 0, NodeTimes.NONE);
    QueryTrace second = new QueryTrace(QueryTrace.Kind.FUNNEL, 2, 0, 0, 1, 0, NodeTimes.NONE);
    log.addTrace(first);
    TraceLog.Page page = readPage(log, Long.MIN_VALUE);
    log.addTrace(second);

    assertThat(page.entries()).extracting(TraceLog.Entry::trace).containsExactly(first);
    assertThat(readPage(log, page.nowNanos()).entries())
        .extracting(TraceLog.Entry::trace)
        .containsExactly(second);
  }

  private static TraceLog.Page readPage(TraceLog log, long afterNanos) {
    return RecordCodec.decode(
        log.readTraces(RecordCodec.encode(new TraceLog.Request(afterNanos))).join(),
        TraceLog.Page.class);
  }

  private static void recordTask(
      TraceRecorder recorder, String nodeId, long stageMillis, TaskTimes times) {
    long startNanos = stageMillis * MILLI_NANOS;
    long durationNanos = 1000 * times.sumMicros();
    recorder.recordTask(
        nodeId,
        new TraceRecorder.Call(startNanos, startNanos, startNanos + durationNanos, durationNanos),
        times);
  }
}
