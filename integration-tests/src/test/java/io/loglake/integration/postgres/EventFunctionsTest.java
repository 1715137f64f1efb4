package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Json;
import io.loglake.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the JSON functions, {@code try_cast} and {@code max_by} over a stored table with
 * PostgreSQL.
 */
final class EventFunctionsTest {
  private static final List<String> DOCUMENTS =
      """
        {"items": [{"sku": "a", "price": 1.50}, {"price":2e1,"sku":"é\\"\\n\\u001f\\ud83d\\ude00"}], "a": null, "n": 2.5}
        {"bb": 1, "a": {"b" : [1,  2, [3]]}, "bb": "last", "": true, "n": -0.0}
        [1, "a", null, {"a": 1.0}, [], -1e-3, false]
        []
        {}
        "a"
        1.0
        null
        """
          .lines()
          .toList();

  @BeforeAll
  static void loadTables() throws SQLException {
    String columns = "(id INTEGER, doc TEXT, properties %s)";
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        "CREATE TABLE documents "
            + columns.formatted("MAP<VARCHAR, VARCHAR>")
            + " WITH (bucket_by = 'id', kafka_partitions = '2')");
    List<String> records = new ArrayList<>();
    try (Connection postgres = ReferencePostgres.getShared().connect();
        Statement statement = postgres.createStatement()) {
      statement.execute("CREATE TABLE documents " + columns.formatted("jsonb"));
      for (int id = 0; id < 25 * DOCUMENTS.size(); id++) {
        String document = DOCUMENTS.get(id % DOCUMENTS.size());
        Map<String, Object> properties =
            Map.of("plan", "[pro", "items", List.of(Map.of("sku", "s" + id % 3, "count", id)));
        records.add(
            Json.MAPPER
                .valueToTree(Map.of("id", id, "doc", document, "properties", properties))
                .toString());
        statement.execute(
            "INSERT INTO documents VALUES (%d, $$%s$$, $$%s$$)"
                .formatted(id, document, Json.MAPPER.valueToTree(properties)));
      }
    }
    cluster.produce("documents", records);
    cluster.waitForRowCount("documents", records.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "jsonb"})
  void readsJson(String type) throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        SELECT j, j -> 'a', j ->> 'a', j -> 'bb', j -> 1, j ->> 0, j -> -1, j ->> -2, j -> 9, j ->> '', JSON_typeof(j) FROM (SELECT id, doc::JSON AS j FROM documents) AS d ORDER BY id
        SELECT doc::JSON #> '{a,b,-1}', doc::JSON #>> '{items,1,sku}', doc::JSON #>> '{}', doc::JSON #> '{3,NULL}', doc::JSON #> '{x}', JSON_typeof(doc::JSON) FROM documents ORDER BY id
        SELECT JSON_extract_path(doc::JSON, 'items', '1'), JSON_extract_path_text(doc::JSON, 'a', 'b'), JSON_array_length(doc::JSON -> 'items') FROM documents ORDER BY id
        SELECT id, e.* FROM documents, JSON_array_elements(doc::JSON) WITH ORDINALITY AS e WHERE JSON_typeof(doc::JSON) = 'array' ORDER BY 1, 3
        SELECT item ->> 'sku', sum((item ->> 'price')::numeric) FROM documents, JSON_array_elements(doc::JSON -> 'items') AS item GROUP BY 1 ORDER BY 1
        SELECT id, value FROM documents LEFT JOIN JSON_array_elements_text(doc::JSON #> '{a,b}') ON true ORDER BY 1, 2
        SELECT id, value FROM documents LEFT JOIN JSON_array_elements_text(doc::JSON) ON true WHERE JSON_typeof(doc::JSON) = 'array' ORDER BY 1, 2
        SELECT id, CASE WHEN JSON_typeof(doc::JSON) = 'array' THEN (SELECT count(*) FROM JSON_array_elements(doc::JSON)) END FROM documents ORDER BY 1
        SELECT * FROM JSON_array_elements_text('[1, "a", null]') AS e
        SELECT id, JSON_array_elements(coalesce(doc::JSON -> 'items', '[]')) ->> 'sku' FROM documents ORDER BY 1, 2
        SELECT id, e.* FROM documents, JSON_each(doc::JSON) WITH ORDINALITY AS e WHERE doc LIKE '{%' ORDER BY 1, 4
        SELECT id, e.* FROM documents, JSON_each_text(doc::JSON) WITH ORDINALITY AS e WHERE doc LIKE '{%' ORDER BY 1, 4
        SELECT JSON_object_keys(doc::JSON), count(*) FROM documents WHERE doc LIKE '{%' GROUP BY 1 ORDER BY 1
        SELECT doc::JSON ->> 'bb', count(*), count(doc::JSON -> 'a') FROM documents WHERE doc::JSON -> 'n' IS NOT NULL GROUP BY 1 ORDER BY 1
        SELECT count(*) FROM documents WHERE EXISTS (SELECT FROM JSON_array_elements(doc::JSON -> 'items') AS item WHERE item ->> 'sku' = 'a')
        SELECT JSON_array_length(doc::JSON) FROM documents
        SELECT JSON_array_elements('{}')
        SELECT * FROM JSON_each('[]')
        SELECT (doc || 'x')::JSON FROM documents
        SELECT ''::JSON
        SELECT '[1,]'::JSON
        SELECT '"open'::JSON
        SELECT '1 2'::JSON
        SELECT '{}'::JSON['a']
        SELECT ' [1] '::JSON, pg_typeof('1'::JSON)::text
        """
            .replace("JSON", type));
  }

  @Test
  void comparesJsonb() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        SELECT j ? 'a', j ?| '{x,bb}', j ?& '{a,n}', j = '1', j <> '{}', j IN ('[]', 'null'), nullif(j, 'null'), j['a']['b'][0], (j -> 'n')::int FROM (SELECT id, doc::jsonb AS j FROM documents) AS d ORDER BY id
        SELECT a.doc::jsonb @> b.doc::jsonb, a.doc::jsonb <@ b.doc::jsonb FROM documents a, documents b WHERE a.id < 8 AND b.id < 8 ORDER BY a.id, b.id
        SELECT doc::jsonb @> '{"items": [{"price": 20.0}]}', doc::jsonb @> '{"a": {"b": 1}}', doc::jsonb @> '[{"a": 1}, 1, 1]' FROM documents ORDER BY id
        SELECT count(*) FROM documents WHERE doc::jsonb IN (SELECT '1'::jsonb)
        SELECT count(*) FROM documents JOIN (VALUES ('1.00'::jsonb)) AS v (j) ON doc::jsonb = j
        """);
  }

  @Test
  void readsNestedValuesOfAMap() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        SELECT properties -> 'items' -> 0, properties -> 'plan', properties #>> '{items,0,sku}', properties @> '{"items": [{"sku": "s1"}]}' FROM documents ORDER BY id
        SELECT j::jsonb, count(*) FROM (VALUES ('{"a":"1","b":10}'), ('{"b": 1e1, "a": "1"}'), ('{}')) AS v (j) GROUP BY 1 ORDER BY 2
        SELECT count(DISTINCT j::jsonb) FROM (VALUES ('{"a":"1"}'), ('{"a": "1"}'), ('null'), (NULL)) AS v (j)
        SELECT DISTINCT j::jsonb, count(*) OVER (PARTITION BY j::jsonb) FROM (VALUES ('{"a":"1"}'), ('{"a": "1"}')) AS v (j)
        SELECT '{"a":"1"}'::jsonb UNION SELECT '{"a": "1"}'::jsonb
        SELECT item ->> 'sku', sum((item -> 'count')::int) FROM documents, jsonb_array_elements(properties -> 'items') AS item GROUP BY 1 ORDER BY 1
        SELECT key, value FROM documents, jsonb_each(properties) WHERE id = 1 ORDER BY 1
        """);
  }

  @Test
  void readsTextAsJsonWithoutACast() throws SQLException {
    assertThat(
            TestCluster.getShared()
                .queryRows(
                    "SELECT doc -> 'items' -> 0 ->> 'sku', json_array_length(properties['items']), properties['items'] #>> '{0,sku}' FROM documents WHERE id = 0"))
        .containsExactly("a|1|s0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*) FROM numbers GROUP BY j",
        "DISTINCT j FROM numbers",
        "DISTINCT ON (j) 1 FROM numbers",
        "count(DISTINCT j) FROM numbers",
        "count(*) OVER (PARTITION BY j) FROM numbers",
        "j FROM numbers EXCEPT SELECT '1'::jsonb"
      })
  void refusesToGroupEqualNumbersWithDifferentScales(String query) throws SQLException {
    try (Connection connection = TestCluster.getShared().connect()) {
      assertThat(
              StatementResult.executeStatement(
                      connection,
                      "WITH numbers (j) AS (VALUES ('1'::jsonb), ('1.0')) SELECT " + query)
                  .sqlState())
          .isEqualTo("0A000");
    }
  }

  @Test
  void castsInvalidValuesToNull() throws SQLException {
    try (Connection connection = TestCluster.getShared().connect()) {
      assertThat(
              StatementResult.executeStatement(
                      connection,
                      """
        SELECT sum(try_cast(doc AS numeric(4, 2))), count(try_cast(left(doc, 3) AS jsonb)),
          count(try_cast(id AS decimal(2, 0))), try_cast('2026-02-30' AS date), try_cast('3000000000' AS int),
          try_cast('2026-01-01 09:00+09' AS timestamptz) = '2026-01-01 00:00Z', try_cast('{1,x}' AS int[])
        FROM documents
        """)
                  .toString())
          .isEqualTo("[[25.00, 100, 100, null, null, t, null]]");
      assertThat(
              StatementResult.executeStatement(
                      connection, "SELECT try_cast(1 / id AS text) FROM documents")
                  .sqlState())
          .isEqualTo("22012");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k",
        "k / 7.0",
        "k::numeric * k * k",
        "k / 3::float8",
        "k || repeat('é', id % 3)",
        "k * INTERVAL '7 hours'",
        "DATE '2026-01-01' + k"
      })
  void findsTheValueAtAnExtremeKey(String key) throws SQLException {
    String input =
        "(SELECT id, id %% 7 AS g, %s AS key, nullif(doc, '[]') AS text, ARRAY[id] AS list FROM (SELECT *, nullif(id * 37 %% 200 - 100, 99) AS k FROM documents) AS d) AS t"
            .formatted(key);
    try (PostgresComparison comparison = PostgresComparison.open()) {
      StatementResult expected =
          StatementResult.executeStatement(
              comparison.postgres(),
              "SELECT (array_agg(text ORDER BY key DESC NULLS LAST))[1], (array_agg(id ORDER BY key) FILTER (WHERE id > 195))[1], (array_agg(id ORDER BY key))[1:1] FROM "
                  + input
                  + " GROUP BY g ORDER BY g");
      assertThat(expected.rows()).hasSize(7);
      for (String query :
          List.of(
              "SELECT max_by(text, key), min_by(id, key) FILTER (WHERE id > 195), min_by(list, key) FROM %s GROUP BY g ORDER BY g",
              "SELECT DISTINCT ON (g) max_by(text, key) OVER w, min_by(id, key) FILTER (WHERE id > 195) OVER w, min_by(list, key) OVER w FROM %s WINDOW w AS (PARTITION BY g) ORDER BY g")) {
        assertThat(StatementResult.executeStatement(comparison.logLake(), query.formatted(input)))
            .hasToString(expected.toString());
      }
    }
  }
}
