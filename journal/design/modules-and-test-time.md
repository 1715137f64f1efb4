# Modules, packages and the time of the tests

## Problem

`ingest` had four jobs, and gave Kafka's server jars to all of them. The catalog had 64 classes in one package, so nothing separated its API from its state machine.
`scripts/test` took 1,213 s on 32 cores: Maven's reactor runs a module's tests only after those of its dependencies, so `catalog`, `ingest` and `server` formed one chain.

## Structure

- `kafka`, `writer` and `importer` use `ingest`, and not each other. Tests that need a writer and a broker are in `writer`, also those of `ingest`'s topic classes.
- The catalog's root package is its API. `state` uses it, `protocol` and `backup` use `state`, and `client` and `service` use all of these.
  Three cycles had to go: `DefinitionBatch` became an interface, `Position` left `CatalogProtocol`, and `checkRestorable` moved to `CatalogState`.
- The cost is visibility: about 200 declarations of the catalog and 80 of the other four modules became public. `ArchitectureTest` limits who may use the catalog's.

What could have changed behaviour without a compiler error:

| Risk | Finding |
|---|---|
| Stored type names | Commands and deltas use simple class names, which stayed. |
| A getter that becomes public becomes a JSON property | `Json.MAPPER` detects no getters. |
| Maven selects the nearest version of a library | It did: commons-lang3 fell from 3.20.0 to 3.18.0 when commons-compress moved. It is now pinned. Compare `cli/target/classpath.txt` after such a move. |
| `bin/loglake` builds with `maven.test.skip`, but Maven still resolves test jars | `test-jar.skip` is a property of its own. |

## Test time

Each module's tests now run in a Maven process of their own, five at a time on 32 cores, beside the integration tests. One run, on a machine with other load, took 815 s:
211 s for the build and the linters, then 596 s for `kafka`, which is the critical path, 509 s for the integration tests and 299 s for `writer`.
A third fork for `kafka` could gain at most 90 s and would add load, so it was not tried.

The script selects tests by package and name, so `ArchitectureTest` refuses a test that the pattern would miss.

The first version limited the processes with `jobs` and collected their exit codes with `wait`. Bash had discarded one finished job, and a run without a failed test
exited with 127. Short stub jobs did not show this. `xargs -P` replaced both.

## A cluster for each test class

`HistoryBenchmarkTest` passed every repeated run alone and several full runs, then failed two full runs with an index out of bounds. The first guesses were a race in the oracle and the time of day.
In fact `SourceTopicTest` creates a topic `history` with one partition, the benchmark expects four, and all classes of a JVM shared one cluster. Which classes share a JVM depends on timing.
Renaming the topic would have left every other pair of 22 classes open to the same mistake, so each class now gets a new cluster and a new PostgreSQL server. The benchmark also names a topic that is too small.

`QueryLifecycleTest.avoidsAWorkerThatOnlyItsCombinerReaches` failed one full run, and 18 of 18 times as the first test of a JVM: the answer was right, but no output was fetched, so its fault never occurred.
Other keys and waiting for the layout did not help. The test now also tries the other coordinators until one fetches, and passes 16 of 16 runs, half of them in a new JVM.
That the first coordinator runs the lookup itself while the owner looks slow is an inference.

## The fault runner's timeout

CI failed at a6341b34 because two runs of `FaultRunnerTest` exceeded the 3 minutes that `Programs.run` gives any subprocess. Neither had stalled: the longest finished step took 51 s, and the other
integration tests of that run took two to three times as long as usual. The first guess was that recovery had become slower. It had not. Seconds for the two commands, in three alternating runs on 8 cores each:

| Faults | Load | e1bb715b | a6341b34 |
|---|---|---|---|
| Crashes | None | 125, 104, 97 | 111, 104, 100 |
| Crashes | Two busy loops on each core | 162, 136, 132 | 143, 144, 132 |
| Cuts | None | 119, 99, 99 | 103, 101, 96 |
| Cuts | Two busy loops on each core | 173, 143, 136 | 152, 143, 139 |

All 24 histories were correct. The cause was that the test's 16 JVMs competed with five other clusters and five modules' tests, on a contended host.
`scripts/test` now runs its three cases last, one at a time, with nothing beside them. That adds about four minutes. Faults, seed, rate and all limits are unchanged.

A first version also replaced the 3 minutes by 85 s for each step. An independent model tester found that less strict, because a uniform slowdown would pass, so it was withdrawn.
That version ran the three cases at once, and passed ten of ten runs: five on idle cores (95 to 115 s), and five with two busy loops on each core (139 to 178 s).
At a load average of 400, with 30% of the CPU time stolen by the host, all three clusters needed over 85 s to start, and it failed.
