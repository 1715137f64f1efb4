package io.loglake.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.oracle.Oracle;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.core.Futures;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One part's query clients. The load continues until the last measured query has finished, so that
 * it gains nothing from the end.
 */
public final class QueryLoad implements AutoCloseable {
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final int CONNECT_THREAD_COUNT = 16;

  private final Dataset dataset;
  private final double freshStepShare;
  private final List<String> urls;
  private final AnswerSampler sampler;
  private final OverloadGuard overloadGuard;
  private final ErrorLog errors;
  private final List<SqlClient> clients = new ArrayList<>();
  private final List<Consumer<Schedule>> loopStarters = new ArrayList<>();
  private final CoordinatorMonitor coordinators = new CoordinatorMonitor();
  private final Queue<QueryTiming> timings = new ConcurrentLinkedQueue<>();
  private final AtomicInteger runningCount = new AtomicInteger();
  private volatile boolean isStopped;

  /** Draws the queries of one loop. */
  public interface QuerySource {
    /** {@code nowMillis} is the arrival time of the newest records. */
    QueryRequest drawQuery(QueryGenerator generator, Schedule schedule, long nowMillis);
  }

  QueryLoad(
      Dataset dataset,
      double freshStepShare,
      List<String> urls,
      AnswerSampler sampler,
      Part part,
      ErrorLog errors) {
    overloadGuard = new OverloadGuard(part.count);
    this.dataset = dataset;
    this.freshStepShare = freshStepShare;
    this.urls = urls;
    this.sampler = sampler;
    this.errors = errors;
  }

  /**
   * Returns idle connections to consecutive query nodes.
   *
   * @param userInfo {@code user:password}, or null for the administrator
   */
  public BlockingQueue<SqlClient> createPool(
      int firstUrlIndex, int connectionCount, @Nullable String userInfo) {
    List<SqlClient> pool =
        IntStream.range(0, connectionCount)
            .mapToObj(
                index ->
                    new SqlClient(urls, firstUrlIndex + index, userInfo, coordinators::isReachable))
            .toList();
    clients.addAll(pool);
    return new LinkedBlockingQueue<>(pool);
  }

  /**
   * Adds a client that sends each query when the previous one has finished. {@code userInfo} is
   * that of {@link #createPool}.
   */
  public void addClosedLoop(
      int urlIndex,
      @Nullable String userInfo,
      ToLongFunction<Schedule> getStartMillis,
      QuerySource source) {
    BlockingQueue<SqlClient> pool = createPool(urlIndex, 1, userInfo);
    addLoop(
        Thread.ofVirtual(),
        (generator, schedule) -> {
          Benchmarks.sleepUntil(getStartMillis.applyAsLong(schedule));
          while (!isStopped) {
            if (!runQuery(
                pool, drawQuery(source, generator, schedule), System.nanoTime(), schedule)) {
              Benchmarks.sleepUntil(System.currentTimeMillis() + RETRY_DELAY_MILLIS);
            }
          }
        });
  }

  /**
   * Adds queries at Poisson arrival times, each on a random one of {@code pools}. Latency counts
   * from that time, also when no connection is free.
   *
   * @param getRate returns the positive number of queries a second, from the milliseconds since the
   *     start
   */
  public void addOpenLoop(
      List<BlockingQueue<SqlClient>> pools, LongToDoubleFunction getRate, QuerySource source) {
    addLoop(
        Thread.ofPlatform().name("query-dispatcher").daemon(),
        (generator, schedule) -> {
          RandomGenerator random = generator.getRandom();
          long dueNanos = System.nanoTime();
          while (!isStopped) {
            dueNanos +=
                (long)
                    (random.nextExponential()
                        * 1e9
                        / getRate.applyAsDouble(toWallMillis(dueNanos) - schedule.startMillis()));
            QueryRequest request = drawQuery(source, generator, schedule);
            BlockingQueue<SqlClient> pool = pools.get(random.nextInt(pools.size()));
            Uninterruptibles.sleepUninterruptibly(
                dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            long startNanos = dueNanos;
            Thread.startVirtualThread(() -> runQuery(pool, request, startNanos, schedule));
          }
        });
  }

  private void addLoop(Thread.Builder thread, BiConsumer<QueryGenerator, Schedule> loop) {
    QueryGenerator generator =
        new QueryGenerator(dataset, ThreadLocalRandom.current().nextLong(), freshStepShare);
    loopStarters.add(
        schedule ->
            thread.start(
                () -> {
                  try {
                    loop.accept(generator, schedule);
                  } catch (RuntimeException exception) {
                    errors.recordError("load generator", exception.toString());
                  }
                }));
  }

  private static QueryRequest drawQuery(
      QuerySource source, QueryGenerator generator, Schedule schedule) {
    return source.drawQuery(
        generator, schedule, schedule.getArrivalMillis(System.currentTimeMillis()));
  }

  void openConnections() {
    try (ExecutorService executor = Executors.newFixedThreadPool(CONNECT_THREAD_COUNT)) {
      clients.stream()
          .map(client -> executor.submit(client::connect))
          .toList()
          .forEach(Futures::await);
    }
  }

  int getConnectionCount() {
    return clients.size();
  }

  List<QueryTiming> getTimings() {
    return List.copyOf(timings);
  }

  void runClients(Schedule schedule) {
    coordinators.startProbes(urls, clients);
    Benchmarks.sleepUntil(schedule.startMillis());
    loopStarters.forEach(starter -> starter.accept(schedule));
    Benchmarks.sleepUntil(schedule.endMillis());
    waitForQueries(schedule.deadlineMillis());
    close();
    // Aborted and queued queries record themselves as unfinished.
    waitForQueries(Long.MAX_VALUE);
  }

  private void waitForQueries(long deadlineMillis) {
    while (runningCount.get() > 0 && System.currentTimeMillis() < deadlineMillis) {
      Benchmarks.sleepUntil(System.currentTimeMillis() + 50);
    }
  }

  private static long toWallMillis(long nanos) {
    return System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  /**
   * Runs one query on the next free connection of {@code pool}, and returns whether it succeeded.
   */
  private boolean runQuery(
      BlockingQueue<SqlClient> pool, QueryRequest request, long startNanos, Schedule schedule) {
    long startMillis = toWallMillis(startNanos);
    int recordedCount = startMillis < schedule.endMillis() ? 1 : 0;
    runningCount.addAndGet(recordedCount);
    OverloadGuard.Admission admission =
        overloadGuard.admitQuery(request.queryClass(), startMillis, schedule);
    SqlClient client = Uninterruptibles.takeUninterruptibly(pool);
    try (admission) {
      admission.setAbortAction(client::disconnect);
      return executeQuery(client, request, admission, startNanos, startMillis, schedule);
    } finally {
      pool.add(client);
      runningCount.addAndGet(-recordedCount);
    }
  }

  /** If the query's coordinator is lost, it runs again on another. */
  private boolean executeQuery(
      SqlClient client,
      QueryRequest request,
      OverloadGuard.Admission admission,
      long startNanos,
      long startMillis,
      Schedule schedule) {
    boolean isRecorded = startMillis < schedule.endMillis();
    WorkloadQuery query = request.bindTime().apply(startMillis);
    boolean isSampled =
        schedule.isMeasured(startMillis)
            && Oracle.canVerify(dataset, query)
            && sampler.claimSample(request.queryClass(), schedule);
    String sql = query.toSql(dataset.table(), isSampled ? sampler.getExtraColumns() : "");
    List<List<String>> rows = List.of();
    String failure = "";
    int retryCount = 0;
    while (failure.isEmpty()) {
      try {
        if (admission.isAborted()) {
          throw new SQLException("The scan was not sent, or was aborted");
        }
        if (isSampled) {
          rows = client.fetchRows(sql, 0);
        } else {
          client.execute(sql);
        }
        break;
      } catch (SQLException exception) {
        if (!isStopped && !admission.isAborted() && SqlClient.isConnectionFailure(exception)) {
          client.disconnect();
          Benchmarks.sleepUntil(
              System.currentTimeMillis() + (retryCount++ == 0 ? 0 : RETRY_DELAY_MILLIS));
        } else {
          failure = isStopped ? "unfinished" : String.valueOf(exception.getSQLState());
          failure = admission.isAborted() ? OverloadGuard.FAILURE : failure;
          if (isRecorded) {
            errors.recordError(failure, exception.getMessage() + " in: " + sql);
          }
        }
      }
    }
    if (isRecorded) {
      timings.add(
          new QueryTiming(
              request.queryClass(),
              startMillis,
              TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos),
              query.range().rowCount(),
              client.getCoordinator(),
              failure,
              retryCount,
              request.shape()));
    }
    if (isSampled && failure.isEmpty()) {
      sampler.keepSample(client, request, rows);
    } else if (isSampled) {
      sampler.releaseClaim(request.queryClass());
    }
    return failure.isEmpty();
  }

  @Override
  public void close() {
    isStopped = true;
    coordinators.close();
    clients.forEach(SqlClient::close);
  }
}
