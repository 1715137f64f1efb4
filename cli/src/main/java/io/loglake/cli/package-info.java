/** The commands of {@code loglake}, except for the benchmarks. */
package io.loglake.cli;
