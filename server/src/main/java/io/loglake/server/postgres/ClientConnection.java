package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.sql.SqlSession;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an authenticated connection's messages in order, off the event loop. It holds a thread only
 * while messages are pending, so an idle connection costs a socket and a few objects.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final int MAX_QUEUED_BYTES = 256 * 1024;
  private static final int TERMINATION_TIMEOUT_SECONDS = 2;

  private final Channel channel;
  private final BackendWriter writer;
  private final Executor executor;
  private final int secretKey;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private volatile @Nullable QueryProtocol protocol;
  private int queuedBytes;
  private boolean isRunning;

  /** {@code event} is the output of the {@link FrameDecoder} that {@code action} handles. */
  private record Task(Runnable action, int sizeBytes, @Nullable Object event) {}

  ClientConnection(Channel channel, BackendWriter writer, Executor executor, int secretKey) {
    this.channel = channel;
    this.writer = writer;
    this.executor = executor;
    this.secretKey = secretKey;
  }

  /** {@code processIdListener} learns the id of the session before the client does. */
  void startSession(
      Supplier<SqlSession> sessionSupplier, MemoryPool memory, IntConsumer processIdListener) {
    submitTask(
        0,
        () -> {
          SqlSession session = sessionSupplier.get();
          QueryProtocol started =
              new QueryProtocol(
                  session, writer, memory, action -> submitTask(0, action), this::pollMessage);
          protocol = started;
          session.setProtocolObjects(started);
          session.setTerminationHandler(this::terminateConnection);
          int processId = session.getProcessId();
          processIdListener.accept(processId);
          writer.writeMessage('K', output -> output.writeInt(processId).writeInt(secretKey));
          started.sendReadyForQuery();
        });
  }

  void cancelStatement(int presentedKey) {
    QueryProtocol current = protocol;
    if (current != null && presentedKey == secretKey) {
      current.cancelStatement();
    }
  }

  void terminateConnection(LogLakeException cause) {
    submitTask(0, () -> closeWithError(cause));
    if (protocol instanceof QueryProtocol current) {
      current.abandonRequests();
    }
    // A client that does not read would otherwise block the task above.
    channel
        .eventLoop()
        .schedule(() -> channel.close(), TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Ends the connection for a shutdown, unless the client is in the middle of a request. */
  synchronized void closeIfIdle() {
    QueryProtocol current = protocol;
    if (!isRunning && current != null && current.isIdle()) {
      submitTask(
          0,
          () ->
              closeWithError(
                  new LogLakeException(
                      ErrorCode.ADMIN_SHUTDOWN,
                      "The node is shutting down: reconnect to another query node")));
    }
  }

  /** The channel closes later, and a statement that arrives until then must not run. */
  private void closeWithError(LogLakeException cause) {
    QueryProtocol current = protocol;
    if (current != null) {
      current.abandonRequests();
    }
    writer.closeWithError(current == null ? cause : current.createFatalError(cause));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object event) {
    if (event instanceof FrontendMessage message) {
      submitTask(
          message.getSizeBytes(),
          () -> {
            try {
              handleEvent(message);
            } finally {
              message.releaseMemory();
            }
          },
          message);
    } else {
      submitTask(0, () -> handleEvent(event), event);
    }
  }

  private void handleEvent(Object event) {
    QueryProtocol current = protocol;
    if (current == null || !channel.isActive()) {
      return;
    }
    if (event instanceof FrameDecoder.RejectedMessage rejected) {
      current.rejectMessage(rejected.type(), rejected.cause());
    } else if (((FrontendMessage) event).getType() == 'X') {
      channel.close();
    } else {
      current.handleMessage((FrontendMessage) event);
    }
  }

  private synchronized boolean hasQueuedTasks() {
    return !tasks.isEmpty();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    Optional.ofNullable(protocol).ifPresent(QueryProtocol::abandonRequests);
    submitTask(
        0,
        () -> {
          writer.flush();
          QueryProtocol current = protocol;
          if (current != null) {
            current.close();
          }
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }

  /** See {@link CopyReceiver.MessageSource}. */
  private synchronized @Nullable FrontendMessage pollMessage(Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      for (Iterator<Task> iterator = tasks.iterator(); iterator.hasNext(); ) {
        Task task = iterator.next();
        if (task.event() != null) {
          iterator.remove();
          queuedBytes -= task.sizeBytes();
          if (queuedBytes <= MAX_QUEUED_BYTES / 2) {
            channel.config().setAutoRead(true);
          }
          if (task.event() instanceof FrameDecoder.RejectedMessage rejected) {
            throw rejected.cause();
          }
          return (FrontendMessage) task.event();
        }
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    } while (deadlineNanos - System.nanoTime() > 0);
    return null;
  }

  private void submitTask(int sizeBytes, Runnable action) {
    submitTask(sizeBytes, action, null);
  }

  private synchronized void submitTask(int sizeBytes, Runnable action, @Nullable Object event) {
    tasks.add(new Task(action, sizeBytes, event));
    notifyAll();
    queuedBytes += sizeBytes;
    channel.config().setAutoRead(queuedBytes <= MAX_QUEUED_BYTES);
    if (!isRunning) {
      isRunning = true;
      executor.execute(this::runTasks);
    }
  }

  private synchronized @Nullable Task pollTask() {
    Task task = tasks.poll();
    isRunning = task != null;
    queuedBytes -= task == null ? 0 : task.sizeBytes();
    channel.config().setAutoRead(queuedBytes <= MAX_QUEUED_BYTES);
    return task;
  }

  private void runTasks() {
    for (Task task = pollTask(); task != null; task = pollTask()) {
      try {
        task.action().run();
        QueryProtocol current = protocol;
        if (current != null && !hasQueuedTasks()) {
          current.finishRequest();
        }
      } catch (RuntimeException | Error failure) {
        closeWithError(LogLakeException.from(failure));
      }
    }
  }
}
