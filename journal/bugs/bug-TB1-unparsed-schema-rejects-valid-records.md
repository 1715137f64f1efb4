# TB1: a schema that LogLake cannot parse rejects valid records

**Found by.** An independent model tester, who compared the guide with the promised reasons for a rejection.

**How it showed.** Every record of a valid schema with over 100 references, over 1 MiB of text or a construct that the parser lacks
went to `system.rejected_records`. Its offsets were committed, so Kafka could trim them, and no command ingests a rejected binary record again.

**Cause.** A failure of LogLake's parser or limits counted as a fault of the record, and the result was cached for good.

**Fix.** Such a lookup fails like one during an outage: the partition waits, shows the cause, and the schema is fetched again every second.
A schema of another format than the table still rejects, parsed or not. Deleting the schema from the registry rejects its records and releases the partition.

**Test.** `SchemaRegistryTest.rejectsNoRecordOfASchemaThatCannotBeParsed` and the two tests after it. They replace a test that expected the rejections.

Of 16 Protobuf texts with rare constructs, four did not parse: an edition's unquoted `reserved` names (fixed; `ProtobufReaderTest.readsGroupsAndEditions`),
a group within a group, a field of a type from `descriptor.proto`, and a byte order mark.

**Cost.** One record with such a schema stops its partition until someone acts.
