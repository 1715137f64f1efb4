package io.loglake.scan.task;

import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.engine.function.PlannerChecks;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.KernelDeclinedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The loop that feeds every kernel, and the rule by which the engine replaces a kernel. */
public final class KernelDriver {
  private KernelDriver() {}

  /**
   * Passes the splits of {@code task} to {@code kernel} in the order of the shards, one open at a
   * time.
   */
  public static <R> R runKernel(ScanTask task, Kernel<R> kernel) {
    SplitLoader loader = task.getSplitLoader();
    List<Column> columns = kernel.listColumns();
    loader.recordColumnUse(columns);
    List<Split> finishedSplits = new ArrayList<>(task.shards.size());
    while (finishedSplits.size() < task.shards.size() && kernel.needsSplits()) {
      try (Split split = loader.loadSplit(task.shards.get(finishedSplits.size()), columns)) {
        kernel.addSplit(split);
        finishedSplits.add(split);
      }
    }
    R result = kernel.finish();
    if (!kernel.isPreliminary()) {
      finishedSplits.forEach(Split::recordFiles);
    }
    return result;
  }

  /**
   * Runs {@code attempt}, which creates and runs a kernel, and counts {@code path}. After an
   * unreadable file it starts again if that may help. Returns null, and counts the reason, if the
   * engine must compute the splits.
   */
  public static <R> @Nullable R tryRun(ScanTask task, Counter path, Supplier<R> attempt) {
    while (true) {
      try {
        R result = attempt.get();
        task.context.addCount(path, 1);
        return result;
      } catch (RuntimeException failure) {
        if (findDeclineReason(failure) instanceof Counter reason) {
          task.context.addCount(reason, 1);
          return null;
        }
        if (!task.getSplitLoader().recoverFrom(failure)) {
          throw failure;
        }
      }
    }
  }

  /**
   * Returns why the engine may avoid a kernel's {@code failure}, or null if it cannot. The engine
   * has wider numbers, can spill, and evaluates expressions only on selected rows.
   */
  public static @Nullable Counter findDeclineReason(RuntimeException failure) {
    return switch (failure) {
      case KernelDeclinedException declined -> declined.getReason();
      case ArithmeticException _ -> Counter.DECLINED_OVERFLOW;
      case LogLakeException exception ->
          switch (exception.getErrorCode()) {
            case OUT_OF_MEMORY, PROGRAM_LIMIT_EXCEEDED -> Counter.DECLINED_MEMORY;
            default ->
                PlannerChecks.isEvaluationError(exception.getErrorCode())
                    ? Counter.DECLINED_DATA_ERROR
                    : null;
          };
      default -> null;
    };
  }
}
