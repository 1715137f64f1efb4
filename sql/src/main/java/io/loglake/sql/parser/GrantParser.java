package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.Command.SchemaPrivilege;
import io.loglake.sql.parser.Command.WritePrivilege;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses GRANT and REVOKE, from after the first keyword. */
record GrantParser(LexemeCursor cursor, DefinitionParser definitions, boolean isGrant) {
  private static final Set<String> TABLE_PRIVILEGES =
      Set.of("select", "insert", "delete", "truncate");
  private static final Set<String> SCHEMA_PRIVILEGES = Set.of("usage", "create");

  Command parseGrants() {
    if (cursor.peekLexeme(1).matches("option") && cursor.peekLexeme(2).matches("for")) {
      throw cursor.createUnsupportedError("GRANT OPTION or ADMIN OPTION");
    }
    List<String> names = new ArrayList<>();
    List<String> columnNames = new ArrayList<>();
    boolean isAll = cursor.acceptSyntax("all", "privileges") || cursor.acceptSyntax("all");
    if (!isAll) {
      do {
        if (cursor.acceptSyntax("select", "(")) {
          columnNames.addAll(cursor.expectIdentifiers(","));
          cursor.expectSyntax(")");
        } else {
          names.add(cursor.expectIdentifier());
        }
      } while (cursor.acceptSyntax(","));
    }
    if (cursor.peekLexeme(0).matches("(")) {
      throw cursor.createUnsupportedError("a column privilege other than SELECT");
    }
    if (!isAll && columnNames.isEmpty() && !cursor.peekLexeme(0).matches("on")) {
      return new Command.ChangeMemberships(isGrant, names, parseGrantees());
    }
    cursor.expectSyntax("on");
    if (acceptObjectType("database")) {
      throw cursor.createUnsupportedError("a privilege on a database");
    }
    if (!acceptObjectType("schema")) {
      return parseTableGrants(isAll ? TABLE_PRIVILEGES : Set.copyOf(names), columnNames);
    }
    if (!columnNames.isEmpty() || !SCHEMA_PRIVILEGES.containsAll(names)) {
      throw new LogLakeException(
          ErrorCode.INVALID_GRANT_OPERATION, "the privileges on a schema are USAGE and CREATE");
    }
    return new Command.ChangeSchemaGrants(
        isGrant,
        cursor.expectIdentifiers(","),
        parseGrantees(),
        selectPrivileges(SchemaPrivilege.class, isAll ? SCHEMA_PRIVILEGES : Set.copyOf(names)));
  }

  private Command parseTableGrants(Set<String> privileges, List<String> columnNames) {
    if (!TABLE_PRIVILEGES.containsAll(privileges)) {
      throw cursor.createUnsupportedError(
          "a privilege other than SELECT, INSERT, DELETE and TRUNCATE");
    }
    List<String> schemaNames = List.of();
    List<String> relationNames = List.of();
    if (cursor.acceptSyntax("all", "tables", "in", "schema")) {
      schemaNames = cursor.expectIdentifiers(",");
    } else {
      cursor.acceptSyntax("table");
      relationNames = definitions.parseTableNames(false);
    }
    return new Command.ChangeGrants(
        isGrant,
        relationNames,
        schemaNames,
        parseGrantees(),
        privileges.contains("select"),
        columnNames,
        selectPrivileges(WritePrivilege.class, privileges));
  }

  /** {@code keyword} can also be the name of a table. */
  private boolean acceptObjectType(String keyword) {
    return !cursor.peekLexeme(1).matchesAny(Set.of("to", "from", ",", "."))
        && cursor.acceptSyntax(keyword);
  }

  private List<String> parseGrantees() {
    cursor.expectSyntax(isGrant ? "to" : "from");
    List<String> names = new ArrayList<>();
    do {
      if (cursor.peekLexeme(0).matches("public")) {
        throw cursor.createUnsupportedError("PUBLIC in place of user names");
      }
      names.add(cursor.expectIdentifier());
    } while (cursor.acceptSyntax(","));
    if (cursor.peekLexeme(0).matches("with")) {
      throw cursor.createUnsupportedError("WITH GRANT OPTION or WITH ADMIN OPTION");
    }
    if (!isGrant) {
      definitions.parseCascade();
    }
    return names;
  }

  private static <T extends Enum<T>> Set<T> selectPrivileges(Class<T> type, Set<String> names) {
    Set<T> privileges = EnumSet.allOf(type);
    privileges.removeIf(privilege -> !names.contains(privilege.name().toLowerCase(Locale.ROOT)));
    return privileges;
  }
}
