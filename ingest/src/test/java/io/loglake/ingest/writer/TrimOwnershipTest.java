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
              method.getName().equals("getIncarnationId")
                  ? "restored"
                  : method.invoke(original, arguments));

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

  private static boolean tryAcquire(Catalog catalog, String bucket) {
    return TrimOwnership.tryAcquire(catalog, new Settings(Map.of("s3.bucket", bucket)));
  }
}
