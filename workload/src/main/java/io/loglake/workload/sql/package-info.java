/**
 * The syntax tree of generated queries. Benchmarks render one tree in each system's dialect, and
 * their oracle interprets it.
 */
package io.loglake.workload.sql;
