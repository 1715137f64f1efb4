/**
 * Pushes to each query node its slice of a new level-0 file: the byte ranges that it would read.
 */
package io.loglake.slices;
