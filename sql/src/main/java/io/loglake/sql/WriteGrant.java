package io.loglake.sql;

import com.google.common.collect.Sets;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.parser.StatementParser;
import java.util.Set;
import java.util.stream.Collectors;

/** One privilege of a user on one table. */
public record WriteGrant(Command.WritePrivilege privilege, long tableId) {
  static void checkPrivilege(
      UserAccount user, Command.WritePrivilege privilege, TableDefinition table) {
    if (!user.isAdmin()
        && !user.writeGrants().contains(new WriteGrant(privilege, table.tableId()))) {
      throw new SqlException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied for table " + table.name(),
          0,
          "An administrator can run: GRANT %s ON %s TO %s."
              .formatted(
                  privilege,
                  StatementParser.quoteIdentifier(table.name()),
                  StatementParser.quoteIdentifier(user.name())));
    }
  }

  /** Checks {@code write} again at its commit, so that a REVOKE also stops an open transaction. */
  static void checkPrivileges(UserAccount user, TableWrite write) {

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

  /** Returns {@code grants} after {@code command}, without those on dropped tables. */
  static Set<WriteGrant> applyCommand(
      Set<WriteGrant> grants, Command.ChangeGrants command, ViewSchema schema) {
    Set<WriteGrant> named =
        schema.resolveGrants(command.relationNames()).tableIds().stream()
            .flatMap(
                tableId ->
                    command.writePrivileges().stream()
                        .map(privilege -> new WriteGrant(privilege, tableId)))
            .collect(Collectors.toSet());
    Set<Long> tableIds = schema.resolveGrants(null).tableIds();
    return Set.copyOf(
        Sets.filter(
            command.isGrant() ? Sets.union(grants, named) : Sets.difference(grants, named),
            grant -> tableIds.contains(grant.tableId)));
  }
}
