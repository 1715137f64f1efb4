/**
 * Columns that no file stores, such as one key of a map or an expression. The cache loads, encodes,
 * prefetches and evicts them like stored columns; their inputs need not be cached.
 */
package io.loglake.cache.derived;
