package io.loglake.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.loglake.core.config.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class S3ObjectStoreTest {
  /** A server without support for aws-chunked encoding stores the request body as it arrives. */
  @Test
  void uploadsUnframedContentWithChecksumHeader() throws IOException {
    byte[] content = "abc".getBytes(StandardCharsets.UTF_8);
    var body = new CompletableFuture<byte[]>();
    var headers = new CompletableFuture<Headers>();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            headers.complete(exchange.getRequestHeaders());
            body.complete(exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    var settings =
        new Settings(
            Map.of(
                "s3.bucket",
                "logs",
                "s3.endpoint",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "s3.access_key_id",
                "test-user",
                "s3.secret_access_key",
                "test-password"));
    try (var store = new S3ObjectStore(settings)) {
      store.writeObject("object", content).join();
    } finally {
      server.stop(0);
    }

    assertThat(body.join()).asString(StandardCharsets.UTF_8).isEqualTo("abc");
    assertThat(headers.join().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
    assertThat(headers.join().getFirst("x-amz-trailer")).isNull();
  }
}
