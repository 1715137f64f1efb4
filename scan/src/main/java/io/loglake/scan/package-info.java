/**
 * Answers the leaves of a query plan from the cache of a node. {@link io.loglake.scan.ScanService}
 * is the entry point; it offers each plan node to the paths in {@code funnel}, {@code aggregate}
 * and {@code rows}. The last answers every scan. docs/reference/glossary.md defines the terms and
 * the recurring bit idioms.
 */
package io.loglake.scan;
