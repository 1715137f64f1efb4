# The moving tail

**Problem.** [On 216 nodes](peak-after-the-redesign.md#full-size) a few nodes at a time hold the queue of all clients, and the others are a sixth idle. Thirty nodes have no such tail, and neither has one machine.

**Question for a cluster.** What does a node do in the seconds in which it falls behind, and why do its shards not leave it? Why does a zone outage leave 29% of the cores idle?
The smallest cluster with combiners, rounds and several groups has about 100 query nodes, so the run uses half of the full size.

**Question for a second cluster.** With two copies of every shard, do 216 nodes still idle behind a few, and is a zone's outage or return still a collapse? The tail grows with the node count, and the whole day may not start before this is known.

**Question for a third cluster,** again of half the size. Does memory for a second copy of every shard end the stall at the start of an outage? What do longer rounds and divided tasks gain by themselves?
