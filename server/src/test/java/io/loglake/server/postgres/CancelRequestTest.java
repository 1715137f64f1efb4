package io.loglake.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.sql.RequestMemory;
import io.loglake.sql.SqlService;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.lang.reflect.InvocationHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancel requests for a connection with a real session. */
class CancelRequestTest {
  private static final int SECRET_KEY = 7;
  private static final String SHARED_VALUE_QUERY =
      "SELECT g, body FROM generate_series(1, 1000) g,"
          + " (SELECT repeat('x', 20000 + h) AS body FROM generate_series(1, 1) h) d";

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final MemoryPool memory = new MemoryPool(64 << 20, 64 << 20);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void runsNoFurtherStatementAfterACancelRequestDuringACommit() {
    SqlService service = createService();
    ClientConnection connection = openConnection(service);
    runQuery("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    var commitCount = new AtomicInteger();
    service.attachWriteCommitter(
        (_, _, _) -> {
          if (commitCount.incrementAndGet() == 1) {
            connection.cancelStatement(SECRET_KEY);
          }
        });

    runQuery("BEGIN; INSERT INTO numbers VALUES (1); COMMIT;".repeat(2));

    assertThat(commitCount).hasPositiveValue();
    assertThat(commitCount.get() - 1).as("commits after the cancel request").isZero();

    runQuery("INSERT INTO numbers VALUES (1)");

    assertThat(commitCount).as("commits including the next request's").hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "COPY (%s) TO STDOUT",
        "BEGIN; DECLARE c CURSOR FOR %s; FETCH ALL FROM c",
        "BEGIN; DECLARE c CURSOR FOR %s; FETCH 1 FROM c; FETCH ALL FROM c"
      })
  void stopsWithinABatchWhoseRowsShareALongValue(String template) {
    SqlService service = createService();
    ClientConnection connection = openConnection(service);
    var output = new StringBuilder();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              private boolean isCanceled;

              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                output.append(((ByteBuf) message).toString(StandardCharsets.ISO_8859_1));
                ReferenceCountUtil.release(message);
                promise.setSuccess();
                if (!isCanceled && output.length() > 100_000) {
                  isCanceled = true;
                  connection.cancelStatement(SECRET_KEY);
                }
              }
            });

    runQuery(template.formatted(SHARED_VALUE_QUERY));

    assertThat(output.length()).as("sent bytes").isBetween(100_000, 2_000_000);
    assertThat(output.indexOf("C57014")).isPositive();

    output.setLength(0);
    runQuery("ROLLBACK; SELECT 'next' || 'result'");

    assertThat(output).contains("nextresult");
  }

  private static SqlService createService() {
    // The statements scan no table, so they call only default methods.
    PlanExecutor executor =
        Reflection.newProxy(PlanExecutor.class, InvocationHandler::invokeDefault);
    return new SqlService(new LocalCatalog(), executor, new MemoryObjectStore(), Settings.DEFAULTS);
  }

  private ClientConnection openConnection(SqlService service) {
    var writer = new BackendWriter(channel, memory.createRequestOwner(), new Semaphore(1));
    var connection = new ClientConnection(channel, writer, tasks::add, SECRET_KEY);
    channel.pipeline().addLast(connection);
    connection.startSession(() -> service.openSession("admin", Map.of()), memory, _ -> {});
    runTasks();
    return connection;
  }

  private void runQuery(String sql) {
    byte[] bytes = (sql + "\0").getBytes(StandardCharsets.UTF_8);
    var message =
        new FrontendMessage('Q', bytes.length, new RequestMemory(memory.createRequestOwner()));
    System.arraycopy(bytes, 0, message.getBody(), 0, bytes.length);
    channel.writeInbound(message);
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
