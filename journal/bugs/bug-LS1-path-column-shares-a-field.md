# LS1: a PATH column that shares its field with another column was mostly NULL

**Found by.** An independent model tester.

**How it showed.** With `amount INTEGER` beside `amount_exact DECIMAL PATH '$.amount'`, 512 of 5,000 rows had the second value. None was rejected.

**Cause.** `RecordGroup.readField` has loops for integers and for cached strings, which fill the field's own column and never looked at its paths.
The first 512 records go through the general parser, so every test with few records passed.

**Fix.** A field with paths takes the general reader of the group.

**Test.** `FieldMatchingTest.fillsAPathColumnThatSharesItsField`, and the generated `FieldMappingTest`.

**Cost.** Such a field loses the specialized loop; not measured. Stored rows are not repaired: the changelog says how to reload them.

**Retest** (independent model tester, fields and import). Right in 40 generated tables, each with 6,000 Kafka records and imports.
