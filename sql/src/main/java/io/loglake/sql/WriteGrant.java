package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.parser.TableReference;

/** One privilege of a user on one table. */
public record WriteGrant(Command.WritePrivilege privilege, long tableId) {
  static void checkPrivilege(
      Privileges user, Command.WritePrivilege privilege, TableDefinition table) {
    if (!user.canWriteTable(privilege, table.tableId())) {
      throw new SqlException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied for table " + table.name(),
          0,
          "An administrator can run: GRANT %s ON %s TO %s."
              .formatted(
                  privilege,
                  TableReference.fromName(user.parseCatalogName(table.name())).formatSql(),
                  StatementParser.quoteIdentifier(user.getUserName())));
    }
  }

  /** Checks {@code write} again at its commit, so that a REVOKE also stops an open transaction. */
  static void checkPrivileges(Privileges user, TableWrite write) {

    if (write.truncates()) {
      checkPrivilege(user, Command.WritePrivilege.TRUNCATE, write.table());
    }
    if (write.countInsertedRows() > 0) {
      checkPrivilege(user, Command.WritePrivilege.INSERT, write.table());
    }
    if (!write.deletedRowIds().isEmpty()) {
      checkPrivilege(user, Command.WritePrivilege.DELETE, write.table());
    }
  }
}
