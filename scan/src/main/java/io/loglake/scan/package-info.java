/**
 * Answers the leaves of a query plan on one node. {@link io.loglake.scan.ScanService} is the entry
 * point. {@link io.loglake.scan.ScanPlanner} chooses a plan for each node, and the driver in {@code
 * task} hands splits to the kernels in {@code aggregate}, {@code funnel} and {@code rows}.
 * docs/internals/scan-kernels.md has the flow, and docs/reference/glossary.md the terms.
 */
package io.loglake.scan;
