package io.loglake.rpc;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a connection: matches responses to calls and fails them when the server is
 * silent.
 */
final class ClientConnection extends Connection {
  private static final int IDLE_TIMEOUT_TICKS = 100 * TICKS_PER_TIMEOUT;

  /** New calls are refused while more request bytes than this wait for the server. */
  private static final long MAX_QUEUED_BYTES = 256L << 20;

  private final String address;
  private final Map<Long, CompletableFuture<byte[]>> pendingCalls = new HashMap<>();
  private long lastCallId;
  private int idleTicks;
  private @Nullable String closeReason;

  ClientConnection(Channel channel, RpcOptions options, String address) {
    super(channel, options);
    this.address = address;
  }

  boolean isClosed() {
    return closeReason != null;
  }

  void startCall(RpcMethod method, byte[] request, CompletableFuture<byte[]> result) {
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      result.completeExceptionally(
          new LogLakeException(
              ErrorCode.OVERLOADED,
              "The RPC send queue is full: address=%s, queuedBytes=%d"
                  .formatted(address, getQueuedBytes())));
      return;
    }
    // Calls that time out one after another do not restart the silence timeout.
    if (pendingCalls.isEmpty() && (idleTicks > 0 || getTicksSinceRead() > TICKS_PER_TIMEOUT)) {
      resetSilence();
    }
    idleTicks = 0;
    long callId = ++lastCallId;
    pendingCalls.put(callId, result);
    sendMessage(
        new Message(Message.Type.REQUEST, callId, Message.computeMethodId(method), request));
    var _ =
        result.whenComplete(
            (_, failure) -> {
              if (failure != null && channel.isOpen()) {
                channel.eventLoop().execute(() -> cancelCall(callId));
              }
            });
  }

  private void cancelCall(long callId) {
    if (pendingCalls.remove(callId) != null && !removeUnsentMessage(callId)) {
      sendMessage(new Message(Message.Type.CANCEL, callId, 0, Message.EMPTY_BODY));
    }
  }

  @Override
  void handleMessage(Message message) {
    // Deferred requests replace the packet that would only acknowledge this message.
    coalescer.runActions();
    CompletableFuture<byte[]> result = pendingCalls.remove(message.callId());
    if (result == null) {
      return;
    }
    if (message.type() == Message.Type.RESPONSE) {
      result.complete(message.body());
    } else {
      result.completeExceptionally(message.decodeError());
    }
  }

  @Override
  void handleTick() {
    if (pendingCalls.isEmpty()) {
      if (++idleTicks > IDLE_TIMEOUT_TICKS) {
        close("the connection was idle");
      }
    } else if (getTicksSinceRead() > TICKS_PER_TIMEOUT) {
      close("no response within rpc.silence_timeout");
    } else {
      sendKeepAliveIfDue();
    }
  }

  /**
   * Closes the channel and fails the pending calls with {@code reason}. Their cause is a {@link
   * ConnectException} if the server cannot have received them.
   */
  void close(String reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    var _ = channel.close();
    List<CompletableFuture<byte[]>> results = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    for (CompletableFuture<byte[]> result : results) {
      result.completeExceptionally(
          new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Node at %s is unreachable: %s".formatted(address, reason),
              isAuthenticated() ? null : new ConnectException(reason)));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(
        isAuthenticated()
            ? "the connection was closed"
            : "the connection was closed during the handshake (do the cluster secrets match?)");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }
}
