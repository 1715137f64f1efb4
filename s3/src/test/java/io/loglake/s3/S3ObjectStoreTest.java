package io.loglake.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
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
    writeObject(
        content,
        exchange -> {
          try (exchange) {
            headers.complete(exchange.getRequestHeaders());
            body.complete(exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, -1);
          }
        });

    assertThat(body.join()).asString(StandardCharsets.UTF_8).isEqualTo("abc");
    assertThat(headers.join().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
    assertThat(headers.join().getFirst("x-amz-trailer")).isNull();
  }

  @Test
  void reportsAFullStore() {
    assertThatThrownBy(
            () ->
                writeObject(
                    new byte[1],
                    exchange -> {
                      try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        exchange.sendResponseHeaders(507, -1);
                      }
                    }))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.DISK_FULL));
  }

  private static void writeObject(byte[] content, HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", handler);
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
      Futures.await(store.writeObject("object", content));
    } finally {
      server.stop(0);
    }
  }
}
