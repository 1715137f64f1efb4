/**
 * The table profiles of the benchmarks. The entry point is {@link
 * io.loglake.workload.profile.TableProfile}.
 */
package io.loglake.workload.profile;
