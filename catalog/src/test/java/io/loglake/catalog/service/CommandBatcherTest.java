package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.state.CatalogStateMachine.Request;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry stays in the log after its replication has timed out, as on a disk that hangs. */
class CommandBatcherTest {
  private static final Command STATEMENT =
      new Command.CommitTransaction(0, List.of(), List.of(), List.of(), List.of());

  private final CompletableFuture<List<CommandResult>> replication = new CompletableFuture<>();
  private final AtomicBoolean isExpired = new AtomicBoolean();
  private final CommandBatcher batcher =
      new CommandBatcher(Duration.ZERO, () -> 1, Duration.ofMillis(1), _ -> replication);

  @ParameterizedTest(name = "startsTerm={0}")
  @ValueSource(booleans = {false, true})
  void reportsAStatementFromItsDeadlineUntilItsEntryIsResolved(boolean startsTerm) {
    submitUntilFailure(STATEMENT);
    assertThat(batcher.hasOverdueStatement()).isFalse();

    isExpired.set(true);
    assertThat(batcher.hasOverdueStatement()).isTrue();

    if (startsTerm) {
      batcher.startTerm();
    } else {
      replication.complete(List.of());
    }
    assertThat(batcher.hasOverdueStatement()).isFalse();
  }

  @Test
  void ignoresOtherCommandsAndStatementsThatWereNeverAppended() {
    submitUntilFailure(new Command.ReserveId(false));
    isExpired.set(true);
    submitUntilFailure(STATEMENT);

    assertThat(batcher.hasOverdueStatement()).isFalse();
  }

  private void submitUntilFailure(Command command) {
    CompletableFuture<CommandResult> result =
        batcher.enqueueRequest(new Request("id", command), 1, isExpired::get);
    batcher.replicateNextBatch();
    assertThat(result).isCompletedExceptionally();
  }
}
