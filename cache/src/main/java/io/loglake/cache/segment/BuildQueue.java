package io.loglake.cache.segment;

import io.loglake.core.BackgroundThreads;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs index builds in the background, the one with the highest priority first. Thread-safe. */
final class BuildQueue {
  private static final int MAX_QUEUED_COUNT = 4096;

  private final Executor executor;
  private final int maxWorkerCount;
  private final ToDoubleFunction<Build> getPriority;
  private final Consumer<Build> runner;
  private final Map<Key, Build> queued = new LinkedHashMap<>();
  private final Set<Key> running = new HashSet<>();
  private CompletableFuture<Void> idleFuture = CompletableFuture.allOf();
  private int workerCount;
  private boolean isClosed;

  /** The requested type is the first of {@code types}, which one pass builds. */
  record Build(Segment segment, List<IndexType> types) {
    IndexType getType() {
      return types.getFirst();
    }
  }

  private record Key(Segment segment, IndexType type) {}

  /** {@code getPriority} is evaluated whenever a worker takes a build. */
  BuildQueue(
      Executor executor,
      int maxWorkerCount,
      ToDoubleFunction<Build> getPriority,
      Consumer<Build> runner) {
    this.executor = executor;
    this.maxWorkerCount = maxWorkerCount;
    this.getPriority = getPriority;
    this.runner = runner;
  }

  synchronized boolean contains(Segment segment, IndexType type) {
    Key key = new Key(segment, type);
    return running.contains(key) || queued.containsKey(key);
  }

  /** Ignores {@code build} if the queue is full or closed. */
  synchronized void addBuild(Build build) {
    if (isClosed || queued.size() >= MAX_QUEUED_COUNT) {
      return;
    }
    queued.putIfAbsent(new Key(build.segment, build.getType()), build);
    if (workerCount < maxWorkerCount) {
      executor.execute(this::runBuilds);
      idleFuture = workerCount++ == 0 ? new CompletableFuture<>() : idleFuture;
    }
  }

  /** Returns a future that completes when no build is queued or running. */
  synchronized CompletableFuture<Void> awaitBuilds() {
    return idleFuture.copy();
  }

  /** Drops the queued builds. */
  synchronized void close() {
    isClosed = true;
    queued.clear();
  }

  private void runBuilds() {
    while (takeBuild() instanceof Build build) {
      BackgroundThreads.reportFailures(() -> runner.accept(build)).run();
      finishBuild(build);
    }
  }

  /**
   * Returns null, and ends the calling worker, if no build is left for it. The builds of a segment
   * run one at a time, because each may add the types of the others.
   */
  private synchronized @Nullable Build takeBuild() {
    Build best = null;
    double maxPriority = Double.NEGATIVE_INFINITY;
    for (Build build : queued.values()) {
      double priority = getPriority.applyAsDouble(build);
      if (priority > maxPriority
          && running.stream().noneMatch(key -> key.segment.equals(build.segment))) {
        best = build;
        maxPriority = priority;
      }
    }
    if (best != null) {
      Key key = new Key(best.segment, best.getType());
      queued.remove(key);
      running.add(key);
    } else if (--workerCount == 0) {
      idleFuture.complete(null);
    }
    return best;
  }

  private synchronized void finishBuild(Build build) {
    running.remove(new Key(build.segment, build.getType()));
  }
}
