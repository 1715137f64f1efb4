package io.loglake.rpc;

import com.google.common.net.HostAndPort;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;

/** An RPC listener. It accepts connections from construction until {@link #close}. */
public final class NettyRpcServer implements RpcServer, AutoCloseable {
  /**
   * Netty's default of 16 lets connections exceed {@code rpc.silence_timeout} in the accept queue
   * when one iteration of the event loop serves a thousand clients. See
   * journal/design/catalog-relays.md.
   */
  private static final int MAX_ACCEPTS_PER_ITERATION = 4096;

  private final Map<Long, BiFunction<byte[], Coalescer, CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();
  private final EventLoopGroup eventLoops;
  private final String address;
  private final LongAdder queuedResponseBytes = new LongAdder();

  /** Listens on a free loopback port. */
  public NettyRpcServer(RpcOptions options) {
    this(options, "127.0.0.1", 0, "");
  }

  /**
   * Listens on {@code bindHost} and {@code port} (0 for any free port).
   *
   * @param advertisedAddress the {@code host} or {@code host:port} that other nodes dial; empty for
   *     the bound address
   */
  public NettyRpcServer(RpcOptions options, String bindHost, int port, String advertisedAddress) {
    HostAndPort advertised =
        HostAndPort.fromString(advertisedAddress.isEmpty() ? bindHost : advertisedAddress);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            options.threadCount(),
            new DefaultThreadFactory("rpc-server", true),
            NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    options
                        .tls()
                        .getServerContext()
                        .ifPresent(
                            tls -> channel.pipeline().addLast(tls.newHandler(channel.alloc())));
                    new ServerConnection(channel, options, NettyRpcServer.this).install(true);
                  }
                })
            .bind(bindHost, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot listen on %s:%d: %s".formatted(bindHost, port, binding.cause()),
          binding.cause());
    }
    address =
        advertised
            .withDefaultPort(((InetSocketAddress) binding.channel().localAddress()).getPort())
            .toString();
  }

  @Override
  public void registerHandler(
      RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
    registerCoalescingHandler(method, (request, _) -> handler.apply(request));
  }

  @Override
  public void registerCoalescingHandler(
      RpcMethod method, BiFunction<byte[], Coalescer, CompletableFuture<byte[]>> handler) {
    handlers.put(Message.computeMethodId(method), handler);
  }

  @Override
  public String getAddress() {
    return address;
  }

  /**
   * Runs a handler. A method without one is {@code UNAVAILABLE}, because its service may still be
   * starting.
   */
  CompletableFuture<byte[]> invokeHandler(long methodId, byte[] request, Coalescer coalescer) {
    var handler = handlers.get(methodId);
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Node at %s does not serve this method yet: methodId=%016x"
                  .formatted(address, methodId)));
    }
    try {
      return handler.apply(request, coalescer);
    } catch (RuntimeException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  @Override
  public long getQueuedResponseBytes() {
    return queuedResponseBytes.sum();
  }

  void addQueuedResponseBytes(long delta) {
    queuedResponseBytes.add(delta);
  }

  /** Closes the listener and its connections, which cancels the running calls. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
