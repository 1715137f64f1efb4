package io.loglake.sql.parser;

import java.util.Set;

/**
 * A token of PostgreSQL's lexical syntax.
 *
 * @param text the value: a word in lower case, or a string or quoted identifier without escapes
 * @param start the index of the first character in the statement's text
 */
record Lexeme(Kind kind, String text, int start, int end) {
  enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns whether this is the given unquoted word, operator or punctuation. */
  boolean matches(String expectedText) {
    return text.equals(expectedText) && isSyntax();
  }

  boolean matchesAny(Set<String> expectedTexts) {
    return expectedTexts.contains(text) && isSyntax();
  }

  private boolean isSyntax() {
    return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION;
  }
}
