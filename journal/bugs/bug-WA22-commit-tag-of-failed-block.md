# WA22: COMMIT of a failed block had the tag COMMIT

- **Found by:** an independent model tester.
- **How it showed:** After an error in a block without changes, `COMMIT` answered `COMMIT`; PostgreSQL answers `ROLLBACK`.
- **Cause:** Such a block was treated as committed, so that it keeps its settings (N31).
- **Fix:** The tag is `ROLLBACK`, and cursors `WITH HOLD` close. The settings are still kept, because the block had answered statements under them and drivers ignore the tag.
- **Test:** `TransactionBindingTest.reportsTheCommitOfAFailedBlockAsARollback`, `PortalTest.repliesAsPostgresDoes`.
- **Cost:** None.

The first attempt also discarded the settings, which brought N31 back.
