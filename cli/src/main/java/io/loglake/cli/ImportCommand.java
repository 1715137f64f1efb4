package io.loglake.cli;

import io.loglake.importer.FileImporter;
import io.loglake.importer.ImportOptions;
import io.loglake.importer.ImportOptions.DecimalMark;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code loglake import}. */
@Command(
    name = "import",
    description = "Load Parquet, JSON, CSV or text files into a table, exactly once.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ImportCommand implements Callable<Integer> {
  private static final int REJECTIONS_EXIT_CODE = 3;

  @Spec private CommandSpec command;
  @Mixin private ClusterLocation location;

  @Option(names = "--table", required = true, paramLabel = "T", description = "Table to load.")
  private String tableName;

  @Option(
      names = "--format",
      paramLabel = "F",
      description =
          "parquet, json, csv, or text (tab-separated, with backslash escapes). Default: by file name and content.")
  private ImportOptions.@Nullable Format format;

  @Option(
      names = "--encoding",
      paramLabel = "E",
      description = "Encoding of files without a byte order mark. Default: UTF-8.")
  private Charset charset = ImportOptions.DEFAULTS.charset();

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "Unquoted CSV cell that means NULL, besides the empty one.")
  private String nullText = ImportOptions.DEFAULTS.nullText();

  @Option(names = "--decimal-comma", description = "CSV numbers are written like 1.234,5.")
  private boolean hasDecimalComma;

  @Option(names = "--decimal-point", description = "CSV numbers are written like 1,234.5.")
  private boolean hasDecimalPoint;

  @Option(
      names = "--date-order",
      paramLabel = "O",
      description = "mdy or dmy: how CSV dates like 08/03/2026 are written.")
  private ImportOptions.@Nullable DateOrder dateOrder;

  @Option(
      names = "--separator",
      paramLabel = "C",
      description = "The character between cells; \\t is a tab. Default: by content.")
  private @Nullable String separator;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description = "Columns of CSV files that have no header, in order.")
  private List<String> columnNames = new ArrayList<>();

  @Option(
      names = "--quoting",
      paramLabel = "Q",
      description = "csv (quotes enclose cells) or none (quotes are text). Default: by content.")
  private ImportOptions.@Nullable Quoting quoting;

  @Option(
      names = "--import-id",
      paramLabel = "ID",
      description = "A file is loaded once for each ID. Pass a new one to load it again.")
  private String importId = ImportOptions.DEFAULTS.importId();

  @Option(
      names = "--accept-rounded",
      description = "Load CSV numbers like 5.41E+08, which may have lost digits, as written.")
  private boolean acceptsRoundedNumbers;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Files to load, or directories of Parquet files.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ImportOptions options = createOptions();
    try (ClusterConnection connection = location.connect();
        SourceTopics topics = new SourceTopics(connection.getSettings(), connection.getCatalog())) {
      connection.checkObjectStore();
      FileImporter.Result result =
          new FileImporter(
                  connection.getCatalog(),
                  connection.getObjectStore(),
                  topics,
                  command.commandLine().getErr()::println)
              .importFiles(tableName, files, options);
      command
          .commandLine()
          .getOut()
          .printf(
              "Saved %d records, rejected %d%s%s%n",
              result.savedCount(),
              result.rejectedCount(),
              result.rejectedCount() > 0 ? " (see system.rejected_records)" : "",
              result.alreadyLoadedCount() > 0
                  ? "; %d were already loaded".formatted(result.alreadyLoadedCount())
                  : "");
      return result.rejectedCount() > 0 ? REJECTIONS_EXIT_CODE : 0;
    }
  }

  private ImportOptions createOptions() {
    if (hasDecimalComma && hasDecimalPoint) {
      throw new ParameterException(
          command.commandLine(), "--decimal-comma and --decimal-point exclude each other");
    }
    DecimalMark decimalMark =
        hasDecimalComma ? DecimalMark.COMMA : hasDecimalPoint ? DecimalMark.POINT : null;
    return new ImportOptions(
        format,
        charset,
        nullText,
        decimalMark,
        dateOrder,
        columnNames,
        parseSeparator(),
        quoting,
        importId,
        acceptsRoundedNumbers);
  }

  private @Nullable Character parseSeparator() {
    if (separator == null) {
      return null;
    }
    String character = separator.equals("\\t") ? "\t" : separator;
    if (character.length() != 1) {
      throw new ParameterException(
          command.commandLine(),
          "--separator must be one character or \\t, not '%s'".formatted(separator));
    }
    return character.charAt(0);
  }
}
