/** Nodes, their roles and membership, and the ring that assigns buckets to them. */
package io.loglake.core.cluster;
