package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares schemas, owners, roles and column grants with PostgreSQL. */
final class SchemasAndRolesTest {
  private final Map<String, PostgresComparison> sessionsByUser = new HashMap<>();

  @AfterEach
  void closeSessions() throws SQLException {
    for (PostgresComparison session : sessionsByUser.values()) {
      session.close();
    }
  }

  @Test
  void resolvesNamesBySearchPath() throws SQLException {
    assertSameResults(
        """
        admin: SHOW search_path
        admin: CREATE SCHEMA east
        admin: CREATE SCHEMA "West"
        admin: CREATE SCHEMA east
        admin: CREATE SCHEMA IF NOT EXISTS east
        admin: CREATE SCHEMA pg_mine
        admin: CREATE TABLE items AS SELECT 0 AS id
        admin: CREATE TABLE east.items AS SELECT 1 AS id
        admin: CREATE TABLE "West".items AS SELECT 2 AS id
        admin: CREATE TABLE missing.items (id INTEGER)
        admin: TABLE missing.items
        admin: TABLE "east.items"
        admin: INSERT INTO missing.items VALUES (1)
        admin: DROP TABLE missing.items
        admin: DROP TABLE "east.items"
        admin: DROP TABLE IF EXISTS "east.items"
        admin: DROP TABLE IF EXISTS missing.items
        admin: DROP VIEW IF EXISTS missing.items
        admin: SELECT east.items.id, items.id, east.items.* FROM east.items
        admin: SELECT public.items.id FROM east.items
        admin: SELECT (SELECT east.items.id * 10 + "West".items.id FROM "West".items) FROM east.items
        admin: SET search_path = missing, "West", east
        admin: SHOW search_path
        admin: SELECT id, current_schema, current_schemas(true), current_schemas(false) FROM items
        admin: SELECT 'items'::regclass, 'east.items'::regclass, '"West".items'::regclass, 'public.items'::regclass
        admin: SELECT nspname, pg_table_is_visible(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = 'items' ORDER BY 1
        admin: INSERT INTO items VALUES (3), (4)
        admin: DELETE FROM items WHERE items.id = 4
        admin: CREATE VIEW item_ids AS SELECT id FROM items UNION ALL SELECT east.items.id FROM east.items
        admin: SELECT set_config('search_path', 'EAST,public', false)
        admin: TABLE items
        admin: TABLE item_ids
        admin: SELECT id FROM "West".item_ids ORDER BY 1
        admin: ALTER TABLE items RENAME TO parts
        admin: ALTER TABLE parts SET SCHEMA "West"
        admin: ALTER TABLE items SET SCHEMA "West"
        admin: ALTER TABLE items SET SCHEMA missing
        admin: SELECT id FROM "West".item_ids ORDER BY 1
        admin: SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema IN ('east', 'West') ORDER BY 1, 2
        admin: SELECT set_config('search_path', 'a b', false)
        admin: SET search_path = ''
        admin: SELECT current_schema
        admin: TABLE items
        admin: CREATE TABLE items (id INTEGER)
        admin: SET search_path = information_schema
        admin: SELECT schema_name FROM schemata WHERE schema_name = 'east'
        admin: RESET search_path
        admin: CREATE VIEW west_parts AS TABLE "West".parts
        admin: DROP SCHEMA east, "West"
        admin: DROP SCHEMA IF EXISTS missing, east, "West" CASCADE
        admin: DROP SCHEMA east
        admin: TABLE west_parts
        admin: TABLE items
        """);
  }

  @Test
  void changesDefinitionsInTransactions() throws SQLException {
    assertSameResults(
        """
        tom: SELECT 1
        admin: BEGIN
        admin: CREATE SCHEMA drafts
        admin: CREATE ROLE editors
        admin: CREATE TABLE drafts.notes AS SELECT 1 AS id
        admin: ROLLBACK
        admin: SELECT nspname FROM pg_namespace WHERE nspname = 'drafts'
        admin: BEGIN
        admin: CREATE ROLE editors
        admin: CREATE SCHEMA drafts AUTHORIZATION editors
        admin: SET LOCAL search_path = drafts
        admin: CREATE TABLE notes AS SELECT 2 AS id
        admin: INSERT INTO notes VALUES (3)
        admin: SELECT sum(id) FROM notes
        admin: GRANT SELECT (id) ON notes TO editors
        admin: GRANT editors TO tom
        tom: SELECT sum(id) FROM drafts.notes
        admin: COMMIT
        tom: BEGIN
        tom: CREATE TABLE drafts.copies AS TABLE drafts.notes
        tom: INSERT INTO drafts.copies VALUES (4)
        tom: DELETE FROM drafts.copies WHERE id = 2
        tom: SELECT sum(id) FROM drafts.copies
        tom: COMMIT
        tom: SELECT sum(id) FROM drafts.copies
        admin: BEGIN
        admin: DROP SCHEMA drafts CASCADE
        admin: ROLLBACK
        tom: SELECT sum(id) FROM drafts.copies
        """);
  }

  @Test
  void inheritsPrivilegesOfRoles() throws SQLException {
    assertSameResults(
        """
        admin: CREATE SCHEMA sales
        admin: CREATE TABLE sales.orders AS SELECT 1 AS id
        admin: CREATE ROLE readers
        admin: CREATE ROLE analysts WITH NOLOGIN
        admin: CREATE ROLE readers
        admin: GRANT SELECT ON ALL TABLES IN SCHEMA sales TO readers
        ann: TABLE sales.orders
        admin: GRANT readers TO analysts
        admin: GRANT analysts TO readers
        admin: GRANT readers TO readers
        admin: GRANT missing TO ann
        admin: GRANT analysts TO ann
        ann: TABLE sales.orders
        ann: TABLE sales.missing
        ann: SET search_path = sales, public
        ann: TABLE orders
        ann: SELECT current_schema, has_schema_privilege('sales', 'USAGE')
        admin: GRANT SELECT ON SCHEMA sales TO analysts
        admin: GRANT USAGE ON SCHEMA missing TO analysts
        admin: GRANT USAGE ON SCHEMA sales TO analysts
        ann: TABLE orders
        ann: INSERT INTO orders VALUES (2)
        admin: GRANT INSERT ON sales.orders TO readers
        ann: INSERT INTO orders VALUES (2)
        ann: SELECT has_table_privilege('orders', 'INSERT'), has_table_privilege('sales.orders', 'DELETE'), pg_has_role('readers', 'MEMBER')
        admin: SELECT has_schema_privilege('ann', 'sales', 'USAGE'), has_schema_privilege('ann', 'sales', 'CREATE'), pg_has_role('readers', 'analysts', 'USAGE')
        admin: SELECT has_schema_privilege('missing', 'USAGE')
        admin: SELECT pg_get_userbyid(roleid), rolname, rolcanlogin FROM pg_auth_members JOIN pg_roles r ON r.oid = member WHERE rolname IN ('ann', 'analysts') ORDER BY 1
        ann: CREATE ROLE others
        ann: GRANT readers TO ann
        ann: DROP ROLE readers
        admin: REVOKE readers FROM analysts
        ann: TABLE orders
        admin: GRANT readers TO ann
        admin: DROP ROLE readers
        admin: REVOKE ALL ON sales.orders FROM readers
        admin: DROP ROLE readers
        admin: CREATE ROLE readers
        admin: GRANT SELECT ON sales.orders TO readers
        ann: TABLE orders
        admin: DROP SCHEMA sales CASCADE
        admin: CREATE SCHEMA sales
        ann: SELECT has_schema_privilege('sales', 'USAGE')
        admin: DROP ROLE analysts
        """);
  }

  @Test
  void enforcesColumnGrants() throws SQLException {
    assertSameResults(
        """
        admin: CREATE TABLE people AS SELECT 1 AS id, 'Oslo' AS city, 'a@example.com' AS email
        cal: SELECT count(*) FROM people
        admin: GRANT SELECT (missing) ON people TO cal
        admin: GRANT SELECT (id, city) ON people TO cal
        cal: SELECT id, city, count(*) FROM people GROUP BY 1, 2
        cal: TABLE people
        cal: SELECT p.* FROM people p
        cal: SELECT id FROM people WHERE email LIKE 'a%'
        cal: SELECT id FROM people WHERE false AND email = ''
        cal: SELECT id FROM people ORDER BY email
        cal: SELECT count(*) FROM people GROUP BY email
        cal: SELECT count(*) FILTER (WHERE email > '') FROM people
        cal: SELECT rank() OVER (ORDER BY email) FROM people
        cal: SELECT DISTINCT ON (email) id FROM people
        cal: SELECT count(DISTINCT people.*) FROM people
        cal: SELECT c FROM people AS p (a, b, c)
        cal: SELECT email FROM people AS p (a, email, c)
        cal: SELECT id FROM (SELECT * FROM people) p
        cal: WITH p AS (TABLE people) SELECT id FROM p
        cal: SELECT a.city FROM people a JOIN people b USING (id)
        cal: SELECT a.id FROM people a JOIN people b USING (email)
        cal: SELECT id FROM people a NATURAL JOIN people b
        cal: SELECT (SELECT p.email) FROM people p
        cal: SELECT x FROM people, LATERAL (SELECT email AS x) l
        cal: SELECT column_name FROM information_schema.columns WHERE table_name = 'people' ORDER BY 1
        cal: SELECT has_table_privilege('people', 'SELECT'), has_any_column_privilege('people', 'SELECT')
        cal: SELECT has_column_privilege('people', 'city', 'SELECT'), has_column_privilege('people', 'email', 'SELECT')
        admin: SELECT has_column_privilege('cal', 'people', 2::int2, 'SELECT')
        admin: ALTER TABLE people RENAME COLUMN city TO town
        admin: ALTER TABLE people RENAME COLUMN email TO city
        cal: SELECT town FROM people
        cal: SELECT city FROM people
        admin: ALTER TABLE people DROP COLUMN town
        admin: ALTER TABLE people ADD COLUMN town VARCHAR
        cal: SELECT town FROM people
        admin: GRANT SELECT ON people TO cal
        admin: REVOKE SELECT (city) ON people FROM cal
        cal: SELECT city FROM people
        admin: REVOKE SELECT ON people FROM cal
        cal: SELECT id FROM people
        admin: CREATE VIEW contacts AS SELECT id, city FROM people
        admin: GRANT SELECT (id) ON contacts TO cal
        cal: SELECT id FROM contacts
        cal: SELECT city FROM contacts
        admin: REVOKE SELECT (id) ON contacts FROM cal
        cal: SELECT count(*) FROM contacts
        """);
  }

  @Test
  void enforcesOwnership() throws SQLException {
    assertSameResults(
        """
        eve: CREATE SCHEMA eve
        bob: CREATE TABLE mine (id INTEGER)
        admin: CREATE SCHEMA AUTHORIZATION eve
        admin: CREATE TABLE salaries AS SELECT 1 AS id, 100 AS amount
        admin: GRANT SELECT (id) ON salaries TO eve
        eve: CREATE TABLE scores (id INTEGER)
        eve: INSERT INTO scores SELECT id FROM salaries
        eve: INSERT INTO scores SELECT amount FROM salaries
        eve: CREATE TABLE amounts AS SELECT amount FROM salaries
        eve: ALTER TABLE scores ADD COLUMN score INTEGER
        eve: TABLE eve.scores
        eve: ALTER TABLE scores SET SCHEMA public
        eve: ALTER TABLE scores OWNER TO bob
        eve: ALTER TABLE salaries OWNER TO eve
        eve: ALTER TABLE salaries SET SCHEMA eve
        eve: DROP TABLE salaries
        eve: CREATE VIEW salary_ids AS SELECT id FROM salaries
        eve: GRANT ALL ON SCHEMA eve TO bob
        bob: TABLE eve.scores
        bob: GRANT SELECT ON eve.scores TO bob
        bob: DROP TABLE eve.scores
        bob: TRUNCATE eve.scores
        bob: ALTER TABLE eve.scores RENAME TO points
        bob: CREATE OR REPLACE VIEW eve.salary_ids AS SELECT 7 AS id
        bob: DROP VIEW eve.salary_ids
        bob: DROP SCHEMA eve CASCADE
        eve: GRANT SELECT ON salary_ids TO bob
        bob: TABLE eve.salary_ids
        admin: REVOKE SELECT (id) ON salaries FROM eve
        eve: TABLE eve.salary_ids
        bob: TABLE eve.salary_ids
        admin: TABLE eve.salary_ids
        bob: CREATE TABLE eve.guests AS SELECT 5 AS id
        admin: SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'eve' ORDER BY 1
        admin: SELECT relname, pg_get_userbyid(relowner), pg_get_userbyid(nspowner) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'eve' ORDER BY 1
        eve: TABLE guests
        eve: DROP TABLE guests
        admin: ALTER TABLE eve.scores OWNER TO bob
        eve: TABLE scores
        bob: TABLE eve.scores
        admin: DROP USER eve
        admin: REASSIGN OWNED BY eve TO bob
        admin: SELECT schema_owner FROM information_schema.schemata WHERE schema_name = 'eve'
        admin: DROP USER eve
        bob: DROP SCHEMA eve CASCADE
        """);
  }

  @Test
  void acceptsAQuotedDatabaseName() throws SQLException {
    try (PostgresComparison session = PostgresComparison.open()) {
      for (String sql :
          """
        CREATE TABLE "%1$s"."public"."quoted" AS SELECT 1 AS id
        CREATE TABLE "%1$s"."public"."quoted_copy" (id INTEGER)
        INSERT INTO "%1$s"."public"."quoted" VALUES (2), (3)
        DELETE FROM "%1$s"."public"."quoted" WHERE id = 2
        ALTER TABLE "%1$s"."public"."quoted" ADD COLUMN note TEXT
        CREATE VIEW "%1$s"."public"."quoted_ids" AS SELECT id FROM "%1$s"."public"."quoted"
        SELECT id FROM "%1$s"."public"."quoted_ids" ORDER BY 1
        SELECT "%1$s"."public"."quoted"."id" FROM "%1$s"."public"."quoted" ORDER BY 1
        SELECT '"%1$s"."public"."quoted"'::regclass
        ALTER VIEW "%1$s"."public"."quoted_ids" RENAME TO quoted_keys
        DROP VIEW "%1$s"."public"."quoted_keys"
        TRUNCATE "%1$s"."public"."quoted"
        DROP TABLE IF EXISTS "%1$s"."public"."quoted" CASCADE
        DROP TABLE "%1$s"."public"."quoted_copy"
        """
              .lines()
              .toList()) {
        StatementResult actual =
            StatementResult.executeStatement(session.logLake(), sql.formatted("loglake"));
        assertThat(actual.errorMessage()).as(sql).isEmpty();
        assertThat(actual.rows())
            .as(sql)
            .isEqualTo(
                StatementResult.executeStatement(session.postgres(), sql.formatted("postgres"))
                    .rows());
      }
    }
  }

  @Test
  void grantsDefaultPrivileges() throws SQLException {
    assertSameResults(
        """
        dan: SELECT 1
        fay: SELECT 1
        admin: CREATE ROLE viewers
        admin: GRANT viewers TO fay
        admin: ALTER DEFAULT PRIVILEGES FOR ROLE dan GRANT USAGE ON SCHEMAS TO viewers
        admin: CREATE SCHEMA AUTHORIZATION dan
        dan: CREATE TABLE earlier AS SELECT 1 AS id
        dan: ALTER DEFAULT PRIVILEGES IN SCHEMA dan GRANT SELECT, INSERT ON TABLES TO viewers
        dan: ALTER DEFAULT PRIVILEGES IN SCHEMA missing GRANT SELECT ON TABLES TO viewers
        dan: ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO missing
        dan: ALTER DEFAULT PRIVILEGES GRANT SELECT (id) ON TABLES TO viewers
        dan: ALTER DEFAULT PRIVILEGES GRANT SELECT ON SCHEMAS TO viewers
        dan: ALTER DEFAULT PRIVILEGES IN SCHEMA dan GRANT USAGE ON SCHEMAS TO viewers
        fay: ALTER DEFAULT PRIVILEGES FOR USER dan GRANT ALL ON TABLES TO fay
        dan: CREATE TABLE later (id INTEGER)
        dan: CREATE VIEW ids AS TABLE earlier
        admin: CREATE TABLE dan.others (id INTEGER)
        fay: TABLE dan.earlier
        fay: INSERT INTO dan.later VALUES (2)
        fay: TRUNCATE dan.later
        fay: TABLE dan.later
        fay: TABLE dan.ids
        fay: TABLE dan.others
        dan: REVOKE SELECT ON ids FROM viewers
        dan: CREATE OR REPLACE VIEW ids AS TABLE later
        fay: TABLE dan.ids
        dan: ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM viewers
        dan: CREATE TABLE kept AS SELECT 3 AS id
        fay: TABLE dan.kept
        dan: ALTER DEFAULT PRIVILEGES IN SCHEMA dan REVOKE SELECT ON TABLES FROM viewers
        dan: CREATE TABLE hidden AS SELECT 4 AS id
        fay: TABLE dan.hidden
        admin: ALTER DEFAULT PRIVILEGES IN SCHEMA dan GRANT SELECT ON TABLES TO fay
        admin: CREATE TABLE dan.shared (id INTEGER)
        fay: TABLE dan.shared
        admin: GRANT pg_read_all_data TO viewers
        fay: TABLE dan.hidden
        admin: DROP SCHEMA dan CASCADE
        admin: DROP ROLE viewers
        admin: ALTER DEFAULT PRIVILEGES FOR ROLE dan REVOKE ALL ON SCHEMAS FROM viewers
        admin: DROP ROLE viewers
        """);
  }

  /** Each line is a user, a colon and a statement. A user is created on first use. */
  private void assertSameResults(String script) throws SQLException {
    sessionsByUser.put("admin", PostgresComparison.open());
    List<String> differences = new ArrayList<>();
    for (String line : script.lines().toList()) {
      String[] parts = line.split(": ", 2);
      if (!sessionsByUser.containsKey(parts[0])) {
        sessionsByUser.put(parts[0], sessionsByUser.get("admin").createUser(parts[0]));
      }
      sessionsByUser.get(parts[0]).findDifference(parts[1]).ifPresent(differences::add);
    }
    assertThat(differences).isEmpty();
  }
}
