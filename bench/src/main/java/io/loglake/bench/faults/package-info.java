/**
 * {@code bench faults}: injects faults under load, and checks the recorded history against the
 * guarantees.
 */
package io.loglake.bench.faults;
