/**
 * The generic engine, which runs any plan on one node. {@link io.loglake.engine.Engine} is the
 * entry point.
 */
package io.loglake.engine;
