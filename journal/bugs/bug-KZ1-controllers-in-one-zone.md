# KZ1: two of three Kafka controllers were in one zone

**Found by** the developers' zone outage on 510 cores ([full-size-peak](../design/full-size-peak.md)).

**How it showed.** Producers got almost no acknowledgement until the zone was back, and freshness reached 316 s.

**Cause.** The first three nodes to register became controllers, whatever their zones. Earlier clusters had one Kafka node in each zone, which hid this.

**Fix.** In a new cluster, a node whose zone has a controller leaves the free ids to other zones for a limited time (62b9c515). `GET /v1/status` warns of a zone with a quorum's majority.

**Test.** `QuorumZonesTest`. The outage was not repeated at that size.

**Cost.** A first start can wait for `kafka.controller_zone_timeout`. Existing controllers do not move (KZ3).
