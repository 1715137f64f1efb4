package io.loglake.ingest.importer;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSchema;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A JSON Lines or CSV file, plain or gzip, as a sequence of JSON records. */
final class InputFile {
  private static final int BUFFER_BYTES = 1 << 16;

  private final String name;
  private final Path path;
  private final ImportOptions options;

  /** {@code name} is what the user typed; {@code path} can be read repeatedly. */
  InputFile(String name, Path path, ImportOptions options) {
    this.name = name;
    this.path = path;
    this.options = options;
  }

  String getName() {
    return name;
  }

  /** Passes each record and its line number to {@code consumer}. */
  void readRecords(
      TableSchema schema, ObjLongConsumer<byte[]> consumer, Consumer<String> warningConsumer) {
    try {
      if (getFormat() == ImportOptions.Format.JSON) {
        readJsonLines(consumer);
      } else {
        new CsvReader(this, schema, options).readRecords(consumer, warningConsumer);
      }
    } catch (UncheckedIOException exception) {
      throw createReadError(Objects.requireNonNull(exception.getCause()));
    } catch (IOException exception) {
      throw createReadError(exception);
    }
  }

  /** Opens the text; reading fails at bytes that are invalid in its encoding. */
  BufferedReader openText() throws IOException {
    BOMInputStream input = openBytes();
    return createReader(input, getCharset(input));
  }

  LogLakeException createError(String problem) {
    return new LogLakeException(ErrorCode.INVALID_TEXT_REPRESENTATION, name + ": " + problem);
  }

  private LogLakeException createReadError(IOException cause) {
    return createError(
        cause instanceof CharacterCodingException
            ? "not valid "
                + options.charset()
                + " text; pass its encoding, such as --encoding windows-1252"
            : cause instanceof java.io.EOFException
                ? "the gzip data is truncated"
                : String.valueOf(cause.getMessage()));
  }

  private ImportOptions.Format getFormat() throws IOException {
    String lowerCaseName = name.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    if (options.format() != null) {
      return options.format();
    }
    if (lowerCaseName.matches(".*\\.(jsonl?|ndjson)")) {
      return ImportOptions.Format.JSON;
    }
    if (lowerCaseName.matches(".*\\.[ct]sv")) {
      return ImportOptions.Format.CSV;
    }
    try (BOMInputStream input = openBytes()) {
      String start = new String(input.readNBytes(BUFFER_BYTES), getCharset(input)).stripLeading();
      return start.startsWith("{") || start.startsWith("[")
          ? ImportOptions.Format.JSON
          : ImportOptions.Format.CSV;
    }
  }

  private void readJsonLines(ObjLongConsumer<byte[]> consumer) throws IOException {
    try (BOMInputStream input = openBytes()) {
      // Latin-1 passes UTF-8 bytes through unchanged, so invalid ones reject only their record.
      boolean isUtf8 = getCharset(input).equals(StandardCharsets.UTF_8);
      BufferedReader reader =
          createReader(input, isUtf8 ? StandardCharsets.ISO_8859_1 : getCharset(input));
      long lineNumber = 0;
      boolean isFirstRecord = true;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        if (line.isBlank()) {
          continue;
        }
        if (isFirstRecord && line.matches("(?s)\\s*+(\\{\\s*+|\\[\\s*+(\\{.*)?)")) {
          throw createError(
              "line %d starts a JSON array or an indented object, but JSON Lines has one object a line; convert it, for example with jq -c"
                  .formatted(lineNumber));
        }
        isFirstRecord = false;
        consumer.accept(
            line.getBytes(isUtf8 ? StandardCharsets.ISO_8859_1 : StandardCharsets.UTF_8),
            lineNumber);
      }
    }
  }

  private static BufferedReader createReader(InputStream input, Charset charset) {
    return new BufferedReader(new InputStreamReader(input, charset.newDecoder()), BUFFER_BYTES);
  }

  private Charset getCharset(BOMInputStream input) throws IOException {
    return input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : options.charset();
  }

  private BOMInputStream openBytes() throws IOException {
    InputStream input = new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
    input.mark(2);
    boolean isGzip = (input.read() | input.read() << 8) == GZIPInputStream.GZIP_MAGIC;
    input.reset();
    return BOMInputStream.builder()
        .setInputStream(isGzip ? new GZIPInputStream(input, BUFFER_BYTES) : input)
        .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
        .get();
  }
}
