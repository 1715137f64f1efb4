# CH2: each refused batch made the broker read 16 segments

**Found by** an independent model tester.

**How it showed.** Default transactional Java producers on a partition with two million batches stalled for 30 s without any fault, and so did other topics.

**Cause.** KZ2's fix searched the log for every `OUT_OF_ORDER_SEQUENCE_NUMBER`. Such a producer routinely gets that error for a new epoch, whose batches cannot be in the log, so nothing ended the search early. Eight searches occupied all request threads.

**Fix.** The producer state decides first: only a sequence number that it has passed, in its epoch, can have a first copy. The search then reads backward from the producer's last batch in doubling windows, and ends at the first batch of that
producer that is not later than the retry, at the start of its transaction, or after about a million batches. Two searches run at once; a third gets the retriable `REQUEST_TIMED_OUT`.

Answering `DUPLICATE_SEQUENCE_NUMBER` without a search was rejected. Kafka accepts any first sequence number of an unknown producer, so an earlier batch may never have been stored, and that answer would lose it.

**Test.** `RetriedBatchesTest.readsOnlyTheBatchesSinceThePossibleOriginal`. In the tester's script the eight refusals now take 0.01 s each.

**Cost.** None measured.

**Retest** (independent model tester, Kafka). No stall outside of faults, on short logs only.
