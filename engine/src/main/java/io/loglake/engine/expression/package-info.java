/** Compiled expressions, which evaluate a batch at a time. */
package io.loglake.engine.expression;
