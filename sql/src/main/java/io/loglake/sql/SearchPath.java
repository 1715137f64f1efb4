package io.loglake.sql;

import com.google.common.base.Ascii;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.parser.Command.SchemaPrivilege;
import io.loglake.sql.parser.NameResolver;
import io.loglake.sql.parser.TableReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Resolves names by a value of {@code search_path} and one user's privileges on schemas. */
final class SearchPath implements NameResolver {
  private static final Pattern LIST_ITEM =
      Pattern.compile(
          "\\s*+(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"][^\\s,]*+))\\s*+(?:,(?!\\z)|\\z)");

  private final Privileges privileges;
  private final CatalogReader catalog;
  private final Predicate<String> existsInSnapshot;
  private final List<String> configuredNames;
  private final List<String> schemaNames;
  private final String temporarySchemaName;
  private final boolean mayHaveTemporaryTables;
  private final List<String> skipNotices = new ArrayList<>();
  private final List<String> reportedNames = new ArrayList<>();

  SearchPath(Privileges privileges, String setting, String temporarySchemaName) {
    this(privileges, setting, temporarySchemaName, true, _ -> false);
  }

  /** {@code existsInSnapshot} finds, by catalog name, the tables of an earlier snapshot. */
  SearchPath(
      Privileges privileges,
      String setting,
      String temporarySchemaName,
      boolean mayHaveTemporaryTables,
      Predicate<String> existsInSnapshot) {
    this.mayHaveTemporaryTables = mayHaveTemporaryTables;
    this.temporarySchemaName = temporarySchemaName;
    this.privileges = privileges;
    this.existsInSnapshot = existsInSnapshot;
    catalog = privileges.getCatalog();
    configuredNames = listConfiguredNames(setting, privileges.getUserName());
    schemaNames = configuredNames.stream().filter(this::isUsableSchema).toList();
  }

  /** Returns the schemas that {@code setting} names for a user, whether they exist or not. */
  static List<String> listConfiguredNames(String setting, String userName) {
    return parseSetting(setting).stream()
        .map(name -> name.equals("$user") ? userName : name)
        .distinct()
        .toList();
  }

  /** Returns the names in {@code setting}, or throws {@code INVALID_PARAMETER_VALUE}. */
  static List<String> parseSetting(String setting) {
    List<String> names = new ArrayList<>();
    String text = setting.strip();
    Matcher matcher = LIST_ITEM.matcher(text);
    for (int start = 0; start < text.length(); start = matcher.end()) {
      if (!matcher.region(start, text.length()).lookingAt()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "invalid list syntax for parameter \"search_path\": value=" + setting);
      }
      names.add(
          matcher.group(1) == null
              ? Ascii.toLowerCase(matcher.group(2))
              : matcher.group(1).replace("\"\"", "\""));
    }
    return names;
  }

  @Override
  public String getUserName() {
    return privileges.getUserName();
  }

  @Override
  public List<String> listSchemaNames() {
    return schemaNames;
  }

  @Override
  public Optional<RelationName> findName(TableReference reference) {
    if (findTemporaryName(reference).orElse(null) instanceof RelationName temporary) {
      return Optional.of(temporary);
    }
    if (reference.schemaName() instanceof String schemaName) {
      SchemaDirectory.findSchema(catalog, schemaName)
          .ifPresent(schema -> privileges.checkSchemaPrivilege(SchemaPrivilege.USAGE, schema));
      return Optional.of(new RelationName(schemaName, reference.name())).filter(this::isValidName);
    }
    List<RelationName> candidates =
        listLookupSchemaNames().stream()
            .map(schemaName -> new RelationName(schemaName, reference.name()))
            .filter(this::isValidName)
            .toList();
    return candidates.stream()
        .filter(
            name ->
                catalog.findRelation(name.toCatalogName()).isPresent()
                    || existsInSnapshot.test(name.toCatalogName()))
        .findFirst()
        .or(() -> candidates.stream().filter(name -> !name.isTemporary()).findFirst());
  }

  /** The temporary schema comes first, unless the setting gives it a position. */
  private List<String> listLookupSchemaNames() {
    if (!mayHaveTemporaryTables) {
      return schemaNames;
    }
    int precedingCount = Math.max(0, configuredNames.indexOf(RelationName.TEMPORARY_SCHEMA_ALIAS));
    List<String> names = new ArrayList<>(schemaNames);
    names.add(
        (int) configuredNames.stream().limit(precedingCount).filter(schemaNames::contains).count(),
        temporarySchemaName);
    return names;
  }

  /** Throws if {@code reference} names the temporary schema of another session. */
  private Optional<RelationName> findTemporaryName(TableReference reference) {
    String schemaName = Objects.requireNonNullElse(reference.schemaName(), "");
    if (schemaName.equals(RelationName.TEMPORARY_SCHEMA_ALIAS)
        || schemaName.equals(temporarySchemaName)) {
      return Optional.of(new RelationName(temporarySchemaName, reference.name()));
    }
    if (RelationName.isTemporarySchema(schemaName)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions");
    }
    return Optional.empty();
  }

  @Override
  public void checkMaterialized(String catalogName, boolean expectsMaterialized) {
    if (catalog.findRelation(catalogName).isPresent()
        && MaterializedViews.isMaterializedView(catalog, catalogName) != expectsMaterialized) {
      throw new LogLakeException(
          ErrorCode.WRONG_OBJECT_TYPE,
          "\"%s\" is %s materialized view"
              .formatted(catalogName, expectsMaterialized ? "not a" : "a"));
    }
  }

  @Override
  public List<String> sortNewestFirst(List<String> catalogNames) {
    return catalogNames.stream()
        .sorted(
            Comparator.comparing(
                name -> catalog.findTable(name).map(TableDefinition::tableId).orElse(-1L),
                Comparator.reverseOrder()))
        .toList();
  }

  @Override
  public List<ColumnDefinition> listColumns(TableReference reference) {
    return ColumnTemplates.copyColumns(privileges, resolveName(reference));
  }

  @Override
  public Optional<List<String>> findPrimaryKey(TableReference reference) {
    return catalog
        .findTable(resolveName(reference).toCatalogName())
        .map(table -> PrimaryKey.listColumnNames(table.options()))
        .filter(names -> !names.isEmpty());
  }

  @Override
  public boolean mayExist(RelationName name) {
    return catalog.findRelation(name.toCatalogName()).isPresent();
  }

  @Override
  public void recordSkippedName(String kind, TableReference reference) {
    skipNotices.add(
        reference.schemaName() instanceof String schemaName && !isUsableSchema(schemaName)
            ? SkipNotices.describeMissing("schema", schemaName)
            : SkipNotices.describeMissing(kind, reference.name()));
  }

  @Override
  public Optional<RelationName> findDropTarget(TableReference reference) {
    Optional<RelationName> target =
        Optional.ofNullable(reference.schemaName())
            .or(() -> configuredNames.stream().findFirst())
            .map(schemaName -> new RelationName(schemaName, reference.name()))
            .filter(name -> !hasSchema(name.schemaName()) && !mayExist(name));
    target.ifPresent(name -> reportedNames.add(name.toCatalogName()));
    return target;
  }

  /** Returns the catalog names of the drop targets that {@link #getSkipNotices} covers. */
  List<String> getReportedNames() {
    return reportedNames;
  }

  List<String> getSkipNotices() {
    return skipNotices;
  }

  @Override
  public RelationName resolveName(TableReference reference) {
    if (reference.schemaName() instanceof String schemaName
        && findTemporaryName(reference).isEmpty()) {
      SchemaDirectory.getSchema(catalog, schemaName);
    }
    return findName(reference).orElseThrow(reference::createUndefinedError);
  }

  @Override
  public RelationName resolveNewName(TableReference reference) {
    return findTemporaryName(reference)
        .map(RelationName::schemaName)
        .or(() -> Optional.ofNullable(reference.schemaName()))
        .or(() -> schemaNames.stream().filter(this::hasSchema).findFirst())
        .map(schemaName -> new RelationName(schemaName, reference.name()))
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_SCHEMA,
                    "search_path has no usable schema in which to create " + reference.name()));
  }

  private boolean isValidName(RelationName name) {
    return name.isValid(this::hasSchema);
  }

  private boolean hasSchema(String name) {
    return SchemaDirectory.findSchema(catalog, name).isPresent();
  }

  private boolean isUsableSchema(String name) {
    return SchemaDirectory.SYSTEM_NAMES.contains(name)
        || SchemaDirectory.findSchema(catalog, name)
            .filter(schema -> privileges.hasSchemaPrivilege(SchemaPrivilege.USAGE, schema))
            .isPresent();
  }
}
