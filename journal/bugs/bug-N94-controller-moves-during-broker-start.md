# N94: a starting broker waited forever for a controller's previous address

**Found by** an independent model tester, retest of N61.

**Symptom.** A broker that started 8 s before the only controller, which had a new address, never became ready.

**Cause.** The check of N61 ran only after the broker had started, which needs a controller.

**Fix.** A maintenance task cancels the start when the registry has another controller address, and Kafka starts again.

**Test.** `BrokerRegistrationTest.followsAControllerThatMovesWhileTheBrokerStarts`.

**Cost.** Kafka logs the cancelled start as an error.

**Retest** (independent model tester, operator tools). In two rounds, a broker that started 8 s before the moved controller became ready, and every
acknowledged record appeared once.
