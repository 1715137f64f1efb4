package io.loglake.slices;

import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import java.util.List;
import java.util.Set;

/** The shards and columns that a query node reads from every level-0 file of a table. */
public record Subscription(long tableId, Set<Shard> shards, List<Column> columns) {}
