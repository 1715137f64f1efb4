package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.sql.parser.Command.WritePrivilege;
import io.loglake.sql.parser.Lexeme.Kind;
import io.loglake.sql.parser.RowChange.Action;
import io.loglake.sql.parser.RowChange.Assignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Parses UPDATE, DELETE, MERGE and ON CONFLICT. It finds the ends of their expressions and FROM
 * lists, and hands each to the grammar of queries as a clause of a SELECT.
 */
final class RowChangeParser {
  private static final Set<String> STATEMENT_NAMES = Set.of("update", "delete", "merge");
  private static final Set<String> EXPRESSION_ENDS =
      Set.of(",", "from", "where", "when", "then", "do");
  private static final Set<String> QUERY_CLAUSES =
      Set.of(
          "group",
          "having",
          "window",
          "order",
          "limit",
          "offset",
          "fetch",
          "union",
          "intersect",
          "except");

  private final LexemeCursor cursor;

  RowChangeParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  /** Returns the distance of the statement's name, after any WITH clause, or -1 for another one. */
  static int findStatementName(LexemeCursor cursor) {
    int distance = 0;
    if (cursor.peekLexeme(0).matches("with")) {
      int depth = 0;
      Lexeme lexeme;
      do {
        lexeme = cursor.peekLexeme(distance++);
        depth += lexeme.matches("(") ? 1 : lexeme.matches(")") ? -1 : 0;
      } while (lexeme.kind() != Kind.END
          && (depth > 0
              || !lexeme.matches(")")
              || cursor.peekLexeme(distance).matchesAny(Set.of(",", "as"))));
    }
    return cursor.peekLexeme(distance).matchesAny(STATEMENT_NAMES) ? distance : -1;
  }

  Command parseStatement() {
    ModificationParser.rejectUnsupportedClauses(cursor);
    SqlWith with = parseWith();
    RowChange change =
        switch (cursor.readLexeme().text()) {
          case "update" -> parseUpdate(with);
          case "delete" -> parseDelete(with);
          default -> parseMerge(with);
        };
    if (!cursor.isAtEnd()) {
      throw cursor.createSyntaxError();
    }
    if (with != null) {
      with.body = new SqlNodeList(listNodes(change), SqlParserPos.ZERO);
    }
    return new Command.ChangeRows(change);
  }

  private static List<@Nullable SqlNode> listNodes(RowChange change) {
    List<@Nullable SqlNode> nodes = new ArrayList<>();
    nodes.add(change.source());
    nodes.add(change.condition());
    for (Action action : change.actions()) {
      nodes.add(action.condition());
      action.assignments().forEach(assignment -> nodes.addAll(assignment.values()));
    }
    return nodes;
  }

  private @Nullable SqlWith parseWith() {
    List<Lexeme> lexemes = readLexemes(findStatementName(cursor));
    return lexemes.isEmpty() ? null : (SqlWith) parseQuery(lexemes, createWords("select", "true"));
  }

  private RowChange parseUpdate(@Nullable SqlWith with) {
    SqlIdentifier target = parseTarget();
    String alias = cursor.peekLexeme(0).matches("set") ? null : parseAlias();
    var action = new Action(true, null, WritePrivilege.UPDATE, parseAssignments());
    SqlNode source = cursor.acceptSyntax("from") ? parseSource(findEnd(Set.of("where"))) : null;
    return new RowChange(
        RowChange.Kind.UPDATE, with, target, alias, source, parseWhere(), List.of(action));
  }

  private RowChange parseDelete(@Nullable SqlWith with) {
    cursor.expectSyntax("from");
    SqlIdentifier target = parseTarget();
    String alias = parseAlias();
    var action = new Action(true, null, WritePrivilege.DELETE, List.of());
    SqlNode source = cursor.acceptSyntax("using") ? parseSource(findEnd(Set.of("where"))) : null;
    return new RowChange(
        RowChange.Kind.DELETE, with, target, alias, source, parseWhere(), List.of(action));
  }

  private RowChange parseMerge(@Nullable SqlWith with) {
    cursor.expectSyntax("into");
    SqlIdentifier target = parseTarget();
    String alias = parseAlias();
    cursor.expectSyntax("using");
    // The earlier ON clauses belong to joins of the source.
    Set<String> ends = Set.of("on", "when");
    int sourceEnd = findEnd(ends);
    for (int end = sourceEnd; cursor.peekLexeme(end).matches("on"); end = findEnd(end + 1, ends)) {
      sourceEnd = end;
    }
    SqlNode source = parseSource(Math.min(sourceEnd, findEnd(Set.of(","))));
    cursor.expectSyntax("on");
    SqlNode condition = parseExpression();
    List<Action> actions = new ArrayList<>();
    do {
      actions.add(parseWhenClause(actions));
    } while (!cursor.isAtEnd());
    return new RowChange(RowChange.Kind.MERGE, with, target, alias, source, condition, actions);
  }

  /** Starts after ON CONFLICT. */
  ConflictClause parseConflictClause(SqlIdentifier target, @Nullable String alias) {
    List<String> columnNames = List.of();
    String constraintName = null;
    if (cursor.acceptSyntax("(")) {
      columnNames = parseColumnList();
      // A primary key satisfies every index predicate.
      parseWhere();
    } else if (cursor.acceptSyntax("on", "constraint")) {
      constraintName = cursor.expectIdentifier();
    }
    int position = cursor.peekLexeme(0).start() + 1;
    cursor.expectSyntax("do");
    List<Action> actions = new ArrayList<>();
    if (!cursor.acceptSyntax("nothing")) {
      cursor.expectSyntax("update");
      if (columnNames.isEmpty() && constraintName == null) {
        throw new SqlException(
            ErrorCode.SYNTAX_ERROR,
            "ON CONFLICT DO UPDATE needs the columns or the name of the primary key",
            position,
            "Write ON CONFLICT (column, ...) DO UPDATE.");
      }
      List<Assignment> assignments = parseAssignments();
      SqlNode condition = cursor.peekLexeme(0).matches("where") ? parseWhere() : null;
      actions.add(new Action(true, condition, WritePrivilege.UPDATE, assignments));
    }
    actions.add(new Action(false, null, WritePrivilege.INSERT, List.of()));
    SqlNode condition = SqlLiteral.createBoolean(true, SqlParserPos.ZERO);
    return new ConflictClause(
        columnNames,
        constraintName,
        new RowChange(RowChange.Kind.INSERT, null, target, alias, null, condition, actions));
  }

  private Action parseWhenClause(List<Action> earlierActions) {
    int position = cursor.peekLexeme(0).start() + 1;
    cursor.expectSyntax("when");
    boolean isMatched = !cursor.acceptSyntax("not");
    cursor.expectSyntax("matched");
    if (earlierActions.stream()
        .anyMatch(action -> action.isMatched() == isMatched && action.condition() == null)) {
      throw new SqlException(
          ErrorCode.SYNTAX_ERROR,
          "unreachable WHEN clause specified after unconditional WHEN clause",
          position,
          null);
    }
    SqlNode condition = cursor.acceptSyntax("and") ? parseExpression() : null;
    cursor.expectSyntax("then");
    if (cursor.acceptSyntax("do", "nothing")) {
      return new Action(isMatched, condition, null, List.of());
    }
    if (!isMatched) {
      cursor.expectSyntax("insert");
      return new Action(false, condition, WritePrivilege.INSERT, parseInsertedValues());
    }
    if (cursor.acceptSyntax("delete")) {
      return new Action(true, condition, WritePrivilege.DELETE, List.of());
    }
    cursor.expectSyntax("update");
    return new Action(true, condition, WritePrivilege.UPDATE, parseAssignments());
  }

  private List<Assignment> parseInsertedValues() {
    if (cursor.acceptSyntax("default", "values")) {
      return List.of();
    }
    List<String> columnNames = cursor.acceptSyntax("(") ? parseColumnList() : List.of();
    // No table has an identity column.
    if (!cursor.acceptSyntax("overriding", "system", "value")) {
      cursor.acceptSyntax("overriding", "user", "value");
    }
    cursor.expectSyntax("values");
    cursor.expectSyntax("(");
    List<SqlNode> values = new ArrayList<>();
    do {
      values.add(parseExpression());
    } while (cursor.acceptSyntax(","));
    cursor.expectSyntax(")");
    return List.of(new Assignment(columnNames, values, false));
  }

  private List<Assignment> parseAssignments() {
    cursor.expectSyntax("set");
    List<Assignment> assignments = new ArrayList<>();
    do {
      boolean isRow = cursor.acceptSyntax("(");
      List<String> columnNames = isRow ? parseColumnList() : List.of(parseColumnName());
      cursor.expectSyntax("=");
      SqlNode value = parseExpression();
      if (!isRow || value.isA(SqlKind.QUERY)) {
        assignments.add(new Assignment(columnNames, List.of(value), isRow));
      } else if (value.getKind() == SqlKind.ROW) {
        assignments.add(new Assignment(columnNames, ((SqlCall) value).getOperandList(), false));
      } else {
        throw cursor.createUnsupportedError(
            "a source for several columns other than a subquery or a row");
      }
    } while (cursor.acceptSyntax(","));
    return assignments;
  }

  /** Starts after the opening parenthesis. */
  private List<String> parseColumnList() {
    List<String> names = new ArrayList<>();
    do {
      names.add(parseColumnName());
    } while (cursor.acceptSyntax(","));
    cursor.expectSyntax(")");
    return names;
  }

  private String parseColumnName() {
    int position = cursor.peekLexeme(0).start() + 1;
    String name = cursor.expectIdentifier();
    if (cursor.peekLexeme(0).matches("[")) {
      throw cursor.createUnsupportedError("assigning to an element of a column");
    }
    if (cursor.peekLexeme(0).matches(".")) {
      throw new SqlException(
          ErrorCode.UNDEFINED_COLUMN,
          "target column \"%s\" does not exist".formatted(name),
          position,
          "Name a target column without its table.");
    }
    return name;
  }

  private SqlIdentifier parseTarget() {
    cursor.acceptSyntax("only");
    var position = new SqlParserPos(1, cursor.peekLexeme(0).start() + 1);
    var target = new SqlIdentifier(cursor.expectIdentifiers("."), position);
    cursor.acceptSyntax("*");
    return target;
  }

  private @Nullable String parseAlias() {
    return cursor.acceptSyntax("as")
            || (!cursor.isAtEnd() && !cursor.peekLexeme(0).matchesAny(TokenSource.RESERVED_WORDS))
        ? cursor.expectIdentifier()
        : null;
  }

  private SqlNode parseWhere() {
    if (!cursor.acceptSyntax("where")) {
      return SqlLiteral.createBoolean(true, SqlParserPos.ZERO);
    }
    if (cursor.peekLexeme(0).matches("current") && cursor.peekLexeme(1).matches("of")) {
      throw cursor.createUnsupportedError("WHERE CURRENT OF");
    }
    return parseExpression();
  }

  private SqlNode parseSource(int lexemeCount) {
    SqlNode query = parseQuery(createWords("select", "true", "from"), readClause(lexemeCount));
    return Objects.requireNonNull(((SqlSelect) query).getFrom());
  }

  private SqlNode parseExpression() {
    SqlNode query =
        parseQuery(
            createWords("select", "true", "from", "target", "where"),
            readClause(findEnd(EXPRESSION_ENDS)));
    return Objects.requireNonNull(((SqlSelect) query).getWhere());
  }

  private SqlNode parseQuery(List<Lexeme> first, List<Lexeme> second) {
    List<Lexeme> lexemes = Stream.concat(first.stream(), second.stream()).toList();
    try {
      return StatementParser.parseQuery(cursor.createCursor(lexemes)).tree();
    } catch (SqlException failure) {
      // The grammar met the end of the clause, which is not that of the statement.
      throw failure.getErrorCode() == ErrorCode.SYNTAX_ERROR
              && failure.getPosition() > cursor.peekLexeme(0).start()
          ? cursor.createSyntaxError()
          : failure;
    }
  }

  private int findEnd(Set<String> endTexts) {
    return findEnd(0, endTexts);
  }

  /**
   * Returns the distance of the first of {@code endTexts}, unmatched parenthesis or clause of a
   * query that is outside parentheses, brackets and CASE.
   */
  private int findEnd(int startDistance, Set<String> endTexts) {
    int depth = 0;
    int caseDepth = 0;
    for (int distance = startDistance; ; distance++) {
      Lexeme lexeme = cursor.peekLexeme(distance);
      depth += lexeme.matches("(") || lexeme.matches("[") ? 1 : 0;
      depth -= lexeme.matches(")") || lexeme.matches("]") ? 1 : 0;
      if (lexeme.kind() == Kind.END || depth < 0) {
        return distance;
      }
      Lexeme previous = cursor.peekLexeme(distance - 1);
      if (depth == 0
          && !previous.matchesAny(Set.of(".", "as", "distinct"))
          && !(previous.matches("within") && lexeme.matches("group"))) {
        caseDepth += lexeme.matches("case") ? 1 : lexeme.matches("end") ? -1 : 0;
        if (caseDepth <= 0 && (lexeme.matchesAny(endTexts) || lexeme.matchesAny(QUERY_CLAUSES))) {
          return distance;
        }
      }
    }
  }

  private List<Lexeme> readClause(int lexemeCount) {
    if (lexemeCount == 0) {
      throw cursor.createSyntaxError();
    }
    return readLexemes(lexemeCount);
  }

  private List<Lexeme> readLexemes(int lexemeCount) {
    return Stream.generate(cursor::readLexeme).limit(lexemeCount).toList();
  }

  private List<Lexeme> createWords(String... texts) {
    int position = cursor.peekLexeme(0).start();
    return Stream.of(texts).map(text -> new Lexeme(Kind.WORD, text, position, position)).toList();
  }
}
