package io.loglake.server.postgres;

import io.loglake.core.vector.Batch;
import io.loglake.sql.SqlSession;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound statement and the position in its result. */
final class Portal implements AutoCloseable {
  private final PreparedQuery query;
  private final List<@Nullable Object> parameters;
  private final RowEncoder encoder;
  private final long planningBytes;
  private SqlSession.@Nullable Result result;
  private @Nullable Batch batch;
  private int position;
  private boolean isClosed;

  Portal(
      PreparedQuery query,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      long planningBytes,
      ZoneId zone) {
    this.planningBytes = planningBytes;
    this.query = query;
    this.parameters = parameters;
    this.encoder = new RowEncoder(query.getColumns(), isBinary, zone);
  }

  long getPlanningBytes() {
    return planningBytes;
  }

  boolean isClosed() {
    return isClosed;
  }

  RowEncoder getEncoder() {
    return encoder;
  }

  /** Sends up to {@code maxRowCount} rows (0: all), then CommandComplete or PortalSuspended. */
  void sendRows(BackendWriter writer, int maxRowCount) {
    SqlSession.Statement statement = query.statement();
    if (statement == null) {
      writer.writeMessage('I');
      return;
    }
    if (result == null) {
      result = statement.execute(parameters);
    }
    long rowCount = 0;
    while (!isClosed) {
      if (maxRowCount > 0 && rowCount == maxRowCount) {
        writer.writeMessage('s');
        return;
      }
      if (batch != null && position < batch.rowCount()) {
        encoder.writeRow(writer, batch, position++);
        writer.flushIfFull();
        rowCount++;
      } else {
        batch = result.rows().readBatch();
        position = 0;
        if (batch == null) {
          close();
        }
      }
    }
    String tag = result.command().equals("SELECT") ? "SELECT " + rowCount : result.command();
    writer.writeMessage('C', output -> BackendWriter.writeString(output, tag));
  }

  @Override
  public void close() {
    if (result != null && !isClosed) {
      isClosed = true;
      batch = null;
      result.rows().close();
    }
  }
}
