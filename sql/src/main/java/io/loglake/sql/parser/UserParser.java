package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.core.config.Units;
import io.loglake.sql.parser.Lexeme.Kind;
import java.util.function.ToLongFunction;

/** Parses CREATE ROLE from the name on, and the attributes of CREATE USER and ALTER USER. */
final class UserParser {
  private final LexemeCursor cursor;

  UserParser(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  /** With an attribute of a user, CREATE ROLE is CREATE USER. */
  Command parseCreateRole() {
    String name = cursor.expectIdentifier();
    cursor.acceptSyntax("with");
    cursor.acceptSyntax("inherit");
    if (!cursor.acceptSyntax("nologin") && !cursor.isAtEnd()) {
      return parseAttributes(name, true);
    }
    cursor.acceptSyntax("inherit");
    return new Command.CreateRole(name);
  }

  Command parseUser(String name, boolean isNew) {
    cursor.acceptSyntax("with");
    return parseAttributes(name, isNew);
  }

  private Command parseAttributes(String name, boolean isNew) {
    String password = null;
    boolean removesPassword = false;
    Boolean isAdmin = null;
    Boolean isRestricted = null;
    Integer maxConcurrentQueries = null;
    Long timeLimitMillis = null;
    Long memoryLimitBytes = null;
    while (!cursor.isAtEnd()) {
      if (cursor.acceptSyntax("password", "null")) {
        password = null;
        removesPassword = true;
      } else if (cursor.acceptSyntax("password") || cursor.acceptSyntax("encrypted", "password")) {
        if (cursor.peekLexeme(0).kind() != Kind.STRING) {
          throw new SqlException(
              ErrorCode.SYNTAX_ERROR,
              "PASSWORD must be followed by a string in single quotes",
              cursor.peekLexeme(0).start() + 1,
              null);
        }
        password = cursor.readLexeme().text();
        removesPassword = false;
      } else if (cursor.acceptSyntax("role", "admin") || cursor.acceptSyntax("superuser")) {
        isAdmin = true;
      } else if (cursor.acceptSyntax("role", "read_only")
          || cursor.acceptSyntax("role", "restricted")) {
        isAdmin = false;
        isRestricted = cursor.peekLexeme(-1).matches("restricted");
      } else if (cursor.acceptSyntax("nosuperuser")) {
        isAdmin = false;
      } else if (cursor.acceptSyntax("time", "limit")) {
        timeLimitMillis = parseLimit(text -> Units.parseDuration(text).toMillis());
      } else if (cursor.acceptSyntax("memory", "limit")) {
        memoryLimitBytes = parseLimit(Units::parseBytes);
      } else if (cursor.acceptSyntax("query", "limit")) {
        if (!cursor.peekLexeme(0).text().matches("\\d{1,9}")) {
          throw cursor.createSyntaxError();
        }
        maxConcurrentQueries = Integer.valueOf(cursor.expectKind(Kind.NUMBER));
      } else if (!cursor.acceptSyntax("login")) {
        throw cursor.createSyntaxError();
      }
    }
    return new Command.DefineUser(
        name,
        isNew,
        password,
        removesPassword,
        isAdmin,
        isRestricted,
        maxConcurrentQueries,
        timeLimitMillis,
        memoryLimitBytes);
  }

  /** Parses a quantity in single quotes, or 0 for no limit. */
  private long parseLimit(ToLongFunction<String> parser) {
    int position = cursor.peekLexeme(0).start() + 1;
    if (cursor.peekLexeme(0).text().equals("0")) {
      cursor.readLexeme();
      return 0;
    }
    try {
      return parser.applyAsLong(cursor.expectKind(Kind.STRING));
    } catch (IllegalArgumentException exception) {
      throw new SqlException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "invalid limit: " + exception.getMessage(),
          position,
          null);
    }
  }
}
