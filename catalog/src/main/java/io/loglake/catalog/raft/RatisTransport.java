package io.loglake.catalog.raft;

import com.google.common.collect.Comparators;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Sends the messages of one Ratis server through the node's RPC client. */
final class RatisTransport implements RaftServerRpc {
  static final RpcMethod REQUEST_VOTE = new RpcMethod("catalog.raft.request_vote", false);
  static final RpcMethod APPEND_ENTRIES = new RpcMethod("catalog.raft.append_entries", false);
  static final RpcMethod INSTALL_SNAPSHOT = new RpcMethod("catalog.raft.install_snapshot", true);
  private static final Duration MIN_REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  private final RaftOptions options;
  private final RpcClient rpcClient;
  private final RatisInstance instance;
  private final Duration requestTimeout;

  RatisTransport(RaftOptions options, RpcClient rpcClient, RatisInstance instance) {
    this.options = options;
    this.rpcClient = rpcClient;
    this.instance = instance;
    this.requestTimeout =
        Comparators.max(MIN_REQUEST_TIMEOUT, options.electionTimeout().multipliedBy(3));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    instance.checkCandidate(request);
    instance.persistProgress(!request.getPreVote());
    return RequestVoteReplyProto.parseFrom(
        sendRequest(request.getServerRequest(), REQUEST_VOTE, request, requestTimeout));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    instance.persistProgress(false);
    return AppendEntriesReplyProto.parseFrom(
        sendRequest(request.getServerRequest(), APPEND_ENTRIES, request, requestTimeout));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          sendRequest(request.getServerRequest(), INSTALL_SNAPSHOT, request, SNAPSHOT_TIMEOUT));
    } catch (IOException exception) {
      // Ratis repeats a failed installation without any delay.
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      throw exception;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership transfer is not supported");
  }

  @Override
  public RpcType getRpcType() {
    return new RatisRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(options.getSelfAddress(), 0);
  }

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

  private byte[] sendRequest(
      RaftRpcRequestProto header, RpcMethod method, MessageLite request, Duration timeout)
      throws IOException {
    try {
      return rpcClient
          .call(
              options.getAddress(RaftPeerId.valueOf(header.getReplyId())),
              method,
              request.toByteArray(),
              timeout)
          .get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during " + method.name());
    } catch (ExecutionException | CancellationException exception) {
      throw new PeerException(LogLakeException.from(exception).getMessage());
    }
  }

  /** An expected failure. It has no stack trace, because Ratis logs it for every retry. */
  static final class PeerException extends IOException {
    private static final long serialVersionUID = 1L;

    PeerException(@Nullable String message) {
      super(message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
