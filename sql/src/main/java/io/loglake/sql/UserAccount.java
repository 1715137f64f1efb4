package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;

/**
 * A user, stored as JSON in the catalog property {@code user/<name>}.
 *
 * @param scramVerifier PostgreSQL's form, {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}
 * @param maxConcurrentQueries the limit on each query node, or 0 for none
 * @param timeLimitMillis the ceiling of {@code statement_timeout}, or 0 for none
 * @param memoryLimitBytes the heap of one query on one node, or 0 for {@code query.max_memory}
 */
public record UserAccount(
    int formatVersion,
    String name,
    String scramVerifier,
    boolean isAdmin,
    int maxConcurrentQueries,
    long timeLimitMillis,
    long memoryLimitBytes,
  public static final int FORMAT_VERSION = 1;

  public static final String KEY_PREFIX = "user/";

  /** Returns the user from the catalog's local replica. */
  public static Optional<UserAccount> findUser(Catalog catalog, String name) {
    return Optional.ofNullable(catalog.getProperties(KEY_PREFIX + name).get(KEY_PREFIX + name))
        .map(property -> decode(property.value()));
  }

  /** Parses a property value and rejects an unknown format version. */
  public static UserAccount decode(String json) {
    UserAccount account = Json.decode(json.getBytes(StandardCharsets.UTF_8), UserAccount.class);
    if (account.formatVersion != FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Unsupported user record: formatVersion=" + account.formatVersion);
    }
    return account;
  }

  }

  Duration limitTimeout(Duration timeout) {
    return timeLimitMillis > 0 && timeLimitMillis < timeout.toMillis()
        ? Duration.ofMillis(timeLimitMillis)
        : timeout;
  }

  long getMaxMemoryBytes() {
    return memoryLimitBytes > 0 ? memoryLimitBytes : Long.MAX_VALUE;
  }

  public String encode() {
    return new String(Json.encode(this), StandardCharsets.UTF_8);
  }

  /** Omits the verifier. */
  @Override
  public String toString() {
    return "UserAccount[" + name + "]";
  }
}
