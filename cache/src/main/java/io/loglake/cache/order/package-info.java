/** Sorts the rows of a segment by key, cluster value and time, and divides them into runs. */
package io.loglake.cache.order;
