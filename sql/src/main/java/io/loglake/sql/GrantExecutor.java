package io.loglake.sql;

import com.google.common.collect.Sets;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.Grants.ColumnGrant;
import io.loglake.sql.SchemaDirectory.Schema;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.TableReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Adds one GRANT or REVOKE to a batch. */
final class GrantExecutor {
  private final DefinitionBatch batch;
  private final CatalogReader catalog;
  private final DefinitionAuthorizer authorizer;
  private final Consumer<String> noticeConsumer;
  private final Command.GrantOrRevoke statement;

  GrantExecutor(
      DefinitionBatch batch,
      Command.GrantOrRevoke statement,
      DefinitionAuthorizer authorizer,
      Consumer<String> noticeConsumer) {
    this.batch = batch;
    this.statement = statement;
    this.authorizer = authorizer;
    this.noticeConsumer = noticeConsumer;
    catalog = CatalogReader.of(batch);
  }

  void executeStatement() {
    switch (statement) {
      case Command.ChangeGrants command -> changeRelationGrants(command);
      case Command.ChangeSchemaGrants command -> changeSchemaGrants(command);
      case Command.ChangeDatabaseGrants command -> changeDatabaseGrants(command);
      case Command.ChangeMemberships command -> changeMemberships(command);
    }
  }

  private void changeMemberships(Command.ChangeMemberships command) {
    for (String roleName : command.roleNames()) {
      UserAccount role =
          UserDirectory.findGrantableRole(catalog, roleName)
              .orElseGet(() -> UserDirectory.getRole(catalog, roleName));
      // A member could replace a user's view, which reads with that user's privileges.
      if (role.canLogIn()) {
        throw new LogLakeException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "membership in user \"%s\" is not supported: use CREATE ROLE, or ALTER USER ... ROLE"
                .formatted(roleName));
      }
      Privileges rolePrivileges = new Privileges(catalog, role);
      for (String name : command.granteeNames()) {
        if (command.isGrant() && rolePrivileges.hasRole(name)) {
          throw new LogLakeException(
              ErrorCode.INVALID_GRANT_OPERATION,
              "role \"%s\" is a member of role \"%s\"".formatted(roleName, name));
        }
        UserAccount member = UserDirectory.getRole(catalog, name);
        if (!command.isGrant()
            && member.isLdapUser()
            && !roleName.equals(UserAccount.READ_ALL_DATA)) {
          // Not an error: only REVOKE ends the role for the views of a user who no longer signs in.
          noticeConsumer.accept(
              "user \"%s\" regains role \"%s\" at its next login if it is in an LDAP group of that name"
                  .formatted(name, roleName));
        }
        putAccount(member.withMembership(roleName, command.isGrant()));
      }
    }
  }

  private void changeDatabaseGrants(Command.ChangeDatabaseGrants command) {
    Set<SchemaGrant> named =
        command.privileges().stream().map(SchemaGrant::ofDatabase).collect(Collectors.toSet());
    for (String name : command.granteeNames()) {
      UserAccount account = UserDirectory.getRole(catalog, name);
      putAccount(account.withSchemaGrants(applyChange(account.schemaGrants(), named, _ -> true)));
    }
  }

  private void changeSchemaGrants(Command.ChangeSchemaGrants command) {
    Set<SchemaGrant> named = new HashSet<>();
    for (String name : command.schemaNames()) {
      Schema schema = SchemaDirectory.getSchema(catalog, name);
      authorizer.checkSchemaOwner(schema);
      command
          .privileges()
          .forEach(privilege -> named.add(new SchemaGrant(privilege, schema.schemaId())));
    }
    Set<Long> schemaIds = listSchemaIds(catalog);
    for (String name : command.granteeNames()) {
      UserAccount account = UserDirectory.getRole(catalog, name);
      if (command.privileges().contains(Command.SchemaPrivilege.USAGE)) {
        reportUnrestrictedUser(account);
      }
      putAccount(
          account.withSchemaGrants(
              applyChange(account.schemaGrants(), named, grant -> grant.isValid(schemaIds))));
    }
  }

  private void changeRelationGrants(Command.ChangeGrants command) {
    List<String> names = new ArrayList<>(command.relationNames());
    for (String schemaName : command.schemaNames()) {
      Schema schema = SchemaDirectory.getSchema(catalog, schemaName);
      authorizer.privileges().checkSchemaPrivilege(Command.SchemaPrivilege.USAGE, schema);
      names.addAll(SchemaDirectory.listRelationNames(batch, schema));
    }
    Set<RelationId> relations = new HashSet<>();
    Set<ColumnGrant> columns = new HashSet<>();
    Set<WriteGrant> writes = new HashSet<>();
    for (String name : names) {
      RelationId relation =
          catalog
              .findRelation(name)
              .orElseThrow(new TableReference(null, name)::createUndefinedError);
      // The error must not disclose a name that the statement does not contain.
      authorizer.checkRelationOwner(relation, command.schemaNames().isEmpty() ? name : "*");
      if (command.includesSelect()) {
        relations.add(relation);
      }
      for (String columnName : command.columnNames()) {
        columns.add(new ColumnGrant(relation, catalog.getFieldId(name, columnName)));
      }
      if (!relation.isView()) {
        command
            .writePrivileges()
            .forEach(privilege -> writes.add(new WriteGrant(privilege, relation.id())));
      }
    }
    Set<RelationId> existing = ViewSchema.listRelationIds(batch);
    for (String name : command.granteeNames()) {
      UserAccount account = UserDirectory.getRole(catalog, name);
      if (account.isAdmin() && !command.isGrant()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "user \"%s\" is an administrator and has every privilege: change its role first"
                .formatted(name));
      }
      if (command.includesSelect() || !command.columnNames().isEmpty()) {
        account = changeSelectGrants(account, Grants.of(relations, columns), existing);
      }
      putAccount(
          account.withWriteGrants(
              applyChange(
                  account.writeGrants(),
                  writes,
                  grant -> existing.contains(RelationId.ofTable(grant.tableId())))));
    }
  }

  private UserAccount changeSelectGrants(UserAccount user, Grants named, Set<RelationId> existing) {
    UserAccount account =
        !statement.isGrant()
                && user.canLogIn()
                && user.roleNames().contains(UserAccount.READ_ALL_DATA)
            ? restrictUser(user, named, existing)
            : user;
    reportUnrestrictedUser(account);
    Grants current = account.grants();
    return account.withGrants(
        Grants.of(
            applyChange(current.listRelations(), named.listRelations(), existing::contains),
            // As in PostgreSQL, REVOKE on a relation also revokes the grants on its columns.
            applyChange(
                current.columns(),
                named.columns(),
                grant ->
                    existing.contains(grant.relation())
                        && (statement.isGrant() || !named.containsRelation(grant.relation())))));
  }

  /**
   * The first REVOKE restricts a read_only user to the schemas and tables that exist. It grants no
   * view, because a view would keep a table readable after a later REVOKE.
   */
  private UserAccount restrictUser(UserAccount user, Grants revoked, Set<RelationId> existing) {
    if (!revoked.columns().isEmpty() || !authorizer.privileges().isAdmin()) {
      throw new LogLakeException(
          ErrorCode.INVALID_GRANT_OPERATION,
          "user \"%s\" has the role read_only and reads every table: an administrator must change its role to restricted first"
              .formatted(user.name()));
    }
    noticeConsumer.accept(
        "user \"%s\" now has the role restricted: all views and new tables need GRANT SELECT"
            .formatted(user.name()));
    Set<SchemaGrant> schemaGrants = new HashSet<>(user.schemaGrants());
    listSchemaIds(catalog)
        .forEach(id -> schemaGrants.add(new SchemaGrant(Command.SchemaPrivilege.USAGE, id)));
    return user.withMembership(UserAccount.READ_ALL_DATA, false)
        .withSchemaGrants(schemaGrants)
        .withGrants(
            Grants.of(
                Sets.union(
                    user.grants().listRelations(),
                    Sets.filter(existing, relation -> !relation.isView())),
                user.grants().columns()));
  }

  private void putAccount(UserAccount account) {
    UserDirectory.putAccount(batch, account, statement.isGrant());
  }

  private void reportUnrestrictedUser(UserAccount user) {
    var privileges = new Privileges(catalog, user);
    if (!privileges.isRestricted()) {
      noticeConsumer.accept(
          "user \"%s\" has the role %s and reads every table; grants apply to ROLE restricted"
              .formatted(user.name(), privileges.getRoleName()));
    }
  }

  /** Adds or removes {@code named}. {@code isValid} discards the grants on dropped objects. */
  private <T> Set<T> applyChange(Set<T> current, Set<T> named, Predicate<T> isValid) {
    return (statement.isGrant() ? Sets.union(current, named) : Sets.difference(current, named))
        .stream().filter(isValid).collect(Collectors.toSet());
  }

  /** Returns whether {@code role} has a grant on an object that exists. */
  static boolean hasGrants(DefinitionBatch batch, UserAccount role) {
    Grants grants = role.grants();
    Set<RelationId> relations = new HashSet<>(grants.listRelations());
    grants.columns().forEach(grant -> relations.add(grant.relation()));
    role.writeGrants().forEach(grant -> relations.add(RelationId.ofTable(grant.tableId())));
    return ViewSchema.listRelationIds(batch).stream().anyMatch(relations::contains)
        || role.schemaGrants().stream()
            .anyMatch(grant -> grant.isValid(listSchemaIds(CatalogReader.of(batch))));
  }

  static Set<Long> listSchemaIds(CatalogReader catalog) {
    return SchemaDirectory.listSchemas(catalog).stream()
        .map(Schema::schemaId)
        .collect(Collectors.toSet());
  }
}
