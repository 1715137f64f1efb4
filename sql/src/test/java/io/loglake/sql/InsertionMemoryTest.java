package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.core.ErrorCode;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.MemoryPool;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What insertions into wide tables, and reads of uncommitted rows, allocate and reserve. */
final class InsertionMemoryTest {
  private static final int COLUMN_COUNT = 1500;

  private final SqlFixture fixture = new SqlFixture();
  private final MemoryPool pool = new MemoryPool(400 << 20, Long.MAX_VALUE);
  private final AtomicLong fetchedBytes = new AtomicLong();
  private final AtomicLong commitReservedBytes = new AtomicLong();
  private final SqlSession session = openSession();

  @AfterEach
  void checkMemoryIsFree() {
    session.close();
    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void reservesOmittedColumnsBeforeItCreatesThem() {
    createWideTable();
    String sql = "INSERT INTO wide (id) SELECT n FROM generate_series(1, 4096) n";
    queryRows("INSERT INTO wide (id) VALUES (1)");
    MemoryPool.Owner other =
        pool.createQueryOwner("other", "admin", MemoryPool.Priority.SCAN, Long.MAX_VALUE);
    other.reserve(other.getLimitBytes());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    SqlFixture.assertErrorCode(session, sql, ErrorCode.OVERLOADED);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(30 << 20);
    other.release(other.getLimitBytes());
    queryRows("BEGIN");
    queryRows(sql);
    assertThat(queryRows("SELECT count(DISTINCT id), sum(id), count(c7) FROM wide"))
        .containsExactly("4096|8390656|0");
  }

  @Test
  void reservesAnEncoderForEachColumnAtTheCommit() {
    createWideTable();

    queryRows("INSERT INTO wide (id) VALUES (1)");

    assertThat(commitReservedBytes.get()).isGreaterThan(COLUMN_COUNT * 4096L);
  }

  @Test
  void readsUncommittedFilesInWindows() {
    queryRows("CREATE TABLE notes (id BIGINT, body VARCHAR) WITH (source = 'none')");
    queryRows("BEGIN");
    queryRows(
        "INSERT INTO notes SELECT id, md5(id || 'a') || md5(id || 'b') || md5(id || 'c') FROM generate_series(1, 150000) id");
    long earlierBytes = pool.getReservedBytes();

    try (BatchStream rows =
        session.prepareStatement("SELECT * FROM notes", List.of()).execute(List.of()).rows()) {
      assertThat(rows.readBatch()).isNotNull();
      assertThat(fetchedBytes.get()).isBetween(1L, 2L << 20);
      assertThat(pool.getReservedBytes() - earlierBytes).isGreaterThan(fetchedBytes.get());
    }

    assertThat(queryRows("SELECT count(DISTINCT id), sum(length(body)) FROM notes"))
        .containsExactly("150000|14400000");
  }

  @Test
  void insertsRowsAsLargeAsThoseOfRecordsWithOverlappingPaths() {
    queryRows(
        "CREATE TABLE copies (body VARCHAR, a VARCHAR PATH '$.body', b VARCHAR PATH '$.body.text')");
    queryRows("CREATE TABLE plain (body VARCHAR, a VARCHAR, b VARCHAR)");
    String insertion =
        "INSERT INTO %s SELECT v, v, v FROM (SELECT repeat('x', 1000000) || repeat('y', %d) AS v) s";

    SqlFixture.assertErrorCode(
        session, insertion.formatted("copies", 48_577), ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    SqlFixture.assertErrorCode(
        session, insertion.formatted("plain", 0), ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    queryRows("BEGIN");
    queryRows(insertion.formatted("copies", 48_576));

    assertThat(queryRows("SELECT length(body), length(a), length(b) FROM copies"))
        .containsExactly("1048576|1048576|1048576");
  }

  private void createWideTable() {
    queryRows(
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(index -> "c" + index + " BIGINT")
            .collect(
                Collectors.joining(
                    ", ", "CREATE TABLE wide (id BIGINT, ", ") WITH (source = 'none')")));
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
    service.attachWriteCommitter((_, _, _) -> commitReservedBytes.set(pool.getReservedBytes()));
    return service.openSession("admin", Map.of());
  }
}
