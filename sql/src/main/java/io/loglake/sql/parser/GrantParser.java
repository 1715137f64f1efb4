package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.Command.DatabasePrivilege;
import io.loglake.sql.parser.Command.SchemaPrivilege;
import io.loglake.sql.parser.Command.WritePrivilege;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses GRANT and REVOKE, from after the first keyword, and ALTER DEFAULT PRIVILEGES. */
record GrantParser(LexemeCursor cursor, DefinitionParser definitions, boolean isGrant) {
  private static final Set<String> TABLE_PRIVILEGES =
      Set.of("select", "insert", "update", "delete", "truncate");
  private static final Set<String> SCHEMA_PRIVILEGES = Set.of("usage", "create");
  private static final Set<String> DATABASE_PRIVILEGES =
      Set.of("create", "connect", "temp", "temporary");

  /** {@code isAll} stands for ALL PRIVILEGES; {@code names} can also be roles. */
  private record PrivilegeList(boolean isAll, List<String> names, List<String> columnNames) {}

  /** Parses ALTER DEFAULT PRIVILEGES from after these keywords. */
  static Command parseDefaultPrivileges(LexemeCursor cursor, DefinitionParser definitions) {
    List<String> creatorNames = List.of();
    List<String> schemaNames = List.of();
    while (true) {
      if (creatorNames.isEmpty()
          && (cursor.acceptSyntax("for", "role") || cursor.acceptSyntax("for", "user"))) {
        creatorNames = definitions.parseRoleNames();
      } else if (schemaNames.isEmpty() && cursor.acceptSyntax("in", "schema")) {
        schemaNames = cursor.expectIdentifiers(",");
      } else {
        boolean isGrant = cursor.acceptSyntax("grant");
        if (!isGrant) {
          cursor.expectSyntax("revoke");
        }
        return new GrantParser(cursor, definitions, isGrant)
            .parseDefaultGrants(creatorNames, schemaNames);
      }
    }
  }

  private Command parseDefaultGrants(List<String> creatorNames, List<String> schemaNames) {
    PrivilegeList list = parsePrivileges();
    cursor.expectSyntax("on");
    if (cursor.peekLexeme(0).matchesAny(Set.of("sequences", "functions", "routines", "types"))) {
      throw cursor.createUnsupportedError(
          "a default privilege on other objects than TABLES and SCHEMAS");
    }
    boolean isForSchemas = cursor.acceptSyntax("schemas");
    if (!isForSchemas) {
      cursor.expectSyntax("tables");
    }
    if (!list.columnNames().isEmpty() || (isForSchemas && !schemaNames.isEmpty())) {
      throw new LogLakeException(
          ErrorCode.INVALID_GRANT_OPERATION,
          "default privileges cannot name columns, or combine IN SCHEMA with ON SCHEMAS");
    }
    return new Command.ChangeDefaultPrivileges(
        isGrant,
        creatorNames,
        schemaNames,
        isForSchemas,
        (isForSchemas ? getSchemaPrivileges(list) : getTablePrivileges(list))
            .stream().map(name -> name.toUpperCase(Locale.ROOT)).collect(Collectors.toSet()),
        parseGrantees());
  }

  private PrivilegeList parsePrivileges() {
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
    return new PrivilegeList(isAll, names, columnNames);
  }

  private static Set<String> getSchemaPrivileges(PrivilegeList list) {
    if (!list.columnNames().isEmpty() || !SCHEMA_PRIVILEGES.containsAll(list.names())) {
      throw new LogLakeException(
          ErrorCode.INVALID_GRANT_OPERATION, "the privileges on a schema are USAGE and CREATE");
    }
    return list.isAll() ? SCHEMA_PRIVILEGES : Set.copyOf(list.names());
  }

  private Set<String> getTablePrivileges(PrivilegeList list) {
    if (!TABLE_PRIVILEGES.containsAll(list.names())) {
      throw cursor.createUnsupportedError(
          "a privilege other than SELECT, INSERT, UPDATE, DELETE and TRUNCATE");
    }
    return list.isAll() ? TABLE_PRIVILEGES : Set.copyOf(list.names());
  }

  Command parseGrants() {
    PrivilegeList list = parsePrivileges();
    if (!list.isAll() && list.columnNames().isEmpty() && !cursor.peekLexeme(0).matches("on")) {
      return new Command.ChangeMemberships(isGrant, list.names(), parseGrantees());
    }
    cursor.expectSyntax("on");
    if (acceptObjectType("database")) {
      return parseDatabaseGrants(list);
    }
    if (!acceptObjectType("schema")) {
      return parseTableGrants(getTablePrivileges(list), list.columnNames());
    }
    return new Command.ChangeSchemaGrants(
        isGrant,
        cursor.expectIdentifiers(","),
        parseGrantees(),
        selectPrivileges(SchemaPrivilege.class, getSchemaPrivileges(list)));
  }

  /** Every user may connect, so CONNECT can be granted but not revoked. */
  private Command parseDatabaseGrants(PrivilegeList list) {
    Set<String> names = list.isAll() ? DATABASE_PRIVILEGES : Set.copyOf(list.names());
    if (!list.columnNames().isEmpty() || !DATABASE_PRIVILEGES.containsAll(names)) {
      throw new LogLakeException(
          ErrorCode.INVALID_GRANT_OPERATION,
          "the privileges on a database are CREATE, CONNECT and TEMPORARY");
    }
    if (!isGrant && list.names().contains("connect")) {
      throw cursor.createUnsupportedError("REVOKE CONNECT");
    }
    if (!cursor.expectIdentifier().equals(TableReference.DATABASE_NAME)) {
      throw cursor.createUnsupportedError("a reference to another database");
    }
    Set<DatabasePrivilege> privileges = selectPrivileges(DatabasePrivilege.class, names);
    if (names.contains("temp")) {
      privileges.add(DatabasePrivilege.TEMPORARY);
    }
    return new Command.ChangeDatabaseGrants(isGrant, parseGrantees(), privileges);
  }

  private Command parseTableGrants(Set<String> privileges, List<String> columnNames) {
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
      names.add(definitions.parseRoleName());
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
