package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.sql.SqlException;
import io.loglake.sql.parser.Lexeme.Kind;
import java.util.List;

/** A position in the lexemes of one statement. */
final class LexemeCursor {
  private final String sql;
  private final List<Lexeme> lexemes;
  private int index;

  /** The last element of {@code lexemes} is END. */
  LexemeCursor(String sql, List<Lexeme> lexemes) {
    this.sql = sql;
    this.lexemes = lexemes;
  }

  /** Returns the lexeme {@code distance} after the next one, or END outside the statement. */
  Lexeme peekLexeme(int distance) {
    int target = index + distance;
    return target >= 0 && target < lexemes.size() ? lexemes.get(target) : lexemes.getLast();
  }

  Lexeme readLexeme() {
    Lexeme lexeme = peekLexeme(0);
    index++;
    return lexeme;
  }

  boolean isAtEnd() {
    return peekLexeme(0).kind() == Kind.END;
  }

  /** Consumes the given words or symbols if all of them come next. */
  boolean acceptSyntax(String... texts) {
    for (int distance = 0; distance < texts.length; distance++) {
      if (!peekLexeme(distance).matches(texts[distance])) {
        return false;
      }
    }
    index += texts.length;
    return true;
  }

  void expectSyntax(String text) {
    if (!acceptSyntax(text)) {
      throw createSyntaxError();
    }
  }

  String expectKind(Kind kind) {
    if (peekLexeme(0).kind() != kind) {
      throw createSyntaxError();
    }
    return readLexeme().text();
  }

  String expectIdentifier() {
    return expectKind(peekLexeme(0).kind() == Kind.WORD ? Kind.WORD : Kind.QUOTED_IDENTIFIER);
  }

  SqlException createSyntaxError() {
    Lexeme lexeme = peekLexeme(0);
    return createSyntaxError(lexeme.start(), lexeme.end());
  }

  SqlException createSyntaxError(int start, int end) {
    String text = sql.substring(start, Math.min(end, start + 60));
    // A string may be a password, so messages never repeat one.
    String location =
        start == end
            ? "at end of input"
            : text.contains("'") || text.matches("(?s)\\$\\D.*")
                ? "at or near a string literal"
                : "at or near \"" + text + "\"";
    return new SqlException(ErrorCode.SYNTAX_ERROR, "syntax error " + location, start + 1, null);
  }

  SqlException createUnsupportedError(String feature) {
    return new SqlException(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        feature + " is not supported",
        peekLexeme(0).start() + 1,
        null);
  }
}
