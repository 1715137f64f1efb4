/**
 * Reuse of the partial results of immutable file sets, so that a repeated aggregate scans only its
 * new files and those at the bounds of its time range. {@link io.loglake.scan.reuse.ReusePath} is
 * the entry point.
 */
package io.loglake.scan.reuse;
