/**
 * What every scan path starts from: the matched plan, its predicates, and the segments of its
 * shards.
 */
package io.loglake.scan.task;
