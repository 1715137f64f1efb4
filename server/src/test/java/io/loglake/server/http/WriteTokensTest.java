package io.loglake.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.sql.UserIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteTokensTest {
  private static final UserIdentity USER = new UserIdentity("analyst", 1);
  private static final byte[] STATEMENT = {1};

  private final LocalCatalog catalog = new LocalCatalog();
  private final WriteTokens firstNode = new WriteTokens(catalog);
  private final WriteTokens secondNode = new WriteTokens(catalog.createClient("second"));
  private final AtomicInteger executionCount = new AtomicInteger();

  private byte[] executeWrite(WriteTokens node, UserIdentity user, String token) {
    return Futures.await(
        node.executeOnce(
            user, token, STATEMENT, () -> new byte[] {(byte) executionCount.incrementAndGet()}));
  }

  private void assertRefused(WriteTokens node, UserIdentity user, String token) {
    assertThatThrownBy(() -> executeWrite(node, user, token))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void repeatsTheResponseOnlyToItsUser() {
    String token = secondNode.issueToken(STATEMENT);

    assertThat(executeWrite(firstNode, USER, token)).containsExactly(1);
    assertThat(executeWrite(firstNode, USER, token)).containsExactly(1);
    assertRefused(firstNode, new UserIdentity("other", 2), token);
  }

  @Test
  void refusesEveryUsedTokenAfterItsSlotWasUsedAgain() {
    List<String> tokens = new ArrayList<>();
    for (int index = 0; index < 6000; index++) {
      tokens.add(firstNode.issueToken(STATEMENT));
      executeWrite(firstNode, USER, tokens.getLast());
    }

    tokens.forEach(token -> assertRefused(secondNode, USER, token));
    assertThat(executionCount).hasValue(6000);
    assertThat(catalog.getProperties("write-token/"))
        .hasSizeLessThanOrEqualTo(128)
        .allSatisfy((_, slot) -> assertThat(slot.value()).hasSizeLessThan(1200));
  }

  @Test
  void runsEachOfManyOutstandingTokensOnce() {
    List<String> tokens =
        Stream.generate(() -> firstNode.issueToken(STATEMENT)).limit(500).toList();

    try (ExecutorService executor = Executors.newFixedThreadPool(30)) {
      for (String token : tokens) {
        for (WriteTokens node : List.of(firstNode, secondNode)) {
          var _ = executor.submit(() -> executeWrite(node, USER, token));
        }
      }
    }

    assertThat(executionCount).hasValue(tokens.size());
  }

  @Test
  void acceptsATokenForASlotOfTheEarlierFormat() {
    for (int slot = 0; slot < 1000; slot++) {
      catalog.compareAndSetProperty("write-token/" + slot, 0, UUID.randomUUID().toString());
    }
    String token = firstNode.issueToken(STATEMENT);

    assertThat(executeWrite(firstNode, USER, token)).containsExactly(1);
    assertRefused(secondNode, USER, token);
  }
}
