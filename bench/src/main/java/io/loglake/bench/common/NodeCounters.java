package io.loglake.bench.common;

import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.rpc.Tls;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.config.ServerSettings;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the counters of nodes from their metrics endpoints. */
public final class NodeCounters implements AutoCloseable {
  private static final Pattern COUNTER =
      Pattern.compile("(loglake|process_cpu|jvm_gc_pause)\\w*_(total|sum|count)(\\{.*)?");

  private static final Pattern CACHE_GAUGE = Pattern.compile("loglake_cache_(\\w+)_bytes(\\{.*)?");
  private final Settings settings;
  private final HttpClient client;

  public NodeCounters(Settings settings) {
    this.settings = settings;
    client = Tls.create(settings).createHttpClient();
  }

  public CompletableFuture<Map<String, Double>> fetchCounters(NodeInfo node) {
    return fetchSeries(node, COUNTER);
  }

  /**
   * Returns the sum over the query nodes of each gauge {@code loglake_cache_NAME_bytes}, by name.
   */
  public Map<String, Double> fetchCacheBytes(Collection<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.QUERY))
        .map(node -> fetchSeries(node, CACHE_GAUGE))
        .toList()
        .stream()
        .flatMap(values -> Futures.await(values).entrySet().stream())
        .collect(
            Collectors.toMap(
                series -> CACHE_GAUGE.matcher(series.getKey()).replaceAll("$1"),
                Map.Entry::getValue,
                Double::sum));
  }

  /** Returns the matching values by Prometheus series name, or none if the node does not answer. */
  private CompletableFuture<Map<String, Double>> fetchSeries(NodeInfo node, Pattern seriesName) {
    String credentials =
        Base64.getEncoder()
            .encodeToString(
                (Authenticator.ADMIN_USER + ":" + settings.get(ServerSettings.ADMIN_PASSWORD))
                    .getBytes(StandardCharsets.UTF_8));
    URI uri =
        URI.create(
            (NodeSettings.isTlsEnabled(settings) ? "https://" : "http://")
                + NodeAddresses.getListenerAddress(node, settings, ServerSettings.HTTP_PORT)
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
                            !line.startsWith("#")
                                && seriesName
                                    .matcher(line.substring(0, Math.max(0, line.lastIndexOf(' '))))
                                    .matches())
                    .collect(
                        Collectors.toMap(
                            line -> line.substring(0, line.lastIndexOf(' ')),
                            line -> Double.valueOf(line.substring(line.lastIndexOf(' '))),
                            Double::sum)))
        .exceptionally(_ -> Map.of());
  }

  @Override
  public void close() {
    client.close();
  }
}
