package io.loglake.sql.parser;

import com.google.common.base.Ascii;
import io.loglake.core.ErrorCode;
import io.loglake.sql.parser.Lexeme.Kind;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into lexemes by PostgreSQL's rules, with standard_conforming_strings on. */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$([\\p{L}_][\\p{L}\\w]*+)?\\$");
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|u(\\p{XDigit}{4})|U(00(?:0\\p{XDigit}|10)\\p{XDigit}{4})|(.))|''",
          Pattern.DOTALL);

  private final String sql;
  private int index;

  Lexer(String sql) {
    this.sql = sql;
  }

  /** Returns the next lexeme, which is END at the end of the text. */
  Lexeme readLexeme() {
    skipWhitespaceAndComments();
    int start = index;
    if (index >= sql.length()) {
      return new Lexeme(Kind.END, "", start, start);
    }
    char first = sql.charAt(index);
    if (first == '\'') {
      return createLexeme(Kind.STRING, readQuoted('\''), start);
    }
    if (first == '"') {
      String name = readQuoted('"');
      if (name.isEmpty()) {
        throw createError("zero-length delimited identifier", start);
      }
      return createLexeme(Kind.QUOTED_IDENTIFIER, name, start);
    }
    if ((first == 'e' || first == 'E') && peekCharacter(1) == '\'') {
      return createLexeme(Kind.STRING, readEscapeString(), start);
    }
    if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
      return readNumber();
    }
    if (isWordStart(first)) {
      while (isWordStart(peekCharacter(0))
          || isDigit(peekCharacter(0))
          || peekCharacter(0) == '$') {
        index++;
      }
      return createLexeme(Kind.WORD, Ascii.toLowerCase(sql.substring(start, index)), start);
    }
    if (first == '$') {
      return readDollarLexeme();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return readOperator();
    }
    index += sql.startsWith("::", index) ? 2 : 1;
    return createLexeme(Kind.PUNCTUATION, sql.substring(start, index), start);
  }

  private void skipWhitespaceAndComments() {
    while (index < sql.length()) {
      if (" \t\n\r\f\u000b".indexOf(sql.charAt(index)) >= 0) {
        index++;
      } else if (sql.startsWith("--", index)) {
        while (index < sql.length() && peekCharacter(0) != '\n' && peekCharacter(0) != '\r') {
          index++;
        }
      } else if (sql.startsWith("/*", index)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int start = index;
    int depth = 0;
    do {
      if (index >= sql.length()) {
        throw createError("unterminated /* comment", start);
      }
      int change = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
      depth += change;
      index += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private String readQuoted(char quote) {
    int start = index;
    StringBuilder value = new StringBuilder();
    while (true) {
      int end = sql.indexOf(quote, index + 1);
      if (end < 0) {
        throw createError(
            quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
      }
      value.append(sql, index + 1, end);
      index = end + 1;
      if (peekCharacter(0) != quote) {
        return value.toString();
      }
      value.append(quote);
    }
  }

  private String readEscapeString() {
    int start = index;
    for (index += 2; peekCharacter(0) != '\'' || peekCharacter(1) == '\''; ) {
      if (index >= sql.length()) {
        throw createError("unterminated quoted string", start);
      }
      index += peekCharacter(0) == '\\' || peekCharacter(0) == '\'' ? 2 : 1;
    }
    String body = sql.substring(start + 2, index++);
    // Octal and hexadecimal escapes are bytes of UTF-8; the other escapes are characters.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    StringBuilder characters = new StringBuilder();
    Matcher escape = ESCAPE.matcher(body);
    while (escape.find()) {
      escape.appendReplacement(characters, "");
      if (escape.group(1) != null || escape.group(2) != null) {
        bytes.writeBytes(encodeCharacters(characters, start));
        characters.setLength(0);
        bytes.write(
            escape.group(1) != null
                ? Integer.parseInt(escape.group(1), 8)
                : Integer.parseInt(escape.group(2), 16));
      } else if (escape.group(3) != null || escape.group(4) != null) {
        characters.appendCodePoint(Integer.parseInt(escape.group().substring(2), 16));
      } else {
        String escaped = escape.group().substring(1);
        if (escaped.equalsIgnoreCase("u")) {
          throw createError("invalid Unicode escape", start);
        }
        int controlIndex = "bfnrt".indexOf(escaped);
        characters.append(controlIndex < 0 ? escaped : "\b\f\n\r\t".charAt(controlIndex));
      }
    }
    bytes.writeBytes(encodeCharacters(escape.appendTail(characters), start));
    if (!com.google.common.base.Utf8.isWellFormed(bytes.toByteArray())) {
      throw createError("invalid byte sequence for encoding \"UTF8\"", start);
    }
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private static byte[] encodeCharacters(CharSequence characters, int start) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(characters)) {
      throw createError("invalid Unicode surrogate pair", start);
    }
    return characters.toString().getBytes(StandardCharsets.UTF_8);
  }

  private Lexeme readNumber() {
    int start = index;
    skipDigits();
    if (peekCharacter(0) == '.') {
      index++;
      skipDigits();
    }
    int signLength = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 1 : 0;
    if ((peekCharacter(0) == 'e' || peekCharacter(0) == 'E')
        && isDigit(peekCharacter(1 + signLength))) {
      index += 1 + signLength;
      int exponentStart = index;
      skipDigits();
      if (index - exponentStart > 3) {
        throw createError("numeric literal has an exponent over 999", start);
      }
    }
    if (isWordStart(peekCharacter(0))) {
      throw createError("trailing junk after numeric literal", start);
    }
    if (index - start > 1000) {
      throw createError("numeric literal has more than 1000 digits", start);
    }
    return createLexeme(Kind.NUMBER, sql.substring(start, index), start);
  }

  private Lexeme readDollarLexeme() {
    int start = index;
    if (isDigit(peekCharacter(1))) {
      index++;
      skipDigits();
      String number = sql.substring(start + 1, index);
      if (number.length() > 5 || Integer.parseInt(number) < 1 || Integer.parseInt(number) > 65535) {
        throw createError("parameter numbers range from $1 to $65535", start);
      }
      return createLexeme(Kind.PARAMETER, number, start);
    }
    Matcher quote = DOLLAR_QUOTE.matcher(sql).region(index, sql.length());
    int end = quote.lookingAt() ? sql.indexOf(quote.group(), quote.end()) : -1;
    if (end < 0) {
      throw createError("unterminated dollar-quoted string", start);
    }
    index = end + quote.group().length();
    return createLexeme(Kind.STRING, sql.substring(quote.end(), end), start);
  }

  private Lexeme readOperator() {
    int start = index;
    boolean isStandard = true;
    // No operator is longer than 3 characters; the bound keeps a run of signs linear.
    while (index - start < 8
        && OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
        && !sql.startsWith("--", index)
        && !sql.startsWith("/*", index)) {
      isStandard &= "+-*/<>=".indexOf(sql.charAt(index++)) >= 0;
    }
    // "a<-1" is a comparison with a negative number.
    while (isStandard
        && index - start > 1
        && (peekCharacter(-1) == '+' || peekCharacter(-1) == '-')) {
      index--;
    }
    String operator = sql.substring(start, index);
    return createLexeme(Kind.OPERATOR, operator.equals("!=") ? "<>" : operator, start);
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0))) {
      index++;
    }
  }

  private char peekCharacter(int distance) {
    return index + distance < sql.length() ? sql.charAt(index + distance) : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordStart(char character) {
    return Ascii.isLowerCase(character)
        || Ascii.isUpperCase(character)
        || character == '_'
        || character >= 0x80;
  }

  private Lexeme createLexeme(Kind kind, String text, int start) {
    return new Lexeme(kind, text, start, index);
  }

  private static SqlException createError(String message, int start) {
    return new SqlException(ErrorCode.SYNTAX_ERROR, message, start + 1, null);
  }
}
