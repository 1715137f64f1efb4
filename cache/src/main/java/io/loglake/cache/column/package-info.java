/**
 * The layouts of runs, times and column values in blocks: an encoder and a read-only view for each.
 */
package io.loglake.cache.column;
