/**
 * Computes the expected answers of benchmark queries from the generated rows, without the engine.
 */
package io.loglake.bench.oracle;
