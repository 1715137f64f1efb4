package io.loglake.rpc;

/** A method name. Bulk methods use separate connections, so they never delay small messages. */
public record RpcMethod(String name, boolean isBulk) {}
