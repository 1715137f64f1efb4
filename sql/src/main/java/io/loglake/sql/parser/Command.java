package io.loglake.sql.parser;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A parsed statement. */
public sealed interface Command {
  /** A statement without any token. */
  record Empty() implements Command {}

  /** SELECT or VALUES as a Calcite syntax tree. */
  record Query(SqlNode tree) implements Command {}

  /** EXPLAIN, which also runs the query if {@code analyze} is set. */
  record Explain(Query query, boolean analyze) implements Command {}

  /** SET, or RESET if {@code value} is null. RESET ALL has the name {@code all}. */
  record SetParameter(String name, @Nullable String value, boolean isLocal, String tag)
      implements Command {}

  /** SHOW of one parameter or of {@code all}. */
  record ShowParameter(String name) implements Command {}

  /** BEGIN or START TRANSACTION; {@code modes} holds values by parameter name. */
  record Begin(String tag, Map<String, String> modes) implements Command {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS if {@code setsDefaults}. */
  record SetTransaction(Map<String, String> modes, boolean setsDefaults) implements Command {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements Command {}

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String name) implements Command {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String name) implements Command {}

  /** COMMIT or ROLLBACK. */
  record EndTransaction(String tag) implements Command {}

  /** A statement that changes nothing here, such as UNLISTEN. */
  record Acknowledge(String tag) implements Command {}

  /** DISCARD ALL. */
  record DiscardAll() implements Command {}

  /** SHOW TABLES. */
  record ShowTables() implements Command {}

  /** DESCRIBE of a possibly qualified table name. */
  record Describe(List<String> name) implements Command {}

  /** A statement that changes the catalog and needs the admin role. */
  sealed interface Definition extends Command {}

  /** CREATE TABLE. */
  record CreateTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options, boolean ifNotExists)
      implements Definition {}

  /** Any form of ALTER TABLE. */
  sealed interface AlterTable extends Definition {
    String tableName();
  }

  /** ALTER TABLE ADD COLUMN. */
  record AddColumn(String tableName, ColumnDefinition column, boolean ifNotExists)
      implements Definition {}
      implements AlterTable {}

  /**
   * ALTER TABLE ALTER COLUMN TYPE. Unless {@code convertsInUtc}, the session's time zone applies.
   */
  record AlterColumnType(String tableName, String columnName, DataType type, boolean convertsInUtc)
      implements AlterTable {}

  /** ALTER TABLE SET. */
  record SetTableOptions(String tableName, Map<String, String> options) implements AlterTable {}

  /** ALTER TABLE RESUME INGEST. */
  record ResumeIngest(String tableName) implements AlterTable {}

  /** DROP TABLE. */
  record DropTable(String name, boolean ifExists) implements Definition {}

  /** CREATE USER or ALTER USER. A null attribute keeps its current or default value. */
  record DefineUser(
      String name,
      boolean isNew,
      @Nullable String password,
      @Nullable Boolean isAdmin,
      @Nullable Integer maxConcurrentQueries,
      @Nullable Long timeLimitMillis,
      @Nullable Long memoryLimitBytes)
      implements Definition {
    /** Omits the password. */
    @Override
    public String toString() {
      return "DefineUser[" + name + "]";
    }
  }

  /** DROP USER. */
  record DropUser(String name, boolean ifExists) implements Definition {}
}
