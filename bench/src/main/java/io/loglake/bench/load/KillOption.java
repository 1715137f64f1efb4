package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.server.local.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The flag that kills nodes of a local cluster during a run. */
public final class KillOption {
  @Option(
      names = "--kill",
      paramLabel = "NODE",
      split = ",",
      description = "Kill these nodes, such as query-2, a third into the measured time.")
  private List<String> killedNodeIds = new ArrayList<>();

  public void validate(LocalCluster cluster) {
    Benchmarks.requireValid(
        cluster.getNodeIds().containsAll(killedNodeIds),
        "Expected --kill among " + cluster.getNodeIds());
  }

  public void killNodes(LocalCluster cluster, Schedule schedule) {
    Benchmarks.sleepUntil((2 * schedule.measureStartMillis() + schedule.getNormalEndMillis()) / 3);
    cluster.killNodes(killedNodeIds);
  }
}
