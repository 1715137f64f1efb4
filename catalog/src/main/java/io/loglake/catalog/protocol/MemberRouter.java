package io.loglake.catalog.protocol;

import com.google.common.base.Preconditions;
import io.loglake.catalog.protocol.CatalogProtocol.Update;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls a member that this client cannot reach through one that it can. Thread-safe. */
public final class MemberRouter implements RpcClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberRouter.class);
  private static final RpcMethod FORWARD = new RpcMethod("catalog.forward", false);
  private static final RpcMethod FORWARD_BULK = new RpcMethod("catalog.forward_bulk", true);

  private final List<String> addresses;
  private final RpcClient client;
  private final Map<String, String> proxiesByAddress = new ConcurrentHashMap<>();

  @SuppressWarnings("ArrayRecordComponent") // Jackson encodes only arrays as binary.
  record ForwardedCall(String address, String methodName, byte[] request, long timeoutMillis) {}

  public MemberRouter(List<String> addresses, RpcClient client) {
    this.addresses = addresses;
    this.client = client;
  }

  /** Makes a member forward calls to the members at {@code addresses}. */
  public static void registerHandlers(
      RpcServer server, RpcClient client, List<String> addresses, Executor executor) {
    for (RpcMethod method : List.of(FORWARD, FORWARD_BULK)) {
      server.registerHandler(
          method,
          request ->
              CompletableFuture.supplyAsync(
                      () -> CatalogCodec.decode(request, ForwardedCall.class), executor)
                  .thenCompose(
                      call -> {
                        Preconditions.checkArgument(
                            addresses.contains(call.address()),
                            "Not in catalog.addresses: address=%s",
                            call.address());
                        return client.call(
                            call.address(),
                            new RpcMethod(call.methodName(), method.isBulk()),
                            call.request(),
                            Duration.ofMillis(call.timeoutMillis()));
                      }));
    }
  }

  /** After a read found no leader, routes the members that did not answer through one that did. */
  public void recordFailedRead(Set<String> answeredAddresses) {
    List<String> proxies =
        answeredAddresses.stream()
            .filter(address -> !proxiesByAddress.containsKey(address))
            .toList();
    for (String address : addresses) {
      if (!proxies.isEmpty() && !answeredAddresses.contains(address)) {
        proxiesByAddress.put(
            address, proxies.get(ThreadLocalRandom.current().nextInt(proxies.size())));
      }
    }
  }

  /** Stops forwarding to members that are down, once the leader is reached directly. */
  public void recordLeader(String leaderAddress) {
    if (!proxiesByAddress.containsKey(leaderAddress)) {
      proxiesByAddress.clear();
    }
  }

  @Override
  public CompletableFuture<byte[]> call(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    String proxy = proxiesByAddress.get(address);
    if (proxy == null) {
      return client.call(address, method, request, timeout);
    }
    var call = new ForwardedCall(address, method.name(), request, timeout.toMillis());
    CompletableFuture<byte[]> forwarded =
        client.call(
            proxy, method.isBulk() ? FORWARD_BULK : FORWARD, CatalogCodec.encode(call), timeout);
    if (!method.equals(CatalogProtocol.READ)) {
      return forwarded;
    }
    // A read takes both routes, so it notices when the direct one works again.
    CompletableFuture<byte[]> direct =
        client
            .call(address, method, request, timeout)
            .thenApply(
                reply -> {
                  proxiesByAddress.remove(address);
                  return reply;
                });
    CompletableFuture<byte[]> result = forwarded.exceptionallyCompose(_ -> direct);
    var _ = direct.thenAccept(result::complete);
    return result;
  }

  public <T> T callAndWait(
      String address, RpcMethod method, Object request, Duration timeout, Class<T> replyType) {
    return CatalogCodec.decode(
        Futures.await(call(address, method, CatalogCodec.encode(request), timeout)), replyType);
  }

  /** Returns null if the relay at {@code address} fails. */
  public @Nullable Update tryCallRelay(
      String address, RpcMethod method, Object request, Duration timeout) {
    try {
      return callAndWait(address, method, request, timeout, Update.class);
    } catch (LogLakeException exception) {
      LOGGER.debug("The call failed: address={}, method={}", address, method.name(), exception);
      return null;
    }
  }
}
