package io.loglake.iceberg;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.ReplayProgress;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableSnapshot;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ErrorResponseParser;

/** The read operations of the Iceberg REST catalog protocol. Each schema is a namespace. */
public final class RestCatalogHandler implements HttpHandler {
  public static final String PATH_PREFIX = "/iceberg/";
  private static final String NAMESPACE_ENDPOINT = "/v1/{prefix}/namespaces/{namespace}";
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET " + NAMESPACE_ENDPOINT,
          "HEAD " + NAMESPACE_ENDPOINT,
          "GET " + NAMESPACE_ENDPOINT + "/tables",
          "GET " + NAMESPACE_ENDPOINT + "/tables/{table}",
          "HEAD " + NAMESPACE_ENDPOINT + "/tables/{table}");
  private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration ERASURE_POLL_INTERVAL = Duration.ofMillis(250);

  private final Catalog catalog;
  private final S3Credentials credentials;
  private final Function<HttpExchange, S3Credentials.KeyOwner> authenticator;
  private final Clock clock;

  /** {@code authenticator} returns a request's user, or throws. */
  public RestCatalogHandler(
      Catalog catalog,
      S3Credentials credentials,
      Function<HttpExchange, S3Credentials.KeyOwner> authenticator,
      Clock clock) {
    this.catalog = catalog;
    this.credentials = credentials;
    this.authenticator = authenticator;
    this.clock = clock;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    try {
      Map<String, Object> body = routeRequest(exchange, authenticator.apply(exchange));
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(204, -1);
      } else {
        // A table's metadata grows with the snapshot history, so the body is streamed.
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(200, 0);
        Json.MAPPER.writeValue(exchange.getResponseBody(), body);
      }
    } catch (HttpFailure failure) {
      sendError(exchange, failure.getStatus(), failure.getCode(), failure);
    } catch (LogLakeException failure) {
      switch (failure.getErrorCode()) {
        case INVALID_PASSWORD, INVALID_AUTHORIZATION ->
            sendError(exchange, 401, "NotAuthorizedException", failure);
        case INSUFFICIENT_PRIVILEGE -> sendError(exchange, 403, "ForbiddenException", failure);
        case UNAVAILABLE -> sendError(exchange, 503, "ServiceUnavailableException", failure);
        default -> throw failure;
      }
    }
  }

  private static void sendError(HttpExchange exchange, int status, String type, Exception failure)
      throws IOException {
    Responses.sendBody(
        exchange,
        status,
        "application/json",
        ErrorResponseParser.toJson(
                ErrorResponse.builder()
                    .responseCode(status)
                    .withType(type)
                    .withMessage(failure.getMessage())
                    .build())
            .getBytes(StandardCharsets.UTF_8));
  }

  private Map<String, Object> routeRequest(HttpExchange exchange, S3Credentials.KeyOwner user) {
    if (!Responses.isRead(exchange)) {
      throw new HttpFailure(403, "ForbiddenException", "The Iceberg catalog is read-only");
    }
    List<String> path =
        Arrays.stream(exchange.getRequestURI().getRawPath().split("/"))
            .skip(2)
            .map(segment -> URLDecoder.decode(segment, StandardCharsets.UTF_8))
            .toList();
    if (path.equals(List.of("v1", "config"))) {
      return Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS);
    }
    if (path.size() < 2
        || path.size() > 5
        || !path.subList(0, 2).equals(List.of("v1", "namespaces"))
        || (path.size() > 3 && !path.get(3).equals("tables"))) {
      throw new HttpFailure(
          404, "NotFoundException", "No such endpoint: " + exchange.getRequestURI().getPath());
    }
    Set<String> schemaNames = user.schemaNames().get();
    if (path.size() > 2 && !schemaNames.contains(path.get(2))) {
      throw new HttpFailure(
          404,
          // The Java client looks for a metadata table only after NoSuchTableException.
          path.size() == 5 ? "NoSuchTableException" : "NoSuchNamespaceException",
          "Namespace \"%s\" does not exist, or the user has no USAGE privilege on it"
              .formatted(path.get(2)));
    }
    return switch (path.size()) {
      case 2 ->
          Map.of(
              "namespaces",
              Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "")
                      .matches("(.*&)?parent=[^&].*")
                  ? List.of()
                  : schemaNames.stream().map(List::of).toList());
      case 3 -> Map.of("namespace", List.of(path.get(2)), "properties", Map.of());
      case 4 -> listTables(path.get(2), schemaNames, user);
      default -> loadTable(exchange, new RelationName(path.get(2), path.get(4)), schemaNames, user);
    };
  }

  private Map<String, Object> listTables(
      String namespace, Set<String> schemaNames, S3Credentials.KeyOwner user) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return Map.of(
          "identifiers",
          snapshot.getTables().stream()
              .filter(table -> user.canReadTable(table.getDefinition().tableId()))
              .map(
                  table ->
                      RelationName.parseCatalogName(
                          table.getDefinition().name(), schemaNames::contains))
              .filter(name -> name.schemaName().equals(namespace))
              .map(RelationName::name)
              .sorted()
              .map(name -> Map.of("namespace", List.of(namespace), "name", name))
              .toList());
    }
  }

  private Map<String, Object> loadTable(
      HttpExchange exchange,
      RelationName name,
      Set<String> schemaNames,
      S3Credentials.KeyOwner user) {
    String tableName = name.toCatalogName();
    waitForErasures(tableName, user);
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableSnapshot table =
          snapshot
              .findTable(tableName)
              .filter(_ -> name.isValid(schemaNames::contains))
              // A name with a dot can be that of a table in a schema that the user may not use.
              .filter(
                  found ->
                      !name.name().contains(".")
                          || user.canReadTable(found.getDefinition().tableId()))
              .orElseThrow(
                  () ->
                      new HttpFailure(
                          404,
                          "NoSuchTableException",
                          "Table \"%s\" does not exist".formatted(tableName)));
      if (!user.canReadTable(table.getDefinition().tableId())) {
        throw new HttpFailure(
            403,
            "ForbiddenException",
            "User \"%s\" has no SELECT privilege on table \"%s\""
                .formatted(user.userName(), tableName));
      }
      ReplayProgress.checkComplete(snapshot, table.getDefinition());
      S3Credentials.AccessKey key = credentials.issueKey(table.getDefinition(), user);
      String endpoint =
          (exchange instanceof HttpsExchange ? "https://" : "http://")
              + exchange.getRequestHeaders().getFirst("Host");
      long snapshotId = snapshot.getSnapshotId();
      return Map.of(
          // Iceberg's Java client ignores a refresh unless this location has changed.
          "metadata-location",
          IcebergMetadata.getSnapshotLocation(
              table.getDefinition().tableId(), snapshotId, TableMetadataJson.FILE_NAME),
          "metadata",
          TableMetadataJson.createMetadata(
              table.getDefinition(),
              SnapshotHistory.listEntries(
                  catalog, table, user.getFirstReadableSnapshotId(table), snapshotId, clock)),
          "config",
          Map.of(
              "s3.endpoint",
              endpoint,
              "s3.path-style-access",
              "true",
              "s3.region",
              "us-east-1",
              "client.region",
              "us-east-1",
              "s3.access-key-id",
              key.id(),
              "s3.secret-access-key",
              key.secret()));
    }
  }

  /**
   * A restricted user cannot read the files that still have the rows of a DELETE, which writers are
   * about to replace.
   */
  private void waitForErasures(String tableName, S3Credentials.KeyOwner user) {
    long deadlineNanos = System.nanoTime() + ERASURE_TIMEOUT.toNanos();
    while (hasPendingErasure(tableName, user) && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(ERASURE_POLL_INTERVAL);
    }
  }

  private boolean hasPendingErasure(String tableName, S3Credentials.KeyOwner user) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot
          .findTable(tableName)
          .filter(
              table ->
                  user.canReadTable(table.getDefinition().tableId())
                      && user.getFirstReadableSnapshotId(table) > 0)
          .filter(
              table ->
                  table.getKeyState().deletionVectors().values().stream()
                      .anyMatch(DeletionVector::isErasure))
          .isPresent();
    }
  }
}
