package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
import io.loglake.catalog.PropertyLimit;
import io.loglake.core.Json;
import io.loglake.core.table.RelationName;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.Command.SchemaPrivilege;
import io.loglake.sql.parser.Command.WritePrivilege;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grants on the tables, views and schemas that a user will create, as a JSON array in the
 * catalog property {@code default-privileges/<creator>}.
 */
final class DefaultPrivileges {
  static final String KEY_PREFIX = DefinitionKind.DEFAULT_PRIVILEGES.qualifyName("");
  private static final String SELECT = "SELECT";
  private static final PropertyLimit LIMIT =
      new PropertyLimit(KEY_PREFIX, "default privileges", 8 << 20);

  /** A null {@code schemaId} stands for every schema. */
  record DefaultGrant(
      @Nullable Long schemaId, boolean isForSchemas, String privilege, String granteeName) {}

  private DefaultPrivileges() {}

  /** Omits the grants in dropped schemas. */
  static List<DefaultGrant> listGrants(CatalogReader catalog, String creatorName) {
    return catalog
        .findProperty(KEY_PREFIX + creatorName)
        .map(
            json -> {
              Set<Long> schemaIds = GrantExecutor.listSchemaIds(catalog);
              return Stream.of(
                      Json.decode(json.getBytes(StandardCharsets.UTF_8), DefaultGrant[].class))
                  .filter(grant -> grant.schemaId() == null || schemaIds.contains(grant.schemaId()))
                  .toList();
            })
        .orElse(List.of());
  }

  /** Returns the grants on a new table or view called {@code name}. */
  static List<DefaultGrant> listRelationGrants(
      CatalogReader catalog, String creatorName, RelationName name) {
    Long schemaId =
        SchemaDirectory.findSchema(catalog, name.schemaName())
            .map(SchemaDirectory.Schema::schemaId)
            .orElse(null);
    return listGrants(catalog, creatorName).stream()
        .filter(
            grant ->
                !grant.isForSchemas()
                    && (grant.schemaId() == null || grant.schemaId().equals(schemaId)))
        .toList();
  }

  static List<DefaultGrant> listSchemaGrants(CatalogReader catalog, String ownerName) {
    return listGrants(catalog, ownerName).stream().filter(DefaultGrant::isForSchemas).toList();
  }

  static void changeGrants(
      DefinitionBatch batch,
      Command.ChangeDefaultPrivileges command,
      String userName,
      Consumer<String> noticeConsumer) {
    CatalogReader catalog = CatalogReader.of(batch);
    List<@Nullable Long> schemaIds = new ArrayList<>();
    command
        .schemaNames()
        .forEach(name -> schemaIds.add(SchemaDirectory.getSchema(catalog, name).schemaId()));
    if (schemaIds.isEmpty()) {
      schemaIds.add(null);
    }
    for (String creatorName :
        command.creatorNames().isEmpty() ? List.of(userName) : command.creatorNames()) {
      if (command.isGrant()
          && !command.isForSchemas()
          && !UserDirectory.getRole(catalog, creatorName).canLogIn()) {
        noticeConsumer.accept(
            "role \"%s\" cannot log in, so it creates no table; name its members in FOR USER"
                .formatted(creatorName));
      }
      Set<DefaultGrant> grants = new LinkedHashSet<>(listGrants(catalog, creatorName));
      Consumer<DefaultGrant> change = command.isGrant() ? grants::add : grants::remove;
      for (String name : command.granteeNames()) {
        String granteeName = UserDirectory.getRole(catalog, name).name();
        for (String privilege : command.privileges()) {
          schemaIds.forEach(
              schemaId ->
                  change.accept(
                      new DefaultGrant(schemaId, command.isForSchemas(), privilege, granteeName)));
        }
      }
      putGrants(batch, creatorName, grants);
    }
  }

  /** Applies the defaults of the user of {@code authorizer}, who has created {@code name}. */
  static void grantOnRelation(
      DefinitionBatch batch, DefinitionAuthorizer authorizer, RelationName name) {
    for (DefaultGrant grant :
        listRelationGrants(CatalogReader.of(batch), authorizer.privileges().getUserName(), name)) {
      boolean isSelect = grant.privilege().equals(SELECT);
      var command =
          new Command.ChangeGrants(
              true,
              List.of(name.toCatalogName()),
              List.of(),
              List.of(grant.granteeName()),
              isSelect,
              List.of(),
              isSelect ? Set.of() : Set.of(WritePrivilege.valueOf(grant.privilege())));
      new GrantExecutor(batch, command, authorizer, _ -> {}).executeStatement();
    }
  }

  /** As in PostgreSQL, a new schema gets the defaults of its owner. */
  static void grantOnSchema(
      DefinitionBatch batch, DefinitionAuthorizer authorizer, String name, String ownerName) {
    for (DefaultGrant grant : listSchemaGrants(CatalogReader.of(batch), ownerName)) {
      var command =
          new Command.ChangeSchemaGrants(
              true,
              List.of(name),
              List.of(grant.granteeName()),
              Set.of(SchemaPrivilege.valueOf(grant.privilege())));
      new GrantExecutor(batch, command, authorizer, _ -> {}).executeStatement();
    }
  }

  /** Returns whether {@code roleName} is the creator or the grantee of a default privilege. */
  static boolean refersTo(CatalogReader catalog, String roleName) {
    return !listGrants(catalog, roleName).isEmpty()
        || !listGrantingCreators(catalog, roleName).isEmpty();
  }

  /** Keeps a later user of the same name from inheriting default privileges. */
  static void deleteReferences(DefinitionBatch batch, String userName) {
    CatalogReader catalog = CatalogReader.of(batch);
    putGrants(batch, userName, List.of());
    for (String creatorName : listGrantingCreators(catalog, userName)) {
      putGrants(
          batch,
          creatorName,
          listGrants(catalog, creatorName).stream()
              .filter(grant -> !grant.granteeName().equals(userName))
              .toList());
    }
  }

  private static List<String> listGrantingCreators(CatalogReader catalog, String granteeName) {
    return catalog.findProperties(KEY_PREFIX).keySet().stream()
        .map(key -> key.substring(KEY_PREFIX.length()))
        .filter(
            creatorName ->
                listGrants(catalog, creatorName).stream()
                    .anyMatch(grant -> grant.granteeName().equals(granteeName)))
        .toList();
  }

  private static void putGrants(
      DefinitionBatch batch, String creatorName, Collection<DefaultGrant> grants) {
    String key = KEY_PREFIX + creatorName;
    if (!grants.isEmpty()) {
      LIMIT.setProperties(
          batch, Map.of(key, new String(Json.encode(grants), StandardCharsets.UTF_8)));
    } else if (batch.findProperty(key).isPresent()) {
      batch.setProperty(key, null);
    }
  }
}
