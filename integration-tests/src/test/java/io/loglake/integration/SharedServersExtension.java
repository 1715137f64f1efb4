package io.loglake.integration;

import io.loglake.integration.postgres.ReferencePostgres;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Deletes the shared servers after each test class. Surefire assigns classes to JVMs by timing, so
 * a table, topic or user of an earlier class would fail a later one intermittently.
 */
public final class SharedServersExtension implements AfterAllCallback {
  @Override
  public void afterAll(ExtensionContext context) {
    TestCluster.closeShared();
    ReferencePostgres.closeShared();
  }
}
