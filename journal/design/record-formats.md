# Avro, Protobuf and type widening

Issue 34, part 2. The features work on a cluster with real clients. **The speed target is missed for conversion alone**.

## Decoding

A reader walks the writer's schema and passes typed values to a `ValueSink`. A value that already has its column's type is
stored directly. Any other value is written as JSON text and goes through JSON's `ValueReader` or `PathTree`, so conversion
rules and error messages exist once. Names are matched once for each schema, by JSON's `ColumnMatcher`.

Apache Avro parses Avro schemas. Wire parses `.proto` text, and protobuf-java links it and skips unknown fields. Protobuf
takes two passes, because fields may come in any order and repeat. Building `GenericRecord` or `DynamicMessage` objects was
not measured.

## Speed

`RecordFormatBenchmark FORMAT SECONDS PASSES`: reference events, thread CPU nanoseconds a record, the best pass of each run.
The formats ran at the same time in three JVMs on a busy machine, and gave equal row checksums.

| | JSON | Avro | Protobuf |
|---|---|---|---|
| Bytes a record | 453 | 189 | 204 |
| Conversion, 498,703 records, three runs | 382, 367, 397 | 409, 499, 445 | 637, 557, 581 |
| The median passes of those runs | 439, 502, 470 | 501, 511, 539 | 771, 625, 667 |
| zstd decompression of the values | 359, 352, 360 | 219, 226, 222 | 229, 228, 232 |
| Conversion plus decompression | 741, 719, 757 | 628, 725, 667 | 866, 785, 813 |
| Conversion, 12,314 records, one run | 435 | 446 | 563 |

Conversion costs 1.2 (Avro) and 1.5 (Protobuf) times JSON's; with zstd, 0.9 and 1.1 times. The guess that any binary decoder
would beat JSON was wrong. JSON parses 256 records one field at a time, which overlaps their dictionary lookups; here
`TextDictionary` has 15 to 22% of the profile samples. The roofline was not computed.

| Step (61,808 records, one run each at a load over 100, so only indications) | JSON | Avro | Protobuf |
|---|---|---|---|
| `BinaryDecoder` and `CodedInputStream` | 396 | 499 | 664 |
| `ByteCursor`: varints a word at a time | 394 | 442 | 652 |
| Text map entries without a frame | | | 531 |

On a cluster with one node of each role and a 1 s checkpoint interval, with six-field records from confluent-kafka for Python,
the time from the first send to the last visible row was, in two runs:

| Records | JSON | Avro | Protobuf |
|---|---|---|---|
| 10 (JSON ran first, on a cold cluster) | 2.1, 2.8 s | 1.3, 1.4 s | 1.5, 1.7 s |
| 1,000,000 (5,000 distinct) | 2.1, 2.4 s | 1.9, 2.0 s | 1.9, 2.3 s |

## Registry

Tried by hand with Apicurio 2.3.1 from Maven Central and confluent-kafka's `AvroSerializer` and `ProtobufSerializer`, with a
widened `bucket_by` column and a killed writer: all three formats gave equal totals. CI uses `MockRegistry`.

- Only HTTP 404 with error code 40403 rejects a record, and only if the request began after the record was fetched.
- A reader waits at most 500 ms for a request. Then only that partition pauses, keeping the rows before the record.
- Python's serializer registers a Base64 descriptor, so that form is read too.
- A schema that cannot be parsed or has another format rejects its records. The interface names only malformed records and
  missing ids, but waiting would stop the partition for good.
- `format` is immutable, because `RESUME INGEST` compares saved rows with converted records. Unbatched log entries of earlier
  versions still refuse other formats at replay.

## Type widening

Readers take each column's physical type from the schema in the Parquet footer, which they already fetch. The footer has no
checksum of its own beyond the blob service's; its field ids are compared with the index.

The real-client run found that writers kept the narrow type after `ALTER`, because types were not in the parsing fingerprint.
`Column.isWidened` adds them without changing stored fingerprints.

## Remaining steps

1. Speed: decode groups of records one field at a time, as `RecordGroup` does, and read Protobuf in one pass when its fields
   ascend. Measure on a quiet machine, also the added cost of opening a file.
2. Not run: full CI; Confluent's registry, Java serializers, HTTPS and real
   authentication; schema references against a real registry; `RESUME INGEST`, stripes and quiet tables with these formats;
   a merge known to hold both narrow and wide files (a merge ran after widening, and `verify` passed); cache checkpoints
   after widening; Iceberg reads of widened decimals.
3. Message indexes of `.proto` text do not count implicit map entries, but Python's serializer does. That matters if the
   record type is a nested message declared after a map, and the registry prints that map as `map<...>`.
4. README.md still says that records are JSON. Add this file to journal/README.md.
5. For review: `ArchitectureTest` now skips test jars, because the integration tests use that of `ingest`. `LocalCatalogTest`
   uses `xml`, not `avro`, as its invalid format.

## Independent test

84,000 records of each format, with 13 schema versions, a failing mock registry, two writer kills and widening under load: every
value matched the producer's history, also after a restart and a `DELETE`, and the 835 overflows were rejected. A table that
e72d234 wrote kept its totals when it was widened. Neither run reached a merge.

`RecordFormatsTest` passed 10 of 10 runs and `TypeWideningTest` 9. In the tenth, a node could not bind a port of its reserved
`PortRange` at cluster start. The owner of the port was not identified.
