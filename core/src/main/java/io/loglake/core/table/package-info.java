/** Table metadata: schemas, snapshots, data files, buckets and shards. */
package io.loglake.core.table;
