package io.loglake.bench.load;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.loglake.bench.common.Latencies;
import io.loglake.bench.oracle.Sample;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.query.trace.QueryTrace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What one part of a run observed. Only part 0 observes the table and the nodes.
 *
 * @param lastArrivalMillis no produced record has a later arrival time
 * @param counterDeltas by role, the increase of each counter of {@code /metrics} during the
 *     measured time
 * @param maxCacheBytes by cache gauge, the largest sum over all nodes
 * @param finalMergeMillis the commit times of merges above level 1
 * @param traces those of all coordinators: of each scan, and of a sample of the lookups
 * @param errors by SQLSTATE or source, a count and the first message
 */
public record LoadResult(
    int part,
    int partCount,
    Dataset dataset,
    Schedule schedule,
    long lastArrivalMillis,
    int scanClientCount,
    int connectionCount,
    QuietTables quietTables,
    List<QueryTiming> queries,
    List<FreshnessProbe> probes,
    List<IngestState> ingestStates,
    List<TableState> tableStates,
    Map<String, Map<String, Double>> counterDeltas,
    Map<String, Double> maxCacheBytes,
    List<Long> finalMergeMillis,
    List<TimedTrace> traces,
    List<Sample> samples,
    Map<String, ErrorCount> errors) {
  /** {@code freshness} is the time from a record's acknowledgement to its commit. */
  public record QuietTables(int tableCount, Latencies freshness, double filesPerDay) {}

  public static List<Sample> listSamples(List<LoadResult> parts) {
    return parts.stream().flatMap(part -> part.samples().stream()).toList();
  }

  LoadResult keepSamplesOnly() {
    return new LoadResult(
        part,
        partCount,
        dataset,
        schedule,
        lastArrivalMillis,
        scanClientCount,
        connectionCount,
        quietTables,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        samples,
        Map.of());
  }

  /**
   * {@code failure} is empty, or the SQLSTATE, or {@code unfinished}. {@code coordinator} is the
   * address of the last attempt's query node. {@code shape} is that of the {@link QueryRequest}.
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record QueryTiming(
      QueryClass queryClass,
      long startMillis,
      long latencyMicros,
      long rangeRowCount,
      String coordinator,
      String failure,
      int retryCount,
      String shape) {
    public static Latencies summarizeLatencies(List<QueryTiming> timings) {
      return Latencies.summarize(timings.stream().mapToDouble(QueryTiming::getSeconds));
    }

    public static Latencies summarizeClass(List<QueryTiming> timings, QueryClass queryClass) {
      return summarizeLatencies(
          timings.stream().filter(timing -> timing.queryClass == queryClass).toList());
    }

    public static Map<String, Latencies> summarizeShapes(List<QueryTiming> timings) {
      return timings.stream()
          .filter(timing -> !timing.shape.isEmpty())
          .collect(
              Collectors.groupingBy(
                  QueryTiming::shape,
                  TreeMap::new,
                  Collectors.collectingAndThen(
                      Collectors.toList(), QueryTiming::summarizeLatencies)));
    }

    public double getSeconds() {
      return failure.isEmpty() ? latencyMicros / 1e6 : Double.POSITIVE_INFINITY;
    }

    public long getEndMillis() {
      return startMillis + latencyMicros / 1000;
    }
  }

  /** The time from one record's acknowledgement until a query saw its offset; -1 if none did. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record FreshnessProbe(int partition, long acknowledgedMillis, long delayMillis) {
    public double getSeconds() {
      return delayMillis < 0 ? Double.POSITIVE_INFINITY : delayMillis / 1e3;
    }
  }

  /** The sums of the acknowledged and the committed offsets of a part's partitions. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record IngestState(long timeMillis, long acknowledgedCount, long committedCount) {}

  /** The table at one time; {@code createdFileCount} counts from the start of the run. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record TableState(
      long timeMillis,
      long rowCount,
      long sizeBytes,
      long liveFileCount,
      long createdFileCount,
      int liveNodeCount) {}

  /** {@code endMillis} is on the clock of part 0. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record TimedTrace(long endMillis, QueryTrace trace) {}

  public record ErrorCount(long count, String firstMessage) {
    public ErrorCount addCount(ErrorCount other) {
      return new ErrorCount(count + other.count, firstMessage);
    }
  }
}
