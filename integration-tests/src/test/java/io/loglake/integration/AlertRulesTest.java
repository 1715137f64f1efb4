package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link ClusterOperationsTest} checks that a cluster serves the metrics of the rules. */
class AlertRulesTest {
  private static String runPromtool(String command, String fileName) {
    return Programs.run(
            List.of(
                Programs.REPOSITORY_ROOT.resolve(".tools/promtool").toString(),
                command,
                "rules",
                Programs.REPOSITORY_ROOT.resolve("deploy").resolve(fileName).toString()),
            "")
        .requireSuccess();
  }

  @Test
  void rulesAreValid() {
    assertThat(runPromtool("check", "prometheus-alerts.yml")).contains("SUCCESS: 13 rules");
  }

  @Test
  void rulesFireOnFaultsOnly() {
    assertThat(runPromtool("test", "prometheus-alerts-test.yml")).contains("SUCCESS");
  }
}
