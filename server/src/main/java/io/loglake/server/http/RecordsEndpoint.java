package io.loglake.server.http;

import com.sun.net.httpserver.HttpExchange;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.table.TableDefinition;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.ingest.produce.JsonRecords;
import io.loglake.ingest.produce.RecordProducer;
import io.loglake.sql.InsertTargets;
import io.loglake.sql.UserIdentity;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * {@code POST /v1/tables/{table}/records}. The whole body is read, split and admitted before its
 * first record goes to Kafka, so a status from 400 to 499 has stored nothing.
 */
public final class RecordsEndpoint {
  private static final String PATH_PREFIX = "/v1/tables/";
  private static final Pattern PATH = Pattern.compile("(?s)" + PATH_PREFIX + "(.+)/records/?");

  /** The thread, the buffers and the decompressor of a request. */
  private static final long REQUEST_OVERHEAD_BYTES = 64 << 10;

  private final HttpAuthenticator authenticator;
  private final Catalog catalog;
  private final BiConsumer<TableDefinition, JsonRecords> sender;
  private final MemoryPool memory;
  private final Counter acceptedRecords;

  /** Below the pool's own limit, so that requests that wait for Kafka leave memory to queries. */
  private final long maxReservedBytes;

  private final AtomicLong totalReservedBytes = new AtomicLong();

  /** {@code sender} behaves as {@link RecordProducer#sendRecords}. */
  public RecordsEndpoint(
      NodeContext context,
      HttpAuthenticator authenticator,
      Catalog catalog,
      BiConsumer<TableDefinition, JsonRecords> sender,
      MemoryPool memory) {
    this.authenticator = authenticator;
    this.catalog = catalog;
    this.sender = sender;
    this.memory = memory;
    maxReservedBytes = Math.max(2L * RecordsBody.MAX_BYTES, context.heapBytes() / 8);
    acceptedRecords = context.meterRegistry().counter("loglake.http.accepted.records");
  }

  public void register(HttpListener listener) {
    listener.addCpuBoundHandler(PATH_PREFIX, this::handleRequest);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
    if (!path.matches()) {
      HttpResponses.sendNotFound(exchange);
    } else if (!exchange.getRequestMethod().equals("POST")) {
      HttpResponses.sendMethodNotAllowed(exchange, List.of("POST"));
    } else {
      UserIdentity user = authenticator.authenticateUser(exchange).user();
      try {
        int recordCount = storeRecords(exchange, resolveTable(user, path.group(1)));
        HttpResponses.sendBytes(
            exchange, 200, HttpResponses.JSON_TYPE, Json.encode(Map.of("accepted", recordCount)));
      } catch (LogLakeException error) {
        switch (error.getErrorCode()) {
          case UNDEFINED_TABLE -> HttpResponses.sendErrorBody(exchange, 404, error);
          case PROGRAM_LIMIT_EXCEEDED -> HttpResponses.sendErrorBody(exchange, 413, error);
          default -> throw error;
        }
      }
    }
  }

  private TableDefinition resolveTable(UserIdentity user, String tableName) {
    TableDefinition table;
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      table = InsertTargets.resolveTable(snapshot, user, tableName);
    }
    TableOptions options = TableOptions.parse(table);
    if (!options.hasTopic()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Table \"%s\" has no topic: add rows with INSERT or COPY, or create it WITH (format = 'json')"
              .formatted(tableName));
    }
    if (!options.format().isJson()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Table \"%s\" has format = '%s': only a table with JSON records takes them over HTTP"
              .formatted(tableName, options.format()));
    }
    return table;
  }

  private int storeRecords(HttpExchange exchange, TableDefinition table) {
    try (Reservation reservation = new Reservation()) {
      reservation.addBytes(REQUEST_OVERHEAD_BYTES);
      JsonRecords records =
          RecordsBody.readRecords(
              exchange.getRequestHeaders(), exchange.getRequestBody(), reservation::addBytes);
      reservation.addBytes(RecordProducer.estimateHeapBytes(records));
      sender.accept(table, records);
      acceptedRecords.increment(records.getRecordCount());
      return records.getRecordCount();
    }
  }

  /** The heap of one request, which counts toward the limit of all requests and the node's pool. */
  private final class Reservation implements AutoCloseable {
    private final MemoryPool.Owner owner = memory.createRequestOwner();
    private long reservedBytes;

    /** Negative {@code bytes} release. Throws {@code OVERLOADED} past either limit. */
    void addBytes(long bytes) {
      if (bytes < 0) {
        owner.release(-bytes);
        totalReservedBytes.addAndGet(bytes);
      } else if (!tryReserve(bytes)) {
        throw new LogLakeException(
            ErrorCode.OVERLOADED,
            "No record was stored, because other requests hold the node's memory; retry later: limitBytes="
                + maxReservedBytes);
      }
      reservedBytes += bytes;
    }

    private boolean tryReserve(long bytes) {
      long maxBytes = maxReservedBytes - bytes;
      if (totalReservedBytes.getAndUpdate(total -> total > maxBytes ? total : total + bytes)
          > maxBytes) {
        return false;
      }
      try {
        owner.reserve(bytes);
        return true;
      } catch (LogLakeException _) {
        totalReservedBytes.addAndGet(-bytes);
        return false;
      }
    }

    @Override
    public void close() {
      addBytes(-reservedBytes);
    }
  }
}
