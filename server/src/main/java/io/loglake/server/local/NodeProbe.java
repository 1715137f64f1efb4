package io.loglake.server.local;

import io.loglake.blob.BlobService;
import io.loglake.core.Futures;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.rpc.Tls;
import io.loglake.server.http.MonitoringEndpoints;
import io.loglake.server.local.ClusterLayout.Listener;
import io.loglake.server.local.ClusterLayout.LocalNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Asks the monitoring endpoints of local nodes. Each check is false for a node that does not
 * answer.
 */
final class NodeProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final String urlPrefix;
  private final HttpClient client;

  NodeProbe(Settings settings) {
    urlPrefix = NodeSettings.isTlsEnabled(settings) ? "https://" : "http://";
    client = Tls.create(settings).createHttpClient();
  }

  String getHttpUrl(LocalNode node) {
    return urlPrefix + node.getAddress(Listener.HTTP);
  }

  CompletableFuture<Boolean> checkHealth(LocalNode node) {
    return matchResponse(node, "/health", response -> response.statusCode() == 200);
  }

  boolean isReady(LocalNode node, ProcessHandle process) {
    return matchReadiness(
        node,
        response ->
            response.statusCode() == 200
                && hasHeader(response, MonitoringEndpoints.PROCESS_ID_HEADER, process.pid()));
  }

  /** The cluster versions that a node can use. A release before 0.2.0 has lower ones, or 0. */
  record VersionRange(int activeVersion, int latestVersion) {}

  /** Returns nothing if the node does not answer. */
  Optional<VersionRange> findVersions(LocalNode node) {
    return Futures.await(
        sendRequest(
            node,
            "/ready",
            response ->
                new VersionRange(
                    parseVersion(response, MonitoringEndpoints.ACTIVE_VERSION_HEADER),
                    parseVersion(response, MonitoringEndpoints.LATEST_VERSION_HEADER))));
  }

  boolean needsRestore(LocalNode node) {
    return matchReadiness(
        node,
        response ->
            response.headers().firstValue(MonitoringEndpoints.NEEDS_RESTORE_HEADER).isPresent());
  }

  boolean reportsDataLoss(LocalNode node) {
    return matchReadiness(node, response -> response.body().contains(BlobService.DATA_LOSS_REASON));
  }

  @Override
  public void close() {
    client.shutdownNow();
    client.close();
  }

  private static boolean hasHeader(HttpResponse<String> response, String name, long value) {
    return response.headers().allValues(name).contains(Long.toString(value));
  }

  private boolean matchReadiness(LocalNode node, Predicate<HttpResponse<String>> isExpected) {
    return Futures.await(matchResponse(node, "/ready", isExpected));
  }

  private CompletableFuture<Boolean> matchResponse(
      LocalNode node, String path, Predicate<HttpResponse<String>> isExpected) {
    return sendRequest(node, path, isExpected::test).thenApply(result -> result.orElse(false));
  }

  private static int parseVersion(HttpResponse<String> response, String header) {
    return (int) response.headers().firstValueAsLong(header).orElse(0);
  }

  private <T> CompletableFuture<Optional<T>> sendRequest(
      LocalNode node, String path, Function<HttpResponse<String>, T> parser) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(URI.create(getHttpUrl(node) + path)).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) ->
                failure == null ? Optional.of(parser.apply(response)) : Optional.empty());
  }
}
