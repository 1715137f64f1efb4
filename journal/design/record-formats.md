# Avro, Protobuf and type widening

Teams whose producers use a schema registry could not ingest at all, and a field that grew from `int` to `long`, or became
optional, needed a new table. Targets: at most 1.5 times JSON's CPU, no slower JSON, and no loss in a registry outage.

## Decoding

A `RecordDecoder` removes a record's header or envelope and names its payload: a JSON object, or bytes with their `SchemaReader`.
The first design passed every format's values through one sink interface, with JSON as a special case beside it. JSON cannot go
through a sink, because it is parsed in groups of 256 records; with a payload range, JSON with a header joins those groups too.

A reader walks the writer's schema and passes typed values to a `ValueSink`. A value that already has its column's type is
stored directly. Any other value is written as JSON text and goes through JSON's `ValueReader` or `PathTree`, so conversion
rules and error messages exist once. Names are matched once for each schema, by JSON's `ColumnMatcher`.

Apache Avro parses Avro schemas. Wire parses `.proto` text, and protobuf-java links it and skips unknown fields. Wire refuses
editions, so their first line is replaced and the two features that change decoding are copied to the descriptor. Protobuf
takes two passes, because fields may come in any order and repeat. Building `GenericRecord` or `DynamicMessage` objects was
not measured. The libraries' own decoders of primitives were (61,808 records, one run each at a load over 100, so only indications):

| Nanoseconds a record | JSON | Avro | Protobuf |
|---|---|---|---|
| `BinaryDecoder` and `CodedInputStream` | 396 | 499 | 664 |
| `ByteCursor`: varints a word at a time | 394 | 442 | 652 |
| Text map entries without a frame | | | 531 |

## Speed

**Ingest.** CPU nanoseconds a record of the whole writer process, which read a backlog of 3,003,462 reference events (500,577
distinct; LZ4; two partitions) into a new table. Three cores of a machine at a load of 60 to 90, with a checkpoint each second.
Compaction, which costs all formats the same, was off. The variants alternated, and the last round's sums were equal.

| Round | JSON, 49c90383 | JSON | Avro | Protobuf |
|---|---|---|---|---|
| Cold JVM, JSON first | 7,358 | 8,127 | 3,629 | 3,586 |
| 1 | 3,123 | 3,010 | 3,183 (1.06 times JSON) | 2,993 (0.99) |
| 2 | 2,714 | 2,404 | 2,890 (1.20) | 3,020 (1.26) |
| 3 | 2,933 | 2,910 | 2,987 (1.03) | 3,363 (1.16) |
| 4 | 2,704 | 2,614 | 2,724 (1.04) | 3,233 (1.24) |

**Conversion alone is over 1.5 times.** `RecordFormatBenchmark FORMAT SECONDS PASSES` measures it. Separate JVMs varied by a factor
of two on that machine, and had earlier suggested 1.2 and 1.5. So each variant got its own class loader in one JVM, and 60 passes
over 125,000 records alternated. Three runs, with equal row checksums:

| | JSON, 49c90383 | JSON | JSON with a header | Avro | Protobuf |
|---|---|---|---|---|---|
| Bytes a record | 453 | 453 | 458 | 189 | 204 |
| Best pass, ns | 296, 281, 281 | 297, 291, 288 | 302, 303, 286 | 429, 429, 414 | 498, 544, 531 |
| Median ratio to JSON (for JSON, to 49c90383) | | 1.01, 1.01, 1.04 | 1.01, 1.04, 0.99 | 1.78, 1.62, 1.46 | 2.21, 2.08, 1.83 |

The guess that any binary decoder would beat JSON was wrong. JSON parses 256 records one field at a time, which overlaps their
dictionary lookups; here `TextDictionary` has 15 to 22% of the profile samples. Smaller records win some of it back: zstd
decompression takes 225 ns a record against JSON's 357. Decoding binary records in groups, and Protobuf in one pass when its fields
ascend, were not tried; at JSON's cost they would save 5 to 15% of a writer's CPU. The roofline was not computed.

## Nested Protobuf messages

A record names its type by indexes. Serializers that work from a compiled descriptor count the implicit entry type of each `map`
among the nested types (seen with Python's). From our reading, Confluent's Java serializer counts the messages of the registered
text, where `map<>` declares none. A registered descriptor has one meaning; a text with `map<>` has two.

| Option | Result |
|---|---|
| Count declared messages (the first design) | Python's index is out of range, or silently selects the next sibling |
| Count as protoc does | The same for Java. A registry that prints fields before nested types also loses protoc's order. |
| Every type that the index can mean, then the one whose field numbers and wire types fit | Chosen. If two fit, the record is rejected with both names, because a guess would fill the wrong columns. |

## Registry

- Only HTTP 404 with error code 40403 rejects a record, and only if the request began after the record was fetched.
- A writer's reader waits at most 500 ms for a request. Then only that partition pauses, keeping the rows before the record.
- Python's serializer registers a Base64 descriptor, so that form is read too.
- A schema of another format rejects its records. One that cannot be parsed did too at first, to keep the partition moving; it now makes the partition wait ([TB1](../bugs/bug-TB1-unparsed-schema-rejects-valid-records.md)).
- JSON with a header never contacts the registry: no JSON text starts with a zero byte, and the schema adds nothing.
- `format` is immutable, because `RESUME INGEST` compares saved rows with converted records.

Confluent's Python serializers wrote 20,000 records of each format through Apicurio 2.3.1, behind nginx with HTTPS and a login.
The Avro and Protobuf tables waited through a refused login, a paused registry and a killed writer. Every value was then right, and
none rejected. Confluent's registry and Java serializers, and Karapace, were not available.

## Type widening and DROP NOT NULL

Readers take each column's physical type from the schema in the Parquet footer, which they already fetch, and its definition
level from the file's index. The footer has no checksum of its own beyond the blob service's; its field ids are compared with the
index. Merges and `DELETE` take the schema from the snapshot that lists their files, so they never write a value into a narrower type.

A run with real clients found that writers kept the narrow type after `ALTER`, because types were not in the parsing fingerprint.
`Column.isWidened` adds the type and nullability without changing stored fingerprints.

A table of 640,000 rows answered 20 queries like an always-wide copy: with level-2 indexes, after the change, with files of both
widths, after a restart, a merge of both and a `DELETE`. An old snapshot kept its answers. `WidenedFilesTest` and `TypeWideningTest` repeat most of it.

## Defects found by reading the first version against later fixes

| Defect | Fix | Test |
|---|---|---|
| Base64 or generated JSON made rows of up to 4 MiB, which `INSERT ... SELECT` could not restore ([N621](../bugs/bug-N621-overlapping-paths-exhaust-writer.md)) | `RowTextLimit` applies | `BinaryRecordMemoryTest` |
| Each converter kept 64 schemas of up to 1 MiB | 1 MiB in all | `RegistryDecoderTest` |
| Of two fields for one column, the better name won even when it was unset, and the other's value was lost | Chosen for each record, by JSON's precedence ([LS2](../bugs/bug-LS2-field-of-a-reused-name.md)) | `ProtobufReaderTest` |
| An outage during a forced rejection left its reason set, which rejected later valid records | The reason is reset | `RegistryDecoderTest` |
| A group in a registered descriptor was read as a 32-bit number | Groups are read | `ProtobufReaderTest` |
| `RESUME INGEST` failed if the registry took over 500 ms | It waits for the response | `RegistryOutageTest` |
| Replaying an old log would apply a widening that its version had refused | `UnbatchedCommands` refuses it | `ColumnCommandTest` |

`Column.equals` ignores nullability, so that cached blocks survive `DROP NOT NULL`. A transaction therefore compares it separately.
