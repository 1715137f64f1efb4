# N530: a refused login could give a new topic too few replicas

**Found by.** An independent model tester, as a lead from the code. It was shown with an injected refusal, not on separate brokers.

**How it showed.** With the user's own Kafka and fewer than three known brokers, the validation of three replicas was not repeated after a refused login, and the next lower count was tried.

**Cause.** `SourceTopics.acceptsReplicaCount` took every error that is not retriable for a refusal of the count.

**Fix.** The validation is retried like other calls. A failure of authentication or authorization, or an internal error of the broker, fails the creation.

**Test.** `SourceTopicsTest.doesNotTakeARefusedLoginForARefusedReplicaCount`.

**Cost.** None.
