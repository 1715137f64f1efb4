/** {@code bench peers}: compares the cost and the answers of queries with DuckDB and ClickHouse. */
package io.loglake.bench.peers;
