package io.loglake.rpc;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Framing, flow control and keep-alive for either end of a connection. Only the channel's I/O
 * thread uses an instance.
 *
 * <p>A frame is (type, call id, method id, body length, chunk length, chunk). Bodies larger than
 * one chunk are sent one at a time, and single-chunk messages overtake them. Chunks are copied to
 * direct memory only while the channel is writable.
 */
abstract class Connection extends ByteToMessageDecoder {
  /**
   * The number of timer ticks in the silence timeout. Counting ticks makes a local pause harmless.
   */
  static final int TICKS_PER_TIMEOUT = 6;

  private static final int HEADER_BYTES = 25;
  private static final int CHUNK_BYTES = 256 * 1024 - HEADER_BYTES;
  private static final Message.Type[] TYPES = Message.Type.values();

  final Channel channel;
  final ConnectionCoalescer coalescer;
  private final RpcOptions options;
  private final Counter sentBytes;
  private final Deque<Message> smallMessages = new ArrayDeque<>();
  private final Deque<Message> largeMessages = new ArrayDeque<>();
  private int largeSendOffset;
  private long queuedBytes;
  private boolean isAuthenticated;
  private boolean isWriteScheduled;

  private @Nullable Message receivedMessage;
  private int receiveOffset;
  private int receiveEnd;
  private byte[] largeBody = Message.EMPTY_BODY;
  private int largeReceiveOffset;

  private int ticksSinceRead;
  private int ticksSinceWrite;

  Connection(Channel channel, RpcOptions options) {
    this.channel = channel;
    this.options = options;
    coalescer = new ConnectionCoalescer(channel);
    sentBytes = options.meterRegistry().counter("loglake.rpc.sent.bytes");
  }

  abstract void handleMessage(Message message);

  /** Runs {@link #TICKS_PER_TIMEOUT} times per silence timeout. */
  abstract void handleTick();

  /** Runs after the send queue has changed. */
  void handleQueueChange() {}

  /** Adds the handshake and this handler to the channel's pipeline and starts the timer. */
  final void install(boolean isServer) {
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(256, 4096, 256 * 1024));
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(128 * 1024, 512 * 1024));
    channel.pipeline().addLast(new Handshake(options.clusterSecret(), isServer), this);
    long tickMillis = options.silenceTimeout().toMillis() / TICKS_PER_TIMEOUT;
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> {
                  ticksSinceRead++;
                  ticksSinceWrite++;
                  handleTick();
                },
                tickMillis,
                tickMillis,
                TimeUnit.MILLISECONDS);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              timer.cancel(false);
              coalescer.runActions();
            });
  }

  final boolean isAuthenticated() {
    return isAuthenticated;
  }

  final long getQueuedBytes() {
    return queuedBytes;
  }

  final int getTicksSinceRead() {
    return ticksSinceRead;
  }

  final void resetSilence() {
    ticksSinceRead = 0;
  }

  final boolean isReceivingMessage() {
    return receivedMessage != null || largeReceiveOffset > 0;
  }

  final void sendKeepAliveIfDue() {
    if (isAuthenticated && ticksSinceWrite >= 2 && smallMessages.isEmpty()) {
      sendMessage(Message.KEEP_ALIVE);
    }
  }

  /**
   * Queues {@code message}. Messages queued in one iteration of the event loop share a system call.
   */
  final void sendMessage(Message message) {
    // The receiver would ignore a CANCEL that overtook the rest of its request.
    boolean followsLargeMessage =
        largeSendOffset > 0 && largeMessages.getFirst().callId() == message.callId();
    (message.body().length > CHUNK_BYTES || followsLargeMessage ? largeMessages : smallMessages)
        .add(message);
    queuedBytes += HEADER_BYTES + message.body().length;
    // The actions queue their messages on the event loop, ahead of the write.
    coalescer.runActions();
    scheduleWrite();
  }

  /** Removes a queued message of which nothing has been sent, and returns whether there was one. */
  final boolean removeUnsentMessage(long callId) {
    for (Deque<Message> queue : List.of(smallMessages, largeMessages)) {
      Message partlySent = largeSendOffset > 0 ? largeMessages.peek() : null;
      for (Iterator<Message> iterator = queue.iterator(); iterator.hasNext(); ) {
        Message message = iterator.next();
        if (message.callId() == callId && !message.equals(partlySent)) {
          iterator.remove();
          queuedBytes -= HEADER_BYTES + message.body().length;
          return true;
        }
      }
    }
    return false;
  }

  private void scheduleWrite() {
    if (!isWriteScheduled && isAuthenticated) {
      isWriteScheduled = true;
      channel.eventLoop().execute(this::writeFrames);
    }
  }

  private void writeFrames() {
    isWriteScheduled = false;
    while (channel.isWritable() && queuedBytes > 0) {
      Message message = smallMessages.poll();
      if (message != null) {
        writeFrame(message, 0, message.body().length);
      } else {
        message = largeMessages.getFirst();
        int length = Math.min(CHUNK_BYTES, message.body().length - largeSendOffset);
        writeFrame(message, largeSendOffset, length);
        largeSendOffset += length;
        if (largeSendOffset < message.body().length) {
          continue;
        }
        largeMessages.removeFirst();
        largeSendOffset = 0;
      }
      queuedBytes -= HEADER_BYTES + message.body().length;
    }
    channel.flush();
    handleQueueChange();
  }

  private void writeFrame(Message message, int offset, int length) {
    ByteBuf frame =
        channel
            .alloc()
            .ioBuffer(HEADER_BYTES + length)
            .writeByte(message.type().ordinal())
            .writeLong(message.callId())
            .writeLong(message.methodId())
            .writeInt(message.body().length)
            .writeInt(length)
            .writeBytes(message.body(), offset, length);
    channel.write(frame, channel.voidPromise());
    sentBytes.increment(HEADER_BYTES + length);
    ticksSinceWrite = 0;
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && queuedBytes > 0) {
      scheduleWrite();
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals(Handshake.COMPLETED)) {
      isAuthenticated = true;
      resetSilence();
      scheduleWrite();
    }
  }

  /** Copies arriving bytes straight into the body of their message. */
  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    ticksSinceRead = 0;
    Message message = receivedMessage;
    if (message == null) {
      if (input.readableBytes() < HEADER_BYTES) {
        return;
      }
      message = readHeader(input);
      receivedMessage = message;
    }
    int length = Math.min(input.readableBytes(), receiveEnd - receiveOffset);
    input.readBytes(message.body(), receiveOffset, length);
    receiveOffset += length;
    if (receiveOffset < receiveEnd) {
      return;
    }
    receivedMessage = null;
    if (message.body().length > CHUNK_BYTES) {
      if (receiveEnd < message.body().length) {
        largeReceiveOffset = receiveEnd;
        return;
      }
      largeReceiveOffset = 0;
      largeBody = Message.EMPTY_BODY;
    }
    handleMessage(message);
  }

  private Message readHeader(ByteBuf input) {
    int type = input.readUnsignedByte();
    long callId = input.readLong();
    long methodId = input.readLong();
    int bodyLength = input.readInt();
    int chunkLength = input.readInt();
    boolean isLarge = bodyLength > CHUNK_BYTES;
    receiveOffset = isLarge ? largeReceiveOffset : 0;
    if (type >= TYPES.length
        || bodyLength < 0
        || bodyLength > Message.MAX_BODY_BYTES
        || chunkLength != Math.min(CHUNK_BYTES, bodyLength - receiveOffset)) {
      input.skipBytes(input.readableBytes());
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "Invalid RPC frame: type=%d, bodyLength=%d, chunkLength=%d"
              .formatted(type, bodyLength, chunkLength));
    }
    receiveEnd = receiveOffset + chunkLength;
    if (isLarge && receiveOffset == 0) {
      largeBody = new byte[bodyLength];
    }
    return new Message(TYPES[type], callId, methodId, isLarge ? largeBody : new byte[bodyLength]);
  }
}
