package io.loglake.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryAdmissionTest {
  private final QueryAdmission admission = new QueryAdmission(8);

  @Test
  void admitsAUserUpToItsShareWhileAnotherHoldsAllPermits() {
    assertThat(countAdmitted("batch", 100)).isEqualTo(8);
    assertThat(countAdmitted("analyst", 100)).isEqualTo(4);
  }

  @Test
  void keepsTheLimitIfNoUserHasMoreThanItsShare() {
    for (int index = 0; index < 20; index++) {
      assertThat(countAdmitted("user" + index, 1)).isEqualTo(index < 8 ? 1 : 0);
    }
  }

  @Test
  void givesAFreePermitToTheUserWithTheFewestQueries() {
    for (int index = 0; index < 8; index++) {
      assertThat(countAdmitted("user" + index, 1)).isOne();
    }
    CompletableFuture<Boolean> earlier = admission.requestPermit("user0");
    CompletableFuture<Boolean> later = admission.requestPermit("analyst");

    admission.releasePermit("user7");

    assertThat(later).isCompletedWithValue(true);
    assertThat(earlier).isNotDone();
  }

  @Test
  void grantsNoPermitToAWithdrawnRequest() {
    assertThat(countAdmitted("batch", 8)).isEqualTo(8);
    admission.requestPermit("batch").complete(false);

    admission.releasePermit("batch");

    assertThat(admission.getRunningQueryCount()).isEqualTo(7);
  }

  private long countAdmitted(String userName, int requestCount) {
    return Stream.generate(() -> admission.requestPermit(userName))
        .limit(requestCount)
        .filter(CompletableFuture::isDone)
        .count();
  }
}
