/** Runs queries on synthetic rows at start, so that the JVM compiles the query path early. */
package io.loglake.server.warmup;
