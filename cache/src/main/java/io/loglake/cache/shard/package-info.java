/**
 * Covers the files of one shard with segments at every snapshot, and prefetches and merges those
 * segments in the background.
 */
package io.loglake.cache.shard;
