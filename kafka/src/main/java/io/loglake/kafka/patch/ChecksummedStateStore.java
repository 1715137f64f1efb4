package io.loglake.kafka.patch;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.loglake.kafka.log.ChecksummedJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.QuorumStateStore;
import org.apache.kafka.raft.generated.QuorumStateDataJsonConverter;
import org.apache.kafka.server.common.KRaftVersion;

/** Writes Kafka's {@code quorum-state} with a checksum, because it holds this node's vote. */
public final class ChecksummedStateStore extends FileQuorumStateStore {
  public ChecksummedStateStore(Path file) {
    super(file.toFile());
  }

  /** Returns false if {@code client} has not created its store yet. */
  static boolean replaceStore(KafkaRaftClient<?> client) {
    if (!(KafkaField.RAFT_QUORUM.readValue(client) instanceof QuorumState quorum)) {
      return false;
    }
    var original = (QuorumStateStore) KafkaField.QUORUM_STORE.readValue(quorum);
    KafkaField.QUORUM_STORE.writeValue(quorum, new ChecksummedStateStore(original.path()));
    return true;
  }

  @Override
  public void writeElectionState(ElectionState state, KRaftVersion kraftVersion) {
    short version = kraftVersion.quorumStateVersion();
    var json =
        (ObjectNode) QuorumStateDataJsonConverter.write(state.toQuorumStateData(version), version);
    try {
      ChecksummedJson.writeFile(
          path(), json.put("data_version", version).toString().getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot write " + path(), exception);
    }
  }
}
