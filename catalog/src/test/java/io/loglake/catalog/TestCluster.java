package io.loglake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.service.CatalogService;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcOptions;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Catalog members and clients in one process, on real sockets and directories, with links that a
 * test can cut.
 */
public final class TestCluster implements AutoCloseable {
  public final ObjectStore objectStore;
  public final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "catalog.commit_interval",
              "0ms",
              "catalog.request_timeout",
              "30s",
              "catalog.claim_interval",
              "1s"));
  private final Path directory;
  private final RpcOptions rpcOptions = RpcOptions.create("secret");
  private final NettyRpcClient rpcClient = new NettyRpcClient(rpcOptions);
  private final List<NettyRpcServer> servers = new ArrayList<>();
  private final List<Map<String, Function<byte[], CompletableFuture<byte[]>>>> handlers =
      new ArrayList<>();
  private final Map<Integer, CatalogService> members = new ConcurrentHashMap<>();
  private final List<CatalogClient> clients = new ArrayList<>();
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> relayHandlers =
      new ConcurrentHashMap<>();
  private final Set<String> cutLinks = ConcurrentHashMap.newKeySet();
  final AtomicInteger submitRepliesToLose = new AtomicInteger();
  public volatile boolean delaysSubmissions;
  public volatile boolean isClockBehind;

  /** Each action delivers a submission whose sender has timed out, and waits for its outcome. */
  public final List<Runnable> delayedSubmissions = new CopyOnWriteArrayList<>();

  /** Runs before a caller receives a reply. An exception replaces the reply. */
  public volatile Consumer<RpcMethod> replyListener = _ -> {};

  volatile Duration voteReplyDelay = Duration.ZERO;
  volatile boolean delaysPreVotes;
  public long heapBytes = 1L << 30;

  public TestCluster(Path directory, int memberCount) {
    this(directory, memberCount, new MemoryObjectStore());
  }

  public TestCluster(Path directory, int memberCount, ObjectStore objectStore) {
    this.objectStore = objectStore;
    this.directory = directory;
    for (int index = 0; index < memberCount; index++) {
      servers.add(new NettyRpcServer(rpcOptions));
      handlers.add(new ConcurrentHashMap<>());
    }
    settings.put(
        "catalog.addresses",
        servers.stream().map(RpcServer::getAddress).collect(Collectors.joining(",")));
  }

  /** Short timeouts cause elections during a test's other steps. */
  public static TestCluster createWithShortTimeouts(Path directory, int memberCount) {
    var cluster = new TestCluster(directory, memberCount);
    cluster.settings.put("catalog.election_timeout", "300ms");
    cluster.settings.put("catalog.node_timeout", "3s");
    return cluster;
  }

  public static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("nanoseconds past the deadline")
          .isNegative();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  public TestCluster startAll() {
    IntStream.range(0, servers.size()).forEach(this::startMember);
    return this;
  }

  public void stopAll() {
    List.copyOf(members.keySet()).forEach(this::stopMember);
  }

  void startMember(int index) {
    startMember(index, Map.of());
  }

  void startMember(int index, Map<String, String> extraSettings) {
    Map<String, String> values = new HashMap<>(extraSettings);
    try {
      values.put(
          "catalog.witness_directory",
          Files.createDirectories(directory.resolve("witness" + index)).toString());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    RpcServer server =
        new RpcServer() {
          @Override
          public void registerHandler(
              RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
            if (handlers.get(index).put(method.name(), handler) == null) {
              servers
                  .get(index)
                  .registerHandler(
                      method, request -> handlers.get(index).get(method.name()).apply(request));
            }
          }

          @Override
          public String getAddress() {
            return servers.get(index).getAddress();
          }
        };
    members.put(
        index,
        CatalogService.start(
            createContext("member" + index, values),
            server,
            createRpcClient("member" + index),
            createMemberStore(index),
            () -> isClockBehind));
  }

  public void stopMember(int index) {
    members.remove(index).close();
  }

  /** Deletes what a reboot of the member's machine would. */
  public void deleteWitness(int index) throws IOException {
    deleteDirectory(directory.resolve("witness" + index));
  }

  public Path getDataDirectory(int index) {
    return directory.resolve("member" + index);
  }

  public void wipeDisk(int index) throws IOException {
    deleteDirectory(getDataDirectory(index));
  }

  public void copyDisk(int index) throws IOException {
    Path source = getDataDirectory(index);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("copy" + index).resolve(source.relativize(path)));
      }
    }
  }

  public void rollBackDisk(int index) throws IOException {
    wipeDisk(index);
    Files.move(directory.resolve("copy" + index), getDataDirectory(index));
  }

  public int awaitLeader() {
    var leader = new AtomicInteger(-1);
    waitUntil(
        () -> {
          members.forEach(
              (index, member) -> {
                if (member.isLeader()) {
                  leader.set(index);
                }
              });
          return leader.get() >= 0;
        });
    return leader.get();
  }

  Optional<String> findWaitReason(int index) {
    return members.get(index).findWaitReason();
  }

  boolean hasRecovered(int index) {
    return members.get(index).hasRecovered();
  }

  /** Waits until every running member counts toward a majority, so that another can be stopped. */
  public void awaitRecovery() {
    waitUntil(() -> members.keySet().stream().allMatch(this::hasRecovered));
  }

  public long getSnapshotId(int index) {
    return members.get(index).getStateMachine().getState().getLatestSnapshot().snapshotId();
  }

  /** Makes calls from a member or client to a member fail. */
  public void cutLink(String sourceName, int targetIndex) {
    cutLinks.add(sourceName + ">" + servers.get(targetIndex).getAddress());
  }

  /** Makes a member's quorum listings fail, which every claim and backup needs. */
  public void cutObjectStore(int index) {
    cutLinks.add("member" + index + ">store");
  }

  void isolateMember(int index) {
    members
        .keySet()
        .forEach(
            other -> {
              cutLink("member" + index, other);
              cutLink("member" + other, index);
            });
  }

  void healLinks() {
    cutLinks.clear();
  }

  public CatalogClient startClient(String nodeId) {
    return startClient(nodeId, Map.of());
  }

  public CatalogClient startClient(String nodeId, Map<String, String> extraSettings) {
    var node =
        new NodeInfo(
            nodeId, Set.of(Role.QUERY), "zone", "127.0.0.1:1", 1, NodeInfo.State.UP, Map.of());
    CatalogClient client =
        CatalogClient.start(
            createContext(nodeId, extraSettings), node, createRpcClient(nodeId), _ -> objectStore);
    clients.add(client);
    return client;
  }

  /** Starts a client that can be a relay. Calls to it reach its handlers without a socket. */
  public CatalogClient startRelayingClient(String nodeId) {
    String address = nodeId + ":1";
    CatalogClient client =
        CatalogClient.start(
            createContext(nodeId, Map.of()),
            new NodeInfo(
                nodeId, Set.of(Role.QUERY), "zone", address, 1, NodeInfo.State.UP, Map.of()),
            createRpcClient(nodeId),
            _ -> objectStore);
    client.startRelay(
        new RpcServer() {
          @Override
          public void registerHandler(
              RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
            relayHandlers.put(address + method.name(), handler);
          }

          @Override
          public String getAddress() {
            return address;
          }
        });
    clients.add(client);
    return client;
  }

  /** Makes the relay {@code nodeId} accept calls and never answer. */
  public void silenceRelay(String nodeId) {
    relayHandlers.replaceAll(
        (key, handler) -> key.startsWith(nodeId + ":") ? _ -> new CompletableFuture<>() : handler);
  }

  @Override
  public void close() {
    clients.forEach(CatalogClient::close);
    stopAll();
    rpcClient.close();
    servers.forEach(NettyRpcServer::close);
  }

  private ObjectStore createMemberStore(int index) {
    return new ForwardingObjectStore(objectStore) {
      @Override
      public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
        return cutLinks.contains("member" + index + ">store")
            ? CompletableFuture.failedFuture(
                new LogLakeException(ErrorCode.UNAVAILABLE, "Link is cut"))
            : super.listObjectsFromQuorum(prefix);
      }
    };
  }

  private RpcClient createRpcClient(String sourceName) {
    return (address, method, request, timeout) -> {
      if (address.endsWith(":1")) {
        return relayHandlers
            .getOrDefault(address + method.name(), _ -> new CompletableFuture<>())
            .apply(request)
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
      }
      boolean isStopped =
          IntStream.range(0, servers.size())
              .anyMatch(
                  index ->
                      servers.get(index).getAddress().equals(address)
                          && !members.containsKey(index));
      if (isStopped || cutLinks.contains(sourceName + ">" + address)) {
        return CompletableFuture.failedFuture(
            new LogLakeException(ErrorCode.UNAVAILABLE, "Link is cut"));
      }
      if (delaysSubmissions && method.equals(CatalogProtocol.SUBMIT)) {
        delayedSubmissions.add(
            () ->
                rpcClient.call(address, method, request, timeout).exceptionally(_ -> null).join());
        return CompletableFuture.supplyAsync(
            () -> {
              throw new LogLakeException(ErrorCode.UNAVAILABLE, "Request is delayed");
            },
            CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS));
      }
      return rpcClient
          .call(address, method, request, timeout)
          .thenApplyAsync(
              reply -> reply,
              isVote(method, request)
                  ? CompletableFuture.delayedExecutor(
                      voteReplyDelay.toMillis(), TimeUnit.MILLISECONDS)
                  : Runnable::run)
          .thenApply(
              reply -> {
                replyListener.accept(method);
                if (method.equals(CatalogProtocol.SUBMIT)
                    && submitRepliesToLose.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
                  throw new LogLakeException(ErrorCode.UNAVAILABLE, "Reply is lost");
                }
                return reply;
              });
    };
  }

  /** A pre-vote writes nothing to disk. */
  private boolean isVote(RpcMethod method, byte[] request) {
    try {
      return method.name().endsWith("request_vote")
          && (delaysPreVotes || !RequestVoteRequestProto.parseFrom(request).getPreVote());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private NodeContext createContext(String nodeId, Map<String, String> extraSettings) {
    Map<String, String> values = new HashMap<>(settings);
    values.putAll(extraSettings);
    return new NodeContext(
        nodeId,
        directory.resolve(nodeId),
        new Settings(values),
        1,
        heapBytes,
        0,
        Clock.systemUTC(),
        new SimpleMeterRegistry());
  }

  private static void deleteDirectory(Path path) throws IOException {
    MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
