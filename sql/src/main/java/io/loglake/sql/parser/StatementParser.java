package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.Lexeme.Kind;
import io.loglake.sql.parser.generated.ParseException;
import io.loglake.sql.parser.generated.PostgresParser;
import io.loglake.sql.parser.generated.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.apache.calcite.sql.validate.SqlConformance;

/**
 * The entry point of parsing. It enforces the limits on a statement's size before it builds a tree.
 */
public final class StatementParser {
  public static final int MAX_STATEMENT_LENGTH = 1 << 20;
  public static final int MAX_NESTING_DEPTH = 100;
  public static final int MAX_OPERATOR_COUNT = 5000;
  private static final Set<String> OPENERS = Set.of("(", "[", "case");
  private static final Set<String> CLOSERS = Set.of(")", "]", "end");
  private static final Set<String> WORD_OPERATORS =
      Set.of(
          "and",
          "or",
          "not",
          "is",
          "like",
          "ilike",
          "in",
          "between",
          "union",
          "intersect",
          "except",
          "join",
          "::",
          "[",
          "at",
          "isnull",
          "notnull",
          "exists",
          "when");

  private static final SqlConformance CONFORMANCE =
      new SqlAbstractConformance() {
        @Override
        public boolean isPercentRemainderAllowed() {
          return true;
        }

        @Override
        public boolean isOffsetLimitAllowed() {
          return true;
        }

        @Override
        public boolean allowExplicitRowValueConstructor() {
          return true;
        }
      };

  private StatementParser() {}

  /**
   * Splits {@code sql} at semicolons and omits empty statements. The first statement keeps its
   * leading text, and so its error positions.
   */
  public static List<String> splitStatements(String sql) {
    checkLength(sql);
    List<String> statements = new ArrayList<>();
    Lexer lexer = new Lexer(sql);
    int start = 0;
    boolean isEmpty = true;
    while (true) {
      Lexeme lexeme = lexer.readLexeme();
      if (lexeme.kind() != Kind.END && !lexeme.matches(";")) {
        isEmpty = false;
        continue;
      }
      if (!isEmpty) {
        statements.add(sql.substring(start, lexeme.start()));
      }
      if (lexeme.kind() == Kind.END) {
        return statements;
      }
      start = lexeme.end();
      isEmpty = true;
    }
  }

  /** Returns the highest {@code n} of the parameters {@code $n} in {@code sql}, or 0. */
  public static int countParameters(String sql) {
    int count = 0;
    Lexer lexer = new Lexer(sql);
    for (Lexeme lexeme = lexer.readLexeme();
        lexeme.kind() != Kind.END;
        lexeme = lexer.readLexeme()) {
      if (lexeme.kind() == Kind.PARAMETER) {
        count = Math.max(count, Integer.parseInt(lexeme.text()));
      }
    }
    return count;
  }

  /** Parses one statement, which may end with semicolons. */
  public static Command parseStatement(String sql) {
    return parseStatement(sql, NameResolver.SYNTAX_ONLY);
  }

  /**
   * A {@link Command.Definition} is executable only if the session's {@code resolver} resolved its
   * names.
   */
  public static Command parseStatement(String sql, NameResolver resolver) {
    checkLength(sql);
    List<Lexeme> lexemes = new ArrayList<>();
    Lexer lexer = new Lexer(sql);
    int depth = 0;
    int operatorCount = 0;
    Lexeme lexeme = lexer.readLexeme();
    for (; lexeme.kind() != Kind.END && !lexeme.matches(";"); lexeme = lexer.readLexeme()) {
      depth =
          Math.max(
              0, depth + (lexeme.matchesAny(OPENERS) ? 1 : lexeme.matchesAny(CLOSERS) ? -1 : 0));
      // Calcite orders a chain of operators in quadratic time. The signs in a list of numbers form
      // no chain.
      boolean isListItem = !lexemes.isEmpty() && lexemes.getLast().matches(",");
      operatorCount +=
          !isListItem
                  && (lexeme.kind() == Kind.OPERATOR
                      || lexeme.matchesAny(WORD_OPERATORS) && !lexeme.matches("::"))
              ? 1
              : 0;
      operatorCount +=
          lexeme.matches("::")
                  && lexemes.size() > 1
                  && !lexemes.get(lexemes.size() - 2).matches(",")
              ? 1
              : 0;
      if (depth > MAX_NESTING_DEPTH || operatorCount > MAX_OPERATOR_COUNT) {
        throw new SqlException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            depth > MAX_NESTING_DEPTH
                ? "statement is nested more than " + MAX_NESTING_DEPTH + " levels deep"
                : "statement has more than " + MAX_OPERATOR_COUNT + " operators",
            lexeme.start() + 1,
            null);
      }
      lexemes.add(lexeme);
    }
    lexemes.add(new Lexeme(Kind.END, "", lexeme.start(), lexeme.start()));
    while (lexeme.matches(";")) {
      lexeme = lexer.readLexeme();
    }
    if (lexeme.kind() != Kind.END) {
      throw new SqlException(
          ErrorCode.SYNTAX_ERROR,
          "cannot insert multiple commands into a prepared statement",
          lexeme.start() + 1,
          null);
    }
    return new CommandParser(new LexemeCursor(sql, lexemes), resolver).parseCommand();
  }

  /** Returns a valid statement about a user with its password masked, and without comments. */
  public static String maskPassword(String sql) {
    Lexer lexer = new Lexer(sql);
    List<String> words = new ArrayList<>();
    boolean followsKeyword = false;
    for (Lexeme lexeme = lexer.readLexeme();
        lexeme.kind() != Kind.END;
        lexeme = lexer.readLexeme()) {
      words.add(
          followsKeyword && lexeme.kind() == Kind.STRING
              ? "'********'"
              : sql.substring(lexeme.start(), lexeme.end()));
      followsKeyword = lexeme.matches("password");
    }
    return String.join(" ", words);
  }

  /** Returns {@code name} as SQL text, in quotes if it needs them. */
  public static String quoteIdentifier(String name) {
    return name.matches("[a-z_][a-z0-9_]*") && !TokenSource.RESERVED_WORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  public static List<String> listReservedWords() {
    return TokenSource.RESERVED_WORDS.stream().sorted().toList();
  }

  static Command.Query parseQuery(LexemeCursor cursor) {
    TokenSource tokens = new TokenSource(cursor);
    PostgresParser parser = new PostgresParser(tokens);
    parser.setConformance(CONFORMANCE);
    parser.setQuotedCasing(Casing.UNCHANGED);
    parser.setUnquotedCasing(Casing.UNCHANGED);
    parser.setIdentifierMaxLength(MAX_STATEMENT_LENGTH);
    try {
      return new Command.Query(parser.SqlQueryEof());
    } catch (ParseException _) {
      Token token = parser.getToken(1);
      if (tokens.isUnsupportedJoinClause(token)) {
        throw new SqlException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            token.kind == PostgresParser.ON
                ? "nesting joins without parentheses is not supported"
                : "an alias for USING is not supported",
            token.beginColumn,
            null);
      }
      if (token.kind == PostgresParser.USING
          || token.kind == PostgresParser.NAMED_OPERATOR
              && (TokenSource.PREFIX_OPERATORS.contains(token.image) || token.image.equals(":"))) {
        throw new SqlException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "this use of \"" + token.image + "\" is not supported",
            token.beginColumn,
            null);
      }
      throw cursor.createSyntaxError(
          token.beginColumn - 1,
          token.kind == PostgresParser.EOF ? token.beginColumn - 1 : token.endColumn);
    } catch (CalciteContextException exception) {
      String reason =
          String.valueOf(
              exception.getCause() == null
                  ? exception.getMessage()
                  : exception.getCause().getMessage());
      if (reason.startsWith("Join expression")) {
        throw new SqlException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "an alias for a parenthesized join is not supported",
            exception.getPosColumn(),
            null);
      }
      throw new SqlException(
          ErrorCode.SYNTAX_ERROR, "syntax error: " + reason, exception.getPosColumn(), null);
    } catch (LogLakeException exception) {
      throw exception;
    } catch (RuntimeException | AssertionError exception) {
      // Calcite reports a malformed expression this way.
      throw cursor.createSyntaxError(parser.token.beginColumn - 1, parser.token.endColumn);
    }
  }

  private static void checkLength(String sql) {
    if (sql.length() > MAX_STATEMENT_LENGTH) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "statement has %d characters; the limit is %d"
              .formatted(sql.length(), MAX_STATEMENT_LENGTH));
    }
  }
}
