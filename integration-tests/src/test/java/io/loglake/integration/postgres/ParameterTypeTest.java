package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import io.loglake.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parameters whose declared type LogLake holds in another type. */
final class ParameterTypeTest {
  private static final String SCRIPT =
      """
      import sys, psycopg
      url, sql, oid, value = sys.argv[1:]
      result = psycopg.connect(url).pgconn.exec_params(sql.encode(), [value.encode()], [int(oid)])
      print((result.get_value(0, 0) if result.ntuples else result.error_field(ord("C"))).decode())
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT $1::text[] | 2951 | {a0eebc999c0b4ef8bb6d6bb9bd380a11,NULL}
      SELECT $1::text | 2950 | {A0EEBC99-9C0B4EF8-BB6D6BB9-BD380A11}
      SELECT $1::text | 2950 | a0eebc99
      SELECT $1::numeric | 700 | 19.99
      SELECT $1::numeric | 700 | 123456789
      SELECT $1::numeric(18, 9) | 700 | 0.1
      SELECT $1::float8 | 700 | 0.1
      SELECT $1::float8::numeric | 700 | 0.1
      SELECT x::float8::numeric FROM (SELECT $1 AS x) t | 700 | 0.1
      SELECT $1::float8 | 700 | 1e39
      SELECT $1::float8[] | 1021 | {0.1}
      SELECT 'JP'::text = $1 | 1042 | JP
      SELECT $1 * interval '1 month' | 0 | 1.5
      """)
  void convertsAsPostgresDoes(String sql, String oid, String value) {
    assertThat(executeQuery(TestCluster.getShared().getSqlUrl(), sql, oid, value))
        .isEqualTo(executeQuery(ReferencePostgres.getShared().getSqlUrl(), sql, oid, value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT 'JP'::text = $1 | 1042 | `JP `
      SELECT 'JP'::text = ANY($1) | 1014 | {"JP "}
      SELECT $1::text | 700 | 0.1
      SELECT x::numeric FROM (SELECT $1 AS x) t | 700 | 0.1
      SELECT x::text FROM (SELECT $1 AS x) t | 700 | 0.1
      """)
  void refusesValueThatWouldDiffer(String sql, String oid, String value) {
    assertThat(executeQuery(TestCluster.getShared().getSqlUrl(), sql, oid, value))
        .isEqualTo("0A000");
  }

  @Test
  @ExpectedFailure("C20")
  void keepsSinglePrecisionInArithmetic() {
    convertsAsPostgresDoes("SELECT ($1 + $1)::numeric", "700", "0.1");
  }

  private static String executeQuery(String url, String sql, String oid, String value) {
    return Programs.runPython(SCRIPT, url, sql, oid, value).requireSuccess().strip();
  }
}
