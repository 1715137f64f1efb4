package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Checkpoint;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement reserves on its session's thread, from a pool of 200 MiB. */
final class StatementMemoryTest {
  private final SqlFixture fixture = new SqlFixture();
  private final MemoryPool pool = new MemoryPool(200 << 20, Long.MAX_VALUE);
  private final AtomicLong fetchedBytes = new AtomicLong();
  private final SqlSession session = openSession();

  @AfterEach
  void checkMemoryIsFree() {
    session.close();
    assertThat(pool.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(md5(repeat(n::text, 300))) FROM generate_series(10000, 30000) n",
        "SELECT max(a) FROM (SELECT repeat('a', n) a FROM (VALUES (9000), (9001)) v (n) LIMIT 2) t, generate_series(1, length(a)) m"
      })
  void refusesLargeBatchesOnlyWhileOthersHoldTheMemory(String sql) {
    assertRefusedInFullPool(sql);
    assertThat(queryRows(sql)).hasSize(1);
  }

  @Test
  void reservesTheQueryHistoryInSmallBatches() {
    for (int index = 0; index < 1000; index++) {
      queryRows("SELECT '" + "x".repeat(2000) + "'");
    }
    MemoryPool.Owner other =
        pool.createQueryOwner("other", "admin", MemoryPool.Priority.SCAN, Long.MAX_VALUE);
    other.reserve(other.getLimitBytes());

    assertFirstBatchIsReserved("SELECT * FROM system.queries");

    other.release(other.getLimitBytes());
  }

  @Test
  void reservesColumnsOfConstants() {
    assertFirstBatchIsReserved("SELECT " + "1, ".repeat(100) + "n FROM generate_series(1, 9000) n");
  }

  @Test
  void reservesNoCopyOfAConstantArrayForEachRow() {
    String sql =
        "SELECT weights[1 + n % 2] FROM (SELECT n, ARRAY["
            + "7, ".repeat(199)
            + "7] weights FROM generate_series(1, 9000) n UNION ALL SELECT n, ARRAY[1] FROM generate_series(1, 9000) n) q";

    try (BatchStream rows = session.prepareStatement(sql, List.of()).execute(List.of()).rows()) {
      assertThat(Objects.requireNonNull(rows.readBatch()).rowCount()).isGreaterThan(1000);
      assertThat(pool.getReservedBytes()).isLessThan(2 << 20);
    }
  }

  private void assertFirstBatchIsReserved(String sql) {
    long earlierBytes = pool.getReservedBytes();
    try (BatchStream rows = session.prepareStatement(sql, List.of()).execute(List.of()).rows()) {
      Batch batch = Objects.requireNonNull(Objects.requireNonNull(rows).readBatch());
      assertThat(pool.getReservedBytes() - earlierBytes).isGreaterThan(batch.getSizeBytes());
    }
  }

  @Test
  void fetchesRejectedRecordsByPage() {
    appendRejectedRecords(5000);
    String sql = "SELECT * FROM system.rejected_records LIMIT 10";

    assertThat(queryRows(sql)).hasSize(10);

    assertThat(fetchedBytes.get()).isLessThan(5 << 20);
    assertRefusedInFullPool(sql);
    assertThat(
            queryRows(
                "SELECT count(*), count(DISTINCT source_offset), sum(length(payload)) FROM system.rejected_records"))
        .containsExactly("5000|5000|20000000");
  }

  @Test
  void readsASmallRejectedFileWhileOthersHoldTheMemory() {
    appendRejectedRecords(5);
    MemoryPool.Owner other =
        pool.createQueryOwner("other", "admin", MemoryPool.Priority.SCAN, Long.MAX_VALUE);
    other.reserve(other.getLimitBytes());

    assertThat(queryRows("SELECT * FROM system.rejected_records")).hasSize(5);

    other.release(other.getLimitBytes());
  }

  @Test
  void repeatsAWideRowInBatchesOfBoundedSize() {
    assertThat(
            queryRows(
                "SELECT count(*), count(a) FROM (SELECT repeat('a', n) a FROM (VALUES (600000)) v (n) LIMIT 1) t, generate_series(1, length(a) / 100) m"))
        .containsExactly("6000|6000");
  }

  @Test
  void reservesEveryCopyOfAMapInAWindow() {
    String entries =
        IntStream.range(0, 100)
            .mapToObj(key -> "\"%d\": \"%s\"".formatted(key, "v".repeat(1000)))
            .collect(Collectors.joining(","));
    SqlFixture.assertErrorCode(
        session,
        "SELECT count(f) FROM (SELECT first_value(m) OVER (ORDER BY n) f FROM (SELECT 0 n, '{%s}'::map<varchar, varchar> m UNION ALL SELECT n, NULL FROM generate_series(1, 3000) n) t) s"
            .formatted(entries),
        ErrorCode.OUT_OF_MEMORY);
  }

  @Test
  void reservesPercentileArraysInBatchesOfBoundedSize() {
    String sql =
        "SELECT count(p) FROM (SELECT percentile_cont('{%s1}'::float8[]) WITHIN GROUP (ORDER BY n) p FROM generate_series(1, 4000) n GROUP BY n) t"
            .formatted("0.5,".repeat(3000));

    assertThat(queryRows(sql)).containsExactly("4000");
    assertRefusedInFullPool(sql);
  }

  @Test
  void reservesSavepointsUntilTheyAreRemoved() {
    queryRows("BEGIN");
    queryRows("SAVEPOINT first");
    assertThatThrownBy(() -> createLongSavepoints(100))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_MEMORY);

    queryRows("ROLLBACK TO first");

    assertThat(pool.getReservedBytes()).isZero();
    createLongSavepoints(2);
    assertThat(pool.getReservedBytes()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesEveryCopyOfAPredicate(boolean isPushedDown) {
    String filter =
        IntStream.range(0, 20_000)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(",", " WHERE user_id IN (", ")"));
    String tables =
        IntStream.range(0, 7)
            .mapToObj(
                level ->
                    ", c%d AS (SELECT * FROM c%d UNION ALL SELECT * FROM c%d)"
                        .formatted(level + 1, level, level))
            .collect(Collectors.joining());
    String sql =
        "WITH c0 AS (SELECT user_id FROM events%s)%s SELECT count(*) FROM c7%s"
            .formatted(isPushedDown ? "" : filter, tables, isPushedDown ? filter : "");

    SqlFixture.assertErrorCode(session, sql, ErrorCode.OUT_OF_MEMORY);
    assertThat(queryRows(sql.replace("FROM c7", "FROM c2"))).containsExactly("40");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to_char(now(), repeat('D ', 2049))",
        "to_date('1', repeat('D ', 2049))",
        "to_char(1, repeat('9', 4097))"
      })
  void limitsTheLengthOfTemplates(String expression) {
    SqlFixture.assertErrorCode(session, "SELECT " + expression, ErrorCode.PROGRAM_LIMIT_EXCEEDED);
  }

  private void createLongSavepoints(int count) {
    for (int index = 0; index < count; index++) {
      queryRows("SAVEPOINT " + "s".repeat(1_000_000) + index);
    }
  }

  private void assertRefusedInFullPool(String sql) {
    MemoryPool.Owner other =
        pool.createQueryOwner("other", "admin", MemoryPool.Priority.SCAN, Long.MAX_VALUE);
    other.reserve(other.getLimitBytes());
    SqlFixture.assertErrorCode(session, sql, ErrorCode.OVERLOADED);
    assertThat(queryRows("SELECT count(*) FROM system.tables")).containsExactly("1");
    other.release(other.getLimitBytes());
  }

  private List<String> queryRows(String sql) {
    return SqlFixture.queryRows(session, sql);
  }

  private SqlSession openSession() {
    ObjectStore store =
        new ForwardingObjectStore(fixture.store) {
          @Override
          public CompletableFuture<List<byte[]>> readRanges(
              String path, List<ByteRange> ranges, ReadPriority priority) {
            ranges.forEach(range -> fetchedBytes.addAndGet(range.length()));
            return super.readRanges(path, ranges, priority);
          }
        };
    SqlService service = new SqlService(fixture.catalog, fixture, store, Settings.DEFAULTS);
    service.setMemory(pool);
    return service.openSession("admin", Map.of());
  }

  private void appendRejectedRecords(int recordCount) {
    TableDefinition table = fixture.getDefinition("events");
    Random random = new Random(1);
    Batch batch =
        Vectors.createBatch(
            TableSchema.REJECTED_RECORDS.columns().stream().map(Column::type).toList(),
            LongStream.range(0, recordCount)
                .mapToObj(
                    offset -> {
                      byte[] payload = new byte[4000];
                      random.nextBytes(payload);
                      return List.<Object>of("malformed", payload, 0L, offset, 0L);
                    })
                .toList());
    EncodedFile file =
        DataFileWriter.writeFile(
            TableSchema.REJECTED_RECORDS,
            0,
            fixture.catalog.allocateFilePath(table.tableId()),
            List.of(batch));
    Futures.await(fixture.store.writeObject(file.file().path(), file.content()));
    fixture.catalog.commitCheckpoint(
        new Checkpoint(
            table.tableId(),
            List.of(new Checkpoint.SourceRange(0, 0, new SourcePosition("topic", recordCount, -1))),
            List.of(),
            List.of(file.file()),
            Checkpoint.computeParsingFingerprint(table)));
  }
}
