package io.loglake.server.postgres;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.rpc.Tls;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.auth.SessionFactory;
import io.loglake.server.config.ServerSettings;
import io.loglake.sql.RequestMemory;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The listener for the PostgreSQL wire protocol, version 3.0. */
public final class PostgresServer implements AutoCloseable {
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(60);

  /** At shutdown, the time in which a client that has just connected may still send a request. */
  private static final Duration IDLE_GRACE_PERIOD = Duration.ofSeconds(2);

  private final SessionFactory sessionFactory;
  private final Authenticator authenticator;
  private final MemoryPool memory;
  private final @Nullable SslContext sslContext;
  private final int maxConnectionCount;
  private final long maxMessageBytes;
  private final Duration shutdownTimeout;
  private final AtomicInteger socketCount = new AtomicInteger();
  private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<Integer, ClientConnection> connectionByProcessId = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();

  /** Platform threads, so that the operating system preempts a long plan or merge for a lookup. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("sql-session", true));

  private final EventLoopGroup eventLoops;
  private final Channel listener;

  /** Binds {@code sql.port} and serves. */
  public PostgresServer(
      NodeContext context,
      Authenticator authenticator,
      SessionFactory sessionFactory,
      MemoryPool memory) {
    this.memory = memory;
    Settings settings = context.settings();
    this.sessionFactory = sessionFactory;
    this.authenticator = authenticator;
    this.sslContext = Tls.create(settings).getServerContext().orElse(null);
    this.maxConnectionCount = settings.get(ServerSettings.MAX_CONNECTIONS);
    this.maxMessageBytes = settings.get(ServerSettings.MAX_REQUEST_SIZE);
    this.shutdownTimeout = settings.get(ServerSettings.SHUTDOWN_TIMEOUT);
    this.eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.ceilDiv(context.coreCount(), 8),
            new DefaultThreadFactory("sql-io", true),
            NioIoHandler.newFactory());
    context.meterRegistry().gaugeCollectionSize("loglake.sql.connections", List.of(), connections);
    InetSocketAddress address =
        new InetSocketAddress(
            settings.get(NodeSettings.BIND_HOST), settings.get(ServerSettings.SQL_PORT));
    var binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(128 * 1024, 256 * 1024))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptSocket(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      throw ServerSettings.createBindFailure(ServerSettings.SQL_PORT, address, binding.cause());
    }
    this.listener = binding.channel();
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private void acceptSocket(Channel channel) {
    Future<?> loginTimeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), LOGIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              loginTimeout.cancel(false);
              socketCount.decrementAndGet();
            });
    // Sockets past the limit are read, to serve cancel requests and to explain the refusal.
    if (socketCount.incrementAndGet() > maxConnectionCount + 1_000) {
      channel.close();
      return;
    }
    FrameDecoder decoder = new FrameDecoder(memory.createRequestOwner());
    channel
        .pipeline()
        .addLast(
            decoder,
            new HandshakeHandler(
                this,
                authenticator,
                sslContext,
                decoder,
                new BackendWriter(channel, memory.createRequestOwner()),
                loginTimeout));
  }

  long getMaxMessageBytes() {
    return maxMessageBytes;
  }

  void checkCapacity() {
    if (connections.size() >= maxConnectionCount) {
      throw new LogLakeException(
          ErrorCode.TOO_MANY_CONNECTIONS,
          "Too many connections: server.max_connections=" + maxConnectionCount);
    }
  }

  synchronized ClientConnection openConnection(
      Channel channel, BackendWriter writer, String userName, Map<String, String> parameters) {
    checkCapacity();

    ClientConnection connection = new ClientConnection(channel, writer, executor, random.nextInt());
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    connection.startSession(
        () -> sessionFactory.openSession(userName, parameters),
        new RequestMemory(memory.createRequestOwner()),
        processId -> {
          connectionByProcessId.put(processId, connection);
          channel.closeFuture().addListener(_ -> connectionByProcessId.remove(processId));
        });
    return connection;
  }

  void cancelStatement(int processId, int secretKey) {
    ClientConnection connection = connectionByProcessId.get(processId);
    if (connection != null) {
      connection.cancelStatement(secretKey);
    }
  }

  /**
   * Refuses new connections, lets running statements finish, and closes each connection once it is
   * idle.
   */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    long startNanos = System.nanoTime();
    while (socketCount.get() > 0 && System.nanoTime() - startNanos < shutdownTimeout.toNanos()) {
      if (System.nanoTime() - startNanos > IDLE_GRACE_PERIOD.toNanos()) {
        if (connections.isEmpty()) {
          break;
        }
        connections.forEach(ClientConnection::closeIfIdle);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    executor.shutdown();
  }
}
