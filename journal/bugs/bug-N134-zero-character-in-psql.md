# N134: psql prints text only up to U+0000

**Found by.** An independent model tester, clients and connectors.

**How it showed.** psql printed `/a.php` for the stored `/a.php\u0000.jpg`. psycopg received the whole value.

**Cause.** The server sends the whole value with its length, and psql treats it as a C string. PostgreSQL cannot store that character.

**Not changed.** Rejecting such records, or failing the queries that return them, would hide log lines from the drivers that read them correctly. The manual says how to make the character visible.
