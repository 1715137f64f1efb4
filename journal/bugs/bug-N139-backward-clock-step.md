# N139: a backward clock step stalls ingest for the length of the step

**Found by.** An independent model tester, history check.

**How it showed.** After clocks stepped back by an hour, a Kafka restart or an abandoned transaction stopped partitions for over 330 s, with
every node ready.

**Cause.** Kafka's backoffs and timeouts use the wall clock, in the broker and in the client. A transaction's start time is stored.

**Fix.** Writers give their Kafka client a monotonic clock. After a step of over 10 s, a Kafka node restarts Kafka and every node replaces
its admin client. A transaction that starts in the future gets the present as its start. A monotonic clock for the broker was rejected: it
would keep stamping `_arrival_time` with the time from before a correction.

**Test.** `ClockStepTest`. With a restart of the Kafka process in place of the automatic one, it timed out before the fix.

**Cost.** A step interrupts that node's Kafka for a few seconds. A running `loglake import` uses Kafka's own producer, and may need to be
repeated.

The first version missed a step while Kafka was starting, which its tester saw once. The detector now exists before the start.

**Retest** (independent model tester, Kafka and ingest). All five modes of the original script passed, as did a step with one Kafka node down; a step
while Kafka starts goes undetected, and a later controller failure then refused records for about a minute.

**Retest** (independent model tester, history check). All clocks stepped back an hour under transactional load and a Kafka node was then killed, in
two histories; ingest continued and no record was late or lost.

**Retest** (independent model tester, clients and connectors). With TLS, SASL and three Kafka nodes, steps of -1 h, +2 h, -8 s and twice -1
h with a Kafka kill kept records queryable within 28 s, and all 73,493 were saved once. A running import hung in both runs with a step and a
kill (N216); repeating it saved each row once.
