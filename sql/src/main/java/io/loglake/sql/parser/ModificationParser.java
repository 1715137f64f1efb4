package io.loglake.sql.parser;

import io.loglake.sql.parser.Lexeme.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Parses INSERT, CREATE TABLE AS and TRUNCATE, from after their first keywords. */
final class ModificationParser {
  private final LexemeCursor cursor;

  ModificationParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  Command parseInsert() {
    cursor.expectSyntax("into");
    var position = new SqlParserPos(1, cursor.peekLexeme(0).start() + 1);
    var target = new SqlIdentifier(cursor.expectIdentifiers("."), position);
    TableReference table = TableReference.fromIdentifiers(target.names);
    String alias = cursor.acceptSyntax("as") ? cursor.expectIdentifier() : null;
    List<String> columnNames = parseColumnNames();
    rejectUnsupportedClauses(cursor);
    if (cursor.peekLexeme(0).matches("default")) {
      throw cursor.createUnsupportedError("DEFAULT VALUES");
    }
    Command.Query query = StatementParser.parseQuery(cursor.readUntil(this::isAtConflictClause));
    return new Command.Insert(
        table,
        columnNames,
        query,
        cursor.acceptSyntax("on", "conflict")
            ? new RowChangeParser(cursor).parseConflictClause(target, alias)
            : null);
  }

  private boolean isAtConflictClause() {
    return cursor.peekLexeme(0).matches("on")
        && cursor.peekLexeme(1).matches("conflict")
        && (cursor.peekLexeme(2).matchesAny(Set.of("(", "do"))
            || cursor.peekLexeme(3).matches("constraint"));
  }

  /** Starts after the table's name. */
  Command.CreateTableAs parseCreateTableAs(TableReference table, boolean ifNotExists) {
    return parseStoredQuery(table, ifNotExists).table();
  }

  Command parseCreateMaterializedView() {
    boolean ifNotExists = cursor.acceptSyntax("if", "not", "exists");
    return parseStoredQuery(cursor.expectTableReference(), ifNotExists);
  }

  Command parseRefresh() {
    cursor.expectSyntax("materialized");
    cursor.expectSyntax("view");
    // Readers keep their snapshots during any refresh.
    cursor.acceptSyntax("concurrently");
    return new Command.RefreshMaterializedView(cursor.expectTableReference(), parseDataClause());
  }

  private Command.CreateMaterializedView parseStoredQuery(
      TableReference table, boolean ifNotExists) {
    List<String> columnNames = parseColumnNames();
    Map<String, String> options =
        DefinitionParser.parseCommitAction(
            cursor,
            table,
            cursor.acceptSyntax("with") ? DefinitionParser.parseOptions(cursor) : Map.of());
    cursor.expectSyntax("as");
    rejectUnsupportedClauses(cursor);
    LexemeCursor query = cursor.readUntil(this::isAtDataClause);
    String text = query.getRemainingText();
    int offset = query.peekLexeme(0).start();
    return new Command.CreateMaterializedView(
        new Command.CreateTableAs(
            table,
            columnNames,
            options,
            ifNotExists,
            StatementParser.parseQuery(query),
            parseDataClause()),
        text,
        offset);
  }

  private boolean isAtDataClause() {
    int dataDistance = cursor.peekLexeme(1).matches("no") ? 2 : 1;
    return cursor.peekLexeme(0).matches("with")
        && cursor.peekLexeme(dataDistance).matches("data")
        && cursor.peekLexeme(dataDistance + 1).kind() == Kind.END;
  }

  /** Returns false for WITH NO DATA. */
  private boolean parseDataClause() {
    return cursor.acceptSyntax("with", "data") || !cursor.acceptSyntax("with", "no", "data");
  }

  Command parseTruncate() {
    cursor.acceptSyntax("table");
    List<TableReference> tables = new ArrayList<>();
    do {
      cursor.acceptSyntax("only");
      tables.add(cursor.expectTableReference());
    } while (cursor.acceptSyntax(","));
    // No table has a sequence or a foreign key.
    if (!cursor.acceptSyntax("restart", "identity")) {
      cursor.acceptSyntax("continue", "identity");
    }
    if (!cursor.acceptSyntax("cascade")) {
      cursor.acceptSyntax("restrict");
    }
    return new Command.Truncate(tables);
  }

  private List<String> parseColumnNames() {
    List<String> names = new ArrayList<>();
    if (!cursor.peekLexeme(1).matchesAny(CommandParser.QUERY_STARTS) && cursor.acceptSyntax("(")) {
      do {
        names.add(cursor.expectIdentifier());
      } while (cursor.acceptSyntax(","));
      cursor.expectSyntax(")");
    }
    return names;
  }

  static void rejectUnsupportedClauses(LexemeCursor cursor) {
    for (int distance = 0; cursor.peekLexeme(distance).kind() != Kind.END; distance++) {
      Lexeme lexeme = cursor.peekLexeme(distance);
      if (lexeme.matches("returning")
          && !cursor.peekLexeme(distance - 1).matchesAny(Set.of("as", "."))) {
        throw cursor.createUnsupportedError("RETURNING");
      }
    }
  }
}
