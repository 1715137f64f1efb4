package io.loglake.sql;

import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.RelationName;
import io.loglake.sql.SchemaDirectory.Schema;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.Command.SchemaPrivilege;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.parser.TableReference;
import java.util.List;
import java.util.Map;

/** Authorizes the DDL statement called {@code statementName}. */
record DefinitionAuthorizer(Privileges privileges, String statementName) {
  /** These select the Kafka records that a table reads. */
  private static final List<String> ADMINISTRATOR_OPTIONS =
      List.of(TableOptions.KAFKA_TOPIC, TableOptions.KAFKA_START);

  static void checkAdministrator(Privileges user, String operation) {
    if (!user.isAdmin()) {
      throw createPermissionError(user, operation, "");
    }
  }

  /** An object that does not exist needs no privilege, because the statement fails or skips it. */
  void authorizeCommand(Command.Definition command) {
    switch (command) {
      case Command.CreateTable create -> {
        checkNewRelation(create.relationName());
        checkOptions(create.options());
      }
      case Command.CreateView create -> {
        checkNewRelation(create.relationName());
        if (create.replaces()) {
          checkRelationOwner(create.name());
        }
      }
      case Command.AlterTable alter -> authorizeAlter(alter);
      case Command.DropTable drop -> checkDrop(drop.name());
      case Command.DropViews drop -> drop.names().forEach(this::checkDrop);
      case Command.DropSchemas drop ->
          drop.names()
              .forEach(
                  name ->
                      SchemaDirectory.findSchema(privileges.getCatalog(), name)
                          .ifPresent(this::checkSchemaOwner));
      // GrantExecutor checks the owner of each object that it resolves.
      case Command.ChangeGrants _, Command.ChangeSchemaGrants _ -> {}
      case Command.ChangeDefaultPrivileges change ->
          change.creatorNames().forEach(name -> checkMembership(name, statementName));
      case Command.CreateSchema create -> {
        checkDatabasePrivilege(
            privileges.hasSchemaPrivilege(SchemaPrivilege.CREATE, SchemaDirectory.DATABASE),
            "CREATE");
        if (create.ownerName() instanceof String ownerName) {
          checkMembership(ownerName, "AUTHORIZATION");
        }
      }
      case Command.CommentOnRelation comment -> checkRelationOwner(comment.name());
      case Command.CommentOnSchema comment ->
          checkSchemaOwner(SchemaDirectory.getSchema(privileges.getCatalog(), comment.name()));
      case Command.DefineMaterializedQuery define -> checkRelationOwner(define.query().name());
      case Command.CreateIndex create -> checkRelationOwner(create.tableName());
      case Command.DefineUser define when changesOwnPassword(define) -> {}
      case Command.DefineUser _,
          Command.CreateRole _,
          Command.DropUser _,
          Command.ChangeMemberships _,
          Command.ChangeDatabaseGrants _,
          Command.SetSchemaOwner _,
          Command.ReassignOwned _ ->
          checkAdministrator(privileges, statementName);
    }
  }

  void checkNewRelation(RelationName name) {
    Schema schema = SchemaDirectory.checkNewRelationName(privileges.getCatalog(), name);
    if (name.isTemporary()) {
      checkDatabasePrivilege(privileges.canCreateTemporaryTables(), "TEMPORARY");
    } else {
      privileges.checkSchemaPrivilege(SchemaPrivilege.CREATE, schema);
    }
    // Such a relation would take precedence over pg_catalog in the queries of other users.
    if (name.name().startsWith("pg_")) {
      checkAdministrator(privileges, "a name that starts with pg_");
    }
  }

  private void checkDatabasePrivilege(boolean isGranted, String privilegeName) {
    if (!isGranted) {
      throw new SqlException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied for database " + TableReference.DATABASE_NAME,
          0,
          "An administrator can run: GRANT %s ON DATABASE %s TO %s."
              .formatted(
                  privilegeName,
                  TableReference.DATABASE_NAME,
                  StatementParser.quoteIdentifier(privileges.getUserName())));
    }
  }

  void checkRelationOwner(RelationId relation, String name) {
    checkOwner(privileges.ownsRelation(relation), relation.getKindName() + " " + name);
  }

  private void checkRelationOwner(String name) {
    privileges
        .getCatalog()
        .findRelation(name)
        .ifPresent(relation -> checkRelationOwner(relation, name));
  }

  void checkSchemaOwner(Schema schema) {
    checkOwner(privileges.hasRole(schema.ownerName()), "schema " + schema.name());
  }

  private void authorizeAlter(Command.AlterTable alter) {
    checkRelationOwner(alter.tableName());
    switch (alter) {
      case Command.ResumeIngest _ -> checkAdministrator(privileges, "RESUME INGEST");
      case Command.SetTableOptions set -> checkOptions(set.options());
      case Command.RenameTable rename -> checkNewRelation(rename.newRelationName());
      case Command.SetRelationOwner set when !privileges.isAdmin() -> {
        CatalogReader catalog = privileges.getCatalog();
        UserAccount owner = UserDirectory.getRole(catalog, set.ownerName());
        checkMembership(owner.name(), "OWNER TO");
        new Privileges(catalog, owner)
            .checkSchemaPrivilege(
                SchemaPrivilege.CREATE,
                SchemaDirectory.getContainingSchema(catalog, set.tableName()));
      }
      default -> {}
    }
  }

  private void checkMembership(String roleName, String operation) {
    if (!privileges.hasRole(UserDirectory.getRole(privileges.getCatalog(), roleName).name())) {
      throw createPermissionError(privileges, operation, " or membership in role " + roleName);
    }
  }

  /** The owner of a schema may drop every relation in it. */
  private void checkDrop(String name) {
    if (!privileges.hasRole(
        SchemaDirectory.getContainingSchema(privileges.getCatalog(), name).ownerName())) {
      checkRelationOwner(name);
    }
  }

  private void checkOptions(Map<String, String> options) {
    ADMINISTRATOR_OPTIONS.stream()
        .filter(options::containsKey)
        .forEach(key -> checkAdministrator(privileges, "the table option " + key));
  }

  private void checkOwner(boolean isOwner, String objectDescription) {
    if (!isOwner) {
      throw createPermissionError(
          privileges, statementName, " or ownership of " + objectDescription);
    }
  }

  /** With a local password, an LDAP user would keep its access after the directory ends it. */
  private boolean changesOwnPassword(Command.DefineUser change) {
    return !change.isNew()
        && !change.removesPassword()
        && !privileges.getUser().isLdapUser()
        && change.name().equals(privileges.getUserName())
        && change.isAdmin() == null
        && change.isRestricted() == null
        && change.maxConcurrentQueries() == null
        && change.timeLimitMillis() == null
        && change.memoryLimitBytes() == null;
  }

  private static LogLakeException createPermissionError(
      Privileges user, String operation, String alternative) {
    return new LogLakeException(
        ErrorCode.INSUFFICIENT_PRIVILEGE,
        "permission denied: user \"%s\" has the role %s, and %s requires the role admin%s"
            .formatted(user.getUserName(), user.getRoleName(), operation, alternative));
  }
}
