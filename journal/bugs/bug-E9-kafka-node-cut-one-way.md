# E9: a Kafka node that was cut in one direction stalled its partitions

**Found by** an independent model tester, recorded histories.

**Symptom.** An inbound cut stalled ingest for as long as it lasted. An outbound cut did so for 155 s in one run of three.

**Cause.** With an inbound cut, the node still sends heartbeats and stays leader. With an outbound cut, it is replaced but never learns
of it, and can keep telling clients that it leads.

**Fix.** Kafka nodes connect to each other's client ports and exchange the results (`KafkaPeers`). A node that two peers, and most of
those that answer, cannot reach for 20 s stops Kafka. It listens on the port until they can, because as a follower it would be made
leader again. A node without new metadata for 30 s restarts Kafka, which serves no client until it has reached the controllers.

**Test.** `BrokerHealthTest`: `stopsKafkaWhileItAcceptsNoConnections`, `stopsServingOutdatedMetadataWhileItReachesNoController`.

**Cost.** Each node makes two connections and two calls a second to each peer. A node that is left without a controller majority
stops serving reads after 30 s.
