package io.loglake.server.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.UserIdentity;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Single-use tokens, which keep a write from running twice if a browser or a proxy resends its
 * request, to any query node and at any later time.
 *
 * <p>A token names one of a fixed number of catalog properties, its present value and a new random
 * one. A write runs only after it has replaced the first with the second. Of two tokens that name
 * the same property and value, only the first that is used runs its write.
 */
final class WriteTokens {
  private static final String KEY_PREFIX = "write-token/";
  private static final int SLOT_COUNT = 1000;
  private static final Pattern TOKEN =
      Pattern.compile("(?<slot>[0-9]{1,3})\\.(?<expected>[-0-9a-f]{36}|)\\.(?<next>[-0-9a-f]{36})");

  private final Catalog catalog;

  /** Lets a resent request receive the first one's response. Safety does not depend on it. */
  private final Cache<Write, CompletableFuture<byte[]>> responses =
      CacheBuilder.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofHours(1)).build();

  private record Write(UserIdentity user, String token) {}

  WriteTokens(Catalog catalog) {
    this.catalog = catalog;
  }

  String issueToken() {
    int slot = ThreadLocalRandom.current().nextInt(SLOT_COUNT);
    return "%s.%s.%s"
        .formatted(
            slot, catalog.findPropertyValue(KEY_PREFIX + slot).orElse(""), UUID.randomUUID());
  }

  /** Returns the response of the only execution of {@code write} under {@code token}. */
  CompletableFuture<byte[]> executeOnce(UserIdentity user, String token, Supplier<byte[]> write) {
    Matcher fields = TOKEN.matcher(token);
    if (!fields.matches()) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION, "The field \"write_token\" must be a token of a response");
    }
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    CompletableFuture<byte[]> firstResponse =
        responses.asMap().putIfAbsent(new Write(user, token), response);
    return firstResponse != null
        ? firstResponse
        : response.completeAsync(
            () -> {
              consumeToken(fields);
              return write.get();
            },
            Runnable::run);
  }

  private void consumeToken(Matcher token) {
    String key = KEY_PREFIX + token.group("slot");
    // The token may come from a node whose replica of the catalog is newer.
    catalog.openLatestSnapshot().close();
    Catalog.Property slot =
        catalog.getProperties(key).getOrDefault(key, new Catalog.Property(0, ""));
    if (!slot.value().equals(token.group("expected"))
        || !catalog.compareAndSetProperty(key, slot.version(), token.group("next"))) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The write_token is used up, so this request ran nothing. An earlier copy of the request"
              + " may have taken effect, or may still be running on another query node");
    }
  }
}
