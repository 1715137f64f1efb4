/** Computes window functions over sorted partitions. */
package io.loglake.engine.window;
