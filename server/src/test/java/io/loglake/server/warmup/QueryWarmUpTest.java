package io.loglake.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryWarmUpTest {
  @Test
  void sampleQueriesSucceedAndReturnRows(@TempDir Path directory) {
    NodeContext smallestNode =
        new NodeContext(
            "query-1",
            directory,
            Settings.DEFAULTS,
            1,
            384L << 20,
            256L << 20,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    try (QueryWarmUp warmUp = new QueryWarmUp(smallestNode)) {
      assertThat(warmUp.runRound(0, () -> false)).isGreaterThan(1000);
      assertThat(warmUp.runRound(1, () -> true)).isZero();
    }
  }
}
