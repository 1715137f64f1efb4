package io.loglake.cache.segment;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.concurrent.CompletableFuture;

/** Reads segments for no query. {@code checkpoint} may delay long work between its steps. */
public record BackgroundReadContext(DictionaryLease dictionaries, Runnable checkpoint)
    implements ReadContext {
  public BackgroundReadContext(DictionaryLease dictionaries) {
    this(dictionaries, () -> {});
  }

  @Override
  public void checkCanceled() {
    checkpoint.run();
  }

  @Override
  public DictionaryLease getDictionaries() {
    return dictionaries;
  }

  @Override
  public ReadPriority getPriority() {
    return ReadPriority.BACKGROUND;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  @Override
  public void recordHit() {}

  @Override
  public void recordMiss(long remoteBytes) {}
}
