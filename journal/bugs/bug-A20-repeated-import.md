# A20: an interrupted import duplicates rows

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** Ctrl-C saved 535,678 of 3,000,000 rows, and the same command then made it 3,535,678.

**Cause.** Nothing recorded what an import had sent.

**Fix.** Records go in Kafka transactions that carry the progress, which the catalog holds too. [import.md](../design/import.md)
has the alternatives and wrong guesses.

**Test.** `FileImporterTest`; `IngestCommandsTest.resumesAnImportThatWasKilled`.

**Cost.** One catalog property for each file. An external Kafka must grant transactional ids and groups. A killed import
holds back its partitions for up to 40 s.

**Retest.** A new independent model tester (clients) found N30.
