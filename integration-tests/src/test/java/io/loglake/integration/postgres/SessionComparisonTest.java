package io.loglake.integration.postgres;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Compares cursors, views, recursive queries and {@code set_config} with PostgreSQL. */
final class SessionComparisonTest {
  @Test
  void readsCursors() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        DECLARE c CURSOR FOR SELECT 1
        FETCH missing
        CLOSE missing
        BEGIN
        DECLARE c NO SCROLL CURSOR WITHOUT HOLD FOR SELECT n, 'v' || n FROM generate_series(1, 10000) AS n
        DECLARE "Held" CURSOR WITH HOLD FOR VALUES (1), (2), (3)
        SELECT name FROM pg_cursors WHERE name <> '' ORDER BY 1
        FETCH c
        FETCH NEXT FROM c
        MOVE FORWARD 4090 IN c
        FETCH 10 FROM c
        SAVEPOINT s
        DECLARE c CURSOR FOR SELECT 1
        ROLLBACK TO s
        FETCH FORWARD c
        MOVE 5895 c
        FETCH ALL IN c
        FETCH FORWARD ALL FROM c
        FETCH "Held"
        COMMIT; BEGIN
        FETCH c
        ROLLBACK
        SELECT 1 / 0
        FETCH "Held"
        CLOSE ALL
        FETCH "Held"
        BEGIN; DECLARE h CURSOR WITH HOLD FOR SELECT 1; ROLLBACK
        FETCH h
        """);
  }

  @Test
  void setsParameters() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        SELECT current_setting('TimeZone') IS NULL, set_config('TimeZone', 'asia/tokyo', false)
        SELECT to_timestamp(0)::text
        SELECT set_config('application_name', 'a', false)
        SELECT set_config('application_name', 'b', false) WHERE false
        SELECT set_config('application_name', 'c', true)
        SELECT set_config('application_name', 'd', false); SELECT 1 / 0
        SHOW application_name
        BEGIN
        SELECT set_config('application_name', 'e', true)
        SHOW application_name
        COMMIT
        SHOW application_name
        SELECT set_config('missing', 'a', false)
        SELECT pg_advisory_unlock_all()
        """);
  }

  @Test
  void evaluatesRecursiveQueries() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        WITH RECURSIVE t (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 100) SELECT sum(n) FROM t
        WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT n FROM t LIMIT 3
        WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n * 2 % 7 FROM t) SELECT a.n, b.n FROM t a, t b ORDER BY 1, 2
        WITH RECURSIVE t (n) AS (SELECT 1.0 UNION ALL SELECT n * 1.5 FROM t WHERE n < 20) TABLE t
        WITH RECURSIVE e (a, b) AS (VALUES (1, 2), (2, 3), (2, 4)), p AS (SELECT 1 AS n, '1' AS path UNION ALL SELECT b, path || '/' || b FROM p JOIN e ON a = n) SELECT path FROM p ORDER BY 1
        WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT 3000000000) TABLE t
        WITH RECURSIVE t (n) AS (SELECT 1 WHERE false UNION ALL SELECT n FROM t) TABLE t
        WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM t WHERE n < 3) TABLE t
        CREATE TABLE recursion_edges (a INTEGER)
        WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t LEFT JOIN recursion_edges ON a = n WHERE n < 4) TABLE t
        """);
  }

  @Test
  void definesViews() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        BEGIN; CREATE TABLE vw_base (a INTEGER, b TEXT, c TEXT); CREATE VIEW vw_all AS SELECT * FROM vw_base; CREATE VIEW vw_count (n) AS SELECT count(b) FROM vw_all; COMMIT
        CREATE VIEW vw_join AS SELECT a, d FROM vw_base NATURAL RIGHT JOIN (VALUES (1, 2)) AS v (a, d)
        ALTER TABLE vw_base ADD COLUMN d INTEGER
        TABLE vw_join
        SELECT d FROM vw_all
        WITH vw_all AS (SELECT 'x' AS b) TABLE vw_count
        SELECT table_name, table_type, column_name, data_type FROM information_schema.columns JOIN information_schema.tables USING (table_name) WHERE table_name LIKE 'vw%' ORDER BY 1, 3
        CREATE VIEW vw_all AS SELECT 1
        CREATE VIEW vw_base AS SELECT 1
        CREATE OR REPLACE VIEW vw_base AS SELECT 1
        CREATE TABLE vw_all (a INTEGER)
        CREATE VIEW vw_bad AS SELECT a, a FROM vw_base
        CREATE VIEW vw_bad (x, y) AS SELECT 1
        CREATE VIEW vw_bad AS SELECT missing FROM vw_base
        CREATE VIEW vw_bad AS TABLE vw_bad
        CREATE OR REPLACE VIEW vw_count AS SELECT 1 AS n
        CREATE OR REPLACE VIEW vw_count AS SELECT count(*) AS m FROM vw_all
        CREATE OR REPLACE VIEW vw_count AS SELECT count(*) + 1 AS n, 'x' AS label FROM vw_all
        SELECT public.vw_count.n, label FROM public.vw_count
        INSERT INTO vw_base VALUES (1, 'b', 'c', 4)
        CREATE VIEW vw_part AS SELECT y, d FROM vw_base AS renamed (x, y)
        ALTER TABLE vw_base RENAME COLUMN b TO e
        ALTER TABLE vw_base RENAME COLUMN c TO b
        ALTER TABLE vw_base RENAME TO vw_moved
        CREATE TABLE vw_base AS SELECT 7 AS a, '[1]'::text AS b
        SELECT * FROM vw_all, vw_part, vw_base
        DROP TABLE vw_base
        ALTER TABLE vw_moved RENAME TO vw_all
        ALTER TABLE vw_moved RENAME TO vw_base
        CREATE TABLE vw_all AS SELECT 1 AS a
        ALTER TABLE vw_base DROP COLUMN b
        ALTER TABLE vw_base DROP COLUMN d
        BEGIN; DROP VIEW vw_count; ROLLBACK
        DROP TABLE vw_base
        DROP VIEW vw_all
        DROP VIEW vw_base
        DROP TABLE IF EXISTS vw_all
        DROP VIEW vw_missing
        DROP VIEW IF EXISTS vw_missing, vw_all, vw_count
        ALTER TABLE vw_base DROP COLUMN b
        TABLE vw_part
        DROP TABLE vw_base CASCADE
        SELECT viewname FROM pg_views WHERE viewname LIKE 'vw%'
        SET TIME ZONE 'Asia/Tokyo'
        CREATE VIEW vw_times AS SELECT TIMESTAMPTZ '2026-01-01' AS fixed, '2026-01-01'::timestamp::timestamptz AS local
        SET TIME ZONE 'UTC'
        SELECT fixed::text, local::text FROM vw_times
        DROP VIEW vw_times
        """);
  }
}
