package io.loglake.bench.load;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.oracle.Sample;
import io.loglake.bench.oracle.VariedOracle;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.core.Futures;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One part's query clients. The load continues until the last measured query has finished, so that
 * it gains nothing from the end.
 */
final class QueryLoad implements AutoCloseable {
  private static final long RETRY_DELAY_MILLIS = 200;

  private final Dataset dataset;
  private final LoadOptions options;
  private final Part part;
  private final ErrorLog errors;
  private final List<SqlClient> clients = new ArrayList<>();
  private final List<SqlClient> lookupClients;
  private final List<SqlClient> variedClients;
  private final List<String> urls;
  private final CoordinatorMonitor coordinators = new CoordinatorMonitor();
  private final int scanClientCount;
  private final Queue<QueryTiming> timings = new ConcurrentLinkedQueue<>();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final Map<QueryClass, AtomicInteger> sampleCounts = new EnumMap<>(QueryClass.class);
  private final AtomicInteger runningCount = new AtomicInteger();
  private volatile boolean isStopped;

  /** Opens this part's connections, spread over {@code urls}. */
  QueryLoad(Dataset dataset, List<String> urls, LoadOptions options, Part part, ErrorLog errors) {
    this.dataset = dataset;
    this.urls = urls;
    this.options = options;
    this.part = part;
    this.errors = errors;
    scanClientCount = part.getShare(options.scanClientCount);
    int lookupClientCount =
        Math.max(
            part.getShare(options.connectionCount) - scanClientCount,
            (int) Math.ceil(options.lookupsPerSecond / part.count));
    for (int index = 0; index < scanClientCount + lookupClientCount; index++) {
      clients.add(
          new SqlClient(
              urls,
              part.index
                      * Math.ceilDiv(
                          index < scanClientCount
                              ? options.scanClientCount
                              : options.connectionCount,
                          part.count)
                  + index,
              coordinators::isReachable));
    }
    lookupClients = List.copyOf(clients.subList(scanClientCount, clients.size()));
    variedClients =
        IntStream.range(0, part.getShare(options.variedClientCount))
            .mapToObj(
                index ->
                    new SqlClient(
                        urls,
                        part.getShareStart(options.variedClientCount) + index,
                        coordinators::isReachable))
            .toList();
    clients.addAll(variedClients);
    Arrays.stream(QueryClass.values())
        .forEach(queryClass -> sampleCounts.put(queryClass, new AtomicInteger()));
    try (ExecutorService executor = Executors.newFixedThreadPool(16)) {
      clients.stream()
          .map(client -> executor.submit(client::connect))
          .toList()
          .forEach(Futures::await);
    }
  }

  int getScanClientCount() {
    return scanClientCount;
  }

  int getConnectionCount() {
    return clients.size();
  }

  List<QueryTiming> getTimings() {
    return List.copyOf(timings);
  }

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  void runClients(Schedule schedule) {
    coordinators.startProbes(urls, clients);
    Benchmarks.sleepUntil(schedule.startMillis());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < scanClientCount; index++) {
        SqlClient client = clients.get(index);
        int number = part.getShareStart(options.scanClientCount) + index;
        QueryClass queryClass = number % 5 % 2 == 0 ? QueryClass.CAMPAIGN : QueryClass.FUNNEL;
        QueryGenerator generator =
            new QueryGenerator(dataset, schedule.startMillis() * 31 + number);
        executor.execute(
            () ->
                runScans(
                    client, nowMillis -> generator.drawQuery(queryClass, nowMillis), schedule));
      }
      for (int index = 0; index < variedClients.size(); index++) {
        SqlClient client = variedClients.get(index);
        int number =
            options.scanClientCount + part.getShareStart(options.variedClientCount) + index;
        QueryGenerator generator =
            new QueryGenerator(dataset, schedule.startMillis() * 31 + number);
        executor.execute(
            () -> {
              Benchmarks.sleepUntil(schedule.variedStartMillis());
              runScans(
                  client,
                  nowMillis -> generator.drawVariedQuery(options.variedSets, nowMillis),
                  schedule);
            });
      }
      if (options.lookupsPerSecond > 0) {
        Thread.ofPlatform()
            .name("lookup-dispatcher")
            .daemon()
            .start(() -> dispatchLookups(schedule));
      }
      Benchmarks.sleepUntil(schedule.endMillis());
      while (runningCount.get() > 0 && System.currentTimeMillis() < schedule.deadlineMillis()) {
        Benchmarks.sleepUntil(System.currentTimeMillis() + 50);
      }
      close();
    }
    // Aborted lookups record themselves as unfinished.
    for (int attempt = 0; attempt < 200 && runningCount.get() > 0; attempt++) {
      Benchmarks.sleepUntil(System.currentTimeMillis() + 50);
    }
  }

  private void runScans(
      SqlClient client, LongFunction<WorkloadQuery> drawQuery, Schedule schedule) {
    while (!isStopped) {
      long nowMillis = System.currentTimeMillis();
      if (!runQuery(
          () -> client,
          drawQuery.apply(schedule.getArrivalMillis(nowMillis)),
          System.nanoTime(),
          schedule)) {
        Benchmarks.sleepUntil(System.currentTimeMillis() + RETRY_DELAY_MILLIS);
      }
    }
  }

  /**
   * Starts lookups at Poisson arrival times. Latency counts from that time, also when no connection
   * is free.
   */
  private void dispatchLookups(Schedule schedule) {
    BlockingQueue<SqlClient> idleClients = new LinkedBlockingQueue<>(lookupClients);
    QueryGenerator generator =
        new QueryGenerator(dataset, -schedule.startMillis() * 31 - part.index);
    for (long dueNanos = System.nanoTime();
        !isStopped;
        dueNanos +=
            (long)
                (ThreadLocalRandom.current().nextExponential()
                    * 1e9
                    * part.count
                    / options.lookupsPerSecond)) {
      WorkloadQuery query =
          generator.drawQuery(
              QueryClass.LOOKUP, schedule.getArrivalMillis(System.currentTimeMillis()));
      Uninterruptibles.sleepUninterruptibly(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      long startNanos = dueNanos;
      Thread.startVirtualThread(
          () -> {
            Supplier<SqlClient> client =
                Suppliers.memoize(() -> Uninterruptibles.takeUninterruptibly(idleClients));
            runQuery(client, query, startNanos, schedule);
            idleClients.add(client.get());
          });
    }
  }

  /**
   * Runs and records one query, and returns whether it succeeded. If its coordinator is lost, it
   * runs again on another.
   */
  private boolean runQuery(
      Supplier<SqlClient> clientSupplier, WorkloadQuery query, long startNanos, Schedule schedule) {
    long startMillis =
        System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    boolean isRecorded = startMillis < schedule.endMillis();
    runningCount.addAndGet(isRecorded ? 1 : 0);
    SqlClient client = clientSupplier.get();
    boolean isSampled =
        (!(query instanceof WorkloadQuery.Varied candidate)
                || VariedOracle.canVerify(dataset, candidate))
            && claimSample(query.getQueryClass(), startMillis, schedule);
    String sql =
        query.toSql(
            dataset.table(),
            isSampled ? ", current_snapshot_id('" + dataset.table() + "') AS snapshot_id" : "");
    List<List<String>> rows = List.of();
    String failure = "";
    int retryCount = 0;
    while (failure.isEmpty()) {
      try {
        if (isSampled) {
          rows = client.fetchRows(sql, 0);
        } else {
          client.execute(sql);
        }
        break;
      } catch (SQLException exception) {
        if (!isStopped && SqlClient.isConnectionFailure(exception)) {
          client.disconnect();
          Benchmarks.sleepUntil(
              System.currentTimeMillis() + (retryCount++ == 0 ? 0 : RETRY_DELAY_MILLIS));
        } else {
          failure = isStopped ? "unfinished" : String.valueOf(exception.getSQLState());
          if (isRecorded) {
            errors.recordError(failure, exception.getMessage() + " in: " + sql);
          }
        }
      }
    }
    if (isRecorded) {
      timings.add(
          new QueryTiming(
              query.getQueryClass(),
              startMillis,
              TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos),
              getRangeRowCount(query),
              client.getCoordinator(),
              failure,
              retryCount,
              query instanceof WorkloadQuery.Varied varied ? varied.findShape().name() : ""));
    }
    if (isSampled && (!failure.isEmpty() || !keepSample(client, query, rows))) {
      getSampleCount(query.getQueryClass()).decrementAndGet();
    }
    runningCount.addAndGet(isRecorded ? -1 : 0);
    return failure.isEmpty();
  }

  private static long getRangeRowCount(WorkloadQuery query) {
    return switch (query) {
      case WorkloadQuery.Lookup _ -> 0;
      case WorkloadQuery.Campaign campaign -> campaign.range().rowCount();
      case WorkloadQuery.Funnel funnel -> funnel.range().rowCount();
      case WorkloadQuery.Varied varied -> varied.range().rowCount();
    };
  }

  private AtomicInteger getSampleCount(QueryClass queryClass) {
    return Objects.requireNonNull(sampleCounts.get(queryClass));
  }

  /** Spreads the samples of each class evenly over the measured time. */
  private boolean claimSample(QueryClass queryClass, long startMillis, Schedule schedule) {
    int divisor =
        switch (queryClass) {
          case LOOKUP, CAMPAIGN, FUNNEL -> 3;
          case VARIED_SCAN -> 5;
          case VARIED_LOOKUP -> 20;
        };
    int classSampleCount = Math.ceilDiv(options.sampleCount, part.count * divisor);
    double dueCount =
        classSampleCount
            * (startMillis - schedule.measureStartMillis())
            / 1000.0
            / schedule.getMeasuredSeconds();
    return schedule.isMeasured(startMillis)
        && getSampleCount(queryClass).getAndUpdate(count -> count < dueCount ? count + 1 : count)
            < dueCount;
  }

  /**
   * Stores an answer with the offsets of its snapshot. An empty answer names no snapshot, so it
   * must be empty on the starting rows too.
   */
  private boolean keepSample(SqlClient client, WorkloadQuery query, List<List<String>> rows) {
    if (rows.isEmpty()) {
      return samples.add(
          new Sample(query, -1, Collections.nCopies(dataset.partitionCount(), 0L), rows));
    }
    long snapshotId = Long.parseLong(rows.getFirst().getLast());
    try {
      long[] offsets = IngestLoad.fetchNextOffsets(client, dataset, snapshotId);
      return samples.add(
          new Sample(
              query,
              snapshotId,
              Arrays.stream(offsets).boxed().toList(),
              rows.stream().map(row -> row.subList(0, row.size() - 1)).toList()));
    } catch (SQLException exception) {
      errors.recordError("sample", exception.getMessage());
      client.disconnect();
      return false;
    }
  }

  @Override
  public void close() {
    isStopped = true;
    coordinators.close();
    clients.forEach(SqlClient::close);
  }
}
