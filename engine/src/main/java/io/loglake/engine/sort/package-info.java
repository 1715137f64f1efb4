/** Sorts row positions by key. */
package io.loglake.engine.sort;
