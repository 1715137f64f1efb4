/** Scalar functions, operators and casts, and their registry. */
package io.loglake.engine.function;
