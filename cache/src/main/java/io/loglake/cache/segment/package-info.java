/** Builds the blocks of a segment, on loader threads and within a heap budget. */
package io.loglake.cache.segment;
