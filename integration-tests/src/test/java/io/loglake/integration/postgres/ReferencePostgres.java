package io.loglake.integration.postgres;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.integration.Programs;
import io.loglake.server.local.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A real PostgreSQL 15 server (UTC, locale C.UTF-8), the reference for SQL behavior. It runs until
 * the test class ends. {@code scripts/install-test-clients} installs it.
 */
public final class ReferencePostgres {
  private static final Path PROGRAM_DIRECTORY =
      Programs.REPOSITORY_ROOT.resolve(".tools/postgres/bin");

  /**
   * PostgreSQL does not run as root. The capability lets the user {@code nobody} use a checkout and
   * a temporary directory that only root can enter.
   */
  private static final List<String> RUN_AS_NOBODY =
      List.of(
          "setpriv",
          "--reuid=65534",
          "--regid=65534",
          "--clear-groups",
          "--securebits=+no_setuid_fixup",
          "--inh-caps=+dac_override",
          "--ambient-caps=+dac_override");

  private static ReferencePostgres shared;

  private final PortRange ports = PortRange.reserve();
  private final String password = UUID.randomUUID().toString();
  private final Path directory = Files.createTempDirectory("loglake-postgres-");
  private final Thread shutdownHook = new Thread(this::deleteServer);

  private ReferencePostgres() throws IOException {
    runProgram(
        "initdb",
        "--username=postgres",
        "--auth=scram-sha-256",
        "--pwfile=" + Files.writeString(directory.resolve("password"), password),
        "--locale=C.UTF-8",
        "--no-sync");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    runProgram(
        "pg_ctl",
        "start",
        "--log=" + directory.resolve("log"),
        "--options=-F -h 127.0.0.1 -k '' -c timezone=UTC -c jit=off -p " + ports.getBasePort());
  }

  public static synchronized ReferencePostgres getShared() {
    if (shared == null) {
      try {
        shared = new ReferencePostgres();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return shared;
  }

  public static synchronized void closeShared() {
    ReferencePostgres server = shared;
    shared = null;
    if (server != null) {
      Runtime.getRuntime().removeShutdownHook(server.shutdownHook);
      server.deleteServer();
    }
  }

  /** Returns the URL for psql and psycopg. */
  public String getSqlUrl() {
    return "postgresql://postgres:%s@127.0.0.1:%d/postgres"
        .formatted(password, ports.getBasePort());
  }

  public Connection connect() throws SQLException {
    return connectUser("postgres", password);
  }

  Connection connectUser(String userName, String userPassword) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres".formatted(ports.getBasePort()),
        userName,
        userPassword);
  }

  private void runProgram(String name, String... arguments) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(RUN_AS_NOBODY);
    }
    command.add(PROGRAM_DIRECTORY.resolve(name).toString());
    command.add("--pgdata=" + directory.resolve("data"));
    command.addAll(List.of(arguments));
    Programs.run(command, "").requireSuccess();
  }

  private void deleteServer() {
    try (ports) {
      runProgram("pg_ctl", "stop", "--mode=immediate");
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
