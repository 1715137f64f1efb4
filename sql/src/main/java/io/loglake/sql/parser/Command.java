package io.loglake.sql.parser;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.table.RelationName;
import io.loglake.core.type.DataType;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** COPY or DECLARE: a query whose rows {@code command} delivers. */
  record PortalQuery(Query query, PortalCommand command) implements Command {}

  /** FETCH or MOVE. */
  record CursorOperation(PortalCommand command) implements Command {}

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

  /** COMMIT or ROLLBACK, with AND CHAIN if {@code chains}. */
  record EndTransaction(String tag, boolean chains) implements Command {}

  /** DEALLOCATE; a null {@code name} is ALL. */
  record Deallocate(@Nullable String name) implements Command {}

  /** CLOSE; a null {@code name} is ALL. */
  record CloseCursor(@Nullable String name) implements Command {}

  /** A statement that changes nothing here, such as UNLISTEN. */
  record Acknowledge(String tag) implements Command {}

  /** DISCARD ALL. */
  record DiscardAll() implements Command {}

  /** DISCARD TEMPORARY. */
  record DiscardTemporary() implements Command {}

  /** SHOW TABLES. */
  record ShowTables() implements Command {}

  /** DESCRIBE of a possibly qualified table name. */
  record Describe(List<String> name) implements Command {}

  /**
   * A statement that changes the catalog. It names relations by {@link RelationName#toCatalogName}.
   */
  sealed interface Definition extends Command {}

  /** A statement that applies all of several definitions in order, or none. */
  record DefinitionList(String tag, List<Definition> definitions) implements Command {}

  /** COMMENT ON a table, a view or a column. A null {@code text} removes the comment. */
  record CommentOnRelation(
      String name, String kindName, @Nullable String columnName, @Nullable String text)
      implements Definition {}

  /** COMMENT ON SCHEMA. A null {@code text} removes the comment. */
  record CommentOnSchema(String name, @Nullable String text) implements Definition {}

  /** CREATE INDEX, of an index that is not unique and therefore changes no result. */
  record CreateIndex(String tableName, List<String> columnNames) implements Definition {}

  /** CREATE TABLE. */
  record CreateTable(
      RelationName relationName,
      List<ColumnDefinition> columns,
      Map<String, String> options,
      boolean ifNotExists)
      implements Definition {
    public String name() {
      return relationName.toCatalogName();
    }
  }

  /** Any form of ALTER TABLE. */
  sealed interface AlterTable extends Definition {
    String tableName();
  }

  /** ALTER TABLE ADD COLUMN. */
  record AddColumn(String tableName, ColumnDefinition column, boolean ifNotExists)
      implements AlterTable {}

  /**
   * ALTER TABLE ALTER COLUMN TYPE. Unless {@code convertsInUtc}, the session's time zone applies.
   */
  record AlterColumnType(String tableName, String columnName, DataType type, boolean convertsInUtc)
      implements AlterTable {}

  /** ALTER TABLE ALTER COLUMN DROP NOT NULL. */
  record DropNotNull(String tableName, String columnName) implements AlterTable {}

  /** ALTER TABLE SET. */
  record SetTableOptions(String tableName, Map<String, String> options) implements AlterTable {}

  /** ALTER TABLE RESUME INGEST. */
  record ResumeIngest(String tableName, Map<Integer, Long> offsetsByPartition)
      implements AlterTable {}

  /** ALTER TABLE RENAME TO, or SET SCHEMA if {@code setsSchema}. */
  record RenameTable(String tableName, RelationName newRelationName, boolean setsSchema)
      implements AlterTable {
    public String newName() {
      return newRelationName.toCatalogName();
    }
  }

  /** ALTER TABLE or ALTER VIEW with OWNER TO. */
  record SetRelationOwner(String tableName, String ownerName) implements AlterTable {}

  /** ALTER TABLE RENAME COLUMN. */
  record RenameColumn(String tableName, String columnName, String newName) implements AlterTable {}

  /** ALTER TABLE DROP COLUMN. */
  record DropColumn(String tableName, String columnName, boolean ifExists) implements AlterTable {}

  /** A statement that adds or removes rows. */
  sealed interface Modification extends Command {}

  /** INSERT. Without {@code columnNames}, the query fills the first columns. */
  record Insert(
      TableReference table,
      List<String> columnNames,
      Query query,
      @Nullable ConflictClause onConflict)
      implements Modification {}

  /** COPY FROM STDIN. An empty {@code columnNames} stands for all columns. */
  record CopyFrom(TableReference table, List<String> columnNames, PortalCommand.CopyIn command)
      implements Modification {}

  /** UPDATE, DELETE or MERGE. */
  record ChangeRows(RowChange change) implements Modification {}

  /** TRUNCATE. */
  record Truncate(List<TableReference> tables) implements Modification {}

  /** CREATE TABLE AS. {@code columnNames} replace the first names of the query. */
  record CreateTableAs(
      TableReference table,
      List<String> columnNames,
      Map<String, String> options,
      boolean ifNotExists,
      Query query,
      boolean includesRows)
      implements Modification {}

  /** DROP TABLE, which with {@code cascades} also drops the views that read it. */
  record DropTable(String name, boolean ifExists, boolean cascades) implements Definition {}

  /** CREATE VIEW. The last three components are the session's settings for {@code queryText}. */
  record CreateView(
      RelationName relationName,
      List<String> columnNames,
      String queryText,
      int queryOffset,
      boolean replaces,
      ZoneId zone,
      String searchPath,
      String temporarySchemaName)
      implements Definition {
    public String name() {
      return relationName.toCatalogName();
    }

    public CreateView withSettings(ZoneId newZone, String newSearchPath, String newSchemaName) {
      return new CreateView(
          relationName,
          columnNames,
          queryText,
          queryOffset,
          replaces,
          newZone,
          newSearchPath,
          newSchemaName);
    }
  }

  /** Makes the new table that {@code query} names a materialized view. */
  record DefineMaterializedQuery(CreateView query) implements Definition {}

  /** CREATE MATERIALIZED VIEW. {@code queryText} starts at {@code queryOffset} of the statement. */
  record CreateMaterializedView(CreateTableAs table, String queryText, int queryOffset)
      implements Modification {}

  /** REFRESH MATERIALIZED VIEW. */
  record RefreshMaterializedView(TableReference view, boolean includesRows)
      implements Modification {}

  /** DROP VIEW. */
  record DropViews(List<String> names, boolean ifExists, boolean cascades) implements Definition {}

  /** CREATE SCHEMA. A null {@code ownerName} is the session's user. */
  record CreateSchema(String name, @Nullable String ownerName, boolean ifNotExists)
      implements Definition {}

  /** ALTER SCHEMA OWNER TO. */
  record SetSchemaOwner(String name, String ownerName) implements Definition {}

  /** DROP SCHEMA, which with {@code cascades} also drops the tables and views in it. */
  record DropSchemas(List<String> names, boolean ifExists, boolean cascades)
      implements Definition {}

  /** CREATE ROLE of a role that cannot log in. */
  record CreateRole(String name) implements Definition {}

  /** REASSIGN OWNED BY. */
  record ReassignOwned(List<String> ownerNames, String newOwnerName) implements Definition {}

  /** Any form of GRANT or REVOKE. A grantee is a user or a role. */
  sealed interface GrantOrRevoke extends Definition {
    boolean isGrant();

    List<String> granteeNames();
  }

  /**
   * GRANT or REVOKE on {@code relationNames}, and on all tables and views in {@code schemaNames}.
   *
   * @param columnNames the columns of {@code SELECT (columns)}
   */
  record ChangeGrants(
      boolean isGrant,
      List<String> relationNames,
      List<String> schemaNames,
      List<String> granteeNames,
      boolean includesSelect,
      List<String> columnNames,
      Set<WritePrivilege> writePrivileges)
      implements GrantOrRevoke {}

  /** GRANT or REVOKE ON SCHEMA. */
  record ChangeSchemaGrants(
      boolean isGrant,
      List<String> schemaNames,
      List<String> granteeNames,
      Set<SchemaPrivilege> privileges)
      implements GrantOrRevoke {}

  /** GRANT or REVOKE ON DATABASE. */
  record ChangeDatabaseGrants(
      boolean isGrant, List<String> granteeNames, Set<DatabasePrivilege> privileges)
      implements GrantOrRevoke {}

  /** GRANT or REVOKE of membership in roles. */
  record ChangeMemberships(boolean isGrant, List<String> roleNames, List<String> granteeNames)
      implements GrantOrRevoke {}

  /**
   * ALTER DEFAULT PRIVILEGES. Without {@code creatorNames} it applies to the session's user, and
   * without {@code schemaNames} to every schema.
   *
   * @param privileges SELECT and names of {@link WritePrivilege}, or names of {@link
   *     SchemaPrivilege}
   */
  record ChangeDefaultPrivileges(
      boolean isGrant,
      List<String> creatorNames,
      List<String> schemaNames,
      boolean isForSchemas,
      Set<String> privileges,
      List<String> granteeNames)
      implements Definition {}

  /** The right to create schemas, or temporary tables. */
  enum DatabasePrivilege {
    CREATE,
    TEMPORARY
  }

  /** The right to name the relations of a schema, or to create one in it. */
  enum SchemaPrivilege {
    USAGE,
    CREATE
  }

  /** The right to run the statement of this name on a table. */
  enum WritePrivilege {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  /**
   * CREATE USER or ALTER USER. A null attribute keeps its current or default value. {@code
   * removesPassword} is PASSWORD NULL.
   */
  record DefineUser(
      String name,
      boolean isNew,
      @Nullable String password,
      boolean removesPassword,
      @Nullable Boolean isAdmin,
      @Nullable Boolean isRestricted,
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

  /** DROP USER or DROP ROLE. */
  record DropUser(String name, boolean ifExists) implements Definition {}
}
