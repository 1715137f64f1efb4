package io.loglake.sql.parser;

import com.google.common.primitives.Longs;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.sql.parser.Lexeme.Kind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, ALTER, DROP, GRANT and REVOKE. */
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

  private final LexemeCursor cursor;

  DefinitionParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  Command parseCreate() {
    if (cursor.acceptSyntax("or", "replace", "view")) {
      return parseCreateView(true);
    }
    if (cursor.acceptSyntax("view")) {
      return parseCreateView(false);
    }
    return acceptUserKeyword() ? new UserParser(cursor).parseUser(true) : parseCreateTable();
  }

  private Command parseCreateView(boolean replaces) {
    String name = parseTableName();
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
            ZoneOffset.UTC);
    StatementParser.parseQuery(cursor);
    return command;
  }

  Command parseGrants(boolean isGrant) {
    boolean includesSelect = cursor.acceptSyntax("all", "privileges") || cursor.acceptSyntax("all");
    Set<Command.WritePrivilege> writePrivileges = EnumSet.allOf(Command.WritePrivilege.class);
    if (!includesSelect) {
      writePrivileges.clear();
      do {
        if (cursor.acceptSyntax("select")) {
          includesSelect = true;
        } else if (cursor.peekLexeme(0).matchesAny(Set.of("insert", "delete", "truncate"))) {
          writePrivileges.add(
              Command.WritePrivilege.valueOf(cursor.readLexeme().text().toUpperCase(Locale.ROOT)));
        } else {
          throw cursor.createUnsupportedError(
              "a privilege other than SELECT, INSERT, DELETE and TRUNCATE");
        }
      } while (cursor.acceptSyntax(","));
    }
    if (!cursor.acceptSyntax("on")) {
      throw cursor.createUnsupportedError("a privilege on anything but whole tables and views");
    }
    List<String> relationNames = null;
    if (cursor.acceptSyntax("all", "tables", "in", "schema")) {
      if (!cursor.peekLexeme(0).text().equals("public")) {
        throw cursor.createUnsupportedError("a privilege outside the schema public");
      }
      cursor.expectIdentifier();
    } else {
      if (cursor.peekLexeme(0).matchesAny(Set.of("schema", "database"))
          && !cursor.peekLexeme(1).matchesAny(Set.of("to", "from", ","))) {
        throw cursor.createUnsupportedError("a privilege on a schema or database");
      }
      cursor.acceptSyntax("table");
      relationNames = parseTableNames();
    }
    cursor.expectSyntax(isGrant ? "to" : "from");
    if (cursor.peekLexeme(0).matches("public")) {
      throw cursor.createUnsupportedError("PUBLIC in place of user names");
    }
    List<String> userNames = cursor.expectIdentifiers(",");
    if (cursor.peekLexeme(0).matches("with")) {
      throw cursor.createUnsupportedError("WITH GRANT OPTION");
    }
    if (!isGrant) {
      parseCascade();
    }
    return new Command.ChangeGrants(
        isGrant, relationNames, userNames, includesSelect, writePrivileges);
  }

  private List<String> parseTableNames() {
    List<String> names = new ArrayList<>();
    do {
      names.add(parseTableName());
    } while (cursor.acceptSyntax(","));
    return names;
  }

  private boolean parseCascade() {
    return !cursor.acceptSyntax("restrict") && cursor.acceptSyntax("cascade");
  }

  private Command parseCreateTable() {
    expectTableKeyword("CREATE");
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    String name = parseTableName();
    if (!cursor.peekLexeme(0).matches("(") || cursor.peekLexeme(2).matchesAny(Set.of(",", ")"))) {
      return new ModificationParser(cursor).parseCreateTableAs(name, ifNotExists);
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    cursor.expectSyntax("(");
    do {
      columns.add(parseColumn());
    } while (cursor.acceptSyntax(","));
    cursor.expectSyntax(")");
    return new Command.CreateTable(
        name, columns, cursor.acceptSyntax("with") ? parseOptions() : Map.of(), ifNotExists);
  }

  Command parseAlter() {
    if (cursor.acceptSyntax("view")) {
      String name = parseTableName();
      if (!cursor.acceptSyntax("rename", "to")) {
        throw cursor.createUnsupportedError("ALTER VIEW other than RENAME TO");
      }
      return new Command.RenameTable(name, cursor.expectIdentifier());
    }
    return acceptUserKeyword() ? new UserParser(cursor).parseUser(false) : parseAlterTable();
  }

  private Command parseAlterTable() {
    expectTableKeyword("ALTER");
    String name = parseTableName();
    if (cursor.acceptSyntax("set")) {
      return new Command.SetTableOptions(name, parseOptions());
    }
    if (cursor.acceptSyntax("resume", "ingest")) {
      return new Command.ResumeIngest(name, parsePartitionOffsets());
    }
    if (cursor.acceptSyntax("alter")) {
      return parseAlterColumn(name);
    }
    if (cursor.acceptSyntax("rename", "to")) {
      return new Command.RenameTable(name, cursor.expectIdentifier());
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
          "ALTER TABLE other than ADD, ALTER, DROP, RENAME, SET and RESUME INGEST");
    }
    cursor.acceptSyntax("column");
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    ColumnDefinition column = parseColumn();
    rejectSecondAction();
    return new Command.AddColumn(name, column, ifNotExists);
  }

  private Command parseDropColumn(String tableName) {
    rejectConstraint();
    cursor.acceptSyntax("column");
    boolean ifExists = cursor.acceptSyntax("if", "exists");
    String name = cursor.expectIdentifier();
    if (!cursor.acceptSyntax("cascade")) {
      cursor.acceptSyntax("restrict");
    }
    rejectSecondAction();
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

  private Command parseAlterColumn(String tableName) {
    cursor.acceptSyntax("column");
    String name = cursor.expectIdentifier();
    if (!cursor.acceptSyntax("type") && !cursor.acceptSyntax("set", "data", "type")) {
      throw cursor.createUnsupportedError("ALTER COLUMN other than TYPE");
    }
    DataType type = TypeNames.resolveType(parseColumnType());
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
    rejectSecondAction();
    return new Command.AlterColumnType(tableName, name, type, hasUsing);
  }

  private void rejectSecondAction() {
    if (cursor.peekLexeme(0).matches(",")) {
      throw cursor.createUnsupportedError("more than one action in ALTER TABLE");
    }
  }

  Command parseDrop() {
    if (cursor.acceptSyntax("view")) {
      boolean ifExists = cursor.acceptSyntax("if", "exists");
      return new Command.DropViews(parseTableNames(), ifExists, parseCascade());
    }
    boolean isUser = acceptUserKeyword();
    if (!isUser) {
      expectTableKeyword("DROP");
    }
    boolean ifExists = cursor.acceptSyntax("if", "exists");
    Command command =
        isUser
            ? new Command.DropUser(cursor.expectIdentifier(), ifExists)
            : new Command.DropTable(
                parseTableName(), ifExists, cursor.peekLexeme(0).matches("cascade"));
    if (cursor.peekLexeme(0).matches(",")) {
      throw cursor.createUnsupportedError("more than one name in DROP");
    }
    parseCascade();
    return command;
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

  private ColumnDefinition parseColumn() {
    rejectConstraint();
    String name = cursor.expectIdentifier();
    String typeName = parseColumnType();
    String path = parsePath();
    boolean isNullable = !cursor.acceptSyntax("not", "null");
    if (isNullable) {
      cursor.acceptSyntax("null");
    }
    path = path == null ? parsePath() : path;
    rejectConstraint();
    return new ColumnDefinition(
        name, TypeNames.resolveType(typeName), isNullable, typeName.equals("int2"), path);
  }

  private @Nullable String parsePath() {
    return cursor.acceptSyntax("path") ? cursor.expectKind(Kind.STRING) : null;
  }

  /** Returns the canonical name of a type that a column can have. */
  private String parseColumnType() {
    int typePosition = cursor.peekLexeme(0).start() + 1;
    String typeName = TypeNames.readTypeName(cursor);
    DataType type = TypeNames.resolveType(typeName);
    boolean isStorable =
        switch (type.kind()) {
          case NUMERIC, BINARY, INTERVAL, ARRAY -> false;
          case MAP -> typeName.equals("map");
          case VARCHAR -> type.domain() == null && !typeName.startsWith("bpchar");
          case DOUBLE -> !TypeNames.isSinglePrecision(typeName);
          case TIMESTAMP ->
              TypeNames.getModifiers(typeName).stream().allMatch(precision -> precision == 3);
          default -> type.domain() == null;
        };
    if (!isStorable) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "column type " + typeName + " is not supported",
          typePosition,
          "Column types are BOOLEAN, INTEGER, BIGINT, DOUBLE PRECISION, DECIMAL(p <= 18, s), VARCHAR, DATE, TIMESTAMP(3), TIMESTAMPTZ(3) and MAP<VARCHAR, VARCHAR>.");
    }
    return typeName;
  }

  private void rejectConstraint() {
    if (cursor.peekLexeme(0).matchesAny(UNSUPPORTED_CONSTRAINTS)) {
      throw cursor.createUnsupportedError("a default or a constraint other than NOT NULL");
    }
  }

  Map<String, String> parseOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    cursor.expectSyntax("(");
    do {
      int position = cursor.peekLexeme(0).start() + 1;
      String name = cursor.expectValue().toLowerCase(Locale.ROOT);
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

  String parseTableName() {
    cursor.acceptSyntax("loglake", ".");
    if (cursor.peekLexeme(1).matches(".") && !cursor.peekLexeme(0).text().equals("public")) {
      throw cursor.createUnsupportedError("a table outside the schema public");
    }
    return cursor.expectIdentifiers(".").getLast();
  }
}
