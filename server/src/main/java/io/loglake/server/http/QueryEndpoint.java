package io.loglake.server.http;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.HttpExchange;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.ValueText;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.server.auth.SessionFactory;
import io.loglake.server.config.ServerSettings;
import io.loglake.sql.RequestMemory;
import io.loglake.sql.SqlSession;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/query} and {@code POST /v1/cancel}. A response is buffered, so it is complete or
 * an error.
 */
public final class QueryEndpoint {
  private static final ObjectReader REQUEST_READER =
      Json.MAPPER
          .readerFor(Request.class)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .with(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private static final int UNRESERVED_BODY_BYTES = 16 << 10;

  private final HttpAuthenticator authenticator;
  private final SessionFactory sessionFactory;
  private final MemoryPool memory;
  private final int maxRequestBytes;
  private final long maxResultBytes;
  private final long maxBufferedBytes;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final Map<List<String>, SqlSession> sessionsByUserAndRequestId =
      new ConcurrentHashMap<>();

  /** Platform threads, as for the wire protocol. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("http-session-", 0).daemon().factory());

  /** The body of a request; docs/clients.md describes the fields. */
  record Request(
      @JsonAlias("query") @Nullable String sql,
      @JsonAlias("params") @Nullable List<JsonNode> parameters,
      @JsonProperty("snapshot_id") @Nullable Long snapshotId,
      @JsonProperty("max_rows") @Nullable Long maxRows,
      @JsonProperty("text_values") boolean textValues,
      @JsonProperty("request_id") @Nullable String requestId) {}

  public QueryEndpoint(
      NodeContext context,
      HttpAuthenticator authenticator,
      SessionFactory sessionFactory,
      MemoryPool memory) {
    this.memory = memory;
    this.authenticator = authenticator;
    this.sessionFactory = sessionFactory;
    this.maxRequestBytes = Math.toIntExact(context.settings().get(ServerSettings.MAX_REQUEST_SIZE));
    this.maxResultBytes = context.settings().get(ServerSettings.MAX_HTTP_RESULT_SIZE);
    this.maxBufferedBytes = Math.max(2 * maxResultBytes, context.heapBytes() / 16);
  }

  public void register(HttpListener listener) {
    listener.addHandler("/v1/query", this::handleQuery);
    listener.addHandler("/v1/cancel", this::handleCancel);
  }

  private void handleCancel(HttpExchange exchange) throws IOException {
    String userName = authenticator.authenticateUser(exchange);
    SqlSession session;
    try (RequestMemory requestMemory = new RequestMemory(memory.createRequestOwner())) {
      session =
          sessionsByUserAndRequestId.get(
              List.of(userName, String.valueOf(readRequest(exchange, requestMemory).requestId())));
    }
    if (session != null) {
      session.cancelStatement();
    }
    HttpResponses.sendBytes(
        exchange, 200, HttpResponses.JSON_TYPE, Json.encode(Map.of("canceled", session != null)));
  }

  private void handleQuery(HttpExchange exchange) throws IOException {
    String userName = authenticator.authenticateUser(exchange);
    try (RequestMemory requestMemory = new RequestMemory(memory.createRequestOwner());
        ResponseBuffer response = new ResponseBuffer()) {
      Request request = readRequest(exchange, requestMemory);
      HttpResponses.sendBytes(
          exchange,
          200,
          HttpResponses.JSON_TYPE,
          Futures.await(executor.submit(() -> runQuery(userName, request, response))));
    }
  }

  private Request readRequest(HttpExchange exchange, RequestMemory requestMemory)
      throws IOException {
    if (!exchange.getRequestMethod().equals("POST")) {
      throw new LogLakeException(ErrorCode.PROTOCOL_VIOLATION, "Expected the method POST");
    }
    byte[] body = readBody(exchange.getRequestBody(), requestMemory);
    if (body.length > maxRequestBytes) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "The request body exceeds server.max_request_size=" + maxRequestBytes);
    }
    requestMemory.resizeReservation(RequestMemory.estimatePlanningBytes(body));
    String problem = "the body is null";
    try {
      Request request = REQUEST_READER.readValue(body);
      if (request != null) {
        return request;
      }
    } catch (JsonProcessingException exception) {
      problem = exception.getOriginalMessage();
    }
    throw new LogLakeException(
        ErrorCode.PROTOCOL_VIOLATION,
        "Expected a JSON object such as {\"sql\": \"SELECT 1\"}: " + problem);
  }

  /** Reads up to one byte more than the limit. */
  private byte[] readBody(InputStream stream, RequestMemory requestMemory) throws IOException {
    InputStream input = ByteStreams.limit(stream, maxRequestBytes + 1L);
    byte[] prefix = input.readNBytes(UNRESERVED_BODY_BYTES);
    if (prefix.length < UNRESERVED_BODY_BYTES) {
      return prefix;
    }
    try {
      requestMemory.resizeReservation(2L * maxRequestBytes);
    } catch (LogLakeException refusal) {
      // A client reads the error only after it has sent its request.
      ByteStreams.exhaust(input);
      throw refusal;
    }
    return Bytes.concat(prefix, input.readAllBytes());
  }

  private byte[] runQuery(String userName, Request request, ResponseBuffer response)
      throws IOException {
    long startNanos = System.nanoTime();
    List<String> key =
        List.of(
            userName,
            Objects.requireNonNullElseGet(request.requestId(), () -> UUID.randomUUID().toString()));
    try (SqlSession session =
            sessionFactory.openSession(userName, Map.of("application_name", "http"));
        JsonGenerator json =
            Json.MAPPER
                .createGenerator(response)
                .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)) {
      sessionsByUserAndRequestId.put(key, session);
      if (request.snapshotId() != null) {
        session
            .prepareStatement("SET snapshot_id = " + request.snapshotId(), List.of())
            .execute(List.of())
            .rows()
            .close();
      }
      String sql = Objects.requireNonNullElse(request.sql(), "");
      List<String> statements = session.splitStatements(sql);
      if (statements.size() != 1) {
        throw new LogLakeException(
            ErrorCode.SYNTAX_ERROR,
            "The field \"sql\" must hold one statement: statementCount=" + statements.size());
      }
      // The leading text stays, so that error positions refer to the client's text.
      String text = statements.getFirst();
      SqlSession.Statement statement =
          session.prepareStatement(
              " ".repeat(sql.codePointCount(0, Math.max(0, sql.indexOf(text)))) + text, List.of());
      SqlSession.Result result =
          statement.execute(
              parseParameters(
                  Objects.requireNonNullElse(request.parameters(), List.of()),
                  statement.getParameterTypes()));
      try (BatchStream rows = result.rows()) {
        json.writeStartObject();
        json.writeStringField("command", result.command());
        new JsonResultWriter(json, statement.getColumns(), request.textValues())
            .writeFields(
                rows,
                Objects.requireNonNullElse(request.maxRows(), Long.MAX_VALUE),
                response::checkSize);
      }
      List<String> notices = session.takeNotices();
      if (!notices.isEmpty()) {
        json.writeObjectField("notices", notices);
      }
      json.writeNumberField("elapsed_ms", (System.nanoTime() - startNanos) / 1_000_000);
      json.writeEndObject();
    } finally {
      sessionsByUserAndRequestId.remove(key);
    }
    return response.toByteArray();
  }

  private static List<@Nullable Object> parseParameters(
      List<JsonNode> values, List<DataType> types) {
    if (values.size() != types.size()) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "The request supplies %d parameters, but the statement has %d"
              .formatted(values.size(), types.size()));
    }
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      parameters.add(parseParameter(values.get(index), types.get(index)));
    }
    return parameters;
  }

  private static @Nullable Object parseParameter(JsonNode value, DataType type) {
    if (value.isArray() && type.elementType() != null) {
      return parseParameters(
          value.valueStream().toList(), Collections.nCopies(value.size(), type.elementType()));
    }
    return value.isNull()
        ? null
        : ValueText.parse(value.isContainerNode() ? value.toString() : value.asText(), type);
  }

  /** A response body that counts against the limits of one response and of all responses. */
  private final class ResponseBuffer extends ByteArrayOutputStream {
    private long reservedBytes;

    void checkSize() {
      if (count == reservedBytes) {
        return;
      }
      long totalBytes = bufferedBytes.addAndGet(count - reservedBytes);
      reservedBytes = count;
      if (count > maxResultBytes) {
        throw new LogLakeException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            "The result exceeds http.max_result_size=%d: add a LIMIT or use the PostgreSQL protocol"
                .formatted(maxResultBytes));
      }
      if (totalBytes > maxBufferedBytes) {
        throw new LogLakeException(
            ErrorCode.OVERLOADED,
            "Too many large HTTP results are in progress: bufferedBytes=" + totalBytes);
      }
    }

    @Override
    public void close() {
      bufferedBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
