package io.loglake.engine;

import java.util.Set;

/** The hash tables of joins whose right side reads only broadcast inputs. Thread-safe. */
public final class SharedJoinTables implements AutoCloseable {
  public SharedJoinTables(Set<Integer> broadcastInputIds, QueryContext context) {}

  @Override
  public void close() {}
}
