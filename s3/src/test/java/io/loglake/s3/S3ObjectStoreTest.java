package io.loglake.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            exchange.getResponseHeaders().add("ETag", "tag");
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

  @Test
  void repeatsWriteWhoseResponseHasNoEntityTag() throws IOException {
    var requestCount = new AtomicInteger();
    writeObject(
        new byte[1],
        exchange -> {
          if (requestCount.incrementAndGet() == 1) {
            sendResponse(exchange, 200, "<Error><Code>InternalError</Code></Error>");
          } else {
            exchange.getResponseHeaders().add("ETag", "tag");
            sendResponse(exchange, 200, "");
          }
        });

    assertThat(requestCount).hasValue(2);
    assertThatThrownBy(() -> writeObject(new byte[1], exchange -> sendResponse(exchange, 200, "")))
        .hasMessageContaining("no ETag");
  }

  @Test
  void repeatsThrottledReadBeyondTheAttemptsOfTheClient() throws IOException {
    var requestCount = new AtomicInteger();
    byte[] content =
        callStore(
            store -> store.readObject("object"),
            exchange -> {
              if (requestCount.incrementAndGet() <= 4) {
                sendResponse(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
              } else {
                sendResponse(exchange, 200, "abc");
              }
            });

    assertThat(content).asString(StandardCharsets.UTF_8).isEqualTo("abc");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Maintenance</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>"
      })
  void refusesListingWithoutALastPage(String secondPage) {
    assertThatThrownBy(() -> listTwoPages(secondPage))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void listsAllPages() throws IOException {
    assertThat(listTwoPages(formatPage("<IsTruncated>false</IsTruncated>", "b")))
        .containsExactly(new ObjectInfo("a", 1), new ObjectInfo("b", 1));
  }

  private static List<ObjectInfo> listTwoPages(String secondPage) throws IOException {
    String firstPage =
        formatPage(
            "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>",
            "a");
    return callStore(
        store -> store.listObjects(""),
        exchange ->
            sendResponse(
                exchange,
                200,
                exchange.getRequestURI().getQuery().contains("continuation-token=next")
                    ? secondPage
                    : firstPage));
  }

  private static String formatPage(String header, String key) {
    return "<ListBucketResult>%s<Contents><Key>%s</Key><Size>1</Size></Contents></ListBucketResult>"
        .formatted(header, key);
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }

  private static void writeObject(byte[] content, HttpHandler handler) throws IOException {
    callStore(store -> store.writeObject("object", content), handler);
  }

  private static <T> T callStore(
      Function<S3ObjectStore, CompletableFuture<T>> operation, HttpHandler handler)
      throws IOException {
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
      return Futures.await(operation.apply(store));
    } finally {
      server.stop(0);
    }
  }
}
