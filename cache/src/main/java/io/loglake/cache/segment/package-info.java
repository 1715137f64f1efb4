/** Reads the blocks of one segment, and builds missing ones within a heap budget. */
package io.loglake.cache.segment;
