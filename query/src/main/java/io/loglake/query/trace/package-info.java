/**
 * Measures where the time of each query goes. A worker divides a task's time with a {@link
 * io.loglake.query.trace.TaskTimer}, its sender adds the time in transit, and the coordinator
 * reduces all tasks to a {@link io.loglake.query.trace.QueryTrace}. Only durations cross the
 * network, so the clocks of the nodes need not agree.
 */
package io.loglake.query.trace;
