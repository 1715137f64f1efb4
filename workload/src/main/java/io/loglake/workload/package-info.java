/** Generates the events of the reference workload, deterministically from a seed. */
package io.loglake.workload;
