package io.loglake.server;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.PortalCommand;
import io.loglake.sql.parser.SqlException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A session that knows a few statements: {@code echo} returns its parameters, {@code series N}
 * counts to N, {@code copy N} does so as COPY TO, {@code fail N} fails after N rows, and {@code
 * sleep} waits for a release or a cancel.
 */
public final class FakeSession implements SqlSession {
  private static final int BATCH_ROWS = 1000;

  private final Probe probe;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private boolean hasDescription;
  private boolean isInTransaction;

  /** What the sessions of one test have done. */
  public record Probe(
      AtomicLong producedRowCount,
      AtomicInteger openResultCount,
      AtomicInteger sleeperCount,
      AtomicInteger discardedDescriptionCount,
      CompletableFuture<Void> release) {
    public Probe() {
      this(
          new AtomicLong(),
          new AtomicInteger(),
          new AtomicInteger(),
          new AtomicInteger(),
          new CompletableFuture<>());
    }
  }

  public FakeSession(Probe probe) {
    this.probe = probe;
  }

  @Override
  public List<String> splitStatements(String sql) {
    return Arrays.stream(sql.split(";"))
        .map(String::strip)
        .filter(text -> !text.isEmpty())
        .toList();
  }

  @Override
  public Statement prepareStatement(String sql, List<DataType> declaredTypes) {
    String[] words = sql.strip().split(" ", -1);
    hasDescription = words[0].equals("series");
    List<DataType> bigint = List.of(DataType.BIGINT);
    return switch (words[0]) {
      case "echo" -> {
        List<DataType> types =
            IntStream.range(0, words.length - 1)
                .mapToObj(
                    index ->
                        index < declaredTypes.size() && declaredTypes.get(index) != null
                            ? declaredTypes.get(index)
                            : DataType.TIMESTAMP)
                .toList();
        yield new FakeStatement(
            "SELECT",
            types,
            types,
            parameters -> BatchStream.of(List.of(Vectors.createBatch(types, List.of(parameters)))));
      }
      case "series", "fail" ->
          new FakeStatement(
              "SELECT",
              List.of(),
              bigint,
              _ -> createSeries(Long.parseLong(words[1]), words[0].equals("fail")));
      case "copy" ->
          new FakeStatement(
              "COPY", List.of(), bigint, _ -> createSeries(Long.parseLong(words[1]), false));
      case "sleep" ->
          new FakeStatement(
              "SELECT",
              List.of(),
              bigint,
              _ -> {
                probe.sleeperCount().incrementAndGet();
                try {
                  Futures.await(CompletableFuture.anyOf(cancellation, probe.release()));
                } finally {
                  probe.sleeperCount().decrementAndGet();
                }
                return createSeries(1, false);
              });
      case "text" -> {
        List<DataType> types = List.of(DataType.BIGINT, DataType.VARCHAR);
        List<Object> row = List.of(0L, "x".repeat(Integer.parseInt(words[1])));
        yield new FakeStatement(
            "SELECT",
            List.of(),
            types,
            _ -> BatchStream.of(List.of(Vectors.createBatch(types, List.of(row)))));
      }
      case "unconfirmed" ->
          new FakeStatement(
              "INSERT",
              List.of(),
              List.of(),
              _ -> {
                throw new LogLakeException(ErrorCode.UNAVAILABLE, "The change has no backup yet");
              });
      case "overload" -> throw new LogLakeException(ErrorCode.OVERLOADED, "Too many queries");
      case "BEGIN", "COMMIT", "ROLLBACK", "SET" ->
          new FakeStatement(
              words[0],
              List.of(),
              List.of(),
              _ -> {
                isInTransaction = words[0].equals("BEGIN");
                return BatchStream.of(List.of());
              });
      default ->
          throw new SqlException(
              ErrorCode.SYNTAX_ERROR, "syntax error", sql.indexOf(words[0]) + 1, "Try echo.");
    };
  }

  private BatchStream createSeries(long rowCount, boolean failsAtEnd) {
    probe.openResultCount().incrementAndGet();
    return new BatchStream() {
      private long nextValue;

      @Override
      public Batch readBatch() {
        if (nextValue == rowCount && failsAtEnd) {
          throw new LogLakeException(ErrorCode.UNAVAILABLE, "No replica answers");
        }
        List<Long> values =
            LongStream.range(nextValue, Math.min(rowCount, nextValue + BATCH_ROWS))
                .boxed()
                .toList();
        nextValue += values.size();
        probe.producedRowCount().addAndGet(values.size());
        return values.isEmpty()
            ? null
            : new Batch(List.of(Vectors.createVector(DataType.BIGINT, values)), values.size());
      }

      @Override
      public void close() {
        probe.openResultCount().decrementAndGet();
      }
    };
  }

  @Override
  public void beginRequest() {}

  @Override
  public void finishRequest() {
    if (hasDescription) {
      probe.discardedDescriptionCount().incrementAndGet();
    }
    hasDescription = false;
  }

  @Override
  public void cancelStatement() {
    cancellation.completeExceptionally(new LogLakeException(ErrorCode.QUERY_CANCELED, "Canceled"));
  }

  @Override
  public void checkSyntax(String sql) {}

  @Override
  public void beginBatch() {}

  @Override
  public List<String> takeNotices() {
    return List.of();
  }

  @Override
  public void commitBatch() {}

  @Override
  public void recordFailure() {}

  @Override
  public boolean isInTransaction() {
    return isInTransaction;
  }

  @Override
  public ZoneId getTimeZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Map<String, String> getReportedParameters() {
    return Map.of(
        "server_version",
        "15.0",
        "client_encoding",
        "UTF8",
        "DateStyle",
        "ISO, MDY",
        "integer_datetimes",
        "on",
        "standard_conforming_strings",
        "on",
        "TimeZone",
        "UTC");
  }

  @Override
  public void close() {}

  private record FakeStatement(
      String command,
      List<DataType> parameterTypes,
      List<DataType> columnTypes,
      Function<List<Object>, BatchStream> body)
      implements Statement {
    @Override
    public List<DataType> getParameterTypes() {
      return parameterTypes;
    }

    @Override
    public List<ResultColumn> getColumns() {
      return columnTypes.stream().map(type -> new ResultColumn("value", type)).toList();
    }

    @Override
    public PortalCommand getPortalCommand() {
      return command.equals("COPY")
          ? new PortalCommand.CopyOut(
              PortalCommand.CopyFormat.CSV, ',', "", false, '"', '"', List.of())
          : null;
    }

    @Override
    public Result execute(List<Object> parameters) {
      return new Result(command, body.apply(parameters));
    }
  }

  @Override
  public int getProcessId() {
    return System.identityHashCode(this);
  }

  @Override
  public void setTerminationHandler(Consumer<LogLakeException> handler) {}

  @Override
  public void setProtocolObjects(ProtocolObjects objects) {}
}
