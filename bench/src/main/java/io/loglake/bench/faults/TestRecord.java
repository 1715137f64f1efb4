package io.loglake.bench.faults;

import com.google.common.hash.Hashing;
import io.loglake.core.Json;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One record of the fault workload. It is a function of the seed and its id, so a history need not
 * store it. A malformed record has text in a numeric column and must be rejected.
 */
record TestRecord(
    long id,
    long timeMillis,
    String type,
    @Nullable Long userId,
    @Nullable Integer campaignId,
    String url,
    @Nullable BigDecimal amount,
    @Nullable String slot,
    boolean isMalformed) {
  static final List<String> TYPES =
      List.of(
          "view", "view", "view", "view", "view", "click", "click", "cart", "purchase", "search");
  static final int USER_COUNT = 3000;
  static final int CAMPAIGN_COUNT = 20;
  static final int PARTITION_COUNT = 6;
  static final long HOT_USER_ID = 7;

  /** The parameters from which every record of a run follows. */
  record Generator(long seed, long startMillis, int recordsPerSecond) {
    TestRecord createRecord(long id) {
      var random =
          new SplittableRandom(
              Hashing.murmur3_128().newHasher().putLong(seed).putLong(id).hash().asLong());
      long delayMillis =
          random.nextInt(100) == 0
              ? random.nextLong(Duration.ofDays(3).toMillis())
              : random.nextInt(2000);
      int userDraw = random.nextInt(100);
      Long userId =
          userDraw < 2
              ? null
              : Long.valueOf(userDraw < 12 ? HOT_USER_ID : random.nextInt(USER_COUNT));
      return new TestRecord(
          id,
          getScheduledMillis(id) - delayMillis,
          TYPES.get(random.nextInt(TYPES.size())),
          userId,
          random.nextBoolean() ? null : random.nextInt(CAMPAIGN_COUNT),
          "/商品/" + Long.toHexString(random.nextLong()),
          random.nextInt(4) == 0 ? BigDecimal.valueOf(random.nextInt(100_000), 2) : null,
          random.nextBoolean() ? null : "slot" + random.nextInt(9),
          random.nextInt(500) == 0);
    }

    long getScheduledMillis(long id) {
      return startMillis + id * 1000 / recordsPerSecond;
    }
  }

  static String getCreateTableSql(String table) {
    return """
        CREATE TABLE %s (event_id BIGINT NOT NULL, event_time TIMESTAMP(3) NOT NULL, event_type VARCHAR NOT NULL,
          user_id BIGINT, campaign_id INTEGER, url VARCHAR, amount DECIMAL(12, 2), properties MAP<VARCHAR, VARCHAR>)
        WITH (time_column = 'event_time', partition_by = 'event_type', bucket_by = 'user_id', kafka_partitions = '%d')"""
        .formatted(table, PARTITION_COUNT);
  }

  static String joinValues(@Nullable Object... values) {
    return Arrays.stream(values).map(String::valueOf).collect(Collectors.joining("|"));
  }

  /** Returns the row as {@link FaultSql} reads all its columns. */
  String formatRow() {
    return joinValues(id, timeMillis, type, userId, campaignId, url, amount, slot);
  }

  TestRecord addAmount(long increment) {
    return amount == null || increment == 0
        ? this
        : new TestRecord(
            id,
            timeMillis,
            type,
            userId,
            campaignId,
            url,
            amount.add(BigDecimal.valueOf(increment)),
            slot,
            isMalformed);
  }

  byte[] encodeJson() {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("event_id", id);
    fields.put("event_time", timeMillis);
    fields.put("event_type", type);
    fields.put("user_id", userId);
    fields.put("campaign_id", isMalformed ? "not a number" : campaignId);
    fields.put("url", url);
    fields.put("amount", amount);
    fields.put("properties", slot == null ? Map.of() : Map.of("slot", slot));
    return Json.encode(fields);
  }
}
