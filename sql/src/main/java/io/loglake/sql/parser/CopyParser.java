package io.loglake.sql.parser;

import com.google.common.base.CharMatcher;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.PortalCommand.CopyFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Parses COPY TO STDOUT after its first word, with options in the current or the legacy syntax. */
final class CopyParser {
  private static final Set<String> OPTION_NAMES =
      Set.of("format", "delimiter", "null", "header", "quote", "escape", "force_quote", "encoding");

  private final LexemeCursor cursor;
  private final Map<String, String> options = new HashMap<>();
  private @Nullable List<String> quotedColumns = List.of();

  CopyParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  Command parseCopy() {
    Command.Query query =
        cursor.peekLexeme(0).matches("(")
            ? StatementParser.parseQuery(cursor.readParenthesized())
            : parseTable();
    if (cursor.peekLexeme(0).matches("from")) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "COPY FROM is not supported",
          cursor.peekLexeme(0).start() + 1,
          "Load a file with loglake import.");
    }
    cursor.expectSyntax("to");
    if (!cursor.acceptSyntax("stdout")) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "COPY to a file or program on the server is not supported",
          cursor.peekLexeme(0).start() + 1,
          "Use COPY TO STDOUT, or \\copy in psql.");
    }
    cursor.acceptSyntax("with");
    if (cursor.acceptSyntax("(")) {
      do {
        parseOption(cursor.expectKind(Lexeme.Kind.WORD));
      } while (cursor.acceptSyntax(","));
      cursor.expectSyntax(")");
    } else {
      while (!cursor.isAtEnd()) {
        parseLegacyOption();
      }
    }
    return new Command.PortalQuery(query, createCommand());
  }

  private Command.Query parseTable() {
    SqlParserPos position = new SqlParserPos(1, cursor.peekLexeme(0).start() + 1);
    SqlIdentifier table = new SqlIdentifier(cursor.expectIdentifiers("."), position);
    SqlNodeList columns = new SqlNodeList(position);
    if (cursor.acceptSyntax("(")) {
      cursor.expectIdentifiers(",").forEach(name -> columns.add(table.plus(name, position)));
      cursor.expectSyntax(")");
    } else {
      columns.add(SqlIdentifier.star(position));
    }
    return new Command.Query(
        new SqlSelect(
            position, null, columns, table, null, null, null, null, null, null, null, null, null));
  }

  private void parseOption(String name) {
    if (!OPTION_NAMES.contains(name)) {
      throw new SqlException(
          ErrorCode.SYNTAX_ERROR,
          "option \"" + name + "\" not recognized",
          cursor.peekLexeme(-1).start() + 1,
          null);
    }
    if (name.equals("force_quote")) {
      boolean hasParentheses = cursor.acceptSyntax("(");
      quotedColumns = cursor.acceptSyntax("*") ? null : cursor.expectIdentifiers(",");
      if (hasParentheses) {
        cursor.expectSyntax(")");
      }
      putOption(name, "");
    } else if (cursor.peekLexeme(0).kind() != Lexeme.Kind.PUNCTUATION && !cursor.isAtEnd()) {
      putOption(name, cursor.readLexeme().text());
    } else if (name.equals("header")) {
      putOption(name, "true");
    } else {
      throw cursor.createSyntaxError();
    }
  }

  private void parseLegacyOption() {
    String name =
        cursor.acceptSyntax("force", "quote") ? "force_quote" : cursor.expectKind(Lexeme.Kind.WORD);
    switch (name) {
      case "csv", "binary" -> putOption("format", name);
      case "header" -> putOption(name, "true");
      default -> {
        cursor.acceptSyntax("as");
        parseOption(name);
      }
    }
  }

  private void putOption(String name, String value) {
    checkOption(
        options.put(name, value) == null,
        ErrorCode.SYNTAX_ERROR,
        "option " + name + " is specified more than once");
  }

  private PortalCommand createCommand() {
    String formatName = options.getOrDefault("format", "text");
    checkOption(
        formatName.matches("text|csv|binary"),
        ErrorCode.INVALID_PARAMETER_VALUE,
        "format must be text, csv or binary");
    CopyFormat format = CopyFormat.valueOf(formatName.toUpperCase(Locale.ROOT));
    boolean isCsv = format == CopyFormat.CSV;
    String header = options.getOrDefault("header", "false");
    boolean hasHeader = header.matches("(?i)true|on|1");
    checkOption(
        hasHeader || header.matches("(?i)false|off|0"),
        ErrorCode.SYNTAX_ERROR,
        "header requires a Boolean value");
    if (format == CopyFormat.BINARY) {
      checkOption(
          !options.containsKey("delimiter") && !options.containsKey("null"),
          ErrorCode.SYNTAX_ERROR,
          "format binary has no delimiter or null option");
      checkOption(
          !hasHeader, ErrorCode.FEATURE_NOT_SUPPORTED, "format binary has no header option");
    }
    for (String name : List.of("quote", "escape", "force_quote")) {
      checkOption(
          isCsv || !options.containsKey(name),
          ErrorCode.FEATURE_NOT_SUPPORTED,
          name + " requires format csv");
    }
    checkOption(
        options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8|unicode"),
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "encoding must be UTF8");
    char delimiter = getCharacter("delimiter", isCsv ? ',' : '\t');
    char quote = getCharacter("quote", '"');
    String nullText = options.getOrDefault("null", isCsv ? "" : "\\N");
    String reserved = "\r\n" + (isCsv ? String.valueOf(quote) : "");
    checkOption(
        reserved.indexOf(delimiter) < 0
            && (isCsv || !String.valueOf(delimiter).matches("[\\\\.a-z0-9]")),
        ErrorCode.INVALID_PARAMETER_VALUE,
        "delimiter cannot be \"" + delimiter + "\"");
    checkOption(
        CharMatcher.anyOf(reserved).matchesNoneOf(nullText),
        ErrorCode.INVALID_PARAMETER_VALUE,
        "null text cannot contain a line break or the quote");
    checkOption(
        nullText.indexOf(delimiter) < 0,
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "null text cannot contain the delimiter");
    return new PortalCommand.CopyOut(
        format,
        delimiter,
        nullText,
        hasHeader,
        quote,
        getCharacter("escape", quote),
        quotedColumns);
  }

  private char getCharacter(String name, char defaultValue) {
    String value = options.getOrDefault(name, String.valueOf(defaultValue));
    checkOption(
        value.length() == 1 && value.charAt(0) < 0x80,
        ErrorCode.FEATURE_NOT_SUPPORTED,
        name + " must be a single one-byte character");
    return value.charAt(0);
  }

  private static void checkOption(boolean isValid, ErrorCode code, String message) {
    if (!isValid) {
      throw new LogLakeException(code, "COPY " + message);
    }
  }
}
