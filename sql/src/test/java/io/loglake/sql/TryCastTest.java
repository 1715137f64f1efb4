package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TryCastTest {
  private final SqlFixture fixture = new SqlFixture();

  @Test
  void returnsNullForAValueOutsideTheRangeOfSmallint() {
    assertThat(fixture.queryRows("SELECT try_cast('7' AS smallint), try_cast('40000' AS smallint)"))
        .containsExactly("7|NULL");
  }

  @ParameterizedTest
  @CsvSource({
    "99/99/9999, date",
    "1.2.3, date",
    "infinity, timestamp",
    "Jan 45, timestamptz",
    "NaN, numeric",
    "{{1}}, int[]"
  })
  void returnsNullForAnUnsupportedForm(String text, String type) {
    assertThat(
            fixture.queryRows(
                "SELECT try_cast('%1$s' AS %2$s), try_cast(value AS %2$s) FROM (VALUES ('%1$s'), (NULL)) t (value)"
                    .formatted(text, type)))
        .containsExactly("NULL|NULL", "NULL|NULL");
  }
}
