package io.loglake.sql.parser;

import java.util.Set;

/** Parses DECLARE, FETCH and MOVE after their first word. */
final class CursorParser {
  private final LexemeCursor cursor;

  CursorParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  Command parseDeclare() {
    String name = cursor.expectIdentifier();
    while (!cursor.acceptSyntax("cursor")) {
      if (cursor.peekLexeme(0).matchesAny(Set.of("scroll", "binary"))) {
        throw cursor.createUnsupportedError("a SCROLL or BINARY cursor");
      }
      if (!cursor.acceptSyntax("no", "scroll") && !cursor.acceptSyntax("insensitive")) {
        cursor.expectSyntax("asensitive");
      }
    }
    boolean isHoldable =
        !cursor.acceptSyntax("without", "hold") && cursor.acceptSyntax("with", "hold");
    cursor.expectSyntax("for");
    return new Command.PortalQuery(
        StatementParser.parseQuery(cursor), new PortalCommand.DeclareCursor(name, isHoldable));
  }

  Command parseFetch(boolean discardsRows) {
    boolean hasOnlyName = cursor.peekLexeme(1).kind() == Lexeme.Kind.END;
    long rowCount = hasOnlyName || cursor.acceptSyntax("next") ? 1 : parseRowCount();
    if (!cursor.acceptSyntax("from")) {
      cursor.acceptSyntax("in");
    }
    return new Command.CursorOperation(
        new PortalCommand.FetchRows(cursor.expectIdentifier(), rowCount, discardsRows));
  }

  private long parseRowCount() {
    cursor.acceptSyntax("forward");
    cursor.acceptSyntax("+");
    Lexeme count = cursor.peekLexeme(0);
    if (count.matchesAny(Set.of("-", "prior", "first", "last", "absolute", "relative", "backward"))
        || (count.kind() == Lexeme.Kind.NUMBER && count.text().matches("0+"))) {
      throw cursor.createUnsupportedError(
          "a cursor direction other than NEXT, FORWARD, ALL or a positive count");
    }
    if (count.kind() != Lexeme.Kind.NUMBER) {
      return cursor.acceptSyntax("all") ? Long.MAX_VALUE : 1;
    }
    if (!count.text().matches("\\d{1,18}")) {
      throw cursor.createSyntaxError();
    }
    return Long.parseLong(cursor.readLexeme().text());
  }
}
