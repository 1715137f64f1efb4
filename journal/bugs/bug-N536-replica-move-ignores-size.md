# N536: a replica move can fill the target's disk

**Found by** an independent model tester, by reading the fix of KZ3. It was not reproduced with separate processes.

**Cause.** A move needed only twice the reserve free on the target, whatever the partition's size. A follower cannot refuse records, and one full node makes all leaders refuse them.

**Fix.** If a move is due, `ReplicaZones` asks the active brokers for their replica sizes and free space. It starts only the moves that leave twice the reserve, counting running moves in full.

**Test.** `ReplicaZonesTest.movesOnlyThePartitionsThatFitBesideTheRunningMoves`.

**Cost.** One request to each broker every 2 s while a move is due. A partition that fits nowhere keeps two replicas in one zone. Growth during a move is covered only by the reserve.
