package io.loglake.sql.parser;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.PrimaryKeys;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.RelationName;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.sql.parser.Lexeme.Kind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, ALTER, DROP, COMMENT and REASSIGN. */
final class DefinitionParser {
  private static final Set<String> UNSUPPORTED_CONSTRAINTS =
      Set.of(
          "primary",
          "unique",
          "default",
          "check",
          "references",
          "constraint",
          "foreign",
          "generated");

  private static final Set<String> LIKE_OPTIONS =
      Set.of(
          "all",
          "comments",
          "compression",
          "constraints",
          "defaults",
          "generated",
          "identity",
          "indexes",
          "statistics",
          "storage");

  private final LexemeCursor cursor;
  private final NameResolver resolver;

  /** The name that the statement gives its primary key. */
  private @Nullable String keyName;

  DefinitionParser(LexemeCursor cursor, NameResolver resolver) {
    this.resolver = resolver;
    this.cursor = cursor;
  }

  Command parseCreate() {
    if (cursor.acceptSyntax("or", "replace", "view")) {
      return parseCreateView(true);
    }
    if (cursor.acceptSyntax("view")) {
      return parseCreateView(false);
    }
    if (cursor.acceptSyntax("schema")) {
      return parseCreateSchema();
    }
    if (cursor.acceptSyntax("materialized", "view")) {
      return new ModificationParser(cursor).parseCreateMaterializedView();
    }
    if (cursor.acceptSyntax("index")) {
      return parseCreateIndex();
    }
    if (cursor.acceptSyntax("role")) {
      return new UserParser(cursor).parseCreateRole();
    }
    return cursor.acceptSyntax("user")
        ? new UserParser(cursor).parseUser(cursor.expectIdentifier(), true)
        : parseCreateTable();
  }

  private Command parseCreateIndex() {
    cursor.acceptSyntax("concurrently");
    if (cursor.acceptSyntax("if", "not", "exists") || !cursor.peekLexeme(0).matches("on")) {
      cursor.expectIdentifier();
    }
    cursor.expectSyntax("on");
    String tableName = resolver.resolveName(cursor.expectTableReference()).toCatalogName();
    if (cursor.acceptSyntax("using")) {
      cursor.expectIdentifier();
    }
    List<String> columnNames = new ArrayList<>();
    cursor.expectSyntax("(");
    do {
      if (cursor.peekLexeme(0).matches("(") || cursor.peekLexeme(1).matches("(")) {
        throw cursor.createUnsupportedError("an index on an expression");
      }
      columnNames.add(cursor.expectIdentifier());
      while (cursor.peekLexeme(0).matchesAny(Set.of("asc", "desc", "nulls", "first", "last"))) {
        cursor.readLexeme();
      }
    } while (cursor.acceptSyntax(","));
    cursor.expectSyntax(")");
    if (cursor.peekLexeme(0).matchesAny(Set.of("include", "with", "where"))) {
      throw cursor.createUnsupportedError("INCLUDE, WITH or WHERE in CREATE INDEX");
    }
    return new Command.CreateIndex(tableName, columnNames);
  }

  Command parseComment() {
    cursor.expectSyntax("on");
    if (cursor.acceptSyntax("schema")) {
      return new Command.CommentOnSchema(cursor.expectIdentifier(), parseCommentText());
    }
    boolean isMaterialized =
        cursor.peekLexeme(1).matches("view") && cursor.acceptSyntax("materialized");
    if (!cursor.peekLexeme(0).matchesAny(Set.of("table", "view", "column"))) {
      throw cursor.createUnsupportedError("COMMENT ON other than TABLE, VIEW, COLUMN and SCHEMA");
    }
    String kindName = cursor.readLexeme().text();
    List<String> names = cursor.expectIdentifiers(".");
    String columnName = kindName.equals("column") ? names.removeLast() : null;
    if (names.isEmpty()) {
      throw new LogLakeException(ErrorCode.SYNTAX_ERROR, "column name must be qualified");
    }
    String name = resolver.resolveName(TableReference.fromIdentifiers(names)).toCatalogName();
    if (columnName == null) {
      resolver.checkMaterialized(name, isMaterialized);
    }
    return new Command.CommentOnRelation(
        name, isMaterialized ? "table" : kindName, columnName, parseCommentText());
  }

  private @Nullable String parseCommentText() {
    cursor.expectSyntax("is");
    return cursor.acceptSyntax("null") ? null : Strings.emptyToNull(cursor.expectKind(Kind.STRING));
  }

  /** Parses the name of a user or role, or a keyword for the session's user. */
  String parseRoleName() {
    return cursor.acceptSyntax("current_user")
            || cursor.acceptSyntax("current_role")
            || cursor.acceptSyntax("session_user")
        ? resolver.getUserName()
        : cursor.expectIdentifier();
  }

  List<String> parseRoleNames() {
    List<String> names = new ArrayList<>();
    do {
      names.add(parseRoleName());
    } while (cursor.acceptSyntax(","));
    return names;
  }

  private Command parseCreateSchema() {
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    if (cursor.acceptSyntax("authorization")) {
      String ownerName = parseRoleName();
      return new Command.CreateSchema(ownerName, ownerName, ifNotExists);
    }
    String name = cursor.expectIdentifier();
    return new Command.CreateSchema(
        name, cursor.acceptSyntax("authorization") ? parseRoleName() : null, ifNotExists);
  }

  private Command parseCreateView(boolean replaces) {
    RelationName name = resolver.resolveNewName(cursor.expectTableReference());
    List<String> columnNames = List.of();
    if (cursor.acceptSyntax("(")) {
      columnNames = cursor.expectIdentifiers(",");
      cursor.expectSyntax(")");
    }
    if (cursor.peekLexeme(0).matches("with")) {
      throw cursor.createUnsupportedError("an option of a view");
    }
    cursor.expectSyntax("as");
    Command command =
        new Command.CreateView(
            name,
            columnNames,
            cursor.getRemainingText(),
            cursor.peekLexeme(0).start(),
            replaces,
            ZoneOffset.UTC,
            RelationName.PUBLIC_SCHEMA,
            RelationName.TEMPORARY_SCHEMA_ALIAS);
    StatementParser.parseQuery(cursor);
    return command;
  }

  Command parseReassign() {
    cursor.expectSyntax("owned");
    cursor.expectSyntax("by");
    List<String> ownerNames = parseRoleNames();
    cursor.expectSyntax("to");
    return new Command.ReassignOwned(ownerNames, parseRoleName());
  }

  /** See {@link #parseTableName}. */
  List<String> parseTableNames(boolean ifExists) {
    return parseTableNames(ifExists, "view");
  }

  private List<String> parseTableNames(boolean ifExists, String kind) {
    List<String> names = new ArrayList<>();
    do {
      parseTableName(ifExists, kind).ifPresent(names::add);
    } while (cursor.acceptSyntax(","));
    return names;
  }

  boolean parseCascade() {
    return !cursor.acceptSyntax("restrict") && cursor.acceptSyntax("cascade");
  }

  private Command parseCreateTable() {
    boolean isTemporary = acceptTemporaryKeywords();
    // A permanent table gives every guarantee of an unlogged one.
    cursor.acceptSyntax("unlogged");
    expectTableKeyword(isTemporary ? "CREATE TEMPORARY" : "CREATE");
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    TableReference table = cursor.expectTableReference();
    if (isTemporary) {
      table = qualifyTemporaryName(table);
    }
    if (!cursor.peekLexeme(0).matches("(") || cursor.peekLexeme(2).matchesAny(Set.of(",", ")"))) {
      return new ModificationParser(cursor).parseCreateTableAs(table, ifNotExists);
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    List<List<String>> keys = new ArrayList<>();
    cursor.expectSyntax("(");
    do {
      if (acceptPrimaryKey()) {
        cursor.expectSyntax("(");
        keys.add(cursor.expectIdentifiers(","));
        cursor.expectSyntax(")");
      } else if (cursor.acceptSyntax("like")) {
        columns.addAll(parseLike(keys::add));
      } else {
        columns.add(parseColumn(name -> keys.add(List.of(name))));
      }
    } while (cursor.acceptSyntax(","));
    cursor.expectSyntax(")");
    Map<String, String> options =
        cursor.acceptSyntax("with")
            ? parseOptions(cursor)
            : new HashMap<>(Map.of(TableOptions.SOURCE, "none"));
    for (List<String> key : keys) {
      if (options.put(TableOptions.PRIMARY_KEY, PrimaryKeys.formatOption(key)) != null) {
        throw new LogLakeException(
            ErrorCode.INVALID_TABLE_DEFINITION,
            "multiple primary keys for table \"%s\" are not allowed".formatted(table.name()));
      }
    }
    if (keyName != null) {
      options.put(TableOptions.PRIMARY_KEY_NAME, keyName);
    }
    return new Command.CreateTable(
        resolver.resolveNewName(table),
        columns,
        parseCommitAction(cursor, table, options),
        ifNotExists);
  }

  private boolean acceptPrimaryKey() {
    if (cursor.peekLexeme(2).matches("primary") && cursor.acceptSyntax("constraint")) {
      keyName = cursor.expectIdentifier();
    }
    return cursor.acceptSyntax("primary", "key");
  }

  private boolean acceptTemporaryKeywords() {
    return Stream.of("temp", "temporary")
        .anyMatch(
            keyword ->
                cursor.acceptSyntax(keyword)
                    || cursor.acceptSyntax("local", keyword)
                    || cursor.acceptSyntax("global", keyword));
  }

  private static TableReference qualifyTemporaryName(TableReference table) {
    if (table.schemaName() instanceof String schemaName && !isTemporarySchema(schemaName)) {
      throw new LogLakeException(
          ErrorCode.INVALID_TABLE_DEFINITION,
          "cannot create a temporary table in schema \"%s\"".formatted(schemaName));
    }
    return new TableReference(
        Objects.requireNonNullElse(table.schemaName(), RelationName.TEMPORARY_SCHEMA_ALIAS),
        table.name());
  }

  private static boolean isTemporarySchema(String name) {
    return name.equals(RelationName.TEMPORARY_SCHEMA_ALIAS) || RelationName.isTemporarySchema(name);
  }

  /** Returns {@code options}, with {@link TableOptions#ON_COMMIT} after ON COMMIT DROP. */
  static Map<String, String> parseCommitAction(
      LexemeCursor cursor, TableReference table, Map<String, String> options) {
    if (!cursor.acceptSyntax("on", "commit")) {
      return options;
    }
    if (!isTemporarySchema(Objects.requireNonNullElse(table.schemaName(), ""))) {
      throw new LogLakeException(
          ErrorCode.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    if (cursor.acceptSyntax("preserve", "rows")) {
      return options;
    }
    if (!cursor.acceptSyntax("drop")) {
      throw cursor.createUnsupportedError("ON COMMIT other than DROP and PRESERVE ROWS");
    }
    return ImmutableMap.<String, String>builder()
        .putAll(options)
        .put(TableOptions.ON_COMMIT, "drop")
        .buildOrThrow();
  }

  /** Of the options, only INDEXES has an effect: {@code keyConsumer} gets the primary key. */
  private List<ColumnDefinition> parseLike(Consumer<List<String>> keyConsumer) {
    TableReference source = cursor.expectTableReference();
    List<ColumnDefinition> columns = resolver.listColumns(source);
    boolean includesKey = false;
    while (cursor.peekLexeme(0).matchesAny(Set.of("including", "excluding"))) {
      boolean isIncluded = cursor.readLexeme().matches("including");
      if (!cursor.peekLexeme(0).matchesAny(LIKE_OPTIONS)) {
        throw cursor.createSyntaxError();
      }
      if (cursor.readLexeme().matchesAny(Set.of("all", "indexes"))) {
        includesKey = isIncluded;
      }
    }
    if (includesKey) {
      resolver.findPrimaryKey(source).ifPresent(keyConsumer);
    }
    return columns;
  }

  Command parseAlter() {
    if (cursor.acceptSyntax("default", "privileges")) {
      return GrantParser.parseDefaultPrivileges(cursor, this);
    }
    boolean isMaterialized = cursor.acceptSyntax("materialized", "view");
    if (isMaterialized || cursor.acceptSyntax("view")) {
      return parseAlterRelation(
          name -> {
            resolver.checkMaterialized(name.toCatalogName(), isMaterialized);
            return parseRelationAction(name)
                .orElseThrow(
                    () ->
                        cursor.createUnsupportedError(
                            "ALTER VIEW other than RENAME TO, SET SCHEMA and OWNER TO"));
          });
    }
    if (cursor.acceptSyntax("schema")) {
      String name = cursor.expectIdentifier();
      if (!cursor.acceptSyntax("owner", "to")) {
        throw cursor.createUnsupportedError("ALTER SCHEMA other than OWNER TO");
      }
      return new Command.SetSchemaOwner(name, parseRoleName());
    }
    return acceptUserKeyword()
        ? new UserParser(cursor).parseUser(parseRoleName(), false)
        : parseAlterTable();
  }

  private Command parseAlterTable() {
    expectTableKeyword("ALTER");
    return parseAlterRelation(
        name -> parseRelationAction(name).orElseGet(() -> parseTableActions(name.toCatalogName())));
  }

  /** As in PostgreSQL, columns are dropped first, then retyped, then added. */
  private Command parseTableActions(String tableName) {
    List<Command.Definition> actions = new ArrayList<>();
    do {
      actions.add(parseTableAction(tableName));
    } while (cursor.acceptSyntax(","));
    actions.sort(
        Comparator.comparingInt(
            action ->
                switch (action) {
                  case Command.DropColumn _, Command.DropNotNull _ -> 0;
                  case Command.AlterColumnType _ -> 1;
                  default -> 2;
                }));
    return actions.size() == 1
        ? actions.getFirst()
        : new Command.DefinitionList("ALTER TABLE", actions);
  }

  private Command parseAlterRelation(Function<RelationName, Command> actionParser) {
    boolean ifExists = cursor.acceptSyntax("if", "exists");
    TableReference reference = cursor.expectTableReference();
    if (!ifExists || resolver.findName(reference).filter(resolver::mayExist).isPresent()) {
      return actionParser.apply(resolver.resolveName(reference));
    }
    Command _ = actionParser.apply(NameResolver.SYNTAX_ONLY.resolveName(reference));
    resolver.recordSkippedName("relation", new TableReference(null, reference.name()));
    return new Command.Acknowledge("ALTER TABLE");
  }

  /** Parses an action that applies to both tables and views, if one is next. */
  private Optional<Command> parseRelationAction(RelationName name) {
    String catalogName = name.toCatalogName();
    if (cursor.acceptSyntax("rename", "to")) {
      return Optional.of(
          new Command.RenameTable(
              catalogName, new RelationName(name.schemaName(), cursor.expectIdentifier()), false));
    }
    if (cursor.acceptSyntax("set", "schema")) {
      String schemaName = cursor.expectIdentifier();
      if (name.isTemporary() || isTemporarySchema(schemaName)) {
        throw cursor.createUnsupportedError("moving a table into or out of a temporary schema");
      }
      return Optional.of(
          new Command.RenameTable(catalogName, new RelationName(schemaName, name.name()), true));
    }
    if (name.isTemporary() && cursor.peekLexeme(0).matches("owner")) {
      throw cursor.createUnsupportedError("changing the owner of a temporary table");
    }
    return cursor.acceptSyntax("owner", "to")
        ? Optional.of(new Command.SetRelationOwner(catalogName, parseRoleName()))
        : Optional.empty();
  }

  private Command.Definition parseTableAction(String name) {
    if (cursor.acceptSyntax("set")) {
      return new Command.SetTableOptions(name, parseOptions(cursor));
    }
    if (cursor.acceptSyntax("resume", "ingest")) {
      return new Command.ResumeIngest(name, parsePartitionOffsets());
    }
    if (cursor.acceptSyntax("alter")) {
      return parseAlterColumn(name);
    }
    if (cursor.acceptSyntax("rename")) {
      cursor.acceptSyntax("column");
      String columnName = cursor.expectIdentifier();
      cursor.expectSyntax("to");
      return new Command.RenameColumn(name, columnName, cursor.expectIdentifier());
    }
    if (cursor.acceptSyntax("drop")) {
      return parseDropColumn(name);
    }

    if (!cursor.acceptSyntax("add")) {
      throw cursor.createUnsupportedError(
          "ALTER TABLE other than ADD, ALTER, DROP, RENAME, OWNER TO, SET and RESUME INGEST");
    }
    cursor.acceptSyntax("column");
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    ColumnDefinition column =
        parseColumn(
            _ -> {
              throw cursor.createUnsupportedError("adding a primary key");
            });
    return new Command.AddColumn(name, column, ifNotExists);
  }

  private Command.Definition parseDropColumn(String tableName) {
    rejectConstraint();
    cursor.acceptSyntax("column");
    boolean ifExists = cursor.acceptSyntax("if", "exists");
    String name = cursor.expectIdentifier();
    if (!cursor.acceptSyntax("cascade")) {
      cursor.acceptSyntax("restrict");
    }
    return new Command.DropColumn(tableName, name, ifExists);
  }

  /** Parses the optional list {@code PARTITION p OFFSET n [, ...]}. */
  private Map<Integer, Long> parsePartitionOffsets() {
    Map<Integer, Long> offsets = new HashMap<>();
    if (cursor.peekLexeme(0).matches("partition")) {
      do {
        int partition = (int) parseNumberAfter("partition", Integer.MAX_VALUE);
        if (offsets.put(partition, parseNumberAfter("offset", Long.MAX_VALUE)) != null) {
          throw new LogLakeException(
              ErrorCode.INVALID_PARAMETER_VALUE,
              "Partition %d has more than one offset".formatted(partition));
        }
      } while (cursor.acceptSyntax(","));
    }
    return offsets;
  }

  private long parseNumberAfter(String keyword, long maxValue) {
    cursor.expectSyntax(keyword);
    String text = cursor.expectKind(Kind.NUMBER);
    if (Longs.tryParse(text) instanceof Long value && value <= maxValue) {
      return value;
    }
    throw new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE,
        "Expected an integer from 0 to %d: %s=%s".formatted(maxValue, keyword, text));
  }

  private Command.Definition parseAlterColumn(String tableName) {
    cursor.acceptSyntax("column");
    String name = cursor.expectIdentifier();
    if (cursor.acceptSyntax("drop", "not", "null")) {
      return new Command.DropNotNull(tableName, name);
    }
    if (!cursor.acceptSyntax("type") && !cursor.acceptSyntax("set", "data", "type")) {
      throw cursor.createUnsupportedError("ALTER COLUMN other than TYPE and DROP NOT NULL");
    }
    DataType type = Objects.requireNonNull(TypeNames.findColumnType(parseColumnType()));
    boolean hasUsing = cursor.acceptSyntax("using");
    if (hasUsing && type.kind() != TypeKind.TIMESTAMP) {
      throw cursor.createUnsupportedError("USING with the type " + type);
    }
    if (hasUsing
        && !(cursor.readLexeme().text().equals(name)
            && cursor.acceptSyntax("at", "time", "zone")
            && cursor.expectKind(Kind.STRING).equalsIgnoreCase("UTC"))) {
      throw cursor.createUnsupportedError("USING other than " + name + " AT TIME ZONE 'UTC'");
    }
    return new Command.AlterColumnType(tableName, name, type, hasUsing);
  }

  Command parseDrop() {
    if (cursor.acceptSyntax("view")) {
      boolean ifExists = cursor.acceptSyntax("if", "exists");
      return new Command.DropViews(parseTableNames(ifExists), ifExists, parseCascade());
    }
    if (cursor.acceptSyntax("schema")) {
      boolean ifExists = cursor.acceptSyntax("if", "exists");
      return new Command.DropSchemas(cursor.expectIdentifiers(","), ifExists, parseCascade());
    }
    if (cursor.acceptSyntax("index")) {
      return parseDropIndex();
    }
    if (acceptUserKeyword()) {
      boolean ifExists = cursor.acceptSyntax("if", "exists");
      List<String> names = cursor.expectIdentifiers(",");
      parseCascade();
      return combineDrops("DROP ROLE", names, name -> new Command.DropUser(name, ifExists));
    }
    boolean isMaterialized = cursor.acceptSyntax("materialized", "view");
    if (!isMaterialized) {
      expectTableKeyword("DROP");
    }
    boolean ifExists = cursor.acceptSyntax("if", "exists");
    List<String> names = parseTableNames(ifExists, "table");
    names.forEach(name -> resolver.checkMaterialized(name, isMaterialized));
    boolean cascades = parseCascade();
    // A materialized view is newer than those that it names, and must be dropped before them.
    return combineDrops(
        isMaterialized ? "DROP MATERIALIZED VIEW" : "DROP TABLE",
        isMaterialized ? resolver.sortNewestFirst(names) : names,
        name -> new Command.DropTable(name, ifExists, cascades));
  }

  /** No index is stored, so there is none to drop. */
  private Command parseDropIndex() {
    cursor.acceptSyntax("concurrently");
    if (!cursor.acceptSyntax("if", "exists")) {
      throw cursor.createUnsupportedError("DROP INDEX without IF EXISTS");
    }
    do {
      cursor.expectTableReference();
    } while (cursor.acceptSyntax(","));
    parseCascade();
    return new Command.Acknowledge("DROP INDEX");
  }

  private static Command combineDrops(
      String tag, List<String> names, Function<String, Command.Definition> dropFactory) {
    List<Command.Definition> drops = names.stream().distinct().map(dropFactory).toList();
    return drops.size() == 1 ? drops.getFirst() : new Command.DefinitionList(tag, drops);
  }

  private boolean acceptUserKeyword() {
    return cursor.acceptSyntax("user") || cursor.acceptSyntax("role");
  }

  private void expectTableKeyword(String statement) {
    if (cursor.peekLexeme(0).kind() != Kind.WORD) {
      throw cursor.createSyntaxError();
    }
    if (!cursor.acceptSyntax("table")) {
      throw cursor.createUnsupportedError(
          statement + " " + cursor.peekLexeme(0).text().toUpperCase(Locale.ROOT));
    }
  }

  /** {@code keyConsumer} gets the name of a column with PRIMARY KEY. */
  private ColumnDefinition parseColumn(Consumer<String> keyConsumer) {
    rejectConstraint();
    String name = cursor.expectIdentifier();
    String typeName = parseColumnType();
    String path = parsePath();
    boolean isKey = acceptPrimaryKey();
    boolean isNullable = !cursor.acceptSyntax("not", "null");
    if (isNullable) {
      cursor.acceptSyntax("null");
    }
    if (isKey || acceptPrimaryKey()) {
      keyConsumer.accept(name);
    }
    path = path == null ? parsePath() : path;
    rejectConstraint();
    return new ColumnDefinition(
        name,
        Objects.requireNonNull(TypeNames.findColumnType(typeName)),
        isNullable,
        typeName.equals("int2"),
        path);
  }

  private @Nullable String parsePath() {
    return cursor.acceptSyntax("path") ? cursor.expectKind(Kind.STRING) : null;
  }

  /** Returns the canonical name of a type that a column can have. */
  private String parseColumnType() {
    int typePosition = cursor.peekLexeme(0).start() + 1;
    String typeName = TypeNames.readTypeName(cursor);
    if (TypeNames.findColumnType(typeName) == null) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "column type " + typeName + " is not supported",
          typePosition,
          "Column types are BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE PRECISION, NUMERIC, VARCHAR, UUID, JSON, JSONB, DATE, TIMESTAMP(3), TIMESTAMPTZ(3), INTERVAL, arrays of those, and MAP<VARCHAR, VARCHAR>.");
    }
    return typeName;
  }

  private void rejectConstraint() {
    if (cursor.peekLexeme(0).matchesAny(UNSUPPORTED_CONSTRAINTS)) {
      throw cursor.createUnsupportedError(
          "a default or a constraint other than NOT NULL and PRIMARY KEY");
    }
  }

  static Map<String, String> parseOptions(LexemeCursor cursor) {
    Map<String, String> options = new LinkedHashMap<>();
    cursor.expectSyntax("(");
    do {
      int position = cursor.peekLexeme(0).start() + 1;
      String name = cursor.expectValue().toLowerCase(Locale.ROOT);
      if (name.equals(TableOptions.ON_COMMIT)) {
        throw cursor.createUnsupportedError("the table option " + name);
      }
      cursor.expectSyntax("=");
      if (options.put(name, cursor.expectValue()) != null) {
        throw new SqlException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "option \"" + name + "\" specified more than once",
            position,
            null);
      }
    } while (cursor.acceptSyntax(","));
    cursor.expectSyntax(")");
    return options;
  }

  /** Returns a catalog name. With {@code ifExists}, a name that no relation can have is omitted. */
  private Optional<String> parseTableName(boolean ifExists, String kind) {
    TableReference reference = cursor.expectTableReference();
    Optional<RelationName> name =
        ifExists ? resolver.findName(reference) : Optional.of(resolver.resolveName(reference));
    if (name.isEmpty()) {
      resolver.recordSkippedName(kind, reference);
    }
    return name.or(() -> resolver.findDropTarget(reference)).map(RelationName::toCatalogName);
  }
}
