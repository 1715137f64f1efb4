package io.loglake.sql;

import com.google.common.collect.Sets;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.TableReference;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The owners of tables and views, each in the catalog property {@code owner/<kind>/<id>}. A
 * relation without that property belongs to the built-in administrator.
 */
final class Ownership {
  static final String KEY_PREFIX = DefinitionKind.OWNER.qualifyName("");

  private Ownership() {}

  static String getOwnerName(CatalogReader catalog, RelationId relation) {
    return catalog.findProperty(formatKey(relation)).orElse(UserDirectory.ADMIN_NAME);
  }

  static void setOwner(DefinitionBatch batch, RelationId relation, String ownerName) {
    if (!getOwnerName(CatalogReader.of(batch), relation).equals(ownerName)) {
      batch.setProperty(
          formatKey(relation), ownerName.equals(UserDirectory.ADMIN_NAME) ? null : ownerName);
    }
  }

  static void executeCommand(DefinitionBatch batch, Command.SetRelationOwner command) {
    CatalogReader catalog = CatalogReader.of(batch);
    changeOwner(
        batch,
        catalog
            .findRelation(command.tableName())
            .orElseThrow(new TableReference(null, command.tableName())::createUndefinedError),
        UserDirectory.getRole(catalog, command.ownerName()).name());
  }

  static void executeCommand(DefinitionBatch batch, Command.SetSchemaOwner command) {
    CatalogReader catalog = CatalogReader.of(batch);
    changeOwner(
        batch,
        SchemaDirectory.getSchema(catalog, command.name()),
        UserDirectory.getRole(catalog, command.ownerName()).name());
  }

  static void executeCommand(DefinitionBatch batch, Command.ReassignOwned command) {
    CatalogReader catalog = CatalogReader.of(batch);
    String newOwnerName = UserDirectory.getRole(catalog, command.newOwnerName()).name();
    command
        .ownerNames()
        .forEach(
            name ->
                reassignObjects(batch, UserDirectory.getRole(catalog, name).name(), newOwnerName));
  }

  /** As in PostgreSQL, the previous owner keeps no grant of its own on {@code relation}. */
  private static void changeOwner(DefinitionBatch batch, RelationId relation, String ownerName) {
    revokeOwnGrants(
        batch,
        getOwnerName(CatalogReader.of(batch), relation),
        ownerName,
        account -> account.withoutGrantsOn(relation));
    setOwner(batch, relation, ownerName);
  }

  /** As {@link #changeOwner(DefinitionBatch, RelationId, String)}. */
  private static void changeOwner(
      DefinitionBatch batch, SchemaDirectory.Schema schema, String ownerName) {
    SchemaDirectory.setOwner(batch, schema, ownerName);
    revokeOwnGrants(
        batch,
        schema.ownerName(),
        ownerName,
        account ->
            account.withSchemaGrants(
                Sets.filter(
                    account.schemaGrants(), grant -> grant.schemaId() != schema.schemaId())));
  }

  private static void revokeOwnGrants(
      DefinitionBatch batch,
      String previousName,
      String newName,
      UnaryOperator<UserAccount> revocation) {
    if (!previousName.equals(newName)) {
      UserDirectory.findStoredAccount(batch, previousName)
          .map(revocation)
          .ifPresent(account -> UserDirectory.putAccount(batch, account, false));
    }
  }

  /**
   * Deletes the properties of dropped relations. DROP TABLE leaves them, because on a full object
   * store it must change no property.
   */
  static void deleteUnusedProperties(DefinitionBatch batch) {
    Set<String> keys = new HashSet<>(batch.findProperties(KEY_PREFIX).keySet());
    ViewSchema.listRelationIds(batch).forEach(relation -> keys.remove(formatKey(relation)));
    keys.forEach(key -> batch.setProperty(key, null));
  }

  /** Returns whether {@code ownerName} owns a schema, table or view. */
  static boolean ownsObjects(DefinitionBatch batch, String ownerName) {
    return !listOwnedRelations(batch, ownerName).isEmpty()
        || !listOwnedSchemas(batch, ownerName).isEmpty();
  }

  static void reassignObjects(DefinitionBatch batch, String ownerName, String newOwnerName) {
    listOwnedRelations(batch, ownerName)
        .forEach(relation -> changeOwner(batch, relation, newOwnerName));
    listOwnedSchemas(batch, ownerName).forEach(schema -> changeOwner(batch, schema, newOwnerName));
  }

  static List<RelationId> listOwnedRelations(DefinitionBatch batch, String ownerName) {
    CatalogReader catalog = CatalogReader.of(batch);
    return ViewSchema.listRelationIds(batch).stream()
        .filter(relation -> getOwnerName(catalog, relation).equals(ownerName))
        .toList();
  }

  static List<SchemaDirectory.Schema> listOwnedSchemas(DefinitionBatch batch, String ownerName) {
    return SchemaDirectory.listSchemas(CatalogReader.of(batch)).stream()
        .filter(schema -> schema.ownerName().equals(ownerName))
        .toList();
  }

  private static String formatKey(RelationId relation) {
    return KEY_PREFIX + relation.getKindName() + "/" + relation.id();
  }
}
