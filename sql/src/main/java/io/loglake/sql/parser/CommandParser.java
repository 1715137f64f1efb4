package io.loglake.sql.parser;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.TimeZones;
import io.loglake.sql.SqlException;
import io.loglake.sql.parser.Lexeme.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses DDL and session statements, and hands queries to {@link StatementParser#parseQuery}. */
final class CommandParser {
  private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");
  private static final Set<String> UNSUPPORTED_STATEMENTS =
      Set.of(
          "analyze",
          "call",
          "checkpoint",
          "cluster",
          "comment",
          "copy",
          "declare",
          "delete",
          "do",
          "execute",
          "fetch",
          "grant",
          "insert",
          "listen",
          "load",
          "lock",
          "merge",
          "move",
          "notify",
          "prepare",
          "refresh",
          "reindex",
          "revoke",
          "truncate",
          "update",
          "vacuum");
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

  CommandParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  Command parseCommand() {
    if (cursor.isAtEnd()) {
      return new Command.Empty();
    }
    Lexeme first = cursor.peekLexeme(0);
    if (first.matchesAny(QUERY_STARTS)) {
      return StatementParser.parseQuery(cursor);
    }
    if (first.matchesAny(UNSUPPORTED_STATEMENTS)) {
      throw cursor.createUnsupportedError(first.text().toUpperCase(Locale.ROOT));
    }
    Command command =
        switch (cursor.expectKind(Kind.WORD)) {
          case "explain" -> parseExplain();
          case "set" -> parseSet();
          case "reset" -> new Command.SetParameter(parseParameterName(), null, false, "RESET");
          case "show" ->
              cursor.acceptSyntax("tables")
                  ? new Command.ShowTables()
                  : new Command.ShowParameter(parseParameterName());
          case "describe", "desc" -> {
            cursor.acceptSyntax("table");
            yield new Command.Describe(parseQualifiedName());
          }
          case "begin" -> new Command.Begin("BEGIN", parseTransactionModes());
          case "start" -> new Command.Begin("START TRANSACTION", parseTransactionModes());
          case "commit", "end" -> parseTransactionEnd("COMMIT");
          case "rollback", "abort" -> parseTransactionEnd("ROLLBACK");
          case "savepoint" -> new Command.Savepoint(cursor.expectIdentifier());
          case "release" -> new Command.ReleaseSavepoint(parseSavepointName());
          case "deallocate", "unlisten" -> skipRest(first.text().toUpperCase(Locale.ROOT));
          case "close" -> skipRest("CLOSE CURSOR");
          case "discard" ->
              cursor.acceptSyntax("all") ? new Command.DiscardAll() : skipRest("DISCARD");
          case "alter" ->
              acceptUserKeyword() ? new UserParser(cursor).parseUser(false) : parseAlterTable();
          case "drop" -> parseDrop();
          default -> throw cursor.createSyntaxError(first.start(), first.end());
        };
    if (!cursor.isAtEnd()) {
      throw cursor.createSyntaxError();
    }
    return command;
  }

  private Command skipRest(String tag) {
    cursor.skipToEnd();
    return new Command.Acknowledge(tag);
  }

  private Command parseExplain() {
    boolean analyze = cursor.acceptSyntax("analyze") || cursor.acceptSyntax("analyse");
    cursor.acceptSyntax("verbose");
    if (!cursor.peekLexeme(1).matchesAny(QUERY_STARTS) && cursor.acceptSyntax("(")) {
      do {
        String option = cursor.expectKind(Kind.WORD);
        String value =
            cursor.peekLexeme(0).kind() == Kind.PUNCTUATION ? "true" : cursor.readLexeme().text();
        if (option.equals("format") && !value.equals("text")) {
          throw cursor.createUnsupportedError("an EXPLAIN format other than TEXT");
        }
        analyze |= option.equals("analyze") && Set.of("true", "on", "1").contains(value);
      } while (cursor.acceptSyntax(","));
      cursor.expectSyntax(")");
    }
    return new Command.Explain(StatementParser.parseQuery(cursor), analyze);
  }

  private Command parseSet() {
    boolean isLocal = cursor.acceptSyntax("local");
    cursor.acceptSyntax("session");
    boolean setsDefault = cursor.acceptSyntax("characteristics", "as");
    if (cursor.acceptSyntax("transaction")) {
      return new Command.SetTransaction(parseTransactionModes(), setsDefault);
    }
    if (cursor.peekLexeme(0).matchesAny(Set.of("role", "authorization"))) {
      throw cursor.createUnsupportedError("changing the session's user");
    }
    String name = parseParameterName();
    if (!cursor.acceptSyntax("to")) {
      cursor.acceptSyntax("=");
    }
    if (cursor.acceptSyntax("default") || cursor.acceptSyntax("local")) {
      return new Command.SetParameter(name, null, isLocal, "SET");
    }
    if (name.equals("timezone") && cursor.acceptSyntax("interval")) {
      String offset = cursor.expectKind(Kind.STRING);
      String qualifier = TypeNames.getIntervalQualifier(TypeNames.readIntervalQualifier(cursor));
      return new Command.SetParameter(
          name, TimeZones.formatSetting(IntervalText.parse(offset, qualifier)), isLocal, "SET");
    }
    List<String> values = new ArrayList<>();
    do {
      values.add(parseValue());
    } while (cursor.acceptSyntax(","));
    return new Command.SetParameter(name, String.join(", ", values), isLocal, "SET");
  }

  private String parseParameterName() {
    if (cursor.acceptSyntax("time", "zone")) {
      return "timezone";
    }
    if (cursor.acceptSyntax("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (cursor.acceptSyntax("session", "authorization")) {
      return "session_authorization";
    }
    if (cursor.acceptSyntax("names")) {
      return "client_encoding";
    }
    if (cursor.acceptSyntax("schema")) {
      return "search_path";
    }
    return String.join(".", parseQualifiedName()).toLowerCase(Locale.ROOT);
  }

  private String parseValue() {
    if (cursor.acceptSyntax("-")) {
      return "-" + cursor.expectKind(Kind.NUMBER);
    }
    if (cursor.acceptSyntax("+")) {
      return cursor.expectKind(Kind.NUMBER);
    }
    Kind kind = cursor.peekLexeme(0).kind();
    return kind == Kind.STRING || kind == Kind.NUMBER
        ? cursor.expectKind(kind)
        : cursor.expectIdentifier();
  }

  /** Reads a list of transaction modes and returns their values by parameter name. */
  private Map<String, String> parseTransactionModes() {
    Map<String, String> modes = new LinkedHashMap<>();
    while (!cursor.isAtEnd()) {
      if (cursor.acceptSyntax("isolation", "level")) {
        modes.put(
            "transaction_isolation",
            cursor.acceptSyntax("serializable")
                ? "serializable"
                : cursor.expectKind(Kind.WORD) + " " + cursor.expectKind(Kind.WORD));
      } else if (cursor.acceptSyntax("read", "only")) {
        modes.put("transaction_read_only", "on");
      } else if (cursor.acceptSyntax("read", "write")) {
        modes.put("transaction_read_only", "off");
      } else if (cursor
          .peekLexeme(0)
          .matchesAny(Set.of("work", "transaction", "not", "deferrable", ","))) {
        cursor.readLexeme();
      } else {
        throw cursor.createSyntaxError();
      }
    }
    return modes;
  }

  private String parseSavepointName() {
    cursor.acceptSyntax("savepoint");
    return cursor.expectIdentifier();
  }

  private Command parseTransactionEnd(String tag) {
    if (!cursor.acceptSyntax("work")) {
      cursor.acceptSyntax("transaction");
    }
    return cursor.acceptSyntax("to")
        ? new Command.RollbackToSavepoint(parseSavepointName())
        : new Command.EndTransaction(tag);
  }

  private Command parseCreateTable() {
    expectTableKeyword("CREATE");
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    String name = parseTableName();
    if (cursor.peekLexeme(0).matches("as")) {
      throw cursor.createUnsupportedError("CREATE TABLE AS");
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

  private Command parseAlterTable() {
    expectTableKeyword("ALTER");
    String name = parseTableName();
    if (cursor.acceptSyntax("set")) {
      return new Command.SetTableOptions(name, parseOptions());
    }
    if (cursor.acceptSyntax("resume", "ingest")) {
      return new Command.ResumeIngest(name);
    }
    if (cursor.acceptSyntax("alter")) {
      return parseAlterColumn(name);
    }
    if (!cursor.acceptSyntax("add")) {
      throw cursor.createUnsupportedError(
    }
    cursor.acceptSyntax("column");
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    ColumnDefinition column = parseColumn();
    rejectSecondAction();
    return new Command.AddColumn(name, column, ifNotExists);
  }

  private Command parseAlterColumn(String tableName) {
    cursor.acceptSyntax("column");
    String name = cursor.expectIdentifier();
    if (!cursor.acceptSyntax("type") && !cursor.acceptSyntax("set", "data", "type")) {
      throw cursor.createUnsupportedError("ALTER COLUMN other than TYPE");
    }
    DataType type = parseColumnType();
    boolean hasUsing = cursor.acceptSyntax("using");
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

  private Command parseDrop() {
    boolean isUser = acceptUserKeyword();
    if (!isUser) {
      expectTableKeyword("DROP");
    }
    boolean ifExists = cursor.acceptSyntax("if", "exists");
    Command command =
        isUser
            ? new Command.DropUser(cursor.expectIdentifier(), ifExists)
            : new Command.DropTable(parseTableName(), ifExists);
    if (cursor.peekLexeme(0).matches(",")) {
      throw cursor.createUnsupportedError("more than one name in DROP");
    }
    if (!cursor.acceptSyntax("cascade")) {
      cursor.acceptSyntax("restrict");
    }
    return command;
  }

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
    DataType type = parseColumnType();
    boolean isNullable = !cursor.acceptSyntax("not", "null");
    if (isNullable) {
      cursor.acceptSyntax("null");
    }
    rejectConstraint();
  }

  private DataType parseColumnType() {
    int typePosition = cursor.peekLexeme(0).start() + 1;
    String typeName = TypeNames.readTypeName(cursor);
    DataType type = TypeNames.resolveType(typeName);
    boolean isStorable =
        switch (type.kind()) {
          case NUMERIC, BINARY, INTERVAL, ARRAY -> false;
          case MAP -> typeName.equals("map");
          case DOUBLE -> !TypeNames.isSinglePrecision(typeName);
          case TIMESTAMP ->
              TypeNames.getModifiers(typeName).stream().allMatch(precision -> precision == 3);
          default -> true;
        };
    if (!isStorable) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "column type " + typeName + " is not supported",
          typePosition,
          "Column types are BOOLEAN, INTEGER, BIGINT, DOUBLE PRECISION, DECIMAL(p <= 18, s), VARCHAR, DATE, TIMESTAMP(3), TIMESTAMPTZ(3) and MAP<VARCHAR, VARCHAR>.");
    }
    return type;
  }

  private void rejectConstraint() {
    if (cursor.peekLexeme(0).matchesAny(UNSUPPORTED_CONSTRAINTS)) {
      throw cursor.createUnsupportedError("a default or a constraint other than NOT NULL");
    }
  }

  private Map<String, String> parseOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    cursor.expectSyntax("(");
    do {
      int position = cursor.peekLexeme(0).start() + 1;
      String name = parseValue().toLowerCase(Locale.ROOT);
      cursor.expectSyntax("=");
      if (options.put(name, parseValue()) != null) {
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

  private String parseTableName() {
    cursor.acceptSyntax("loglake", ".");
    if (cursor.peekLexeme(1).matches(".") && !cursor.peekLexeme(0).text().equals("public")) {
      throw cursor.createUnsupportedError("a table outside the schema public");
    }
    return parseQualifiedName().getLast();
  }

  private List<String> parseQualifiedName() {
    List<String> names = new ArrayList<>();
    do {
      names.add(cursor.expectIdentifier());
    } while (cursor.acceptSyntax("."));
    return names;
  }
}
