package io.loglake.sql;

import com.google.common.collect.Sets;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.Command;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * The tables and views on which a user has SELECT. Ids are never reused, so a grant ends with its
 * relation and survives a rename.
 */
public record Grants(Set<Long> tableIds, Set<Long> viewIds) {
  static final Grants NONE = new Grants(Set.of(), Set.of());

  /**
   * Returns {@code user} after {@code command}. The first REVOKE restricts a read_only user to the
   * other tables that exist. It leaves no view, because a view would keep a table readable after a
   * later REVOKE.
   */
  static UserAccount applyCommand(
      UserAccount user,
      Command.ChangeGrants command,
      ViewSchema schema,
      Consumer<String> noticeConsumer) {
    UserAccount account =
        user.withWriteGrants(WriteGrant.applyCommand(user.writeGrants(), command, schema));
    if (!command.includesSelect() && (command.isGrant() || !account.isAdmin())) {
      return account;
    }
    Grants named = schema.resolveGrants(command.relationNames());
    if (account.isRestricted()) {
      Grants current =
          Objects.requireNonNull(account.grants()).retainAll(schema.resolveGrants(null));
      return account.withGrants(
          command.isGrant() ? current.addAll(named) : current.removeAll(named));
    }
    if (command.isGrant()) {
      noticeConsumer.accept(
          "user \"%s\" has the role %s and reads every table; grants apply to ROLE restricted"
              .formatted(account.name(), account.getRoleName()));
      return account;
    }
    if (account.isAdmin()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "user \"%s\" is an administrator and has every privilege: change its role first"
              .formatted(account.name()));
    }
    noticeConsumer.accept(
        "user \"%s\" now has the role restricted: all views and new tables need GRANT SELECT"
            .formatted(account.name()));
    return account.withGrants(
        new Grants(schema.resolveGrants(null).tableIds(), Set.of()).removeAll(named));
  }

  private Grants addAll(Grants other) {
    return combineIds(other, Sets::union);
  }

  private Grants removeAll(Grants other) {
    return combineIds(other, Sets::difference);
  }

  private Grants retainAll(Grants other) {
    return combineIds(other, Sets::intersection);
  }

  private Grants combineIds(Grants other, BinaryOperator<Set<Long>> operation) {
    return new Grants(
        new TreeSet<>(operation.apply(tableIds, other.tableIds)),
        new TreeSet<>(operation.apply(viewIds, other.viewIds)));
  }
}
