package io.loglake.scan.funnel;

import io.loglake.engine.aggregate.FunnelMatcher;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.aggregate.RangeCursor;

/** The working memory of both paths, which is reused between parts and queries. */
final class FunnelBuffers {
  private final FunnelContext context = new FunnelContext();
  final FunnelScan scan = new FunnelScan(context);
  final UnitEvents events = new UnitEvents(context);
  final RowLevels rowLevels = new RowLevels(context, events);
  private final RunUnits runUnits = new RunUnits(context, scan.units);
  final PostingScan postingScan = new PostingScan(context, scan.units, runUnits, events);
  final ChainScan chainScan = new ChainScan(context);
  final LaneScan laneScan = new LaneScan(context, scan.units, events, chainScan);
  final RangeCursor cursor = new RangeCursor();
  private long sizeBytes;

  /** {@code bufferMemory} must be empty, and accounts for nothing else. */
  void startQuery(FunnelQuery query, MemoryAccount bufferMemory, MemoryAccount queryMemory) {
    bufferMemory.reserve(sizeBytes);
    context.memory = bufferMemory;
    context.query = query;
    context.matcher = new FunnelMatcher(query.definition, queryMemory);
  }

  /** Drops the references to the query, and returns the size of the buffers in bytes. */
  long finishQuery() {
    sizeBytes = context.memory.getUsedBytes();
    context.clear();
    return sizeBytes;
  }
}
