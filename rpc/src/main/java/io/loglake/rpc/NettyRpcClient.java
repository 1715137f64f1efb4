package io.loglake.rpc;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An RPC client with at most two connections per server: one for bulk methods and one for the rest.
 * Calls are not ordered with respect to each other.
 */
public final class NettyRpcClient implements RpcClient, AutoCloseable {
  private final RpcOptions options;
  private final EventLoopGroup eventLoopGroup;
  private final List<EventLoop> eventLoops;
  private final Function<HostAndPort, InetSocketAddress> resolver;

  /** A name lookup blocks, so on an event loop it would delay the calls to all other servers. */
  private final ExecutorService resolverThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("rpc-resolver-", 0).daemon().factory());

  /** An entry is used only by the event loop that its key hashes to. */
  private final Map<Route, ClientConnection> connections = new ConcurrentHashMap<>();

  private record Route(String address, boolean isBulk) {}

  public NettyRpcClient(RpcOptions options) {
    this(options, target -> new InetSocketAddress(target.getHost(), target.getPort()));
  }

  NettyRpcClient(RpcOptions options, Function<HostAndPort, InetSocketAddress> resolver) {
    this.resolver = resolver;
    this.options = options;
    eventLoopGroup =
        new MultiThreadIoEventLoopGroup(
            options.threadCount(),
            new DefaultThreadFactory("rpc-client", true),
            NioIoHandler.newFactory());
    eventLoops = Stream.generate(eventLoopGroup::next).limit(options.threadCount()).toList();
    // A thread that the first caller started would inherit that caller's priority.
    eventLoops.forEach(eventLoop -> eventLoop.execute(() -> {}));
  }

  @Override
  public CompletableFuture<byte[]> call(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    if (request.length > Message.MAX_BODY_BYTES) {
      return CompletableFuture.failedFuture(Message.createSizeError(request.length));
    }
    Route route = new Route(address, method.isBulk());
    EventLoop eventLoop = eventLoops.get(Math.floorMod(route.hashCode(), eventLoops.size()));
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    try {
      eventLoop.execute(() -> startCall(eventLoop, route, method, request, timeout, result));
    } catch (RejectedExecutionException exception) {
      result.completeExceptionally(
          new LogLakeException(ErrorCode.UNAVAILABLE, "The RPC client is closed", exception));
    }
    return result;
  }

  @Override
  public Coalescer getCoalescer(String address) {
    ClientConnection connection = connections.get(new Route(address, false));
    return connection == null ? Coalescer.NONE : connection.coalescer;
  }

  private void startCall(
      EventLoop eventLoop,
      Route route,
      RpcMethod method,
      byte[] request,
      Duration timeout,
      CompletableFuture<byte[]> result) {
    try {
      if (eventLoop.isShuttingDown()) {
        throw new RejectedExecutionException("The RPC client is closed");
      }
      Future<?> timer =
          eventLoop.schedule(
              () ->
                  result.completeExceptionally(
                      new LogLakeException(
                          ErrorCode.UNAVAILABLE,
                          "Call timed out: address=%s, method=%s, timeoutMillis=%d"
                              .formatted(route.address(), method.name(), timeout.toMillis()))),
              timeout.toMillis(),
              TimeUnit.MILLISECONDS);
      var _ = result.whenComplete((_, _) -> timer.cancel(false));
      ClientConnection connection = connections.get(route);
      if (connection == null || connection.isClosed()) {
        HostAndPort target = HostAndPort.fromString(route.address());
        Preconditions.checkArgument(target.hasPort(), "the address has no port");

        ClientConnection opened = createConnection(eventLoop, route, target);
        opened.startCall(method, request, result);
        resolverThreads.execute(() -> connectChannel(opened, target));
      } else {
        connection.startCall(method, request, result);
      }
    } catch (RuntimeException exception) {
      result.completeExceptionally(
          new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Cannot call %s: %s".formatted(route.address(), exception.getMessage()),
              exception));
    }
  }

  private void connectChannel(ClientConnection connection, HostAndPort target) {
    connection
        .channel
        .connect(resolver.apply(target))
        .addListener(
            connecting -> {
              if (!connecting.isSuccess()) {
                connection.close(connecting.cause().toString());
              }
            });
  }

  private ClientConnection createConnection(EventLoop eventLoop, Route route, HostAndPort target) {
    Channel channel = new NioSocketChannel();
    var _ = eventLoop.register(channel);
    options
        .tls()
        .getClientContext()
        .ifPresent(
            tls ->
                channel
                    .pipeline()
                    .addLast(tls.newHandler(channel.alloc(), target.getHost(), target.getPort())));
    ClientConnection connection = new ClientConnection(channel, options, route.address());
    connection.install(false);
    connections.put(route, connection);
    channel.closeFuture().addListener(_ -> connections.remove(route, connection));
    return connection;
  }

  /** Closes all connections, which fails the pending calls. */
  @Override
  public void close() {
    eventLoopGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    resolverThreads.shutdown();
  }
}
