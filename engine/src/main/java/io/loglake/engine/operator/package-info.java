/** Physical operators, each a stream of batches. */
package io.loglake.engine.operator;
