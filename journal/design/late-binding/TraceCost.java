import io.loglake.engine.value.RecordCodec;
import io.loglake.query.trace.*;
import io.loglake.query.worker.Protocol;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Prints the CPU time of tracing one full-size funnel: 407 tasks of 6 steps on 216 nodes, through 7 combiners. */
public class TraceCost {
  public static void main(String[] arguments) {
    Random random = new Random(1);
    TraceLog log = new TraceLog(System::nanoTime);
    String[] nodeIds = new String[216];
    Arrays.setAll(nodeIds, index -> "query-node-" + index);
    for (int round = 0; round < 6; round++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), byteCount = 0;
      for (int query = 0; query < 2000; query++) {
        TraceRecorder coordinator = new TraceRecorder(0);
        for (int group = 0; group < 7; group++) {
          TraceRecorder combiner = new TraceRecorder(0);
          for (int task = 0; task < 58; task++) {
            TaskTimer timer = new TaskTimer(System::nanoTime);
            timer.markStarted();
            for (int step = 0; step < 7; step++) {
              timer.addDrivers(1, 0);
              timer.addDrivers(-1, 0);
            }
            TaskTimes times = RecordCodec.decode(RecordCodec.encode(timer.measureTimes(1000)), TaskTimes.class);
            long endNanos = random.nextLong(3_000_000_000L);
            combiner.recordTask(nodeIds[30 * group + task % 30], new TraceRecorder.Call(0, 0, endNanos, endNanos), times);
          }
          byte[] report = RecordCodec.encode(new Protocol.GroupReport(combiner.listTasks(), Set.of()));
          byteCount += report.length;
          coordinator.recordGroup(new TraceRecorder.Call(0, 0, 1, 1), RecordCodec.decode(report, Protocol.GroupReport.class).tasks());
        }
        log.addTrace(new QueryTrace(QueryTrace.Kind.FUNNEL, 0, 0, 0, 0, 0, NodeTimes.summarizeTasks(coordinator.takeTasks())));
      }
      System.out.printf("%.0f us and %d bytes a scan%n", (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 2e6, byteCount / 2000);
    }
  }
}
