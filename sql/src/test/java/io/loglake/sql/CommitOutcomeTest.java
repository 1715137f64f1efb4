package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The recorded outcome of a commit. */
final class CommitOutcomeTest {
  @Test
  void recordsACommitThatOutlastsItsCancelRequestAsFinished() {
    var fixture = new SqlFixture();
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    fixture.service.attachWriteCommitter(
        (_, _, _) -> {
          fixture.session.cancelStatement();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        });

    for (int index = 0; index < 300; index++) {
      fixture.queryRows("INSERT INTO numbers VALUES (1)");
    }

    assertThat(fixture.service.getQueries().listQueries(1000))
        .isNotEmpty()
        .allSatisfy(query -> assertThat(query.state()).isEqualTo("finished"));
  }
}
