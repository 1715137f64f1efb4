package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.StatementParser;
import java.time.ZoneOffset;
import java.util.Optional;

/** Executes the statements of one session that need no plan. */
final class CommandExecutor {
  private final SqlService service;
  private final UserIdentity user;
  private final SessionParameters parameters;
  private final OpenQueries openQueries;
  private final Transaction transaction;
  private Optional<SqlSession.ProtocolObjects> protocolObjects = Optional.empty();
  private long deadlineNanos;

  CommandExecutor(
      SqlService service,
      UserIdentity user,
      SessionParameters parameters,
      OpenQueries openQueries) {
    this.service = service;
    this.user = user;
    this.parameters = parameters;
    this.openQueries = openQueries;
    transaction = new Transaction(service, user, parameters, this::checkCanceled);
  }

  Transaction getTransaction() {
    return transaction;
  }

  void setProtocolObjects(SqlSession.ProtocolObjects objects) {
    protocolObjects = Optional.of(objects);
  }

  void commitBatch() {
    startCommitTimeout();
    transaction.commitBatch();
  }

  String showParameter(String name) {
    beginCommand();
    return parameters.getValue(name);
  }

  /** Executes a statement that returns no rows, and returns its tag. */
  String executeCommand(Command command) {
    if (command instanceof Command.EndTransaction end) {
      // Needs no quorum unless it commits changes, which the commit authorizes.
      protocolObjects.ifPresent(objects -> objects.closeCursors(null));
      startCommitTimeout();
      return transaction.endBlock(end.tag().equals("ROLLBACK"), end.chains());
    }
    UserAccount account = beginCommand();
    return switch (command) {
      case Command.AlterColumnType alter
          when !alter.convertsInUtc() && !parameters.getTimeZone().equals(ZoneOffset.UTC) ->
          throw new SqlException(
              ErrorCode.FEATURE_NOT_SUPPORTED,
              "stored times can be converted only in UTC: TimeZone=" + parameters.getTimeZone(),
              0,
              "Add: USING %s AT TIME ZONE 'UTC'."
                  .formatted(StatementParser.quoteIdentifier(alter.columnName())));
      case Command.Definition definition -> transaction.executeDefinition(definition, account);
      case Command.SetParameter set -> {
        setParameter(set);
        yield set.tag();
      }
      case Command.Begin begin -> {
        transaction.beginBlock(begin.modes());
        yield begin.tag();
      }
      case Command.SetTransaction set -> {
        set.modes()
            .forEach(
                (name, value) ->
                    transaction.setParameter(
                        set.setsDefaults() ? "default_" + name : name, value, false));
        yield "SET";
      }

      case Command.Savepoint savepoint -> {
        transaction.createSavepoint(savepoint.name());
        yield "SAVEPOINT";
      }
      case Command.ReleaseSavepoint release -> {
        transaction.releaseSavepoint(release.name());
        yield "RELEASE";
      }
      case Command.RollbackToSavepoint rollback -> {
        transaction.rollBackToSavepoint(rollback.name());
        yield "ROLLBACK";
      }
      case Command.DiscardAll _ -> {
        if (transaction.isInBlock()) {
          throw new LogLakeException(
              ErrorCode.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        parameters.setValue("all", null, false);
        protocolObjects.ifPresent(
            objects -> {
              objects.closeCursors(null);
              objects.deallocateStatements(null);
            });
        yield "DISCARD ALL";
      }
      case Command.Deallocate deallocate -> {
        protocolObjects.ifPresent(objects -> objects.deallocateStatements(deallocate.name()));
        yield deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
      }
      case Command.CloseCursor close -> {
        protocolObjects.ifPresent(objects -> objects.closeCursors(close.name()));
        yield close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
      }
      case Command.Acknowledge acknowledge -> acknowledge.tag();
      default -> "";
    };
  }

  private void setParameter(Command.SetParameter set) {
    Long snapshotId =
        set.name().equals("snapshot_id") && set.value() != null
            ? com.google.common.primitives.Longs.tryParse(set.value())
            : null;
    if (snapshotId != null) {
      try (CatalogSnapshot latest = service.getCatalog().openLatestSnapshot()) {
        if (snapshotId > latest.getSnapshotId()) {
          throw new LogLakeException(
              ErrorCode.INVALID_PARAMETER_VALUE,
              "snapshot %d does not exist yet; the latest is %d"
                  .formatted(snapshotId, latest.getSnapshotId()));
        }
      }
      service.getCatalog().openSnapshot(snapshotId).close();
    }
    transaction.setParameter(set.name(), set.value(), set.isLocal());
  }

  /** Authorizes a statement and starts its timeout. */
  private UserAccount beginCommand() {
    long startNanos = System.nanoTime();
    UserAccount account = service.getUsers().getLatestAccount(user);
    deadlineNanos = startNanos + account.limitTimeout(parameters.getStatementTimeout()).toNanos();
    openQueries.checkPendingCancel();
    transaction.beginStatement(System.currentTimeMillis());
    return account;
  }

  private void startCommitTimeout() {
    deadlineNanos = System.nanoTime() + parameters.getStatementTimeout().toNanos();
  }

  private void checkCanceled() {
    openQueries.checkPendingCancel();
    if (System.nanoTime() - deadlineNanos > 0) {
      throw PlanRunner.createTimeoutError();
    }
  }
}
