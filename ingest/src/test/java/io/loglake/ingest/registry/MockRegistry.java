package io.loglake.ingest.registry;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.loglake.core.Json;
import io.loglake.core.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** The two read endpoints of a schema registry, on loopback. */
public final class MockRegistry implements AutoCloseable {
  private static final Response NOT_FOUND =
      new Response(404, "{\"error_code\":40403,\"message\":\"Schema not found\"}");

  /** The Authorization header of each request. */
  public final List<String> authorizations = new CopyOnWriteArrayList<>();

  /** Replaces every response, unless null. */
  public volatile Response forcedResponse;

  /** Responses wait for this latch. */
  public volatile CountDownLatch responseLatch = new CountDownLatch(0);

  private final Map<String, Response> responsesByPath = new ConcurrentHashMap<>();
  private final HttpServer server;
  private int lastSchemaId;

  public record Response(int status, String body) {}

  public MockRegistry() {
    try {
      server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    server.createContext("/", this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  public static byte[] addHeader(int schemaId, byte[] value) {
    return ByteBuffer.allocate(5 + value.length).put((byte) 0).putInt(schemaId).put(value).array();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  public SchemaRegistry createClient() {
    return new SchemaRegistry(new Settings(Map.of("schema_registry.url", getUrl())));
  }

  /** Returns the schema's id. The first is 1. */
  public int registerSchema(String schemaType, String text, String... referenceNames) {
    responsesByPath.put(
        "/schemas/ids/" + ++lastSchemaId, createResponse(schemaType, text, referenceNames));
    return lastSchemaId;
  }

  /** Registers version 1 of the subject {@code name}. */
  public void registerReference(String name, String text, String... referenceNames) {
    responsesByPath.put(
        "/subjects/" + name + "/versions/1", createResponse("AVRO", text, referenceNames));
  }

  @Override
  public void close() {
    responseLatch.countDown();
    server.stop(0);
  }

  private static Response createResponse(String schemaType, String text, String... referenceNames) {
    var body = Json.MAPPER.createObjectNode().put("schema", text);
    if (!schemaType.equals("AVRO")) {
      body.put("schemaType", schemaType);
    }
    Stream.of(referenceNames)
        .forEach(
            name ->
                body.withArrayProperty("references")
                    .addObject()
                    .put("name", name)
                    .put("subject", name)
                    .put("version", 1));
    return new Response(200, body.toString());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
      Uninterruptibles.awaitUninterruptibly(responseLatch);
      Response response =
          forcedResponse instanceof Response forced
              ? forced
              : responsesByPath.getOrDefault(exchange.getRequestURI().getPath(), NOT_FOUND);
      byte[] body = response.body.getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(response.status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
