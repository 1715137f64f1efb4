package io.loglake.query.worker;

import com.google.common.collect.Maps;
import io.loglake.query.worker.Priority.Level;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;

/** The queues of one user, one in each level. {@link CpuScheduler} guards it. */
final class UserQueue {
  private final Map<Level, LevelQueue> queueByLevel;

  UserQueue(int coreCount) {
    queueByLevel = Maps.toMap(EnumSet.allOf(Level.class), _ -> new LevelQueue(coreCount));
  }

  LevelQueue getQueue(Level level) {
    return Objects.requireNonNull(queueByLevel.get(level));
  }

  int getTaskCount() {
    return queueByLevel.values().stream().mapToInt(LevelQueue::getTaskCount).sum();
  }
}
