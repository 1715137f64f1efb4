package io.loglake.bench.faults;

import java.util.Set;

/** The faults that {@link FaultInjector} can inject. */
enum FaultKind {
  /** SIGKILL of one node. */
  KILL,
  /** SIGTERM of one node. */
  STOP,
  /** SIGSTOP of one node, mostly past its node timeout and leases. */
  PAUSE,
  /** One node loses all packets to and from all other nodes. */
  ISOLATE,
  /** Two nodes lose all packets between them. */
  CUT_LINK,
  /** One node cannot call the others while they can call it, or the reverse. */
  ONE_WAY_CUT,
  /** SIGKILL of a minority of every role at once. */
  KILL_MINORITY,
  /** A minority of every role, which stays connected within itself, is cut from the rest. */
  CUT_MINORITY,
  /** SIGKILL of all nodes of one role but one. They return one at a time. */
  KILL_MAJORITY,
  /** One node is killed or paused several times in quick succession. */
  FLAP,
  /** One node restarts with an empty data directory. */
  WIPE_DISK,
  /** One node restarts with an earlier copy of its data directory. */
  ROLL_BACK_DISK,
  /** Bits flip in the files of one catalog, blob or query node. */
  FLIP_BITS,
  /** The file system of one node fills up. */
  FILL_DISK,
  /** The wall clock of one process jumps forward or backward, and later returns. */
  JUMP_CLOCK,
  /**
   * While one node of a role is isolated, a second is paused and a third restarts on an old disk.
   */
  OVERLAP,
  /** SIGKILL of all nodes, which restart as after a reboot. */
  RESTART_ALL,
  /** One catalog member misses commits and the other two lose their disks. A restore follows. */
  ROLL_BACK_CATALOG,
  /** A second catalog on the same object store tries to restore the running cluster's backup. */
  SECOND_OWNER;

  boolean needsNamespaces() {
    return Set.of(ISOLATE, CUT_LINK, ONE_WAY_CUT, CUT_MINORITY, FILL_DISK, OVERLAP).contains(this);
  }

  /**
   * Returns whether the fault destroys a replica, so that all replicas must be complete before it.
   */
  boolean destroysData() {
    return Set.of(WIPE_DISK, ROLL_BACK_DISK, FLIP_BITS, OVERLAP).contains(this);
  }
}
