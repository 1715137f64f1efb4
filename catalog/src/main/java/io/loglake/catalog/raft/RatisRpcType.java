package io.loglake.catalog.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Gives Ratis, which instantiates this class by name, the transport in its parameters. */
public final class RatisRpcType implements RpcType {
  static final String TRANSPORT_PARAMETER = "loglake.transport";

  @Override
  public String name() {
    return RatisRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return parameters.getNonNull(TRANSPORT_PARAMETER, RatisTransport.class);
      }

      @Override
      public RpcType getRpcType() {
        return RatisRpcType.this;
      }
    };
  }
}
