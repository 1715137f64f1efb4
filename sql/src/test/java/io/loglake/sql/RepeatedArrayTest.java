package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.MemoryPool;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many rows refer to one long array. A visit of each element for each row takes many minutes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RepeatedArrayTest {
  private static final String ROWS =
      "(SELECT n, array_agg(n) OVER () items, array_agg(n + 0 * n) OVER () copies FROM generate_series(1, 600000) n) t";

  private final SqlFixture fixture = new SqlFixture();

  @Test
  void countsEveryReferenceWithoutVisitingIt() {
    List<Long> items = Collections.nCopies(1_000_000, 7L);
    Object[] values = Collections.nCopies(1_000_000, items).toArray();

    assertThat(new ObjectVector(values, values.length).getSizeBytes())
        .isGreaterThan(values.length * ObjectVector.estimateBytes(items));
  }

  @Test
  void refusesToSortMoreCopiesThanTheMemoryHolds() {
    fixture.service.setMemory(new MemoryPool(400 << 20, Long.MAX_VALUE));

    SqlFixture.assertErrorCode(
        fixture.session, "SELECT items FROM " + ROWS + " ORDER BY n % 7", ErrorCode.OUT_OF_MEMORY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT items FROM %s GROUP BY items) g",
        "SELECT count(*) FROM %s WHERE items = copies"
      })
  void stopsWithinABatchAtTheStatementTimeout(String template) {
    fixture.queryRows("SET statement_timeout = '2s'");
    long startNanos = System.nanoTime();

    SqlFixture.assertErrorCode(
        fixture.session, template.replace("%s", ROWS), ErrorCode.QUERY_CANCELED);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(20));
  }
}
