package io.loglake.integration.postgres;

import io.loglake.integration.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates the statements of {@link GeneratedPrivilegesTest}. All names start with a prefix. */
final class PrivilegeStatements {
  static final String ADMIN = "admin";
  private static final List<String> COLUMNS = List.of("id", "a", "b");

  private final Random random;
  private final ValueType type;
  private final List<String> userNames;
  private final List<String> roleNames;
  private final List<String> schemaNames;
  private final List<String> tableNames;
  private final List<String> viewNames;
  private int lastValue;

  /**
   * @param skipQuery returns a row in PostgreSQL if {@code sql} would meet a documented difference:
   *     LogLake revokes no privilege of an owner, only an administrator reassigns objects, and a
   *     temporary table has no view and no other owner
   */
  record Step(String userName, String sql, @Nullable String skipQuery) {
    Step(String userName, String sql) {
      this(userName, sql, null);
    }
  }

  PrivilegeStatements(Random random, String prefix, ValueType type) {
    this.type = type;
    this.random = random;
    userNames = List.of(prefix + "ann", prefix + "bob", prefix + "cal");
    roleNames = List.of(prefix + "staff", prefix + "leads");
    // The first is in the default search path of its user.
    schemaNames = List.of(prefix + "ann", prefix + "sales");
    tableNames = List.of(prefix + "t", prefix + "u");
    viewNames = List.of(prefix + "v", prefix + "w");
  }

  List<String> getUserNames() {
    return userNames;
  }

  List<Step> listSetupSteps() {
    List<String> statements = new ArrayList<>();
    roleNames.forEach(name -> statements.add("CREATE ROLE " + name));
    statements.add("GRANT %s TO %s".formatted(roleNames.getFirst(), String.join(", ", userNames)));
    statements.add("GRANT TEMP ON DATABASE {database} TO " + String.join(", ", userNames));
    for (String schemaName : schemaNames) {
      statements.add("CREATE SCHEMA " + schemaName);
      statements.add("GRANT ALL ON SCHEMA %s TO %s".formatted(schemaName, roleNames.getFirst()));
      statements.add(
          "CREATE TABLE %s.%s AS %s".formatted(schemaName, tableNames.getFirst(), drawRow()));
    }
    return statements.stream().map(sql -> new Step(ADMIN, sql)).toList();
  }

  String drawSessionName() {
    return random.nextInt(3) == 0 ? ADMIN : draw(userNames);
  }

  Step drawStep(String userName) {
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 -> new Step(userName, sortQuery(drawQuery()));
      case 4 -> new Step(userName, drawModification());
      case 5, 6 -> random.nextInt(4) == 0 ? drawTemporaryStep(userName) : drawDefinition(userName);
      case 7, 8 -> drawRelationGrant(userName);
      default -> drawAdministration(userName);
    };
  }

  /** LogLake does not order jsonb values. */
  private String sortQuery(String query) {
    return type == ValueType.JSONB
        ? "SELECT * FROM (%s) AS q(x, y) ORDER BY x::text, y::text".formatted(query)
        : query + " ORDER BY 1, 2";
  }

  private String drawQuery() {
    String relation = qualifyName(draw(random.nextInt(3) == 0 ? viewNames : tableNames));
    return switch (random.nextInt(5)) {
      case 0 -> "SELECT * FROM " + relation;
      case 1 -> "SELECT count(*), 0 FROM " + relation;
      case 2 ->
          "SELECT %s, 0 FROM %s WHERE %s %s %s"
              .formatted(
                  draw(COLUMNS),
                  relation,
                  draw(COLUMNS),
                  type == ValueType.JSONB ? "<>" : ">",
                  type.formatLiteral(0));
      case 3 ->
          "SELECT x.id, y.%s FROM %s AS x JOIN %s AS y USING (%s)"
              .formatted(draw(COLUMNS), relation, drawTable(), draw(COLUMNS));
      default -> "SELECT %s, 0 FROM %s".formatted(draw(COLUMNS), relation);
    };
  }

  private String drawModification() {
    return switch (random.nextInt(8)) {
      case 0 -> "TRUNCATE " + drawTable();
      case 1 ->
          // PostgreSQL has no max of uuid or jsonb.
          (type == ValueType.UUID || type == ValueType.JSONB
                  ? "INSERT INTO %s (id) SELECT %2$s FROM %3$s ORDER BY %2$s::text LIMIT 1"
                  : "INSERT INTO %s (id) SELECT max(%s) FROM %s")
              .formatted(drawTable(), draw(COLUMNS), drawTable());
      case 2 ->
          "UPDATE %s SET a = %s"
              .formatted(drawTable(), draw(List.of(type.formatLiteral(1), "id", "b")));
      case 3 ->
          "UPDATE %s x SET b = %s FROM %s y WHERE x.%s = y.%s"
              .formatted(
                  drawTable(),
                  type.formatLiteral(2),
                  qualifyName(draw(viewNames)),
                  draw(COLUMNS),
                  draw(COLUMNS));
      case 4 ->
          "MERGE INTO %s x USING (SELECT %s AS n) y ON x.%s = n %s"
              .formatted(
                  drawTable(),
                  type.formatLiteral(1),
                  draw(COLUMNS),
                  draw(
                      List.of(
                          "WHEN MATCHED THEN UPDATE SET a = b",
                          "WHEN NOT MATCHED THEN INSERT (id) VALUES (n)",
                          "WHEN MATCHED THEN UPDATE SET a = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n)")));
      default -> "INSERT INTO %s (id, a, b) %s".formatted(drawTable(), drawRow());
    };
  }

  /** A temporary table hides the permanent tables of its name from its own session only. */
  private Step drawTemporaryStep(String userName) {
    String name = draw(tableNames);
    return new Step(
        userName,
        switch (random.nextInt(6)) {
          case 0, 1 -> "CREATE TEMP TABLE %s AS %s".formatted(name, drawRow());
          case 2 -> "CREATE TEMP TABLE %s AS TABLE %s".formatted(name, drawTable());
          case 3 -> "CREATE TEMP TABLE %s (LIKE %s)".formatted(name, drawTable());
          case 4 -> "DROP TABLE pg_temp." + name;
          default -> "DISCARD TEMP";
        });
  }

  private Step drawDefinition(String userName) {
    String sql = drawDefinition();
    return new Step(
        userName,
        sql,
        sql.matches(".*(CREATE OR REPLACE VIEW|TABLE .* OWNER TO) .*")
            ? "SELECT FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND '%s' ~ (' ' || relname || '\\M')"
                .formatted(sql.replace("'", "''"))
            : null);
  }

  private String drawDefinition() {
    String table = drawTable();
    return switch (random.nextInt(14)) {
      case 0, 1, 2, 3 -> "CREATE TABLE %s AS %s".formatted(table, drawRow());
      case 4, 5, 6 -> {
        // Only LogLake checks SELECT when it creates a view, so the query runs first.
        boolean isNested = random.nextInt(3) == 0;
        String query =
            "SELECT id, %s AS a, %s AS b FROM %s"
                .formatted(
                    draw(COLUMNS),
                    draw(COLUMNS),
                    isNested ? qualifyName(viewNames.getFirst()) : table);
        yield "SELECT count(*) FROM (%s) AS q WHERE (id IS NULL) = (a = b); CREATE OR REPLACE VIEW %s AS %s"
            .formatted(query, qualifyName(isNested ? viewNames.getLast() : draw(viewNames)), query);
      }
      case 7 ->
          "DROP TABLE %s%s%s"
              .formatted(draw(List.of("", "IF EXISTS ")), table, draw(List.of("", " CASCADE")));
      case 8 -> "DROP VIEW IF EXISTS " + qualifyName(draw(viewNames));
      case 9 -> "ALTER TABLE %s RENAME TO %s".formatted(table, draw(tableNames));
      case 10 -> "ALTER TABLE %s SET SCHEMA %s".formatted(table, drawSchema());
      case 11 ->
          "ALTER TABLE %1$s RENAME a TO c; ALTER TABLE %1$s RENAME b TO a; ALTER TABLE %1$s RENAME c TO b"
              .formatted(table);
      case 12 -> "ALTER VIEW %s OWNER TO %s".formatted(qualifyName(draw(viewNames)), drawGrantee());
      default -> "ALTER TABLE %s OWNER TO %s".formatted(table, drawGrantee());
    };
  }

  private Step drawRelationGrant(String userName) {
    String privilege =
        draw(
            List.of(
                "SELECT",
                "SELECT (id)",
                "SELECT (id, a)",
                "SELECT (b)",
                "INSERT",
                "UPDATE",
                "ALL"));
    String name = draw(random.nextInt(3) == 0 ? viewNames : tableNames);
    String grantee = drawGrantee();
    return random.nextInt(5) < 3
        ? new Step(
            userName, "GRANT %s ON %s TO %s".formatted(privilege, qualifyName(name), grantee))
        : new Step(
            userName,
            "REVOKE %s ON %s FROM %s".formatted(privilege, qualifyName(name), grantee),
            "SELECT FROM pg_class WHERE relname = '%s' AND pg_get_userbyid(relowner) = '%s'"
                .formatted(name, grantee));
  }

  private Step drawAdministration(String userName) {
    String schema = draw(schemaNames);
    String grantee = drawGrantee();
    String creator = draw(userNames);
    boolean isGrant = random.nextInt(4) > 0;
    String change = isGrant ? "GRANT %s TO " + grantee : "REVOKE %s FROM " + grantee;
    return switch (random.nextInt(12)) {
      case 0, 1 -> new Step(userName, change.formatted(draw(roleNames)));
      case 2, 3 ->
          new Step(
              userName,
              change.formatted(draw(List.of("USAGE", "CREATE", "ALL")) + " ON SCHEMA " + schema),
              "SELECT FROM pg_namespace WHERE nspname = '%s' AND pg_get_userbyid(nspowner) = '%s'"
                  .formatted(schema, grantee));
      case 4, 5 ->
          new Step(
              userName,
              "ALTER DEFAULT PRIVILEGES FOR ROLE %s%s %s"
                  .formatted(
                      creator,
                      draw(List.of("", " IN SCHEMA " + schema)),
                      change.formatted(draw(List.of("SELECT", "ALL")) + " ON TABLES")),
              "SELECT WHERE '%s' = '%s'".formatted(creator, grantee));
      case 6 ->
          new Step(
              userName,
              "ALTER SCHEMA %s OWNER TO %s".formatted(schema, grantee),
              "SELECT WHERE current_user <> 'postgres'");
      case 7 ->
          new Step(
              userName,
              "DROP SCHEMA %1$s CASCADE; CREATE SCHEMA %1$s AUTHORIZATION %2$s; GRANT ALL ON SCHEMA %1$s TO %3$s"
                  .formatted(schema, grantee, roleNames.getFirst()));
      case 8 ->
          new Step(
              userName,
              "REASSIGN OWNED BY %s TO %s".formatted(creator, grantee),
              "SELECT WHERE current_user <> 'postgres'");
      // A lasting membership would hide the other grants.
      case 9 ->
          new Step(
              userName,
              (random.nextInt(5) == 0
                      ? "GRANT pg_read_all_data TO "
                      : "REVOKE pg_read_all_data FROM ")
                  + roleNames.getLast());
      default ->
          new Step(
              userName,
              "SET search_path = %s, %s, %s"
                  .formatted(drawSchema(), draw(List.of("\"$user\"", schema)), drawSchema()));
    };
  }

  private String drawRow() {
    return "SELECT %s AS id, %s AS a, %s AS b"
        .formatted(
            type.formatLiteral(++lastValue),
            type.formatLiteral(++lastValue),
            type.formatLiteral(++lastValue));
  }

  private String drawTable() {
    return qualifyName(draw(tableNames));
  }

  private String qualifyName(String name) {
    return random.nextInt(3) == 0 ? name : drawSchema() + "." + name;
  }

  private String drawSchema() {
    return random.nextInt(8) == 0 ? "public" : draw(schemaNames);
  }

  private String drawGrantee() {
    return draw(Stream.concat(userNames.stream(), roleNames.stream()).toList());
  }

  private String draw(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
