/**
 * Reference-counted blocks in native memory and on local disk, and their eviction. Nothing here
 * depends on what a block holds.
 */
package io.loglake.cache.block;
