/** The accumulators of aggregate functions, funnels included. */
package io.loglake.engine.aggregate;
