package io.loglake.catalog.raft;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The configuration of one member. A member's identity is its index in {@code addresses}, so an
 * address can change between restarts.
 *
 * @param trustsLocalState skips the recovery gate, on an operator's decision
 * @param snapshotEntryCount the number of log entries between two Raft snapshots
 */
public record RaftOptions(
    List<String> addresses,
    int selfIndex,
    Path dataDirectory,
    Path witnessDirectory,
    boolean trustsLocalState,
    Duration electionTimeout,
    int snapshotEntryCount) {
  /** The size limit of one log entry. */
  public static final int MAX_ENTRY_BYTES = 7 << 20;

  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(
          UUID.nameUUIDFromBytes("loglake-catalog".getBytes(StandardCharsets.UTF_8)));
  private static final String PEER_ID_PREFIX = "member";

  RaftOptions withElectionTimeout(Duration timeout) {
    return new RaftOptions(
        addresses,
        selfIndex,
        dataDirectory,
        witnessDirectory,
        trustsLocalState,
        timeout,
        snapshotEntryCount);
  }

  String getSelfAddress() {
    return addresses.get(selfIndex);
  }

  RaftPeerId getSelfId() {
    return RaftPeerId.valueOf(PEER_ID_PREFIX + selfIndex);
  }

  String getAddress(RaftPeerId peerId) {
    return addresses.get(Integer.parseInt(peerId.toString().substring(PEER_ID_PREFIX.length())));
  }

  Path getStorageDirectory() {
    return dataDirectory.resolve("raft");
  }

  static List<String> createPeerIds(int memberCount) {
    return IntStream.range(0, memberCount).mapToObj(index -> PEER_ID_PREFIX + index).toList();
  }

  RaftGroup createGroup() {
    return RaftGroup.valueOf(
        GROUP_ID,
        createPeerIds(addresses.size()).stream()
            .map(id -> RaftPeer.newBuilder().setId(id).build())
            .toList());
  }

  RaftProperties createProperties() {
    var properties = new RaftProperties();
    long timeoutMillis = electionTimeout.toMillis();
    RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(getStorageDirectory().toFile()));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(timeoutMillis));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(2 * timeoutMillis));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(timeoutMillis / 2));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(timeoutMillis));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, toDuration(timeoutMillis / 4));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(3 * timeoutMillis));
    // The recovery gate replaces the protection that commit index entries give to an empty member.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // A torn or damaged log tail is a rollback, which the recovery gate handles.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(16 << 20));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, snapshotEntryCount / 2);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + (1 << 16)));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf(4 << 20));
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotEntryCount);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
