# JSON values beside maps

**Problem.** There were two models. One held JSON as a map with a declared type, and refused every value that a map would change. The
other, of 451359f, holds JSON as text with a type domain.

**Decision.** The domain replaces the declared type; twelve tested statements that were refused now equal PostgreSQL. `real`, `smallint`
and `char` stay declared types, and pass through views, recursive queries and `max_by`. In 451359f a cast of a map to `jsonb` returned the
map, whose text and key order differ. It is a real conversion now; `->` and `->>` skip it.

**Numbers in maps (W3).** A map stores `1` and `"1"` alike, so `m @> '{"n": 1}'` found no row.

| Option | Why not |
|---|---|
| Read text that looks like a number as one | `{"zip": "12345"}` then fails in the same way. |
| Convert the other operand to text | `1.0` misses `1`, and `"1"` matches it. |

Neither was built. The comparison fails with `0A000` if the other operand has a value that a map would not return unchanged. `DeclaredTypes`
carries the origin through subqueries; a `CASE` or `UNION` that mixes a map's values with other JSON loses it. Nested values keep their types.

**Privilege functions.** `has_table_privilege` was first written with correlated subqueries, and eight calls exceeded the limit of 2,000
operators. Its lists of users and grants are uncorrelated now, and become constants.

The loss of the origin in `CASE` and `UNION` was later fixed; see [the independent test](resolve-before-simplify.md#independent-test).
