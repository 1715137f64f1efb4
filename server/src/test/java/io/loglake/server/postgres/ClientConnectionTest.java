package io.loglake.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.server.FakeSession;
import io.loglake.sql.RequestMemory;
import io.loglake.sql.SqlSession;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The error that ends a connection must not hide a commit. */
class ClientConnectionTest {
  private final StringBuilder output = new StringBuilder();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Map<String, Runnable> hooksByMethodName = new HashMap<>();
  private final FakeSession.Probe probe = new FakeSession.Probe();
  private final MemoryPool memory = new MemoryPool(64 << 20, 64 << 20);
  private final ClientConnection connection;
  private SqlSession.ProtocolObjects protocolObjects;
  private Consumer<LogLakeException> terminationHandler = _ -> {};

  /** Its writes never complete, so it stays open after a fatal error. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(
                ChannelHandlerContext context, Object message, ChannelPromise promise) {
              output.append(((ByteBuf) message).toString(StandardCharsets.ISO_8859_1));
            }
          });

  ClientConnectionTest() {
    connection =
        new ClientConnection(
            channel,
            new BackendWriter(channel, memory.createRequestOwner(), new Semaphore(1)),
            tasks::add,
            0);
    channel.pipeline().addLast(connection);
    connection.startSession(this::createSession, memory, _ -> {});
    runTasks();
  }

  @Test
  void runsNoStatementAfterTheShutdownError() {
    connection.closeIfIdle();
    sendMessage('Q', "series 1\0");
    runTasks();

    assertThat(output).contains("C57P01");
    assertThat(probe.producedRowCount()).hasValue(0);
  }

  @Test
  void reportsTheUnknownOutcomeOfATerminatedCommit() {
    hooksByMethodName.put(
        "commitBatch",
        () -> {
          terminateSession();
          throw new LogLakeException(ErrorCode.UNAVAILABLE, "The change is in effect");
        });

    sendMessage('S', "");
    runTasks();

    assertThat(output).contains("C58030").doesNotContain("C57P01");
  }

  @Test
  void reportsUnknownOutcomeForTerminationBetweenCommitAndSync() {
    sendMessage('Q', "BEGIN\0");
    sendMessage('P', "\0COMMIT\0\0\0");
    sendMessage('B', "\0".repeat(8));
    sendMessage('E', "\0".repeat(5));
    runTasks();
    protocolObjects.endTransaction(true);

    terminateSession();
    sendMessage('S', "");
    runTasks();

    assertThat(output).contains("C58030").doesNotContain("C57P01");
  }

  @Test
  void runsNoFurtherStatementOfATerminatedRequest() {
    hooksByMethodName.put(
        "prepareStatement",
        () -> {
          hooksByMethodName.clear();
          terminateSession();
          protocolObjects.endTransaction(true);
        });

    sendMessage('Q', "COMMIT; series 1\0");
    runTasks();

    assertThat(probe.producedRowCount()).hasValue(0);
    assertThat(output).contains("C58030");
  }

  @Test
  void reportsTerminationAfterAnAcknowledgedCommit() {
    hooksByMethodName.put("commitBatch", () -> protocolObjects.endTransaction(true));
    sendMessage('Q', "COMMIT\0");
    runTasks();

    terminateSession();
    runTasks();

    assertThat(output).contains("C57P01");
  }

  @SuppressWarnings("unchecked") // The parameter type of setTerminationHandler.
  private SqlSession createSession() {
    var session = new FakeSession(probe);
    return Reflection.newProxy(
        SqlSession.class,
        (_, method, arguments) -> {
          if (method.getName().equals("setTerminationHandler")) {
            terminationHandler = (Consumer<LogLakeException>) arguments[0];
          }
          if (method.getName().equals("setProtocolObjects")) {
            protocolObjects = (SqlSession.ProtocolObjects) arguments[0];
          }
          hooksByMethodName.getOrDefault(method.getName(), () -> {}).run();
          return method.invoke(session, arguments);
        });
  }

  private void terminateSession() {
    terminationHandler.accept(new LogLakeException(ErrorCode.ADMIN_SHUTDOWN, "Terminated"));
  }

  private void sendMessage(char type, String body) {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    var message =
        new FrontendMessage(type, bytes.length, new RequestMemory(memory.createRequestOwner()));
    System.arraycopy(bytes, 0, message.getBody(), 0, bytes.length);
    channel.writeInbound(message);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
