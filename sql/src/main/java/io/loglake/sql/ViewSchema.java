package io.loglake.sql;

import com.google.common.collect.Sets;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.binder.ViewAnalyzer;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.Command;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A modifiable copy of the tables and views, which applies the rules for view DDL. */
final class ViewSchema {
  private static final int MAX_NAME_LENGTH = 63;

  private final SqlService service;
  private final Map<String, TableDefinition> tables = new HashMap<>();
  private final Map<String, ViewDefinition> views = new TreeMap<>();

  /** Copies the latest definitions. */
  ViewSchema(SqlService service) {
    this.service = service;
    try (CatalogSnapshot snapshot = service.getCatalog().openLatestSnapshot()) {
      snapshot
          .getTables()
          .forEach(table -> tables.put(table.getDefinition().name(), table.getDefinition()));
    }
    service.getViews().listViews().forEach(view -> views.put(view.name(), view));
  }

  /** Returns the modifiable map of tables by name. Change it inside {@link #changeTables}. */
  Map<String, TableDefinition> getTables() {
    return tables;
  }

  /** Runs {@code change}, and throws if it breaks a view or gives a table the name of a view. */
  void changeTables(Runnable change) {
    List<ViewDefinition> validViews =
        views.values().stream()
            .filter(view -> isValid(view) && !tables.containsKey(view.name()))
            .toList();
    change.run();
    for (ViewDefinition view : validViews) {
      if (!view.equals(views.get(view.name()))) {
        continue;
      }
      checkNoTable(view.name(), ErrorCode.DUPLICATE_TABLE, "a view named \"%s\" already exists");
      if (!isValid(view)) {
        throw createDependencyError(view, "the table or column");
      }
    }
  }

  ViewDefinition defineView(Command.CreateView command, LongSupplier idAllocator) {
    checkName(command.name());
    checkNoTable(
        command.name(),
        command.replaces() ? ErrorCode.WRONG_OBJECT_TYPE : ErrorCode.DUPLICATE_TABLE,
        "a table named \"%s\" already exists");
    ViewDefinition current = views.get(command.name());
    if (current != null && !command.replaces()) {
      throw new SqlException(
          ErrorCode.DUPLICATE_TABLE,
          "view \"%s\" already exists".formatted(command.name()),
          0,
          "Use CREATE OR REPLACE VIEW.");
    }
    ViewDefinition view;
    try (StatementEnvironment environment =
        StatementEnvironment.createDetached(service, command.zone())) {
      view =
          new ViewAnalyzer(environment, tables, views)
              .analyzeView(command, current == null ? idAllocator.getAsLong() : current.viewId());
    }
    views.put(view.name(), view);
    if (current != null) {
      checkReplacement(current, view);
    }
    return view;
  }

  /** Returns the dropped views, each before the views that it reads. */
  List<ViewDefinition> dropViews(Command.DropViews command) {
    Set<ViewDefinition> droppedViews = new LinkedHashSet<>();
    for (String name : command.names()) {
      ViewDefinition view = views.get(name);
      if (view != null) {
        collectDependents(true, view.viewId(), droppedViews, new HashSet<>());
        droppedViews.add(view);
      } else {
        checkNoTable(name, ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is a table: use DROP TABLE");
        if (!command.ifExists()) {
          throw createUndefinedError(name);
        }
      }
    }
    for (ViewDefinition view : droppedViews) {
      if (!command.cascades() && !command.names().contains(view.name())) {
        throw createDependencyError(view, "the view");
      }
    }
    views.values().removeAll(droppedViews);
    return List.copyOf(droppedViews);
  }

  /**
   * Drops the views that CASCADE removes with a table, and returns them as {@link #dropViews} does.
   */
  List<ViewDefinition> dropDependentViews(Command.DropTable command) {
    TableDefinition table = tables.get(command.name());
    if (table == null && views.containsKey(command.name())) {
      throw new LogLakeException(
          ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is a view: use DROP VIEW".formatted(command.name()));
    }
    Set<ViewDefinition> droppedViews = new LinkedHashSet<>();
    if (table != null && command.cascades()) {
      collectDependents(false, table.tableId(), droppedViews, new HashSet<>());
    }
    views.values().removeAll(droppedViews);
    return List.copyOf(droppedViews);
  }

  /** Returns the ids of the named tables and views, or of all if {@code names} is null. */
  Grants resolveGrants(@Nullable List<String> names) {
    Grants grants = new Grants(new TreeSet<>(), new TreeSet<>());
    for (String name : names == null ? Sets.union(tables.keySet(), views.keySet()) : names) {
      if (tables.get(name) instanceof TableDefinition table) {
        grants.tableIds().add(table.tableId());
      } else if (views.get(name) instanceof ViewDefinition view) {
        grants.viewIds().add(view.viewId());
      } else {
        throw createUndefinedError(name);
      }
    }
    return grants;
  }

  private void collectDependents(
      boolean isView, long id, Set<ViewDefinition> dependents, Set<Long> visitedIds) {
    for (ViewDefinition view : views.values()) {
      if (readsRelation(view, isView, id) && visitedIds.add(view.viewId())) {
        collectDependents(true, view.viewId(), dependents, visitedIds);
        dependents.add(view);
      }
    }
  }

  private static boolean readsRelation(ViewDefinition view, boolean isView, long id) {
    return view.dependencies().stream()
        .anyMatch(dependency -> dependency.isView() == isView && dependency.id() == id);
  }

  private boolean isValid(ViewDefinition view) {
    return view.dependencies().stream()
        .allMatch(
            dependency ->
                dependency.isView()
                    || tables.values().stream()
                        .anyMatch(
                            table ->
                                table.tableId() == dependency.id()
                                    && dependency.isSatisfiedBy(table)));
  }

  private void checkReplacement(ViewDefinition current, ViewDefinition view) {
    int columnCount = current.columns().size();
    if (view.columns().size() < columnCount
        || !view.columns().subList(0, columnCount).equals(current.columns())) {
      throw new SqlException(
          ErrorCode.INVALID_TABLE_DEFINITION,
          "cannot drop, rename or change the type of a column of view \"%s\""
              .formatted(view.name()),
          0,
          "Add columns at the end, or drop the view and create it again.");
    }
    Set<Long> dependentIds = new HashSet<>();
    collectDependents(true, view.viewId(), new HashSet<>(), dependentIds);
    if (dependentIds.contains(view.viewId())) {
      throw new LogLakeException(
          ErrorCode.INVALID_RECURSION, "view \"%s\" would read itself".formatted(view.name()));
    }
  }

  private static void checkName(String name) {
    if (name.length() > MAX_NAME_LENGTH || name.chars().anyMatch(Character::isISOControl)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "a view name has at most " + MAX_NAME_LENGTH + " characters and no control character");
    }
  }

  private void checkNoTable(String name, ErrorCode code, String messageTemplate) {
    if (tables.containsKey(name)) {
      throw new LogLakeException(code, messageTemplate.replace("%s", name));
    }
  }

  private static LogLakeException createUndefinedError(String name) {
    return new LogLakeException(
        ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
  }

  private static SqlException createDependencyError(ViewDefinition view, String object) {
    return new SqlException(
        ErrorCode.DEPENDENT_OBJECTS_EXIST,
        "view \"%s\" depends on %s".formatted(view.name(), object),
        0,
        "Drop or replace that view first. DROP TABLE and DROP VIEW drop it with CASCADE.");
  }
}
