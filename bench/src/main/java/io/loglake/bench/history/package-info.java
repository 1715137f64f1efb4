/**
 * {@code bench history}: the evening peak on a table of 30 days that is much larger than the
 * caches.
 */
package io.loglake.bench.history;
