package io.loglake.query.trace;

/** The parts of the time from the start of a query to the reply of one of its tasks. */
public enum TaskPhase {
  /** Planning, earlier stages and attempts, and the transfer of the request. */
  REQUEST("waiting for its task"),

  /** Decoding the request and waiting for its snapshot. */
  START("starting the task"),
  QUEUE("waiting for a core"),
  READ("waiting for a disk or another node"),

  /** The task held a core, but the operating system or the hypervisor ran something else. */
  PREEMPTION("running, but off the CPU"),
  COMPUTATION("computing"),
  REPLY("sending the reply");

  private final String description;

  TaskPhase(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
