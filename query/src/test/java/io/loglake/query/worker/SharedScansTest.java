package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs tasks over three shards on one core, which is the test's thread. */
class SharedScansTest {
  private static final List<Shard> SHARDS =
      IntStream.range(0, 3).mapToObj(index -> Shard.of(new BucketRange(index, index + 1))).toList();
  private static final long MAX_RESULT_BYTES = 1000;

  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final SchedulingPolicy policy =
      new SchedulingPolicy(1, threads::add, threads::add, () -> false, () -> 0, () -> 0);
  private final AtomicLong missNanos = new AtomicLong();
  private final Set<Shard> retainedShards = new HashSet<>();
  private final SharedScans sharedScans =
      new SharedScans(
          1,
          MAX_RESULT_BYTES,
          missNanos::get,
          (_, shard) -> {
            retainedShards.add(shard);
            return () -> retainedShards.remove(shard);
          });

  /** A task's name and the indexes of its shards for each step, and a name alone at its end. */
  private final List<String> events = new ArrayList<>();

  private long arrivalNanos;
  private ShardQueue.PassMembership currentMembership;

  @BeforeEach
  void startSharing() {
    missNanos.set(TimeUnit.MILLISECONDS.toNanos(100));
    sharedScans.updateOrder(0);
  }

  @Test
  void keepsArrivalOrderAndGroupsWhileTheCacheIsWarm() {
    sharedScans.updateOrder(TimeUnit.SECONDS.toNanos(10));
    startTasks("a", "b");

    runThreads();

    assertThat(events).containsExactly("a01", "a2", "a", "b01", "b2", "b");
  }

  @Test
  void runsAllWaitingTasksOnOneShardAfterAMiss() {
    sharedScans.updateOrder(TimeUnit.SECONDS.toNanos(10));
    List<Set<Shard>> retainedAtSteps = new ArrayList<>();
    startTask("a", 0, _ -> missNanos.addAndGet(TimeUnit.SECONDS.toNanos(1)) > 0);
    startTask("b", 0, _ -> retainedAtSteps.add(Set.copyOf(retainedShards)));
    startTasks("c");

    runThreads();

    assertThat(events)
        .containsExactly("a01", "a2", "a", "b2", "c2", "b0", "c0", "b1", "b", "c1", "c");
    assertThat(retainedAtSteps)
        .containsExactly(Set.of(SHARDS.get(2)), Set.of(SHARDS.get(0)), Set.of(SHARDS.get(1)));
    assertThat(retainedShards).isEmpty();
  }

  @Test
  void addsLateTaskToTheRunningPassAndWrapsAround() {
    startTask(
        "a",
        0,
        shards -> {
          if (shards.contains(SHARDS.get(1))) {
            startTasks("c");
          }
          return true;
        });
    startTasks("b");

    runThreads();

    assertThat(events)
        .containsExactly("a0", "b0", "a1", "b1", "c1", "a2", "a", "b2", "b", "c2", "c0", "c");
  }

  @Test
  void finishesOldTaskWhileNewTasksKeepArriving() {
    startTasks("old");
    startTaskWithSuccessors(1000);

    runThreads();

    assertThat(events.indexOf("old")).isBetween(3, 100);
    assertThat(events).filteredOn("new"::equals).hasSize(1001);
  }

  @Test
  void defersTasksWhilePartialResultsExceedTheirLimit() {
    Stream.of("a", "b", "c").forEach(name -> startTask(name, MAX_RESULT_BYTES / 5, _ -> true));

    runThreads();

    assertThat(events.subList(0, 2)).containsExactly("a0", "b0");
    assertThat(events.indexOf("c0")).isGreaterThan(events.indexOf("a"));
    assertThat(events).hasSize(12).doesNotHaveDuplicates();
  }

  @Test
  void leavesItsPassesWhenATaskNeedsNoMoreSteps() {
    startTask("a", 0, _ -> false);
    startTasks("b");

    runThreads();

    assertThat(events).containsExactly("a0", "a", "b0", "b1", "b2", "b");
    assertThat(retainedShards).isEmpty();
  }

  @Test
  void opensAtMostTwoPassesWhileStepsWaitForLoads() {
    startTask(
        "a",
        0,
        shards -> {
          if (shards.contains(SHARDS.getFirst())) {
            runOtherTasks();
          }
          return true;
        });
    startTasks("b");
    runThreads();
    assertThat(events).containsExactly("a0", "b0", "b1", "a1", "a2", "a", "b2", "b");
  }

  @Test
  void finishesOtherTasksWhileADetachedStepIsBlocked() {
    startTask(
        "a",
        0,
        shards -> {
          if (shards.contains(SHARDS.getFirst())) {
            currentMembership.detachAction().run();
            runOtherTasks();
            assertThat(retainedShards).isEmpty();
          }
          return true;
        });
    startTasks("b");
    runThreads();
    assertThat(events).containsExactly("a0", "b0", "b1", "b2", "b", "a1", "a2", "a");
  }

  @Test
  void finishesOtherTasksWhileAStepFromBeforeTheSharingIsBlocked() {
    startTask(
        "a",
        0,
        shards -> {
          if (shards.contains(SHARDS.getFirst())) {
            assertThat(currentMembership).isNull();
            startTasks("b", "c");
            runOtherTasks();
            startTasks("d", "e");
            runOtherTasks();
            assertThat(events).contains("b", "c", "d", "e");
            assertThat(retainedShards).isEmpty();
          }
          return true;
        });
    runThreads();
    assertThat(events).endsWith("a2", "a");
  }

  @Test
  void finishesACanceledTaskWhoseStepsWaitForAPass() {
    ShardQueue blocker = createIdleQueue();
    for (int tableId = 2; tableId < 4; tableId++) {
      sharedScans
          .findPass(new SharedScans.TableShard(tableId, SHARDS.getFirst()), 0)
          .addMember(blocker, 0);
    }
    ShardQueue queue = startTask("a", 0, _ -> false);
    startTasks("b");
    runThreads();
    assertThat(events).isEmpty();

    queue.cancelSteps();
    runThreads();

    assertThat(events).containsExactly("a012", "a");
  }

  @Test
  void opensThePassOfAnOlderQueryBeforeTheEndOfTheCycle() {
    List<ShardPass> passes = new ArrayList<>();
    ShardQueue newer = createIdleQueue();
    ShardQueue older = createIdleQueue();
    for (int index = 0; index < 12; index++) {
      passes.add(sharedScans.findPass(new SharedScans.TableShard(index, SHARDS.getFirst()), 100));
      passes.getLast().addMember(newer, 100);
    }
    passes.getLast().addMember(older, 0);

    sharedScans.leavePass(passes.getFirst(), newer);
    assertThat(passes.getLast().isOpen()).isFalse();

    passes.subList(1, 4).forEach(pass -> sharedScans.leavePass(pass, newer));
    assertThat(passes.getLast().isOpen()).isTrue();
    assertThat(passes.subList(5, 11)).noneMatch(ShardPass::isOpen);
  }

  private ShardQueue createIdleQueue() {
    return new ShardQueue(
        sharedScans,
        policy.openSchedule("user", 0, 0, false, CostClass.ORDINARY),
        1,
        List.of(),
        1,
        null);
  }

  /** Suspends the calling step until no other step can run. */
  private void runOtherTasks() {
    SchedulingPolicy.TaskSchedule schedule =
        policy.openSchedule("user", 0, 0, false, CostClass.ORDINARY);
    schedule.getScheduler().releaseCore();
    runThreads();
    schedule.getScheduler().acquireCore(schedule.getPriority());
  }

  private void startTaskWithSuccessors(int successorCount) {
    AtomicBoolean needsSuccessor = new AtomicBoolean(successorCount > 0);
    startTask(
        "new",
        0,
        _ -> {
          if (needsSuccessor.getAndSet(false)) {
            startTaskWithSuccessors(successorCount - 1);
          }
          return true;
        });
  }

  private void startTasks(String... names) {
    Stream.of(names).forEach(name -> startTask(name, 0, _ -> true));
  }

  /** {@code step} returns whether the task needs more steps. */
  private ShardQueue startTask(String name, long resultBytesPerStep, Predicate<List<Shard>> step) {
    ShardQueue.Runner runner =
        new ShardQueue.Runner() {
          private long resultBytes;

          @Override
          public ShardQueue.StepResult runStep(
              List<Shard> shards, ShardQueue.PassMembership membership) {
            currentMembership = membership;
            events.add(
                shards.stream()
                    .map(shard -> String.valueOf(SHARDS.indexOf(shard)))
                    .collect(Collectors.joining("", name, "")));
            resultBytes += resultBytesPerStep;
            return new ShardQueue.StepResult(step.test(shards), 0, resultBytes);
          }

          @Override
          public boolean readsProtectedRows() {
            assertThat(Thread.holdsLock(sharedScans)).as("holds the lock during I/O").isFalse();
            return false;
          }

          @Override
          public void finishTask() {
            events.add(name);
          }
        };
    ShardQueue queue =
        new ShardQueue(
            sharedScans,
            policy.openSchedule("user", arrivalNanos++, 0, false, CostClass.ORDINARY),
            1,
            List.of(SHARDS.subList(0, 2), SHARDS.subList(2, 3)),
            1,
            runner);
    queue.start();
    return queue;
  }

  private void runThreads() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
  }
}
