package io.loglake.sql;

import com.google.common.collect.Streams;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.DefinitionExecutor.PendingDefinition;
import io.loglake.sql.parser.Command;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Detects that a name in a transaction's DDL refers to another object at COMMIT. */
final class DefinitionTargets {
  private DefinitionTargets() {}

  /** Returns the name and the id of each existing object that {@code command} changes. */
  static Set<String> findTargetIds(DefinitionBatch batch, Command.Definition command) {
    Stream<String> targetIds =
        switch (command) {
          case Command.CreateTable _, Command.CreateView _, Command.CreateRole _ -> Stream.empty();
          case Command.SetRelationOwner set ->
              Stream.concat(
                  streamRelationIds(batch, List.of(set.tableName())),
                  streamUserIds(batch, List.of(set.ownerName())));
          case Command.AlterTable alter -> streamRelationIds(batch, List.of(alter.tableName()));
          case Command.DropTable drop -> streamRelationIds(batch, List.of(drop.name()));
          case Command.DropViews drop -> streamRelationIds(batch, drop.names());
          case Command.CreateSchema create ->
              streamUserIds(batch, Stream.ofNullable(create.ownerName()).toList());
          case Command.SetSchemaOwner set ->
              Stream.concat(
                  streamSchemaIds(batch, List.of(set.name())),
                  streamUserIds(batch, List.of(set.ownerName())));
          case Command.DropSchemas drop -> streamSchemaIds(batch, drop.names());
          case Command.ReassignOwned reassign ->
              Stream.concat(
                  streamUserIds(batch, reassign.ownerNames()),
                  streamUserIds(batch, List.of(reassign.newOwnerName())));
          case Command.ChangeGrants change ->
              Streams.concat(
                  streamRelationIds(batch, change.relationNames()),
                  streamSchemaIds(batch, change.schemaNames()),
                  streamUserIds(batch, change.granteeNames()));
          case Command.ChangeSchemaGrants change ->
              Stream.concat(
                  streamSchemaIds(batch, change.schemaNames()),
                  streamUserIds(batch, change.granteeNames()));
          case Command.ChangeMemberships change ->
              Stream.concat(
                  streamUserIds(batch, change.roleNames()),
                  streamUserIds(batch, change.granteeNames()));
          case Command.DefineUser define ->
              define.isNew() ? Stream.empty() : streamUserIds(batch, List.of(define.name()));
          case Command.DropUser drop -> streamUserIds(batch, List.of(drop.name()));
        };
    return targetIds.collect(Collectors.toUnmodifiableSet());
  }

  static void checkSameTargets(DefinitionBatch batch, PendingDefinition definition) {
    if (!definition.targetIds().containsAll(findTargetIds(batch, definition.command()))) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT,
          "the transaction was rolled back, because another session replaced the schema, table, view, user or password that its %s had seen"
              .formatted(DefinitionExecutor.getCommandTag(definition.command())));
    }
  }

  private static Stream<String> streamRelationIds(DefinitionBatch batch, List<String> names) {
    return names.stream()
        .flatMap(
            name ->
                batch
                    .findTable(name)
                    .map(table -> name + "/table/" + table.tableId())
                    .or(
                        () ->
                            ViewDirectory.findView(batch, name)
                                .map(view -> name + "/view/" + view.viewId()))
                    .stream());
  }

  /** The verifier's random salt distinguishes users whose {@code userId} is 0. */
  private static Stream<String> streamUserIds(DefinitionBatch batch, List<String> names) {
    return names.stream()
        .flatMap(name -> UserDirectory.findStoredAccount(batch, name).stream())
        .map(user -> user.name() + "/user/" + user.userId() + user.scramVerifier());
  }

  private static Stream<String> streamSchemaIds(DefinitionBatch batch, List<String> names) {
    return names.stream()
        .flatMap(name -> SchemaDirectory.findSchema(CatalogReader.of(batch), name).stream())
        .map(schema -> schema.name() + "/schema/" + schema.schemaId());
  }
}
