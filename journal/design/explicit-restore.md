# A restore never infers

Closes E11, N42 and N188.

## The problem

A restore guessed three things, and for each guess two histories left the same bytes:

| Guess | Evidence | Indistinguishable from |
|---|---|---|
| A missing file was deleted to free a full store (E11) | A deleted seal | A file that was lost afterwards |
| This is a clone (N188) | No known RPC address | The same cluster on new addresses |
| This backup is the newest (N42) | Its blob nodes answer | Disks of 48cf409 that missed the cluster's growth |

Each earlier fix added evidence (seals for each table, the addresses of all roles) and left a smaller case.

## The rule

Without flags a restore means the same cluster, the newest backup and every file. The operator states anything else.

- `RestoredTables` refuses every missing object and lists tables, rows and time ranges. `--omit-missing-files` needs a complete listing,
  because an omitted file is later collected as an orphan. A missing manifest allows only `--omit-table`.
- `--clone` replaces the backup's Kafka registry and disk generations by those of the running catalog. Merely dropping them would leave
  the cluster without a registry until its nodes register again, up to 2 s later.
- Without `--clone`, unused Kafka nodes give up their new cluster while a node id of the backup may return, now with three controllers too.
  Nodes call only brokers that have registered with this catalog. That was not enough: Kafka itself connects to every controller address, so
  a new node id would have joined the original's cluster. An empty disk is therefore not formatted until the controllers have registered, or
  a registered peer has a disk of that cluster. `kafka.accept_data_loss` then founds a new cluster.
- A backup whose blob nodes have no disk ids needs `--backup`.

Deleted: `CloneDetector`, `BackupSeals`, `TableSeals`, `SealDirectory` and `ObjectStore.listUndeletedObjects`. Orphan collection deletes
the stored seals, and a Kafka node's registration deletes `ingest/kafka_addresses/`.

## Options

| Option | Verdict |
|---|---|
| Refuse a restore while a Kafka node of the backup is absent | Queries need no Kafka, and brokers may start after the restore (N165). The command prints those nodes instead. |
| One flag for all missing files | It would accept a lost file of a table that nobody freed, which is E11 again. |
| Let `--omit-table` keep a table that is complete | Its result would depend on which blob nodes answer. |
| Let a restore without `--clone` trim an external Kafka again | One forgotten flag would delete the original's unsaved records (N55). |

## Cost

- A rehearsal, a restore after a full store was freed, and a restore of 48cf409's backup need a flag.
- After a restore with other Kafka node ids and no `--clone`, ingest waits for those nodes or for `kafka.accept_data_loss`.
- A backup saves one listing, and a new table one object. Orphan collection has two more listings of empty prefixes.

## Still possible

The operator states something false. Rows of an omitted file that an import or `INSERT` wrote are not in Kafka, and the import still
counts as done.

## Tests

`CatalogOwnershipTest.refusesRestoreWithLostFileAfterRetentionFreesFullStore` (E11),
`CatalogRestorerTest.restoresBackupWithoutBlobDiskIdsOnlyIfItIsNamed` (N42), and in `BrokerRegistrationTest`
`rejoinsTheRestoredClusterFromANewAddress` and `waitsForRestoredNodesWithoutContactingThemUntilTheyAreDeclaredLost` (N188).
