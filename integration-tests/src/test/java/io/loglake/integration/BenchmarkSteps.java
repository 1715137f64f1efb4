package io.loglake.integration;

import io.loglake.core.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the steps of {@code loglake bench BENCHMARK} on the shared cluster. */
record BenchmarkSteps(String benchmark) {
  /** Runs a step with its flags, once per part and all at the same time. */
  void runParts(int partCount, String step) {
    List<CompletableFuture<String>> outputs =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    CompletableFuture.supplyAsync(
                        () -> runStep("%s --part %d --parts %d".formatted(step, part, partCount)),
                        Thread::startVirtualThread))
            .toList();
    outputs.forEach(Futures::await);
  }

  String runStep(String step) {
    return Programs.runLogLake(
            Stream.concat(
                    Arrays.stream(("bench " + benchmark + " " + step).split(" ")),
                    Stream.of(
                        "--config",
                        TestCluster.getShared()
                            .getLocalCluster()
                            .getConfigurationFile()
                            .toString()))
                .toArray(String[]::new))
        .requireSuccess();
  }
}
