# N25: Spark cannot list a table's snapshots or files

**Found by.** The model that fixed C21, while checking it with Spark 4.0.

**How it showed.** `SELECT * FROM public.events.history` failed with `NoSuchNamespaceException`.

**Cause.** The client first asks for a table `history` in the namespace `public.events`, and tries the metadata table
only after `NoSuchTableException`.

**Fix.** Loading a table of an unknown namespace gives `NoSuchTableException`.

**Test.** `EndpointTest.loadsAMetadataTable`.

**Cost.** None.

**Retest** (independent model tester, clients and connectors). Spark 4.0 read eight metadata tables and matched SQL on 194 queries, but the manifests
table threw NullPointerException (N64).
