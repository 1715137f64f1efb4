package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreKeys;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.config.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrimOwnershipTest {
  private final Catalog original = new LocalCatalog();
  private final Catalog restored =
      Reflection.newProxy(
          Catalog.class,
          (_, method, arguments) ->
              method.getName().equals("isRestored") ? true : method.invoke(original, arguments));

  @Test
  void refusesRestoredCatalogAnExternalKafkaEvenAtTheSameStoreAddress() {
    Settings settings =
        new Settings(Map.of("s3.bucket", "logs", "kafka.bootstrap_servers", "kafka:9092"));

    assertThat(TrimOwnership.allowsTrimming(original, settings)).isTrue();
    assertThat(TrimOwnership.allowsTrimming(restored, settings)).isFalse();
  }

  @Test
  void allowsAnExternalKafkaAfterARestoreIntoTheOriginalCluster() {
    original.compareAndSetProperty(RestoreKeys.ORIGINAL_CLUSTER_KEY, 0, "");

    assertThat(
            TrimOwnership.allowsTrimming(
                restored, new Settings(Map.of("kafka.bootstrap_servers", "kafka:9092"))))
        .isTrue();
  }

  @Test
  void allowsRestoredCatalogTheBundledKafka() {
    assertThat(TrimOwnership.allowsTrimming(restored, Settings.DEFAULTS)).isTrue();
  }
}
