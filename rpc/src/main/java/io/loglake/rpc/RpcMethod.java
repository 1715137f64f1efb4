package io.loglake.rpc;

/**
 * A method name.
 *
 * @param isBulk whether calls use separate connections, so that they never delay small messages
 * @param allowsRelay whether a {@link RelayingRpcClient} may send calls through a third node
 */
public record RpcMethod(String name, boolean isBulk, boolean allowsRelay) {
  public RpcMethod(String name, boolean isBulk) {
    this(name, isBulk, false);
  }

  public RpcMethod withoutRelay() {
    return new RpcMethod(name, isBulk);
  }

  public RpcMethod withRelay() {
    return new RpcMethod(name, isBulk, true);
  }
}
