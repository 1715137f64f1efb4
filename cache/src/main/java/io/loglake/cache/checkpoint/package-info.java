/** Records the disk tier in a manifest, so that a restarted node keeps its cache. */
package io.loglake.cache.checkpoint;
