package io.loglake.cli;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.local.LocalCluster;
import io.loglake.server.local.SqlConnections;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Parser;
import org.postgresql.core.TransactionState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake sql}. */
@Command(
    name = "sql",
    description = "Run SQL from -c or standard input, or open an interactive shell.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class SqlCommand implements Callable<Integer> {
  private static final Pattern BEGIN_STATEMENT =
      Pattern.compile("(?is)(?>\\s+|--[^\\n]*|/\\*.*?\\*/)*+(BEGIN|START)\\b");
  private static final Pattern QUIT_COMMAND =
      Pattern.compile("(?i)\\s*(\\\\q|quit|exit)\\s*;?\\s*");

  @Spec private CommandSpec command;

  @Option(names = "--dir", paramLabel = "D", description = "Directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "U",
      description =
          "postgresql://user:password@host:port/loglake. Without a password, PGPASSWORD is used.")
  private @Nullable String url;

  @Option(
      names = {"-c", "--command"},
      paramLabel = "SQL",
      description = "Statement to run.")
  private @Nullable String sql;

  @Option(names = "--format", paramLabel = "F", description = "table (default), csv or json.")
  private ResultPrinter.Format format = ResultPrinter.Format.TABLE;

  @Override
  public Integer call() throws SQLException, IOException {
    if ((directory == null) == (url == null)) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "Expected exactly one of --dir and --url");
    }
    try (Connection connection =
        SqlConnections.connect(
            directory == null
                ? Objects.requireNonNull(url)
                : new LocalCluster(directory).getStatus().getLiveSqlUrl())) {
      if (sql != null) {
        runScript(connection, sql);
      } else if (System.console() == null) {
        runScript(connection, new String(System.in.readAllBytes(), StandardCharsets.UTF_8));
      } else {
        runShell(connection);
      }
    }
    return 0;
  }

  private void runShell(Connection connection) throws IOException, SQLException {
    PrintWriter output = command.commandLine().getOut();
    output.println(
        "End a statement with a semicolon. Ctrl-C cancels it, and \\q quits. Try SHOW TABLES;");
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      terminal.handle(Terminal.Signal.INT, _ -> cancelStatement(connection));
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .build();
      for (String script = readScript(reader);
          !QUIT_COMMAND.matcher(script).matches();
          script = readScript(reader)) {
        long startNanos = System.nanoTime();
        try {
          runScript(connection, script);
          output.printf("Time: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
        } catch (SQLException exception) {
          if (connection.isClosed()) {
            throw exception;
          }
          output.println(Main.describeFailure(exception));
        }
      }
    }
  }

  /** Reads lines up to a semicolon outside quotes and comments. */
  private static String readScript(LineReader reader) throws SQLException {
    String script = "";
    while (!QUIT_COMMAND.matcher(script).matches()
        && (script.isBlank()
            || !removeLineComments(splitStatements(script + "\nunfinished").getLast())
                .equals("unfinished"))) {
      try {
        script += reader.readLine(script.isBlank() ? "loglake=> " : "loglake-> ") + "\n";
      } catch (UserInterruptException discarded) {
        script = "";
      } catch (EndOfFileException ended) {
        return "quit";
      }
    }
    return script;
  }

  private static String removeLineComments(String text) {
    return text.replaceAll("(?m)^\\s*--.*", "").strip();
  }

  private static List<String> splitStatements(String script) throws SQLException {
    return Parser.parseJdbcSql(script, true, false, true, false, false).stream()
        .map(query -> query.nativeSql)
        .toList();
  }

  private void runScript(Connection connection, String script) throws SQLException, IOException {
    PrintWriter output = command.commandLine().getOut();
    // The driver fetches a result in parts only inside a transaction.
    connection.setAutoCommit(false);
    for (String statementText : splitStatements(script)) {
      if (removeLineComments(statementText).isEmpty()) {
        continue;
      }
      // A transaction that the user began stays open until the user ends it.
      boolean commitsStatement =
          connection.unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE
              && !BEGIN_STATEMENT.matcher(statementText).lookingAt();
      boolean hasResult;
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.setFetchSize(10_000);
        hasResult = statement.execute(statementText);
        printNotices(statement.getWarnings());
        if (hasResult) {
          ResultPrinter.printResult(output, statement.getResultSet(), format);
        }
      } finally {
        if (commitsStatement && !connection.isClosed()) {
          connection.commit();
        }
      }
      // DDL takes effect at commit, whose notices the driver attaches to the connection.
      printNotices(connection.getWarnings());
      connection.clearWarnings();
      if (!hasResult && format == ResultPrinter.Format.TABLE) {
        output.println("OK");
      }
    }
  }

  private void printNotices(@Nullable SQLWarning first) {
    for (SQLWarning notice = first; notice != null; notice = notice.getNextWarning()) {
      command.commandLine().getErr().println("NOTICE: " + notice.getMessage());
    }
  }

  private void cancelStatement(Connection connection) {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException exception) {
      command.commandLine().getErr().println(Main.describeFailure(exception));
    }
  }
}
