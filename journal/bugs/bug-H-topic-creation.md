# H: a topic gets too few replicas, or is never trimmed

**Found by.** An independent model tester, by reading.

**How it showed.** A topic created in the user's Kafka with one of three brokers down had two replicas. A failure just
after the creation left a topic without an owner.

**Cause.** Only live brokers were counted. The owner was recorded after the creation, and by its creator alone.

**Fix.** Brokers that are down count too; see N21. A creation is announced in
the catalog first, and the trimmer completes it if the topic has LogLake's options.

**Test.** `TopicReplicationTest`; `SourceTopicsTest.ownsATopicWhoseCreatorFailedBeforeItRecordedThat` and
`doesNotOwnATopicThatAUserCreatedAfterAFailedCreation`.

**Cost.** Two more catalog writes for each new topic.
