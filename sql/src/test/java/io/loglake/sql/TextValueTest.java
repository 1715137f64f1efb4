package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text and JSON values that could silently become other values. */
class TextValueTest {
  private static final SqlFixture FIXTURE = new SqlFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "E'why\\ud83d'",
        "E'\\ude00\\ud83d'",
        "E'\\ud83d\\x41'",
        "E'\\U0000d83d'",
        "'{\"a\": \"\\ud83d\"}'::json ->> 'a'",
        "'{\"a\": \"\\ud83d\"}'::map<varchar, varchar>"
      })
  void refusesAnUnpairedSurrogate(String expression) {
    assertThatThrownBy(() -> FIXTURE.queryRows("SELECT " + expression))
        .hasMessageContaining("surrogate");
  }

  @Test
  void readsASurrogatePairAndRefusesAnIncompleteEscape() {
    assertThat(FIXTURE.queryRows("SELECT E'\\ud83d\\ude00', '\"\\ud83d\\ude00\"'::json #>> '{}'"))
        .containsExactly("😀|😀");
    assertThatThrownBy(() -> FIXTURE.queryRows("SELECT E'\\ud83'"))
        .hasMessageContaining("invalid Unicode escape");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'plan'", "CASE WHEN random() < 2 THEN 'plan' END"})
  void tellsTheJsonNullOfAMapFromAnAbsentKey(String key) {
    assertThat(
            FIXTURE.queryRows(
                """
                SELECT coalesce(jsonb_typeof(m -> %1$s), 'absent'), (m ->> %1$s) IS NULL
                FROM (SELECT id, t::map<varchar, varchar> AS m
                  FROM (VALUES (1, '{"plan": null}'), (2, '{}'), (3, NULL), (4, '{"plan": "null"}')) v (id, t)) maps
                ORDER BY id
                """
                    .formatted(key)))
        .containsExactly("null|t", "absent|t", "absent|t", "string|f");
  }

  @ParameterizedTest
  @CsvSource({"10:00PM+02, 20:00", "12:00pm+3, 09:00", "10:00 am+03:30, 06:30"})
  void readsAPositiveOffsetDirectlyAfterAmOrPm(String time, String expected) {
    assertThat(FIXTURE.queryRows("SELECT '2026-01-05 %s'::timestamptz".formatted(time)))
        .containsExactly("2026-01-05 %s:00+00".formatted(expected));
  }

  @ParameterizedTest
  @CsvSource({"12:00 am-03:30", "12:00pm-3"})
  void refusesAnOffsetThatPostgresReadsAsPartOfAZoneName(String time) {
    assertThatThrownBy(
            () -> FIXTURE.queryRows("SELECT '2026-01-05 %s'::timestamptz".formatted(time)))
        .hasMessageContaining("put a space between them");
    assertThat(FIXTURE.queryRows("SELECT '2026-01-05 12:00 am -03:30'::timestamptz"))
        .containsExactly("2026-01-05 03:30:00+00");
  }
}
