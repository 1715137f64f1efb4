/** Runs producers and query clients against a cluster, and records what they observe. */
package io.loglake.bench.load;
