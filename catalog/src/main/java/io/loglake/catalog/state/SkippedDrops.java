package io.loglake.catalog.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
   * drops of its own catalog. Throws {@code DUPLICATE_OBJECT} if it has a dropped table or view:
   * only the operator may discard those, since no statement can bring them back.
   */
  public static Map<String, Catalog.Property> applyDrops(
      CatalogState state, CatalogState.Image backup) {
    Set<String> backupNames = new TreeSet<>(Set.of(OVERFLOW_NAME));
    backup
        .baseSnapshot()
        .tables()
        .forEach(
            table -> backupNames.add(DefinitionKind.TABLE.qualifyName(table.definition().name())));
    backupNames.addAll(Sets.filter(backup.properties().keySet(), DefinitionKind.VIEW::isKindOf));
    backupNames.retainAll(listApplicableNames(state, backup));
    if (!backupNames.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          ("The restore would undo DROP ... IF EXISTS statements that this catalog has acknowledged."
                  + " To keep a table dropped, add --omit-table. To restore everything, empty the"
                  + " catalog's directories again and restore before any statement runs: names=%s")
              .formatted(Iterables.limit(backupNames, 10)));
    }
    Set<String> userKeys = findDroppedUserKeys(state, backup);
    return Maps.filterKeys(
        backup.properties(), key -> !key.startsWith(KEY_PREFIX) && !userKeys.contains(key));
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
