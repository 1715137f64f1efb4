# J8: creating users took more than linear time

**How it showed.** Four transactions of 500 `CREATE USER` took 8, 22, 41 and 55 s.

**Cause.** Each statement applied all earlier ones of its transaction again, and each application added up the sizes of all accounts for their limit.

**Fix.** `DefinitionPreviews` keeps the result of the pending DDL. A statement copies it onto its own snapshot, in constant time for properties, unless another session has changed something that the DDL read.
A batch adds up the sizes once and then maintains the sum. Caching only the sum would have left a transaction quadratic, also for views, whose queries were bound again each time.

**Test.** `RoleTest.createsAUserAtACostThatEarlierUsersDoNotRaise` compares allocated bytes, which do not depend on the machine's load.
Four groups of 200 statements in one transaction allocated 369, 1,637, 3,821 and 6,900 MB before, and 9, 6, 6 and 6 MB after.
On three overloaded cores, one run of the four transactions took 11.8, 9.9, 9.8 and 8.0 s. Each statement still derives its password's verifier twice.

**Cost.** A transaction holds its changed properties until it ends. Each batch, so each autocommit `CREATE USER`, still reads the size of every account once.
