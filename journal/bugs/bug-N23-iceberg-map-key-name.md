# N23: Iceberg cannot load a table with a column `"m.key"` beside a map `m`

**Found by.** A model tester.

**How it showed.** Loading the table returned status 500.

**Cause.** Iceberg indexes fields by dotted name, and the map's key has the same one.

**Fix.** The Iceberg schema appends underscores to the column until its name is unique. Readers match by field id. That
alone failed with pyiceberg, which indexes the Parquet schema in the same way, so the served footer renames the column
too.

**Test.** `EndpointTest.renamesAColumnThatHasTheNameOfAMapKey`; `OpenTableTest`, with pyiceberg.

**Cost.** The column has another name in Iceberg than in SQL.

**Retest** (independent model tester, clients and connectors). pyiceberg read the right values from tables with m.value, a map named m.key, m.key_,
m.key.key and m.key_value.key beside a map m.
