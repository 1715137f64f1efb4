/** What all benchmarks share: their local cluster, SQL client, statistics and output. */
package io.loglake.bench.common;
