package io.loglake.sql;

import com.google.common.base.Suppliers;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.SchemaDirectory.Schema;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.binder.SelectPrivileges;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.Command.SchemaPrivilege;
import io.loglake.sql.parser.Command.WritePrivilege;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.parser.StatementParser;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The effective privileges of a user or role in one catalog state: its own grants, those of its
 * roles, and those of an owner. Every route authorizes through this class.
 */
public final class Privileges implements SelectPrivileges {
  private final CatalogReader catalog;
  private final UserAccount user;

  /** The user and the transitive closure of its roles, by name. */
  private final Supplier<Map<String, UserAccount>> roles = Suppliers.memoize(this::collectRoles);

  private final Supplier<Map<RelationId, Set<Integer>>> grantedFieldIds =
      Suppliers.memoize(this::collectGrantedFieldIds);

  Privileges(CatalogReader catalog, UserAccount user) {
    this.catalog = catalog;
    this.user = user;
  }

  /** Throws {@code INVALID_AUTHORIZATION} if {@code user} was dropped. */
  static Privileges readPrivileges(CatalogReader catalog, UserIdentity user) {
    return new Privileges(catalog, UserDirectory.getAccount(catalog, user));
  }

  public boolean isRestricted() {
    return user.isRestricted();
  }

  /** Returns whether the user may read the whole table, with its files and rejected records. */
  public boolean canReadTable(long tableId) {
    return !isRestricted()
        || canSelectAll(RelationId.ofTable(tableId))
            && catalog.findTable(tableId).filter(table -> canUseSchemaOf(table.name())).isPresent();
  }

  /** Returns whether catalogs list {@code table} for the user, which needs any privilege on it. */
  public boolean canListTable(TableDefinition table) {
    return canUseSchemaOf(table.name())
        && (canSelectAnyColumn(table)
            || Stream.of(WritePrivilege.values())
                .anyMatch(privilege -> canWriteTable(privilege, table.tableId())));
  }

  /** As {@link #canListTable}. */
  public boolean canListView(ViewDefinition view) {
    RelationId relation = RelationId.ofView(view.viewId());
    return canUseSchemaOf(view.name())
        && (canSelectAll(relation) || !listGrantedFieldIds(relation).isEmpty());
  }

  /** Returns a test for the field ids of the columns that catalogs list for the user. */
  public IntPredicate createColumnFilter(RelationId relation) {
    return canSelectAll(relation)
            || !relation.isView() && canWriteTable(WritePrivilege.INSERT, relation.id())
        ? _ -> true
        : listGrantedFieldIds(relation)::contains;
  }

  /** Returns the names of the schemas with USAGE, sorted and without the system schemas. */
  public Set<String> listUsableSchemaNames() {
    return SchemaDirectory.listSchemas(catalog).stream()
        .filter(schema -> hasSchemaPrivilege(SchemaPrivilege.USAGE, schema))
        .map(Schema::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public RelationName parseCatalogName(String catalogName) {
    return SchemaDirectory.parseCatalogName(catalog, catalogName);
  }

  @Override
  public String getUserName() {
    return user.name();
  }

  @Override
  public boolean canSelectAll(RelationId relation) {
    return !isRestricted()
        || streamGrants().anyMatch(grants -> grants.containsRelation(relation))
        || ownsRelation(relation);
  }

  @Override
  public Set<Integer> listGrantedFieldIds(RelationId relation) {
    return grantedFieldIds.get().getOrDefault(relation, Set.of());
  }

  UserAccount getUser() {
    return user;
  }

  CatalogReader getCatalog() {
    return catalog;
  }

  /** Returns the user's name and those of its direct and indirect roles, sorted. */
  Set<String> listRoleNames() {
    return roles.get().keySet();
  }

  /** Returns whether the user has the privileges of {@code roleName}, as any administrator does. */
  boolean hasRole(String roleName) {
    return user.isAdmin() || listRoleNames().contains(roleName);
  }

  boolean canSelectAnyColumn(TableDefinition table) {
    RelationId relation = RelationId.ofTable(table.tableId());
    return canSelectAll(relation)
        || table.schema().columns().stream()
            .anyMatch(
                column ->
                    !column.isDropped()
                        && listGrantedFieldIds(relation).contains(column.fieldId()));
  }

  boolean ownsRelation(RelationId relation) {
    return user.isAdmin() || hasRole(Ownership.getOwnerName(catalog, relation));
  }

  boolean canWriteTable(WritePrivilege privilege, long tableId) {
    var grant = new WriteGrant(privilege, tableId);
    return ownsRelation(RelationId.ofTable(tableId))
        || streamRoles().anyMatch(role -> role.writeGrants().contains(grant));
  }

  boolean hasSchemaPrivilege(SchemaPrivilege privilege, Schema schema) {
    var grant = new SchemaGrant(privilege, schema.schemaId());
    return privilege == SchemaPrivilege.USAGE
            && (!isRestricted() || schema.equals(SchemaDirectory.PUBLIC))
        || hasRole(schema.ownerName())
        || streamRoles().anyMatch(role -> role.schemaGrants().contains(grant));
  }

  void checkSchemaPrivilege(SchemaPrivilege privilege, Schema schema) {
    if (!hasSchemaPrivilege(privilege, schema)) {
      throw new SqlException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied for schema " + schema.name(),
          0,
          "An administrator can run: GRANT %s ON SCHEMA %s TO %s."
              .formatted(
                  privilege,
                  StatementParser.quoteIdentifier(schema.name()),
                  StatementParser.quoteIdentifier(user.name())));
    }
  }

  private boolean canUseSchemaOf(String catalogName) {
    return !isRestricted()
        || hasSchemaPrivilege(
            SchemaPrivilege.USAGE, SchemaDirectory.getContainingSchema(catalog, catalogName));
  }

  private Stream<UserAccount> streamRoles() {
    return roles.get().values().stream();
  }

  private Stream<Grants> streamGrants() {
    return streamRoles().flatMap(role -> Stream.ofNullable(role.grants()));
  }

  private Map<String, UserAccount> collectRoles() {
    Map<String, UserAccount> rolesByName = new TreeMap<>();
    Deque<UserAccount> queue = new ArrayDeque<>(List.of(user));
    while (queue.poll() instanceof UserAccount role) {
      if (rolesByName.putIfAbsent(role.name(), role) == null) {
        role.roleNames()
            .forEach(name -> UserDirectory.findStoredAccount(catalog, name).ifPresent(queue::add));
      }
    }
    return rolesByName;
  }

  private Map<RelationId, Set<Integer>> collectGrantedFieldIds() {
    return streamGrants()
        .flatMap(grants -> grants.columns().stream())
        .collect(
            Collectors.groupingBy(
                Grants.ColumnGrant::relation,
                Collectors.mapping(Grants.ColumnGrant::fieldId, Collectors.toSet())));
  }
}
