package io.loglake.ingest.registry;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.loglake.core.Json;
import io.loglake.core.config.Settings;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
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
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** The endpoints of a schema registry that LogLake and the serializers use, on loopback. */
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
    this(null);
  }

  private MockRegistry(SSLContext tlsContext) {
    var address = new InetSocketAddress("127.0.0.1", 0);
    try {
      server = tlsContext == null ? HttpServer.create(address, 0) : HttpsServer.create(address, 0);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (server instanceof HttpsServer httpsServer) {
      httpsServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
    }
    server.createContext("/", this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  public static MockRegistry startWithTls(String certificateFile, String keyFile) {
    try {
      SslContext context =
          SslContextBuilder.forServer(new File(certificateFile), new File(keyFile))
              .sslProvider(SslProvider.JDK)
              .build();
      return new MockRegistry(((JdkSslContext) context).context());
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static byte[] addHeader(int schemaId, byte[] value) {
    return ByteBuffer.allocate(5 + value.length).put((byte) 0).putInt(schemaId).put(value).array();
  }

  public String getUrl() {
    return (server instanceof HttpsServer ? "https" : "http")
        + "://127.0.0.1:"
        + server.getAddress().getPort();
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

  /** A POST registers or looks up the only version of a subject. */
  private synchronized Response createReply(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (!exchange.getRequestMethod().equals("POST")) {
      return responsesByPath.getOrDefault(path, NOT_FOUND);
    }
    String subjectPath = path.replaceFirst("/versions$", "");
    if (!subjectPath.equals(path) && !responsesByPath.containsKey(path + "/1")) {
      var body = (ObjectNode) Json.MAPPER.readTree(exchange.getRequestBody());
      body.put("id", ++lastSchemaId).put("version", 1);
      body.put("subject", subjectPath.substring("/subjects/".length()));
      responsesByPath.put(path + "/1", new Response(200, body.toString()));
      responsesByPath.put("/schemas/ids/" + lastSchemaId, new Response(200, body.toString()));
    }
    return responsesByPath.getOrDefault(subjectPath + "/versions/1", NOT_FOUND);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
      Uninterruptibles.awaitUninterruptibly(responseLatch);
      Response response =
          forcedResponse instanceof Response forced ? forced : createReply(exchange);
      byte[] body = response.body.getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(response.status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
