package io.loglake.server.http;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.UserIdentity;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Single-use tokens, which keep a write from running twice if a browser or a proxy resends its
 * request, to any query node and at any later time.
 *
 * <p>Each of a fixed number of catalog properties, the slots, lists the ids of its latest used
 * tokens, newest first. A token has a slot, the slot's newest id at the time of issue (its
 * predecessor), a random id, and a digest of its statement. A write runs only after it has added
 * its id to the slot. While the slot lists the predecessor, it also lists every id that was used
 * since, so the token is unused if its id is absent. After that, the token has expired.
 */
final class WriteTokens {
  private static final String KEY_PREFIX = "write-token/";
  private static final int SLOT_COUNT = 128;
  private static final int MAX_IDS_PER_SLOT = 32;
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<slot>[0-9]{1,3})\\.(?<predecessor>[-0-9a-f]{36}|)\\.(?<id>[-0-9a-f]{36})\\.(?<digest>[0-9a-f]{64})");

  private final Catalog catalog;

  /** Lets a resent request receive the first one's response. Safety does not depend on it. */
  private final Cache<Write, CompletableFuture<byte[]>> responses =
      CacheBuilder.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofHours(1)).build();

  private record Write(UserIdentity user, String token) {}

  WriteTokens(Catalog catalog) {
    this.catalog = catalog;
  }

  /** {@code statement} has every field of the request on which the write's effect depends. */
  String issueToken(byte[] statement) {
    int slot = ThreadLocalRandom.current().nextInt(SLOT_COUNT);
    List<String> usedIds = parseIds(catalog.findPropertyValue(KEY_PREFIX + slot).orElse(""));
    String prefix =
        "%s.%s.%s.".formatted(slot, usedIds.isEmpty() ? "" : usedIds.getFirst(), UUID.randomUUID());
    return prefix + computeDigest(prefix, statement);
  }

  /** Returns the response of the only execution of {@code write} under {@code token}. */
  CompletableFuture<byte[]> executeOnce(
      UserIdentity user, String token, byte[] statement, Supplier<byte[]> write) {
    Matcher fields = TOKEN.matcher(token);
    if (!fields.matches()
        || !fields
            .group("digest")
            .equals(computeDigest(token.substring(0, fields.start("digest")), statement))) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "The field \"write_token\" must be the token that was issued for the same \"sql\","
              + " \"parameters\" and \"snapshot_id\"");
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
    // The token may come from a node whose replica of the catalog is newer.
    catalog.openLatestSnapshot().close();
    String key = KEY_PREFIX + token.group("slot");
    String predecessor = token.group("predecessor");
    String id = token.group("id");
    Catalog.Property slot;
    String newValue;
    // Each repetition follows another token's use of the slot, so the token expires at the latest.
    do {
      slot = catalog.getProperties(key).getOrDefault(key, new Catalog.Property(0, ""));
      List<String> usedIds = parseIds(slot.value());
      boolean hasExpired =
          predecessor.isEmpty()
              ? usedIds.size() >= MAX_IDS_PER_SLOT
              : !usedIds.contains(predecessor);
      if (hasExpired || usedIds.contains(id)) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The write_token is used up or has expired, so this request ran nothing. An earlier copy"
                + " of the request may have taken effect, or may still be running on another query node");
      }
      newValue =
          Stream.concat(Stream.of(id), usedIds.stream())
              .limit(MAX_IDS_PER_SLOT)
              .collect(Collectors.joining(","));
    } while (!catalog.compareAndSetProperty(key, slot.version(), newValue));
  }

  private static List<String> parseIds(String slotValue) {
    return Splitter.on(',').omitEmptyStrings().splitToList(slotValue);
  }

  private static String computeDigest(String tokenPrefix, byte[] statement) {
    return Hashing.sha256()
        .newHasher()
        .putString(tokenPrefix, StandardCharsets.UTF_8)
        .putBytes(statement)
        .hash()
        .toString();
  }
}
