/** The queries of the benchmark workload, and their generator. */
package io.loglake.bench.query;
