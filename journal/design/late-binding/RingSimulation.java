import java.util.*;

/**
 * Compares which alternatives of a shard are kept in memory. Run: java RingSimulation.java
 *
 * <p>210 nodes in groups of 30 with 10 shards each, 300 closed-loop clients, first-in first-out
 * queues and load reports that are 0.1 to 0.3 s old. It has no hedges and no moves of owners. A load takes
 * 3 s in the background and 1 s of the node's time.
 */
public class RingSimulation {
  enum Design { OWNERS_ONLY, RING_STATIC, SCATTERED_STATIC, RING_BY_NEED, SCATTERED_BY_NEED, RING_AND_ONE_SCATTERED_BY_NEED }
  enum Scenario { UNEQUAL, WEAK_ARC, SLOW_NODES, ZONE_DOWN }
  static final int NODES = 210, GROUP = 30, SHARDS = 10 * NODES;
  static final double STEP = 0.01, MEAN_TASK_SECONDS = 1 / 120.0;

  static final double MIN_SUMMED_NEED = Double.parseDouble(System.getProperty("need", "4"));

  static class Scan { double start; int pendingCount; List<Double> ends = new ArrayList<>(); }
  static class Task { Scan scan; double work; }

  public static void main(String[] arguments) {
    System.out.println("| Scenario | Spare shards | Design | Share of the capacity used | p99 (s) | Median node done, over latency | Loads |");
    for (Scenario scenario : Scenario.values())
      for (int spareCount : new int[] {3, 7})
        for (Design design : Design.values())
          if (design != Design.OWNERS_ONLY || spareCount == 3) {
            double[] sums = new double[4];
            for (int seed = 1; seed <= 3; seed++) {
              double[] result = simulate(design, scenario, spareCount, seed);
              Arrays.setAll(sums, index -> sums[index] + result[index] / 3);
            }
            System.out.printf("| %s | %d | %s | %.0f%% | %.1f | %.0f%% | %.0f |%n", scenario, spareCount, design, 100 * sums[0], sums[1], 100 * sums[2], sums[3]);
          }
  }

  static double[] simulate(Design design, Scenario scenario, int spareCount, int seed) {
    Random random = new Random(seed), speedRandom = new Random(seed + 100);
    boolean isScattered = design.name().startsWith("SCATTERED"), followsNeed = design.name().endsWith("NEED");
    int[][] candidates = new int[SHARDS][];
    boolean[][] isReady = new boolean[SHARDS][4];
    double[][] lastUse = new double[SHARDS][4], summedNeed = new double[SHARDS][4];
    int rankCount = design == Design.RING_AND_ONE_SCATTERED_BY_NEED ? 4 : 3;
    double[] fractions = random.doubles(SHARDS).toArray();
    List<List<int[]>> alternatives = new ArrayList<>();
    for (int node = 0; node < NODES; node++) alternatives.add(new ArrayList<>());
    int[] offsets = {1, -4, 7, -10, 13, -1, 4, -7, 10, -13};
    for (int shard = 0; shard < SHARDS; shard++) {
      int owner = shard / 10, base = owner - owner % GROUP, offset = isScattered ? offsets[shard % 10] : shard % 2 * 2 - 1;
      candidates[shard] = new int[] {owner, base + Math.floorMod(owner + offset, GROUP), base + Math.floorMod(owner - offset, GROUP), base + Math.floorMod(owner + 2 + random.nextInt(GROUP - 3), GROUP)};
      isReady[shard][0] = true;
    }
    for (int rank = 1; rank < rankCount; rank++)
      for (int index = 0; index < 10; index++)
        for (int shard = index; shard < SHARDS; shard += 10) alternatives.get(candidates[shard][rank]).add(new int[] {shard, rank});
    for (List<int[]> list : alternatives)
      if (design != Design.OWNERS_ONLY) list.subList(0, spareCount).forEach(pair -> isReady[pair[0]][pair[1]] = true);
    double[] steady = new double[NODES], episode = new double[NODES], speeds = new double[NODES], queued = new double[NODES], loadEnd = new double[NODES];
    int[][] loading = new int[NODES][];
    List<ArrayDeque<Task>> queues = new ArrayList<>();
    for (int node = 0; node < NODES; node++) {
      steady[node] = 1 - Math.min(0.2, 0.06 * speedRandom.nextExponential());
      if (scenario == Scenario.WEAK_ARC && (node == 42 || node == 44 || node == 45)) steady[node] = 0.55;
      if (scenario == Scenario.SLOW_NODES && node % 50 == 7) steady[node] = 0.1;
      if (scenario == Scenario.ZONE_DOWN && node % 3 == 1) steady[node] = 0;
      episode[node] = 1;
      queues.add(new ArrayDeque<>());
    }
    double[][] history = new double[32][NODES];
    List<Double> latencies = new ArrayList<>();
    double doneWork = 0, capacity = 0, medianShare = 0;
    int idleClientCount = 300, loadCount = 0;
    for (int step = 0; step < 24_000; step++) {
      double now = step * STEP;
      boolean isMeasured = now > 60;
      for (int node = 0; node < NODES && step % 100 == 0; node++) {
        if (episode[node] < 1) episode[node] = speedRandom.nextDouble() < 1 / 15.0 ? 1 : episode[node];
        else if (speedRandom.nextDouble() < 1 / 150.0) episode[node] = speedRandom.nextDouble(0.6, 0.85);
        speeds[node] = steady[node] * episode[node];
      }
      double[] backlogs = history[step % 32];
      for (int node = 0; node < NODES; node++) backlogs[node] = speeds[node] == 0 ? 1e9 : queued[node] / speeds[node];
      for (int node = 0; node < NODES && followsNeed && step % 100 == 0; node++) {
        if (speeds[node] == 0 || (loading[node] != null && now < loadEnd[node])) continue;
        if (loading[node] != null) { isReady[loading[node][0]][loading[node][1]] = true; lastUse[loading[node][0]][loading[node][1]] = now; }
        loading[node] = null;
        int[] best = null, worst = null;
        double bestNeed = 0, worstNeed = 1e18;
        for (int[] pair : alternatives.get(node)) {
          double need = 1e9;
          for (int rank = 0; rank < rankCount; rank++)
            if (rank != pair[1] && isReady[pair[0]][rank]) need = Math.min(need, backlogs[candidates[pair[0]][rank]] - backlogs[node]);
          double excess = need - 0.25 * backlogs[node] - 0.1;
          double sum = summedNeed[pair[0]][pair[1]] = excess > 0 ? summedNeed[pair[0]][pair[1]] + excess : 0;
          if (!isReady[pair[0]][pair[1]] && sum > MIN_SUMMED_NEED * (1 + 3 * fractions[(pair[0] + 7 * pair[1]) % SHARDS]) && need > bestNeed) { best = pair; bestNeed = need; }
          if (isReady[pair[0]][pair[1]] && now - lastUse[pair[0]][pair[1]] > 10 && need < worstNeed) { worst = pair; worstNeed = need; }
        }
        if (best != null && worst != null && worstNeed < bestNeed / 2) {
          isReady[worst[0]][worst[1]] = false;
          loading[node] = best;
          loadEnd[node] = now + 3;
          loadCount += isMeasured ? 1 : 0;
        }
      }
      for (; idleClientCount > 0; idleClientCount--) {
        double[] reported = history[Math.floorMod(step - 10 - random.nextInt(20), 32)], work = new double[NODES], maxBacklogs = new double[NODES / GROUP];
        for (int node = 0; node < NODES; node++) if (speeds[node] > 0.25) maxBacklogs[node / GROUP] = Math.max(maxBacklogs[node / GROUP], reported[node]);
        double shardWork = MEAN_TASK_SECONDS / 10 * (1 / 3.0 + 2 / 3.0 * Math.pow(200, random.nextDouble()) / 37.6);
        for (int shard = 0; shard < SHARDS; shard++) {
          int selected = -1;
          for (int rank = 0; rank < rankCount; rank++) {
            int node = candidates[shard][rank];
            if (!isReady[shard][rank] || speeds[node] == 0) continue;
            double source = selected < 0 ? 0 : reported[candidates[shard][selected]];
            if (selected < 0 || source - reported[node] > 0.05 + 0.2 * fractions[shard] * Math.max(source, maxBacklogs[node / GROUP])) selected = rank;
          }
          if (selected < 0) isReady[shard][selected = 1] = true;
          lastUse[shard][selected] = now;
          work[candidates[shard][selected]] += shardWork;
        }
        Scan scan = new Scan();
        scan.start = now;
        for (int node = 0; node < NODES; node++)
          if (work[node] > 0) {
            Task task = new Task();
            task.scan = scan;
            task.work = work[node];
            queued[node] += task.work;
            queues.get(node).add(task);
            scan.pendingCount++;
          }
      }
      for (int node = 0; node < NODES; node++) {
        double budget = speeds[node] * STEP * (loading[node] == null ? 1 : 2 / 3.0);
        capacity += isMeasured ? speeds[node] * STEP : 0;
        for (Task task; budget > 0 && (task = queues.get(node).peek()) != null; ) {
          double work = Math.min(budget, task.work);
          budget -= work; task.work -= work; queued[node] -= work; doneWork += isMeasured ? work : 0;
          if (task.work <= 0) {
            queues.get(node).remove();
            task.scan.ends.add(now + STEP - task.scan.start);
            if (--task.scan.pendingCount == 0) {
              idleClientCount++;
              if (isMeasured) {
                latencies.add(task.scan.ends.getLast());
                medianShare += task.scan.ends.get(task.scan.ends.size() / 2) / task.scan.ends.getLast();
              }
            }
          }
        }
      }
    }
    Collections.sort(latencies);
    return new double[] {doneWork / capacity, latencies.get(latencies.size() * 99 / 100), medianShare / latencies.size(), loadCount};
  }
}
