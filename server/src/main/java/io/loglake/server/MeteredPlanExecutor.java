package io.loglake.server;

import io.loglake.core.LogLakeException;
import io.loglake.core.config.Units;
import io.loglake.core.vector.Batch;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.QueryContext;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the duration, outcome and counters of every query that this node coordinates. */
final class MeteredPlanExecutor implements PlanExecutor {
  private static final String SUCCESS_STATE = "00000";
  private static final Duration[] HISTOGRAM_BOUNDS =
      Stream.of("10ms", "50ms", "200ms", "500ms", "1s", "2s", "4s", "8s", "30s", "2m")
          .map(Units::parseDuration)
          .toArray(Duration[]::new);

  private final PlanExecutor executor;
  private final MeterRegistry registry;

  MeteredPlanExecutor(PlanExecutor executor, MeterRegistry registry) {
    this.executor = executor;
    this.registry = registry;
  }

  @Override
  public Execution startQuery(Request request) {
    Timer.Sample sample = Timer.start(registry);
    try {
      return new MeteredExecution(executor.startQuery(request), sample);
    } catch (RuntimeException failure) {
      recordDuration(sample, getSqlState(failure));
      throw failure;
    }
  }

  @Override
  public List<String> explainQuery(Request request) {
    return executor.explainQuery(request);
  }

  private void recordDuration(Timer.Sample sample, String sqlState) {
    sample.stop(
        Timer.builder("loglake.query.duration")
            .tag("sqlstate", sqlState)
            .serviceLevelObjectives(HISTOGRAM_BOUNDS)
            .register(registry));
  }

  private static String getSqlState(RuntimeException failure) {
    return LogLakeException.from(failure).getErrorCode().getSqlState();
  }

  private final class MeteredExecution implements Execution {
    private final Execution execution;
    private final Timer.Sample sample;
    private final AtomicBoolean isRecorded = new AtomicBoolean();
    private volatile String sqlState = SUCCESS_STATE;

    MeteredExecution(Execution execution, Timer.Sample sample) {
      this.execution = execution;
      this.sample = sample;
    }

    @Override
    public @Nullable Batch readBatch() {
      try {
        return execution.readBatch();
      } catch (RuntimeException failure) {
        sqlState = getSqlState(failure);
        throw failure;
      }
    }

    @Override
    public void cancel(LogLakeException cause) {
      execution.cancel(cause);
    }

    @Override
    public long getCount(QueryContext.Counter counter) {
      return execution.getCount(counter);
    }

    @Override
    public String describeSlowestTask() {
      return execution.describeSlowestTask();
    }

    @Override
    public void close() {
      execution.close();
      if (isRecorded.compareAndSet(false, true)) {
        recordDuration(sample, sqlState);
        for (QueryContext.Counter counter : QueryContext.Counter.values()) {
          registry
              .counter("loglake.query." + counter.name().toLowerCase(Locale.ROOT))
              .increment((double) getCount(counter));
        }
      }
    }
  }
}
