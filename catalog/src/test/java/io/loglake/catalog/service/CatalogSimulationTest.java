package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogSimulationTest {
  /** Set {@code -Dsimulation.seeds=10000} for a long run. */
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 100);

  private static final Logger CACHE_LOGGER = Logger.getLogger("com.github.benmanes.caffeine");

  @BeforeEach
  void silenceInjectedReadFailures() {
    CACHE_LOGGER.setLevel(Level.OFF);
  }

  @Test
  void keepsInvariantsUnderRaces() {
    assertSeedsPass(
        (seed, eventCounts) -> new CatalogSimulation(seed, eventCounts).run(),
        List.of(
            "append",
            "append conflict",
            "compact",
            "compact conflict",
            "fenced",
            "settle",
            "drop",
            "node down",
            "deleted replaced",
            "deleted orphan"));
  }

  @Test
  void keepsInvariantsThroughDeletesAndTruncations() {
    assertSeedsPass(
        (seed, eventCounts) -> new CatalogSimulation(seed, eventCounts).enableRowRemoval().run(),
        List.of("DELETE", "TRUNCATE", "settle", "deleted replaced", "deleted orphan"));
  }

  @Test
  void keepsFilesAndSourceThroughRollbacksAndTakeovers() {
    assertSeedsPass(
        (seed, eventCounts) -> new OwnershipSimulation(seed, eventCounts).run(),
        List.of(
            "rollback", "superseded", "restored backup", "restored own state", "restore refused"));
  }

  private static void assertSeedsPass(
      BiConsumer<Long, Map<String, Integer>> simulation, List<String> expectedEvents) {
    Map<String, Integer> eventCounts = new ConcurrentHashMap<>();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                simulation.accept(seed, eventCounts);
              } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("Simulation failed: seed=" + seed, failure);
              }
            });

    System.out.println("seedCount=" + SEED_COUNT + ", eventCounts=" + new TreeMap<>(eventCounts));
    assertThat(expectedEvents)
        .allSatisfy(event -> assertThat(eventCounts.get(event)).as(event).isPositive());
  }

  @Test
  void repeatsRunOfSameSeed() {
    Map<String, Integer> firstCounts = new HashMap<>();
    Map<String, Integer> secondCounts = new HashMap<>();

    assertThat(new CatalogSimulation(7, firstCounts).run())
        .isEqualTo(new CatalogSimulation(7, secondCounts).run());
    assertThat(firstCounts).isEqualTo(secondCounts);
  }
}
