# TL1: blob nodes that restarted together copied all of each other's objects

**How it showed.** All 108 `blob,query` nodes of a cluster were killed and started again within seconds. 75 of them then copied 12 to 110 GB each, where a node stores 11.
They were not ready for over ten minutes, and the cluster finished 55 to 65 scans a second. Nothing was lost. With over 128 blob nodes an intact disk asks for no share, so the runs at full size never met it.

**Cause.** A starting node asks its peers for its share of their objects. The catalog still listed the peers as up, and they answered before they had read the membership. Among no other nodes, the caller was the target of every object.

**Fix.** A node without a membership refuses the call, and counts as silent. An empty list would have let a replaced disk count as complete. After the next restart of that cluster, no node reported more than 3 objects.

**Test.** `BlobServiceTest`.
