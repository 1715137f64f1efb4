# N30: repeated imports duplicate rows

**Found by.** An independent model tester, clients and connectors, in the fix of A20.

| How it showed | Cause | Fix |
|---|---|---|
| An appended file, imported with `--null`, saved a row twice. | The flag made `"",""` a record, which shifted later record indexes. | Such a row counts only with text columns. The state has a hash of its records' line numbers, and any other shift is an error. |
| A second table of the topic saved a resent record twice. | Only the rejected copy had a key. | The second copy has a key too, and other tables reject it. |
| An appended UTF-16LE file was refused. | Line breaks were compared as single bytes. | They are decoded. |
| An earlier, shorter copy of a loaded file is saved again. | Only the digest of each whole import is stored. | The state has hashes of its first 1, 2, 4, ... records. A shorter file is loaded if a hash covers all its records, and refused if one covers half. One command registers its shorter files first. |
| A copy that is truncated within the last record is saved again. | As many records in fewer bytes counted as another export, because comparing byte counts alone had refused a CSV export of a loaded JSON file. | Such a file is compared too if it has no final line break. |

**Test.** `FileImporterTest`.

**Cost.** An appended file is parsed twice more, and a state grows by at most 31 numbers. A different, shorter file with the same
first half needs `--import-id`. The hashes are of converted records, so they miss a CSV copy if `--null`, `--decimal-comma`
or an added column changed its records in between. A truncated record with no complete record of the same import before it
is saved, because nothing distinguishes it from a new one. A resent record is a rejected record in the topic's other tables, also in
one that rejected its first copy.

**Retest** (independent model tester, clients and connectors). Growing, gzipped, empty and shorter files were loaded once or refused, but an appended
line that equalled another file's was skipped with exit status 0 (N100).

**Retest** (independent model tester, clients and connectors). Truncated, gzipped and UTF-16 copies were loaded once or refused, and killed, paused
and concurrent imports saved 2 million rows exactly once, but a shorter copy was saved again after ADD COLUMN, another --null or when only non-records
followed it (N123), and so was one imported at the same time as the longer file (N122).

**Later.** An import no longer goes through Kafka, and its state keeps the first record: [import-commits-its-own-files.md](../design/import-commits-its-own-files.md).
