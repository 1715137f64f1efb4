package io.loglake.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.MemberRouter;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuorumReaderTest {
  private static final List<String> ADDRESSES = List.of("a", "b", "c");
  private static final Position POSITION = new Position("catalog", 1);

  private final Map<String, CompletableFuture<byte[]>> replyByAddress = new HashMap<>();
  private final List<String> calledAddresses = new ArrayList<>();
  private final QuorumReader reader =
      new QuorumReader(
          ADDRESSES,
          new MemberRouter(
              ADDRESSES,
              (address, _, _, _) -> {
                calledAddresses.add(address);
                return replyByAddress.get(address);
              }));

  @BeforeEach
  void readFromAllMembers() {
    setReply("a", 1, true);
    setReply("b", 1, false);
    setReply("c", 1, false);
    assertThat(readLeaderAddress()).isEqualTo("a");
  }

  @Test
  void callsOnlyTheLastMajority() {
    assertThat(readLeaderAddress()).isEqualTo("a");
    assertThat(calledAddresses).containsExactly("a", "b");
  }

  @Test
  void replacesASilentFollower() {
    replyByAddress.put("b", new CompletableFuture<>());
    assertThat(readLeaderAddress()).isEqualTo("a");
    assertThat(readLeaderAddress()).isEqualTo("a");
    assertThat(calledAddresses).containsExactly("a", "c");
  }

  @Test
  void rejectsADeposedLeader() {
    setReply("b", 2, false);
    setReply("c", 2, false);
    assertThatThrownBy(this::readLeaderAddress).hasMessageContaining("no leader with a majority");
    setReply("c", 2, true);
    assertThat(readLeaderAddress()).isEqualTo("c");
  }

  private String readLeaderAddress() {
    calledAddresses.clear();
    return reader.readLeader(POSITION).leaderAddress();
  }

  private void setReply(String address, long term, boolean isLeader) {
    var update = new CatalogProtocol.Update(POSITION, POSITION, List.of());
    replyByAddress.put(
        address,
        CompletableFuture.completedFuture(
            CatalogCodec.encode(new CatalogProtocol.ReadReply(term, isLeader ? update : null, 0))));
  }
}
