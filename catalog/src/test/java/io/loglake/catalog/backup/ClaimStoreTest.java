package io.loglake.catalog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.state.Claim;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClaimStoreTest {
  @Test
  void deletesOnlyTheClaimThatTooFewNodesStored() {
    var store = new MemoryObjectStore();
    var failingStore =
        new ForwardingObjectStore(store) {
          @Override
          public CompletableFuture<Void> writeObject(String path, byte[] content) {
            super.writeObject(path, content).join();
            return CompletableFuture.failedFuture(
                new LogLakeException(ErrorCode.DISK_FULL, "writtenCount=1"));
          }
        };
    var claims = new ClaimStore(store, "storage");
    var durableClaim = new Claim(1, "durable");
    claims.writeClaim(durableClaim);

    assertThatThrownBy(
            () -> new ClaimStore(failingStore, "storage").writeClaim(new Claim(2, "partial")))
        .hasMessageContaining("writtenCount=1");

    assertThat(claims.listClaims()).containsExactly(durableClaim);
  }
}
