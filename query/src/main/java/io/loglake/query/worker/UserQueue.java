package io.loglake.query.worker;

import io.loglake.query.worker.Priority.Level;

/** The queues of one user, one in each level. {@link CpuScheduler} guards it. */
final class UserQueue {
  private final LevelQueue regular;
  private final LevelQueue limited;

  UserQueue(int coreCount) {
    regular = new LevelQueue(coreCount);
    limited = new LevelQueue(coreCount);
  }

  LevelQueue getQueue(Level level) {
    return level == Level.REGULAR ? regular : limited;
  }

  int getTaskCount() {
    return regular.getTaskCount() + limited.getTaskCount();
  }
}
