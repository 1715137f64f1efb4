# M4: a new user read every table

**How it showed.** After a plain `CREATE USER`, the user read all present and later tables.

**Cause.** An account without a list of grants meant every table, and that was the default.

**Fix.** A new user is `restricted`. Reading everything is membership in `pg_read_all_data`, which `ROLE read_only` also gives. A stored account without a list is decoded as a member.

**Test.** `RoleTest.readsNoTableUntilItIsGrantedAllData`. `StoredUsersTest` opens a catalog backup that 49c90383 wrote.
Two clusters of 49c90383 with seven kinds of users were upgraded, one after a stop and one after `kill -9`. Eight statements, Iceberg's catalog and `/v1/tables` answered each user as before.

**Cost.** A script that creates a reader needs one more statement. `ALTER USER ... NOSUPERUSER` leaves a new administrator `restricted`.
