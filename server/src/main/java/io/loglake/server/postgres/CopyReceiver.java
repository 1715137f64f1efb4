package io.loglake.server.postgres;

import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.OrderedTasks;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.QueryContext;
import io.loglake.sql.CopySource;
import io.loglake.sql.parser.PortalCommand;
import java.lang.annotation.Target;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The copy-in mode of the protocol: receives the data of one COPY, and decodes it in parallel. */
final class CopyReceiver implements CopySource {
  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(100);

  private final PortalCommand.CopyIn options;
  private final MessageSource messages;
  private final BackendWriter writer;
  private final ZoneId zone;

  /** The messages that follow the one whose statement is running. */
  interface MessageSource {
    /** Returns null after {@code timeout}. The caller releases the message's memory. */
    @Nullable FrontendMessage pollMessage(Duration timeout) throws InterruptedException;
  }

  CopyReceiver(
      PortalCommand.CopyIn options, MessageSource messages, BackendWriter writer, ZoneId zone) {
    this.options = options;
    this.messages = messages;
    this.writer = writer;
    this.zone = zone;
  }

  /** Returns whether {@code type} is that of CopyData, CopyDone or CopyFail. */
  static boolean isCopyMessage(char type) {
    return type == 'd' || type == 'c' || type == 'f';
  }

  @Override
  public void readRows(Target target, QueryContext context, Consumer<Batch> consumer) {
    CopyDecoder decoder = new CopyDecoder(options, target, zone);
    Deque<Long> reservations = new ArrayDeque<>();
    writer.acquireStreamPermit();
    try (OrderedTasks<Batch> tasks =
        new OrderedTasks<>(
            target.parallelism(),
            BackgroundThreads.createFactory("copy-"),
            rows -> {
              consumer.accept(rows);
              context.releaseMemory(reservations.remove());
            })) {
      boolean isBinary = options.format() == PortalCommand.CopyFormat.BINARY;
      writer.writeMessage(
          'G',
          output -> {
            output.writeBoolean(isBinary).writeShort(target.columns().size());
            target.columns().forEach(_ -> output.writeShort(isBinary ? 1 : 0));
          });
      writer.flush();
      CopyBuffer buffer =
          new CopyBuffer(
              target,
              context,
              chunk -> {
                long heapBytes = decoder.estimateHeapBytes(chunk);
                context.reserveMemory(heapBytes);
                reservations.add(heapBytes);
                tasks.submitTask(() -> decoder.decodeChunk(chunk));
              });
      CopySplitter splitter =
          isBinary ? new BinaryCopySplitter(target, buffer) : new TextCopySplitter(options, buffer);
      while (receiveMessage(context, buffer)) {
        splitter.splitRows();
      }
      splitter.finishRows();
      buffer.emitChunk();
      tasks.awaitResults();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(interruption);
    } finally {
      writer.releaseStreamPermit();
    }
  }

  /** Appends the data of the next message, if it has any. Returns false at CopyDone. */
  private boolean receiveMessage(QueryContext context, CopyBuffer buffer)
      throws InterruptedException {
    context.checkCanceled();
    FrontendMessage message = messages.pollMessage(CANCELLATION_CHECK_INTERVAL);
    if (message == null) {
      return true;
    }
    try {
      switch (message.getType()) {
        case 'd' -> buffer.appendBytes(message.getBody());
        // A client of the extended protocol sends Sync before it knows that the statement is COPY.
        case 'c', 'H', 'S' -> {}
        case 'f' ->
            throw new LogLakeException(
                ErrorCode.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
        default -> {
          var violation =
              new LogLakeException(
                  ErrorCode.PROTOCOL_VIOLATION,
                  "Unexpected message during COPY FROM STDIN: type=0x%02x"
                      .formatted((int) message.getType()));
          writer.closeWithError(violation);
          throw violation;
        }
      }
      return message.getType() != 'c';
    } finally {
      message.releaseMemory();
    }
  }
}
