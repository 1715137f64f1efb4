package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.PostgresType;
import io.loglake.core.vector.BatchStream;
import io.loglake.sql.RequestMemory;
import io.loglake.sql.SqlSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The simple and extended query protocols of one session. Only {@link #cancelStatement} and {@link
 * #abandonRequests} are thread-safe.
 */
final class QueryProtocol implements AutoCloseable {
  private static final int MAX_PREPARED_STATEMENTS = 1_000;
  private static final int MAX_PORTALS = 100;
  private static final long MAX_PREPARED_BYTES = 32 << 20;

  private static final Pattern DEALLOCATE =
      Pattern.compile("(?i)\\s*DEALLOCATE\\s+(?:PREPARE\\s+)?(?:(\\w+)|\"([^\"]+)\")\\s*");
  private static final Pattern DISCARD_ALL = Pattern.compile("(?i)\\s*DISCARD\\s+ALL\\s*");

  private final SqlSession session;
  private final BackendWriter writer;
  private final RequestMemory memory;
  private final Map<String, PreparedQuery> preparedQueries = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private final Map<String, String> sentParameters = new HashMap<>();
  private boolean isSkippingUntilSync;
  private boolean isIdle;
  private volatile boolean isAbandoned;
  private int positionOffset;

  QueryProtocol(SqlSession session, BackendWriter writer, RequestMemory memory) {
    this.memory = memory;
    this.session = session;
    this.writer = writer;
  }

  /** Returns whether the last request is complete and no result is partly read. */
  boolean isIdle() {
    return isIdle && portals.isEmpty();
  }

  void cancelStatement() {
    session.cancelStatement();
  }

  /** Cancels the statement and sends no further reply, so that the client sees the fatal error. */
  void abandonRequests() {
    isAbandoned = true;
    cancelStatement();
  }

  void handleMessage(FrontendMessage message) {
    runRequest(
        message.getType(),
        () -> {
          long planningBytes = RequestMemory.estimatePlanningBytes(message.getBody());
          resizeMemory(planningBytes);
          switch (message.getType()) {
            case 'Q' -> executeSimpleQuery(message.readString(), planningBytes);
            case 'P' -> parseStatement(message, planningBytes);
            case 'B' -> bindPortal(message, planningBytes);
            case 'D' -> describeObject(message);
            case 'E' -> {
              session.beginBatch();
            }
            case 'C' -> closeObject(message);
            case 'H' -> {
              session.finishRequest();
              writer.flushWithBackpressure();
            }
            case 'S' -> session.commitBatch();
            default ->
                throw new LogLakeException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "Unsupported message: type=0x%02x".formatted((int) message.getType()));
          }
        });
  }

  void rejectMessage(char type, LogLakeException cause) {
    runRequest(
        type,
        () -> {
          throw cause;
        });
  }

  private void runRequest(char type, Runnable request) {
    if (isAbandoned || (isSkippingUntilSync && type != 'S')) {
      return;
    }
    boolean endsRequest = type == 'Q' || type == 'S' || type == 'F';
    isIdle = false;
    isSkippingUntilSync = false;
    positionOffset = 0;
    try {
      request.run();
    } catch (RuntimeException failure) {
      // A portal that failed must not later report a complete result.
      closePortals();
      session.recordFailure();
      if (isAbandoned) {
        return;
      }
      writer.writeError("ERROR", LogLakeException.from(failure), positionOffset);
      writer.flush();
      isSkippingUntilSync = !endsRequest;
    }
    if (endsRequest) {
      sendReadyForQuery();
    } else {
      resizeMemory(0);
      writer.flushIfFull();
    }
  }

  /** Reserves the open statements and portals, and {@code messageBytes} for the current message. */
  private void resizeMemory(long messageBytes) {
    memory.resizeReservation(
  }

  private long measurePreparedBytes() {
    return preparedQueries.values().stream().mapToLong(PreparedQuery::getSizeBytes).sum();
  }

  void sendReadyForQuery() {
    session.finishRequest();
    boolean isInTransaction = session.isInTransaction();
    if (!isInTransaction) {
      closePortals();
    }
    portals.values().removeIf(Portal::isClosed);
    resizeMemory(0);
    session
        .getReportedParameters()
        .forEach(
            (name, value) -> {
              if (!value.equals(sentParameters.put(name, value))) {
                writer.writeMessage(
                    'S',
                    output ->
                        BackendWriter.writeString(BackendWriter.writeString(output, name), value));
              }
            });
    session.takeNotices().forEach(writer::writeNotice);
    writer.writeMessage('Z', output -> output.writeByte(isInTransaction ? 'T' : 'I'));
    isIdle = true;
    writer.flushWithBackpressure();
  }

  private void executeSimpleQuery(String sql, long planningBytes) {
    closePortal("");
    List<String> statements = session.splitStatements(sql);
    if (statements.isEmpty()) {
      writer.writeMessage('I');
    }
    int searchStart = 0;
    if (statements.size() > 1) {
      for (String statement : statements) {
        searchStart = locateStatement(sql, statement, searchStart);
        session.checkSyntax(statement);
      }
      searchStart = 0;
      session.beginBatch();
    }
    for (String statement : statements) {
      searchStart = locateStatement(sql, statement, searchStart);
      PreparedQuery query =
      try (Portal portal =
          new Portal(
              query,
              List.of(),
              new boolean[query.getColumns().size()],
              planningBytes,
              session.getTimeZone())) {
        if (!query.getColumns().isEmpty()) {
          portal.getEncoder().writeDescription(writer);
        }
        portal.sendRows(writer, 0);
      }
    }
    session.commitBatch();
  }

  /**
   * Makes error positions relative to {@code sql}, and returns the index after {@code statement}.
   */
  private int locateStatement(String sql, String statement, int searchStart) {
    int start = Math.max(0, sql.indexOf(statement, searchStart));
    positionOffset = sql.codePointCount(0, start);
    return start + statement.length();
  }

  private SqlSession.Statement prepareStatement(
      String sql, List<@Nullable DataType> parameterTypes) {
    Matcher deallocate = DEALLOCATE.matcher(sql);
    if (deallocate.matches()) {
      String name =
          deallocate.group(1) == null
              ? deallocate.group(2)
              : deallocate.group(1).toLowerCase(Locale.ROOT);
      return "all".equalsIgnoreCase(deallocate.group(1))
          ? new LocalStatement("DEALLOCATE ALL", preparedQueries::clear)
          : new LocalStatement("DEALLOCATE", () -> preparedQueries.remove(name));
    }
    SqlSession.Statement statement = session.prepareStatement(sql, parameterTypes);
    if (!DISCARD_ALL.matcher(sql).matches()) {
      return statement;
    }
    return new LocalStatement(
        "DISCARD ALL",
        () -> {
          statement.execute(List.of()).rows().close();
          preparedQueries.clear();
        });
  }

  private void parseStatement(FrontendMessage message, long planningBytes) {
    String name = message.readString();
    String sql = message.readString();
    List<Integer> oids = new ArrayList<>();
    List<@Nullable DataType> declaredTypes = new ArrayList<>();
    for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
      oids.add(message.readInt());
      declaredTypes.add(ParameterDecoder.findType(oids.getLast()));
    }
    if (name.isEmpty()) {
      preparedQueries.remove(name);
    }
    checkNewName(preparedQueries, name, MAX_PREPARED_STATEMENTS, "prepared statement");
    List<String> statements = session.splitStatements(sql);
    if (statements.size() > 1) {
      throw new LogLakeException(
          ErrorCode.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    SqlSession.Statement statement = null;
    if (!statements.isEmpty()) {
      locateStatement(sql, statements.getFirst(), 0);
      statement = prepareStatement(statements.getFirst(), declaredTypes);
      List<DataType> types = statement.getParameterTypes();
      for (int index = 0; index < types.size(); index++) {
        if (index == oids.size()) {
          oids.add(PostgresType.getOid(types.get(index)));
        } else if (declaredTypes.get(index) == null) {
          oids.set(index, PostgresType.getOid(types.get(index)));
        }
      }
    }
    PreparedQuery query = new PreparedQuery(statement, oids, message.getSizeBytes(), planningBytes);
    if (measurePreparedBytes() + query.getSizeBytes() > MAX_PREPARED_BYTES) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "The prepared statements of a connection may take at most %d bytes"
              .formatted(MAX_PREPARED_BYTES));
    }
    resizeMemory(query.getSizeBytes());
    preparedQueries.put(name, query);
    writer.writeMessage('1');
  }

  private void bindPortal(FrontendMessage message, long parameterBytes) {
    String portalName = message.readString();
    PreparedQuery query = getPreparedQuery(message.readString());
    long planningBytes = query.planningBytes() + parameterBytes;
    if (portalName.isEmpty()) {
    }
    resizeMemory(planningBytes);
    boolean[] isParameterBinary = readFormats(message, query.parameterOids().size());
    int parameterCount = message.readUnsignedShort();
    if (parameterCount != isParameterBinary.length) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "Bind supplies %d parameters, but the statement has %d"
              .formatted(parameterCount, isParameterBinary.length));
    }
    List<DataType> types =
        query.statement() == null ? List.of() : query.statement().getParameterTypes();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index = 0; index < parameterCount; index++) {
      int length = message.readInt();
      byte[] bytes = length == -1 ? null : message.readBytes(length);
      if (index < types.size()) {
        parameters.add(
            bytes == null
                ? null
                : ParameterDecoder.decodeValue(
                    bytes,
                    isParameterBinary[index],
                    query.parameterOids().get(index),
                    types.get(index),
                    session.getTimeZone()));
      }
    }

    checkNewName(portals, portalName, MAX_PORTALS, "portal");
    portals.put(
        portalName,
        new Portal(
            query,
            parameters,
            readFormats(message, query.getColumns().size()),
            planningBytes,
            session.getTimeZone()));
    writer.writeMessage('2');
  }

  /**
   * Reads format codes (none, one for all values, or one for each) and returns which values are
   * binary.
   */
  private static boolean[] readFormats(FrontendMessage message, int valueCount) {
    int formatCount = message.readUnsignedShort();
    if (formatCount > 1 && formatCount != valueCount) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "Bind has %d format codes for %d values".formatted(formatCount, valueCount));
    }
    boolean[] isBinary = new boolean[valueCount];
    if (formatCount == 1) {
      Arrays.fill(isBinary, message.readUnsignedShort() != 0);
    } else {
      for (int index = 0; index < formatCount; index++) {
        isBinary[index] = message.readUnsignedShort() != 0;
      }
    }
    return isBinary;
  }

  private void describeObject(FrontendMessage message) {
    if (message.readByte() == 'P') {
      getPortal(message.readString()).getEncoder().writeDescription(writer);
      return;
    }
    PreparedQuery query = getPreparedQuery(message.readString());
    writer.writeMessage(
        't',
        output -> {
          output.writeShort(query.parameterOids().size());
          query.parameterOids().forEach(output::writeInt);
        });
    new RowEncoder(
            query.getColumns(), new boolean[query.getColumns().size()], session.getTimeZone())
        .writeDescription(writer);
  }

  private void closeObject(FrontendMessage message) {
    if (message.readByte() == 'P') {
      closePortal(message.readString());
    } else {
      preparedQueries.remove(message.readString());
    }
    writer.writeMessage('3');
  }

  private static void checkNewName(Map<String, ?> objects, String name, int maxCount, String kind) {
    if (objects.containsKey(name)) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT, "%s \"%s\" already exists".formatted(kind, name));
    }
    if (!name.isEmpty() && objects.size() >= maxCount) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "A connection may have at most %d open %ss".formatted(maxCount, kind));
    }
  }

  private PreparedQuery getPreparedQuery(String name) {
    PreparedQuery query = preparedQueries.get(name);
    if (query == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_PREPARED_STATEMENT,
          "prepared statement \"%s\" does not exist".formatted(name));
    }
    return query;
  }

  private Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_CURSOR, "portal \"%s\" does not exist".formatted(name));
    }
    return portal;
  }

  private void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  private void closePortals() {
    portals.values().forEach(Portal::close);
    portals.clear();
  }

  @Override
  public void close() {
    try (session;
        memory) {
      closePortals();
    }
  }

  /** A statement that changes the state of this protocol object. */
  private record LocalStatement(String command, Runnable action) implements SqlSession.Statement {
    @Override
    public List<DataType> getParameterTypes() {
      return List.of();
    }

    @Override
    public List<SqlSession.ResultColumn> getColumns() {
      return List.of();
    }

    @Override
    public SqlSession.Result execute(List<@Nullable Object> parameters) {
      action.run();
      return new SqlSession.Result(command, BatchStream.of(List.of()));
    }
  }
}
