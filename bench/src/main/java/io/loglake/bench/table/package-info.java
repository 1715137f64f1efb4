/** Creates the table of the peak and history benchmarks, and writes its starting rows. */
package io.loglake.bench.table;
