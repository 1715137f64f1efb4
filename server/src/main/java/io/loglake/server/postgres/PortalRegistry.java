package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.PortalCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The open portals of one connection. As in PostgreSQL, a cursor is a portal that DECLARE opens.
 */
final class PortalRegistry {
  private static final int MAX_PORTALS = 100;

  private final SqlSession session;
  private final Executor releaseExecutor;
  private final Map<String, Entry> entries = new HashMap<>();

  /**
   * The heap of the executing statement and its parameters, which a cursor that it declares
   * retains.
   */
  private long activePlanningBytes;

  private long savepointDepth;

  /** The last cursor that was declared in the current transaction after it had failed. */
  private @Nullable Portal failedBlockCursor;

  /** What a portal survives. */
  private enum Lifetime {
    /** From a Bind message: ends with its failure or the transaction. */
    RESULT,
    /** As {@link #RESULT}, after its last row: also ends if a new portal needs its name or slot. */
    COMPLETED,
    /** A cursor: ends with the transaction. */
    TRANSACTION,
    /** A cursor WITH HOLD whose transaction is open: ends with a rollback. */
    SESSION_IF_COMMITTED,
    SESSION
  }

  /** {@code savepointDepth} counts the open savepoints that are older than the portal. */
  private record Entry(Portal portal, Lifetime lifetime, long savepointDepth) {}

  /** {@code releaseExecutor} frees a cursor whose query has failed. */
  PortalRegistry(SqlSession session, Executor releaseExecutor) {
    this.session = session;
    this.releaseExecutor = releaseExecutor;
  }

  List<String> listNames() {
    return entries.keySet().stream().filter(name -> !name.isEmpty()).toList();
  }

  /** Returns whether no cursor or incomplete portal is open. */
  boolean isEmpty() {
    return entries.values().stream().allMatch(entry -> entry.lifetime() == Lifetime.COMPLETED);
  }

  /** Returns whether an incomplete portal from a Bind message is open. */
  boolean hasBoundPortal() {
    return entries.values().stream().anyMatch(entry -> entry.lifetime() == Lifetime.RESULT);
  }

  long measurePlanningBytes() {
    return entries.values().stream().mapToLong(entry -> entry.portal().getPlanningBytes()).sum();
  }

  void addPortal(String name, Portal portal) {
    checkNewName(name);
    entries.put(name, new Entry(portal, Lifetime.RESULT, savepointDepth));
  }

  Portal getPortal(String name) {
    Entry entry = entries.get(name);
    if (entry == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_CURSOR, "cursor or portal \"%s\" does not exist".formatted(name));
    }
    return entry.portal();
  }

  void closePortal(String name) {
    Entry entry = entries.remove(name);
    if (entry != null) {
      entry.portal().close();
    }
  }

  void closeAll() {
    closeMatching((_, _) -> true);
  }

  /** Keeps the completed portals, which a client may execute until it receives no row. */
  void releaseCompleted() {
    entries.replaceAll(
        (_, entry) -> {
          if (entry.lifetime() != Lifetime.RESULT || !entry.portal().isClosed()) {
            return entry;
          }
          entry.portal().releaseStatement();
          return new Entry(entry.portal(), Lifetime.COMPLETED, entry.savepointDepth());
        });
  }

  /** Closes the cursors that would otherwise skip the rows of a failed FETCH. */
  void recordFailure() {
    closeMatching((name, entry) -> name.isEmpty() || entry.portal().isFetchIncomplete());
  }

  void endTransaction(boolean isCommitted) {
    entries.replaceAll(
        (_, entry) ->
            isCommitted && entry.lifetime() == Lifetime.SESSION_IF_COMMITTED
                ? new Entry(entry.portal(), Lifetime.SESSION, 0)
                : entry);
    closeMatching((_, entry) -> entry.lifetime() != Lifetime.SESSION);
    savepointDepth = 0;
    failedBlockCursor = null;
  }

  /** The portals of a released savepoint pass to the enclosing one. */
  void setSavepointDepth(long depth) {
    savepointDepth = depth;
    entries.replaceAll(
        (_, entry) ->
            new Entry(entry.portal(), entry.lifetime(), Math.min(entry.savepointDepth(), depth)));
  }

  /** Closes the portals that could return rolled-back rows. */
  void rollBackToSavepoint(long depth) {
    savepointDepth = depth;
    closeMatching((_, entry) -> entry.savepointDepth() >= depth);
  }

  /**
   * Returns an executable form of a cursor statement, and any other statement unchanged.
   *
   * @param isInImplicitBlock whether the statement is one of several in a simple query
   */
  SqlSession.Statement adaptStatement(SqlSession.Statement statement, boolean isInImplicitBlock) {
    return switch (statement.getPortalCommand()) {
      case PortalCommand.DeclareCursor declare ->
          new LocalStatement(
              statement.getParameterTypes(),
              List.of(),
              parameters -> {
                if (!declare.isHoldable() && !isInImplicitBlock && !session.isInTransaction()) {
                  throw new LogLakeException(
                      ErrorCode.NO_ACTIVE_TRANSACTION,
                      "DECLARE CURSOR can only be used in transaction blocks");
                }
                declareCursor(declare, statement, parameters);
                return LocalStatement.createEmptyResult("DECLARE CURSOR");
              });
      case PortalCommand.FetchRows fetch ->
          fetch.discardsRows()
              ? new LocalStatement(List.of(), List.of(), _ -> moveCursor(fetch, statement))
              : new FetchStatement(fetch, statement, this::getCursor);
      case null, default -> statement;
    };
  }

  void executePortal(Portal portal, BackendWriter writer, int maxRowCount) {
    activePlanningBytes = portal.getPlanningBytes();
    try {
      portal.sendRows(writer, maxRowCount);
    } catch (RuntimeException failure) {
      // Precedes the close of a failed FETCH, which would move its cursor past the unsent rows.
      recordFailure();
      throw failure;
    }
  }

  private void declareCursor(
      PortalCommand.DeclareCursor declare,
      SqlSession.Statement statement,
      List<@Nullable Object> parameters) {
    boolean isInFailedBlock = session.hasFailedTransaction();
    if (isInFailedBlock) {
      // psycopg sends no CLOSE in a failed block, where PostgreSQL refuses every statement.
      closeMatching(
          (name, entry) -> name.equals(declare.name()) || entry.portal().equals(failedBlockCursor));
    }
    checkNewName(declare.name());
    SqlSession.Statement query =
        new LocalStatement(
            statement.getParameterTypes(), statement.getColumns(), statement::execute);
    Portal portal =
        new Portal(
            new PreparedQuery(query, List.of(), 0, 0),
            parameters,
            new boolean[query.getColumns().size()],
            activePlanningBytes,
            session.getTimeZone(),
            releaseExecutor);
    portal.startQuery();
    failedBlockCursor = isInFailedBlock ? portal : null;
    entries.put(
        declare.name(),
        new Entry(
            portal,
            declare.isHoldable() ? Lifetime.SESSION_IF_COMMITTED : Lifetime.TRANSACTION,
            savepointDepth));
  }

  private SqlSession.Result moveCursor(
      PortalCommand.FetchRows move, SqlSession.Statement statement) {
    statement.execute(List.of()).rows().close();
    BatchStream rows = getCursor(move.name()).fetchRows(move.rowCount());
    long rowCount = 0;
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      rowCount += batch.rowCount();
    }
    return LocalStatement.createEmptyResult("MOVE " + rowCount);
  }

  private Portal getCursor(String name) {
    Portal portal = getPortal(name);
    if (portal.getColumns().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_CURSOR, "portal \"%s\" returns no rows".formatted(name));
    }
    if (portal.isFetchIncomplete()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "reading cursor \"%s\" while another FETCH of it has unread rows is not supported"
              .formatted(name));
    }
    return portal;
  }

  private void checkNewName(String name) {
    boolean isFull = entries.size() >= MAX_PORTALS;
    closeMatching(
        (key, entry) -> entry.lifetime() == Lifetime.COMPLETED && (isFull || key.equals(name)));
    if (entries.containsKey(name)) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_CURSOR, "cursor or portal \"%s\" already exists".formatted(name));
    }
    if (!name.isEmpty() && entries.size() >= MAX_PORTALS) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "A connection may have at most %d open portals and cursors".formatted(MAX_PORTALS));
    }
  }

  private void closeMatching(BiPredicate<String, Entry> condition) {
    entries
        .entrySet()
        .removeIf(
            entry -> {
              boolean matches = condition.test(entry.getKey(), entry.getValue());
              if (matches) {
                entry.getValue().portal().close();
              }
              return matches;
            });
  }
}
