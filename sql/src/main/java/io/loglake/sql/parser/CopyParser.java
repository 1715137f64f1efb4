package io.loglake.sql.parser;

import com.google.common.base.CharMatcher;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.PortalCommand.CopyFormat;
import java.nio.charset.Charset;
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

/** Parses COPY after its first word, with options in the current or the legacy syntax. */
final class CopyParser {
  private static final Set<String> COMMON_OPTIONS =
      Set.of("format", "delimiter", "null", "header", "quote", "escape", "encoding");
  private static final Set<String> INPUT_OPTIONS =
      Set.of(
          "force_not_null",
          "force_null",
          "default",
          "freeze",
          "on_error",
          "log_verbosity",
          "reject_limit");
  private static final Set<String> OUTPUT_OPTIONS = Set.of("force_quote");

  /** By PostgreSQL's name, the encodings in which an ASCII byte is always an ASCII character. */
  private static final Map<String, String> CHARSET_NAMES =
      Map.of(
          "utf8",
          "UTF-8",
          "unicode",
          "UTF-8",
          "latin1",
          "ISO-8859-1",
          "iso88591",
          "ISO-8859-1",
          "latin2",
          "ISO-8859-2",
          "latin9",
          "ISO-8859-15",
          "win1250",
          "windows-1250",
          "win1251",
          "windows-1251",
          "win1252",
          "windows-1252",
          "windows1252",
          "windows-1252");

  private final LexemeCursor cursor;
  private final Map<String, String> options = new HashMap<>();

  /** The columns of each FORCE option that names them. */
  private final Map<String, List<String>> columnsByOption = new HashMap<>();

  private boolean isInput;

  CopyParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  Command parseCopy() {
    if (isFollowedByFrom()) {
      return parseCopyFrom();
    }
    Command.Query query =
        cursor.peekLexeme(0).matches("(")
            ? StatementParser.parseQuery(cursor.readParenthesized())
            : parseTable();
    cursor.expectSyntax("to");
    if (!cursor.acceptSyntax("stdout")) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "COPY to a file or program on the server is not supported",
          cursor.peekLexeme(0).start() + 1,
          "Use COPY TO STDOUT, or \\copy in psql.");
    }
    parseOptions();
    return new Command.PortalQuery(query, createCommand());
  }

  /** Returns whether a table name, an optional column list and FROM are next. */
  private boolean isFollowedByFrom() {
    int offset = 1;
    while (cursor.peekLexeme(offset).matches(".")) {
      offset += 2;
    }
    if (cursor.peekLexeme(offset).matches("(")) {
      do {
        offset += 2;
      } while (cursor.peekLexeme(offset).matches(","));
      offset++;
    }
    return !cursor.peekLexeme(0).matches("(") && cursor.peekLexeme(offset).matches("from");
  }

  private Command parseCopyFrom() {
    isInput = true;
    TableReference table = cursor.expectTableReference();
    List<String> columnNames = List.of();
    if (cursor.acceptSyntax("(")) {
      columnNames = cursor.expectIdentifiers(",");
      cursor.expectSyntax(")");
    }
    cursor.expectSyntax("from");
    if (!cursor.acceptSyntax("stdin")) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "COPY from a file or program on the server is not supported",
          cursor.peekLexeme(0).start() + 1,
          "Use COPY FROM STDIN, \\copy in psql, or loglake import.");
    }
    parseOptions();
    if (cursor.peekLexeme(0).matches("where")) {
      throw cursor.createUnsupportedError("COPY FROM with WHERE");
    }
    return new Command.CopyFrom(table, columnNames, (PortalCommand.CopyIn) createCommand());
  }

  private void parseOptions() {
    cursor.acceptSyntax("with");
    if (cursor.acceptSyntax("(")) {
      do {
        parseOption(cursor.expectKind(Lexeme.Kind.WORD));
      } while (cursor.acceptSyntax(","));
      cursor.expectSyntax(")");
    } else {
      while (!cursor.isAtEnd() && !cursor.peekLexeme(0).matches("where")) {
        parseLegacyOption();
      }
    }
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
    checkOption(
        !(isInput ? OUTPUT_OPTIONS : INPUT_OPTIONS).contains(name),
        ErrorCode.FEATURE_NOT_SUPPORTED,
        name + " cannot be used with COPY " + (isInput ? "FROM" : "TO"));
    if (!COMMON_OPTIONS.contains(name)
        && !(isInput ? INPUT_OPTIONS : OUTPUT_OPTIONS).contains(name)) {
      throw new SqlException(
          ErrorCode.SYNTAX_ERROR,
          "option \"" + name + "\" not recognized",
          cursor.peekLexeme(-1).start() + 1,
          null);
    }
    if (name.startsWith("force_")) {
      boolean hasParentheses = cursor.acceptSyntax("(");
      if (!cursor.acceptSyntax("*")) {
        columnsByOption.put(name, cursor.expectIdentifiers(","));
      }
      if (hasParentheses) {
        cursor.expectSyntax(")");
      }
      putOption(name, "");
    } else if (cursor.peekLexeme(0).kind() != Lexeme.Kind.PUNCTUATION && !cursor.isAtEnd()) {
      putOption(name, cursor.readLexeme().text());
    } else if (name.equals("header") || name.equals("freeze")) {
      putOption(name, "true");
    } else {
      throw cursor.createSyntaxError();
    }
  }

  private void parseLegacyOption() {
    String name =
        cursor.acceptSyntax("force", "quote")
            ? "force_quote"
            : cursor.acceptSyntax("force", "not", "null")
                ? "force_not_null"
                : cursor.acceptSyntax("force", "null")
                    ? "force_null"
                    : cursor.expectKind(Lexeme.Kind.WORD);
    switch (name) {
      case "csv", "binary" -> putOption("format", name);
      case "header", "freeze" -> putOption(name, "true");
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
    boolean matchesHeader = isInput && header.equalsIgnoreCase("match");
    boolean hasHeader = matchesHeader || header.matches("(?i)true|on|1");
    checkOption(
        hasHeader || header.matches("(?i)false|off|0"),
        ErrorCode.SYNTAX_ERROR,
        "header requires a Boolean value");
    if (format == CopyFormat.BINARY) {
      checkOption(
          !options.containsKey("delimiter")
              && !options.containsKey("null")
              && !options.containsKey("default"),
          ErrorCode.SYNTAX_ERROR,
          "format binary has no delimiter, null or default option");
      checkOption(
          !hasHeader, ErrorCode.FEATURE_NOT_SUPPORTED, "format binary has no header option");
    }
    for (String name : List.of("quote", "escape", "force_quote", "force_not_null", "force_null")) {
      checkOption(
          isCsv || !options.containsKey(name),
          ErrorCode.FEATURE_NOT_SUPPORTED,
          name + " requires format csv");
    }
    Charset charset = getCharset();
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
    char escape = getCharacter("escape", quote);
    checkOption(
        options.getOrDefault("on_error", "stop").equalsIgnoreCase("stop")
            && !options.containsKey("reject_limit"),
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "on_error must be stop; loglake import keeps invalid rows as rejected records");
    return isInput
        ? new PortalCommand.CopyIn(
            format,
            delimiter,
            nullText,
            options.get("default"),
            hasHeader,
            matchesHeader,
            quote,
            escape,
            charset,
            getColumns("force_not_null"),
            getColumns("force_null"))
        : new PortalCommand.CopyOut(
            format, delimiter, nullText, hasHeader, quote, escape, getColumns("force_quote"));
  }

  /** Returns null for all columns. */
  private @Nullable List<String> getColumns(String optionName) {
    return options.containsKey(optionName) ? columnsByOption.get(optionName) : List.of();
  }

  private Charset getCharset() {
    String encoding =
        options.getOrDefault("encoding", "utf8").toLowerCase(Locale.ROOT).replaceAll("[-_]", "");
    String charsetName = CHARSET_NAMES.getOrDefault(encoding, "");
    checkOption(
        isInput ? !charsetName.isEmpty() : charsetName.equals("UTF-8"),
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "encoding must be UTF8"
            + (isInput ? ", LATIN1, LATIN2, LATIN9 or WIN1250 to WIN1252" : ""));
    return Charset.forName(charsetName);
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
