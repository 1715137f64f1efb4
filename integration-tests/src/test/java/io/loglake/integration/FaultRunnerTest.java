package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs a short fixed set of faults under load, and checks every answer and the final table. The run
 * and each recovery have time limits, so {@code scripts/test} runs no other test beside it.
 */
@Tag("exclusive")
class FaultRunnerTest {
  @Test
  void keepsEveryRecordThroughCrashesAndRestartOfAllNodes() throws IOException {
    assertNoViolation(
        "kill_minority,restart_all,roll_back_disk:catalog,wipe_disk:blob,jump_clock:catalog");
  }

  @Test
  void keepsEveryRecordThroughCutsPausesAndFullDisks() throws IOException {
    Assumptions.assumeTrue(
        Programs.run(List.of("unshare", "--map-root-user", "--net", "--mount", "ip", "link"), "")
                .exitCode()
            == 0,
        "Needs unprivileged user namespaces and iproute2");
    assertNoViolation("cut_minority,one_way_cut:query,fill_disk:blob,flip_bits:blob");
  }

  @Test
  void keepsEveryRecordAndDefinitionThroughHungDisks() throws IOException {
    assertNoViolation("hang_disk:catalog,hang_disk:kafka,hang_disk:blob", true);
  }

  private static void assertNoViolation(String faults) throws IOException {
    assertNoViolation(faults, false);
  }

  private static void assertNoViolation(String faults, boolean runsDdl) throws IOException {
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(Path.of("target", "clusters")), "faults-");

    Programs.Outcome outcome =
        Programs.runLogLake(
            "bench",
            "faults",
            "--seed",
            "3",
            "--rate",
            "1000",
            "--faults",
            faults,
            "--ddl=" + runsDdl,
            "--dir",
            directory.toString());

    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
    assertThat(outcome.toString()).contains("No violation").containsPattern(" committed=[1-9]");
  }
}
