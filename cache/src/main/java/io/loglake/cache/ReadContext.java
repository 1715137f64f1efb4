package io.loglake.cache;

import io.loglake.core.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** The query or background task on whose behalf segments are read. */
public interface ReadContext {
  ObjectStore.ReadPriority getPriority();

  /** Waits for {@code future}; may throw if the query is canceled. */
  <T> T await(CompletableFuture<T> future);

  void recordHit();

  void recordMiss(long remoteBytes);
}
