/** {@code bench query-node}: measures what scans cost one query node of the full-size peak. */
package io.loglake.bench.querynode;
