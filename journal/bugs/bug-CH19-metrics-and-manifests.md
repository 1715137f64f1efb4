# CH19: `/metrics` and Iceberg manifests have no heap bound

**Found by.** An independent model tester, by reading.

**How it showed.** No node was seen to exit. Each client that stopped reading held its own copy of the metrics, or a manifest that the cache had
evicted. Requests for different snapshots each built a manifest at once, from a list of up to a million files.

**Cause.** Only the cache and the number of downloads had limits.

**Fix.** Unread responses reserve their bytes in a `ByteBudget`: 32 MiB for metrics, and 128 MiB for Iceberg metadata. One request at a time encodes
metrics, and two at a time list a table's files or snapshots. Sharing a recent copy of the metrics was rejected, because a client expects to see
the counts of its last statement.

**Test.** `MonitoringEndpointsTest.refusesMetricsWhileStalledClientsHoldTooManyCopies`, `EndpointTest.buildsFewManifestsAtOnce` and
`EndpointTest.throttlesMetadataDownloadsWhileStalledOnesFillTheBudget`.

**Cost.** HTTP 429 or `503 SlowDown` past a limit. Stalled clients can keep others from the metrics until they are disconnected, after 5 minutes.

**Retest** (independent model tester, memory). `/metrics` answered beside 400 stalled clients. Manifests were not tried.
