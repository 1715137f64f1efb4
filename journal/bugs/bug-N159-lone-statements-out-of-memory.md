# N159: statements that ran alone failed for lack of memory

- **Found by:** an independent model tester, scale and memory, on commit f1b6ba5.
- **Symptom:** On an idle 4 GiB node, a `string_agg` of 80 to 120 MB failed with `53000`. With a memory limit of 48 MiB, a sort with `OFFSET 400000` failed with `53200`.
- **Cause, fix, test and cost:** The first is [N132](bug-N132-large-row-on-idle-node.md) and the second [N131](bug-N131-sorts-spill-together.md).

After those fixes the tester's script gets no `53000`, and all its sorts match DuckDB. Values of 80 MB are returned. Over a table, those of 100 MB and more fail with `53200`.

**Retest** (independent model tester, query execution). Lone sorts with large offsets matched PostgreSQL 15 and no lone string_agg got 53000, although
one of 80 MB from 400,000 rows got 53200.
