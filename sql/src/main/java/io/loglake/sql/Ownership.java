package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.sql.binder.RelationId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The owners of tables and views, each in the catalog property {@code owner/<kind>/<id>}. A
 * relation without that property belongs to the built-in administrator.
 */
final class Ownership {
  static final String KEY_PREFIX = "owner/";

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
        .forEach(relation -> setOwner(batch, relation, newOwnerName));
    listOwnedSchemas(batch, ownerName)
        .forEach(schema -> SchemaDirectory.setOwner(batch, schema, newOwnerName));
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
