package io.loglake.catalog.state;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names that {@code DROP ... IF EXISTS} did not find in a catalog that was never restored. Such
 * a catalog may be an emptied one that cannot be told from a new one, and its restore must not undo
 * those statements. Each property holds the new names of one commit, as a JSON array.
 */
public final class SkippedDrops {
  private static final String KEY_PREFIX = "restore/skipped_drops/";
  private static final String OVERFLOW_NAME = "*";

  private SkippedDrops() {}

  /** Returns the command that stores those of {@code qualifiedNames} that {@code state} lacks. */
  static Optional<Command> createCommand(CatalogState state, Set<String> qualifiedNames) {
    if (qualifiedNames.isEmpty() || state.getIncarnation().number() > 0) {
      return Optional.empty();
    }
    Set<String> storedNames = listNames(state);
    Set<String> newNames = Sets.difference(qualifiedNames, storedNames);
    if (newNames.isEmpty() || storedNames.contains(OVERFLOW_NAME)) {
      return Optional.empty();
    }
    boolean overflows =
        storedNames.size() + newNames.size() > DefinitionBatch.MAX_SKIPPED_DROP_COUNT;
    byte[] value = Json.encode(overflows ? List.of(OVERFLOW_NAME) : List.copyOf(newNames));
    return Optional.of(
        new Command.SetProperty(
            KEY_PREFIX + UUID.randomUUID(), 0, new String(value, StandardCharsets.UTF_8)));
  }

  /** Returns the keys of the users in {@code backup} whose drop {@code state} has acknowledged. */
  public static Set<String> findDroppedUserKeys(CatalogState state, CatalogState.Image backup) {
    return Sets.filter(
        listApplicableNames(state, backup),
        name -> DefinitionKind.USER.isKindOf(name) && backup.properties().containsKey(name));
  }

  /**
   * Returns the properties of {@code backup} without the dropped users, and without the skipped
   * drops of its own catalog. Throws {@code DUPLICATE_OBJECT} if it has a dropped table, view or
   * schema, or a definition that names a dropped user: only the operator may discard those, since
   * no statement can bring them back.
   */
  public static Map<String, Catalog.Property> applyDrops(
      CatalogState state, CatalogState.Image backup) {
    Set<String> backupNames = new TreeSet<>(Set.of(OVERFLOW_NAME));
    backup
        .baseSnapshot()
        .tables()
        .forEach(
            table -> backupNames.add(DefinitionKind.TABLE.qualifyName(table.definition().name())));
    Set<String> userKeys = findDroppedUserKeys(state, backup);
    backupNames.addAll(
        Sets.filter(
            backup.properties().keySet(),
            key ->
                DefinitionKind.VIEW.isKindOf(key)
                    || DefinitionKind.SCHEMA.isKindOf(key)
                    || (userKeys.contains(key) && isReferenced(backup, key))));
    backupNames.retainAll(listApplicableNames(state, backup));
    if (!backupNames.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          ("The restore would undo DROP ... IF EXISTS statements that this catalog has acknowledged."
                  + " To keep a table dropped, add --omit-table. To restore everything, empty the"
                  + " catalog's directories again and restore before any statement runs: names=%s")
              .formatted(Iterables.limit(backupNames, 10)));
    }
    return Maps.filterKeys(
        backup.properties(), key -> !key.startsWith(KEY_PREFIX) && !userKeys.contains(key));
  }

  /**
   * A later user of the same name would get the objects, members and defaults of an omitted one.
   */
  private static boolean isReferenced(CatalogState.Image backup, String userKey) {
    String name = userKey.substring(DefinitionKind.USER.qualifyName("").length());
    return backup.properties().containsKey(DefinitionKind.DEFAULT_PRIVILEGES.qualifyName(name))
        || backup.properties().entrySet().stream()
            .anyMatch(
                entry -> {
                  String key = entry.getKey();
                  String value = entry.getValue().value();
                  return DefinitionKind.OWNER.isKindOf(key)
                      ? value.equals(name)
                      : Stream.of(
                                  DefinitionKind.USER,
                                  DefinitionKind.SCHEMA,
                                  DefinitionKind.DEFAULT_PRIVILEGES)
                              .anyMatch(kind -> kind.isKindOf(key))
                          && namesRole(value, name);
                });
  }

  private static boolean namesRole(String json, String name) {
    JsonNode tree = Json.decode(json.getBytes(StandardCharsets.UTF_8), JsonNode.class);
    return Stream.of("ownerName", "granteeName", "roleNames")
        .flatMap(field -> tree.findValues(field).stream())
        .flatMap(value -> value.isArray() ? Streams.stream(value) : Stream.of(value))
        .anyMatch(value -> value.asText().equals(name));
  }

  /** A backup of the same catalog already reflects the statements, and later ones. */
  private static Set<String> listApplicableNames(CatalogState state, CatalogState.Image backup) {
    return backup.header().storageId().equals(state.getHeader().storageId())
        ? Set.of()
        : listNames(state);
  }

  /** Returns the qualified names that {@code state} has stored. */
  public static Set<String> listNames(CatalogState state) {
    return state.getProperties(KEY_PREFIX).values().stream()
        .map(property -> property.value().getBytes(StandardCharsets.UTF_8))
        .flatMap(json -> Arrays.stream(Json.decode(json, String[].class)))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
