# N341: after a restore, a new table got an old table's OID

- **Found by:** an independent model tester, operator tools.
- **How it showed:** After the restore of a suspended catalog, `\d fresh` listed the columns of two tables.
- **Cause:** The OID was the table id modulo 1,999,999,973, and a restore advances ids to 2,000,000,000, which is 27 modulo that.
- **Fix:** The modulus is 1,618,033,989, which keeps the first 50 multiples of a billion over ten million apart.
- **Test:** `RelationOidTest`.
- **Cost:** The OIDs of existing tables change once. They are not stored.
- **Limit:** 52-bit ids in 31 bits can still collide by chance, if two tables are created at exactly matching snapshots over ten million commits apart.
