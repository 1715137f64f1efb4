package io.loglake.kafka.patch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.server.common.KRaftVersion;
import org.junit.jupiter.api.Test;

class NonEmptyMetadataCacheTest {
  private static final ListenerName LISTENER = new ListenerName("BROKER");

  @Test
  void listsFencedBrokersOnlyIfAllAreFenced() {
    assertThat(listBrokerIds(true)).containsExactly(0);
    assertThat(listBrokerIds(true, true, true)).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(listBrokerIds(true, false, true)).containsExactly(1);
  }

  private static List<Integer> listBrokerIds(boolean... isFencedById) {
    MetadataDelta delta = new MetadataDelta.Builder().build();
    for (int id = 0; id < isFencedById.length; id++) {
      var registration = new RegisterBrokerRecord().setBrokerId(id).setFenced(isFencedById[id]);
      registration
          .endPoints()
          .add(new RegisterBrokerRecord.BrokerEndpoint().setName(LISTENER.value()).setHost("host"));
      delta.replay(registration);
    }
    var cache = new NonEmptyMetadataCache(0, () -> KRaftVersion.KRAFT_VERSION_0);
    cache.setImage(delta.apply(MetadataProvenance.EMPTY));
    return cache.getAliveBrokerNodes(LISTENER).stream().map(Node::id).toList();
  }
}
