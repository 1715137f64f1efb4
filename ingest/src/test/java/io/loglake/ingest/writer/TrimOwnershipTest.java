package io.loglake.ingest.writer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.LocalCatalog;
import io.loglake.core.config.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrimOwnershipTest {
  private final Catalog original = new LocalCatalog();
  private final Catalog restored =
      Reflection.newProxy(
          Catalog.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "getIncarnationId" -> "restored";
                case "isRestored" -> true;
                default -> method.invoke(original, arguments);
              });

  @Test
  void passesToRestoredCatalogOnlyOnSameBucket() {
    assertThat(tryAcquire(original, "logs")).isTrue();
    assertThat(tryAcquire(restored, "copy")).isFalse();
    assertThat(tryAcquire(restored, "logs")).isTrue();
  }

  @Test
  void followsBucketThatMovesWithoutRestore() {
    assertThat(tryAcquire(original, "logs")).isTrue();
    assertThat(tryAcquire(original, "moved")).isTrue();
    assertThat(tryAcquire(restored, "moved")).isTrue();
  }

  @Test
  void refusesRestoredCatalogWhoseBackupNamesNoOwner() {
    assertThat(tryAcquire(restored, "logs")).isFalse();
  }

  @Test
  void recordsOwnerOfBundledKafkaAndPassesItOn() {
    assertThat(TrimOwnership.tryAcquire(original, new Settings(Map.of("s3.bucket", "logs"))))
        .isTrue();

    assertThat(tryAcquire(restored, "copy")).isFalse();
    assertThat(TrimOwnership.tryAcquire(restored, new Settings(Map.of("s3.bucket", "copy"))))
        .isTrue();
  }

  private static boolean tryAcquire(Catalog catalog, String bucket) {
    return TrimOwnership.tryAcquire(
        catalog,
        new Settings(Map.of("s3.bucket", bucket, "kafka.bootstrap_servers", "kafka:9092")));
  }
}
