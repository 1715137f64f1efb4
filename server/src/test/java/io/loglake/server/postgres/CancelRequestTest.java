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
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.InvocationHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Cancel requests for a connection with a real session. */
class CancelRequestTest {
  private static final int SECRET_KEY = 7;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final MemoryPool memory = new MemoryPool(64 << 20, 64 << 20);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void runsNoFurtherStatementAfterACancelRequestDuringACommit() {
    // These statements scan no table, so they call only default methods.
    PlanExecutor executor =
        Reflection.newProxy(PlanExecutor.class, InvocationHandler::invokeDefault);
    var service =
        new SqlService(new LocalCatalog(), executor, new MemoryObjectStore(), Settings.DEFAULTS);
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
