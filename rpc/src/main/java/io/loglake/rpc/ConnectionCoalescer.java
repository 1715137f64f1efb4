package io.loglake.rpc;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The deferred actions of one connection. Only {@link #deferAction} may be called outside its I/O
 * thread.
 */
final class ConnectionCoalescer implements Coalescer {
  /** A longer batch would add delay, and save less than an eighth of a packet per message. */
  static final int MAX_ACTION_COUNT = 8;

  private final Channel channel;
  private final Queue<Runnable> actions = new ArrayDeque<>();
  private @Nullable ScheduledFuture<?> timer;

  ConnectionCoalescer(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void deferAction(long maxDelayNanos, Runnable action) {
    try {
      channel.eventLoop().execute(() -> addAction(maxDelayNanos, action));
    } catch (RejectedExecutionException _) {
      action.run();
    }
  }

  private void addAction(long maxDelayNanos, Runnable action) {
    actions.add(action);
    if (actions.size() >= MAX_ACTION_COUNT || !channel.isOpen()) {
      runActions();
    } else if (timer == null || maxDelayNanos < timer.getDelay(TimeUnit.NANOSECONDS)) {
      cancelTimer();
      timer = channel.eventLoop().schedule(this::runActions, maxDelayNanos, TimeUnit.NANOSECONDS);
    }
  }

  void runActions() {
    cancelTimer();
    while (!actions.isEmpty()) {
      actions.remove().run();
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
