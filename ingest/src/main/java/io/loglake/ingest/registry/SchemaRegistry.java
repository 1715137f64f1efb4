package io.loglake.ingest.registry;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.loglake.core.Futures;
import io.loglake.core.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of a schema registry. Requests run in the background, so that a slow registry
 * delays only the partitions that need a new schema. Thread-safe.
 */
public final class SchemaRegistry implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** How long after the start of a request callers still wait for it. */
  private static final Duration BLOCKING_TIMEOUT = Duration.ofMillis(500);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_CACHED_SCHEMA_BYTES = 8 << 20;
  private static final int MAX_CACHED_REQUEST_COUNT = 4096;

  private final RegistryClient client;
  private final Cache<Integer, SchemaLookup.Parsed> schemasById =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_SCHEMA_BYTES)
          .<Integer, SchemaLookup.Parsed>weigher((_, schema) -> schema.sizeBytes())
          .build();

  /** The last request for each id that has no parsed schema. */
  private final Cache<Integer, Request> requestsById =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_REQUEST_COUNT).build();

  private record Request(
      long startNanos,
      CompletableFuture<SchemaLookup> result,
      SchemaLookup.@Nullable Failed previousFailure) {}

  public SchemaRegistry(Settings settings) {
    client = new RegistryClient(settings);
  }

  @Override
  public void close() {
    client.close();
  }

  /**
   * Looks up the schema of a record that existed at {@code observedNanos}. The id is {@link
   * SchemaLookup.Missing} only if a later request says so, because it may have been registered
   * after an earlier one. Unless {@code waitsForResponse}, a slow request counts as failed.
   */
  SchemaLookup findSchema(int schemaId, long observedNanos, boolean waitsForResponse) {
    if (!client.hasUrl()) {
      return new SchemaLookup.Failed("the setting schema_registry.url is empty");
    }
    Request request;
    synchronized (this) {
      if (schemasById.getIfPresent(schemaId) instanceof SchemaLookup.Parsed schema) {
        return schema;
      }
      request = requestsById.getIfPresent(schemaId);
      if (request == null || isOutdated(request, observedNanos)) {
        request = startRequest(schemaId, request);
      }
    }
    if (waitsForResponse) {
      return Futures.await(request.result);
    }
    if (request.previousFailure != null) {
      return request.result.getNow(request.previousFailure);
    }
    return request
        .result
        .copy()
        .completeOnTimeout(
            new SchemaLookup.Failed("no response yet"),
            request.startNanos + BLOCKING_TIMEOUT.toNanos() - System.nanoTime(),
            TimeUnit.NANOSECONDS)
        .join();
  }

  private static boolean isOutdated(Request request, long observedNanos) {
    return switch (request.result.getNow(null)) {
      case SchemaLookup.Missing _ -> request.startNanos - observedNanos < 0;
      case SchemaLookup.Failed _ ->
          System.nanoTime() - request.startNanos > RETRY_INTERVAL.toNanos();
      case null, default -> false;
    };
  }

  private Request startRequest(int schemaId, @Nullable Request previous) {
    Request request =
        new Request(
            System.nanoTime(),
            new CompletableFuture<>(),
            previous != null && previous.result.join() instanceof SchemaLookup.Failed failure
                ? failure
                : null);
    requestsById.put(schemaId, request);
    Thread thread =
        Thread.ofVirtual()
            .name("schema-registry-request")
            .start(() -> request.result.complete(loadSchema(schemaId)));
    var _ =
        request
            .result
            .completeOnTimeout(
                new SchemaLookup.Failed("no response in " + REQUEST_TIMEOUT.toSeconds() + " s"),
                REQUEST_TIMEOUT.toNanos(),
                TimeUnit.NANOSECONDS)
            .thenRun(thread::interrupt);
    return request;
  }

  private SchemaLookup loadSchema(int schemaId) {
    try {
      SchemaLookup result =
          client
              .fetchSchema(schemaId)
              .map(SchemaLookup::parseSource)
              .orElseGet(SchemaLookup.Missing::new);
      if (result instanceof SchemaLookup.Parsed schema) {
        synchronized (this) {
          schemasById.put(schemaId, schema);
          requestsById.invalidate(schemaId);
        }
      }
      return result;
    } catch (RegistryClient.SchemaLimitException exception) {
      return SchemaLookup.createParseFailure(String.valueOf(exception.getMessage()), null);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      return new SchemaLookup.Failed(String.valueOf(exception.getMessage()));
    }
  }
}
