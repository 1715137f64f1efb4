/** Measures coordinators, combiners and task routing on simulated query nodes. */
package io.loglake.bench.fanout;
