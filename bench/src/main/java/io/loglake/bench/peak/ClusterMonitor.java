package io.loglake.bench.peak;

import io.loglake.bench.peak.LoadResult.TableState;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.rpc.Tls;
import io.loglake.server.ClusterConnection;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.config.ServerSettings;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Records the table's files over time, and the nodes' counters at both ends of the measured time.
 */
final class ClusterMonitor {
  private static final long INTERVAL_MILLIS = 5000;

  private final BenchmarkTable table;
  private final ClusterConnection cluster;
  private final AtomicLong createdFileCount = new AtomicLong();
  private final List<TableState> states = new ArrayList<>();
  private final Map<String, Map<String, Double>> counterDeltas = new TreeMap<>();

  ClusterMonitor(BenchmarkTable table) {
    this.table = table;
    cluster = table.getCluster();
  }

  List<TableState> getStates() {
    return states;
  }

  Map<String, Map<String, Double>> getCounterDeltas() {
    return counterDeltas;
  }

  void recordTable(Schedule schedule) {
    long tableId = table.getDefinition().tableId();
    Schedule.sleepUntil(schedule.startMillis());
    cluster
        .getCatalog()
        .addChangeListener(
            change ->
                createdFileCount.addAndGet(
                    change.tableId() == tableId ? change.addedFiles().size() : 0));
    for (long timeMillis = schedule.startMillis();
        timeMillis < schedule.endMillis() + INTERVAL_MILLIS;
        timeMillis += INTERVAL_MILLIS) {
      Schedule.sleepUntil(Math.min(timeMillis, schedule.endMillis()));
      try (CatalogSnapshot snapshot = cluster.getCatalog().openLocalSnapshot()) {
        TableSnapshot state = snapshot.findTable(tableId).orElseThrow();
        List<DataFile> files = state.findFiles(BucketRange.ALL, TimeRange.ALL);
        states.add(
            new TableState(
                System.currentTimeMillis(),
                state.getRowCount(),
                files.stream().mapToLong(DataFile::sizeBytes).sum(),
                files.size(),
                createdFileCount.get(),
                (int)
                    cluster.getCatalog().getNodes().stream()
                        .filter(node -> node.state() == NodeInfo.State.UP)
                        .count()));
      } catch (LogLakeException exception) {
        PeakCommand.printProgress("Cannot list the table's files: " + exception.getMessage());
      }
    }
  }

  /** A node counts only if it answers both times. */
  void recordCounters(Schedule schedule) {
    List<NodeInfo> nodes =
        cluster.getCatalog().getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.UP)
            .toList();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    Tls.create(cluster.getSettings()).getJdkClientContext().ifPresent(builder::sslContext);
    try (HttpClient client = builder.build()) {
      Schedule.sleepUntil(schedule.measureStartMillis());
      var firstValues = nodes.stream().map(node -> fetchCounters(client, node)).toList();
      Schedule.sleepUntil(schedule.endMillis());
      var lastValues = nodes.stream().map(node -> fetchCounters(client, node)).toList();
      for (int index = 0; index < nodes.size(); index++) {
        Map<String, Double> first = Futures.await(firstValues.get(index));
        String roles =
            nodes.get(index).roles().stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining("+"));
        Map<String, Double> deltas = counterDeltas.computeIfAbsent(roles, _ -> new TreeMap<>());
        if (!first.isEmpty()) {
          Futures.await(lastValues.get(index))
              .forEach(
                  (name, value) ->
                      deltas.merge(
                          name, Math.max(0, value - first.getOrDefault(name, 0.0)), Double::sum));
        }
      }
    }
  }

  private CompletableFuture<Map<String, Double>> fetchCounters(HttpClient client, NodeInfo node) {
    Settings settings = cluster.getSettings();
    String credentials =
        Base64.getEncoder()
            .encodeToString(
                (Authenticator.ADMIN_USER + ":" + settings.get(ServerSettings.ADMIN_PASSWORD))
                    .getBytes(StandardCharsets.UTF_8));
    URI uri =
        URI.create(
            (NodeSettings.isTlsEnabled(settings) ? "https://" : "http://")
                + BenchmarkTable.getListenerAddress(node, settings, ServerSettings.HTTP_PORT)
                + "/metrics");
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri)
                .header("Authorization", "Basic " + credentials)
                .timeout(Duration.ofSeconds(20))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                response
                    .body()
                    .lines()
                    .filter(
                        line ->
                            line.matches(
                                "(loglake|process_cpu|jvm_gc_pause)\\w*_(total|sum|count)[ {].*"))
                    .collect(
                        Collectors.toMap(
                            line -> line.substring(0, line.lastIndexOf(' ')),
                            line -> Double.valueOf(line.substring(line.lastIndexOf(' '))),
                            Double::sum)))
        .exceptionally(_ -> Map.of());
  }
}
