package io.loglake.importer;

import com.fasterxml.jackson.core.JsonParseException;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.importer.parquet.HivePartitions;
import io.loglake.importer.parquet.InvalidParquetException;
import io.loglake.importer.parquet.ParquetFile;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A file to import. It reads JSON, CSV or text, plain or gzip, as a sequence of JSON records. */
final class InputFile {
  private static final int BUFFER_BYTES = 1 << 16;

  /** The start of an array of objects, or of an indented object. */
  private static final Pattern JSON_DOCUMENT_START =
      Pattern.compile("\\[\\s*+(\\{|]\\s*+\\z)|\\{\\h*+\\R\\s*+\"");

  /** Patterns of the first bytes, read as Latin-1. */
  private static final Map<String, String> SIGNATURES_BY_UNSUPPORTED_FORMAT =
      Map.of(
          "a zip archive or an Excel workbook", "PK(\\x03\\x04|\\x05\\x06)",
          "bzip2 data", "BZh[1-9](1AY&SY|\\x17)",
          "a Parquet file, which needs --format parquet and no gzip", "PAR1\\x15",
          "xz data", "\\xfd7zXZ",
          "zstd data", "\\x28\\xb5\\x2f\\xfd",
          "LZ4 data", "\\x04\\x22\\x4d\\x18",
          "a 7z archive", "7z\\xbc\\xaf",
          "a tar archive", "(?s).{257}ustar(\\x00|  \\x00)",
          "an Excel workbook", "\\xd0\\xcf\\x11\\xe0",
          "an Avro file", "Obj\\x01");

  private final String name;
  private final Path path;
  private final ImportOptions options;
  private final BasicFileAttributes initialAttributes;
  private final SortedMap<String, String> directoryValues;
  private final Path realPath;
  private final Path argument;

  /** The first {@code byteCount} bytes after decompression, and their SHA-256 digest. */
  record Prefix(long byteCount, String digest, boolean endsLine) {}

  /** Receives the records of a file. */
  interface RecordConsumer {
    /**
     * {@code record} holds the values to store. {@code canonicalRecord} differs from it only in the
     * whitespace and escapes of a JSON array's element; stored import states depend on its bytes.
     */
    void acceptRecord(byte[] record, byte[] canonicalRecord, long lineNumber);
  }

  /** {@code name} is what the user typed; {@code path} can be read repeatedly. */
  InputFile(String name, Path path, ImportOptions options) throws IOException {
    this(name, path, options, Path.of(name));
  }

  /** {@code argument} is the file or the directory that the command names. */
  InputFile(String name, Path path, ImportOptions options, Path argument) throws IOException {
    initialAttributes = Files.readAttributes(path, BasicFileAttributes.class);
    this.name = name;
    this.path = path;
    this.options = options;
    this.argument = argument;
    realPath = path.toRealPath();
    try {
      directoryValues = HivePartitions.parseValues(Path.of(name));
    } catch (InvalidParquetException exception) {
      throw createError(String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the values of the {@code name=value} directories by name. */
  SortedMap<String, String> getDirectoryValues() {
    return directoryValues;
  }

  Path getRealPath() {
    return realPath;
  }

  Path getArgument() {
    return argument;
  }

  /** Returns the layout of the results of {@link #readRecords}. */
  RecordLayout findLayout(TableDefinition table) {
    return findLayout(table, directoryValues);
  }

  /** Returns the layout that the file would have in other directories. */
  RecordLayout findLayout(TableDefinition table, Map<String, String> valuesByName) {
    try {
      Map<Column, String> defaultValues = new HashMap<>();
      HivePartitions.matchColumns(table, valuesByName)
          .forEach((column, directory) -> defaultValues.put(column, directory.formatJson(column)));
      return new RecordLayout(getFormat(readStart()) != ImportOptions.Format.JSON, defaultValues);
    } catch (IOException exception) {
      throw createReadError(exception);
    }
  }

  String getName() {
    return name;
  }

  Path getPath() {
    return path;
  }

  boolean isParquet() {
    try {
      return options.format() == null
          ? name.endsWith(".parquet") || ParquetFile.hasSignature(path)
          : options.format() == ImportOptions.Format.PARQUET;
    } catch (IOException exception) {
      throw createReadError(exception);
    }
  }

  /** Passes each record and its line number to {@code consumer}. */
  void readRecords(
      TableDefinition table, ObjLongConsumer<byte[]> consumer, Consumer<String> warningConsumer) {
    readRecords(
        table,
        (record, _, lineNumber) -> consumer.accept(record, lineNumber),
        warningConsumer,
        _ -> {});
  }

  /**
   * {@code csvTextConsumer} receives the lines through the header, and each record's cells before
   * it.
   */
  void readRecords(
      TableDefinition table,
      RecordConsumer recordConsumer,
      Consumer<String> warningConsumer,
      Consumer<List<String>> csvTextConsumer) {
    ObjLongConsumer<byte[]> consumer =
        (record, lineNumber) -> recordConsumer.acceptRecord(record, record, lineNumber);
    try {
      String start = readStart();
      if (getFormat(start) == ImportOptions.Format.TEXT) {
        new TextReader(this, table, options, warningConsumer, csvTextConsumer)
            .readRecords(consumer);
      } else if (getFormat(start) == ImportOptions.Format.CSV) {
        new CsvReader(this, table, options, warningConsumer, csvTextConsumer).readRecords(consumer);
      } else if (JSON_DOCUMENT_START.matcher(start).lookingAt()) {
        JsonDocumentReader.readRecords(openText(), recordConsumer);
      } else {
        readJsonLines(consumer);
      }
    } catch (UncheckedIOException exception) {
      throw createReadError(Objects.requireNonNull(exception.getCause()));
    } catch (IOException exception) {
      throw createReadError(exception);
    }
  }

  /**
   * Returns the proper prefixes that have one of {@code byteCounts}, and then the whole content.
   */
  List<Prefix> digestPrefixes(SortedSet<Long> byteCounts) {
    try (BOMInputStream input = openBytes()) {
      Charset charset = getCharset(input);
      // The difference excludes a byte order mark that the encoder writes.
      int charBytes = "\n\n".getBytes(charset).length - "\n".getBytes(charset).length;
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      List<Prefix> prefixes = new ArrayList<>();
      byte[] buffer = new byte[BUFFER_BYTES];
      long position = 0;
      IntPredicate isLineBreak =
          index -> new String(buffer, index, charBytes, charset).matches("[\r\n]");
      boolean followsLineBreak = false;
      int length;
      while ((length = input.readNBytes(buffer, 0, buffer.length)) > 0) {
        for (long byteCount : byteCounts.subSet(position, position + length)) {
          int end = (int) (byteCount - position);
          MessageDigest prefixDigest = (MessageDigest) digest.clone();
          prefixDigest.update(buffer, 0, end);
          prefixes.add(
              new Prefix(
                  byteCount,
                  HexFormat.of().formatHex(prefixDigest.digest()),
                  end % charBytes == 0
                      && ((end == 0 ? followsLineBreak : isLineBreak.test(end - charBytes))
                          || isLineBreak.test(end))));
        }
        digest.update(buffer, 0, length);
        position += length;
        followsLineBreak = length >= charBytes && isLineBreak.test(length - charBytes);
      }
      prefixes.add(
          new Prefix(position, HexFormat.of().formatHex(digest.digest()), followsLineBreak));
      return prefixes;
    } catch (IOException exception) {
      throw createReadError(exception);
    } catch (NoSuchAlgorithmException | CloneNotSupportedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  void requireUnchanged() {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.size() != initialAttributes.size()
          || !attributes.lastModifiedTime().equals(initialAttributes.lastModifiedTime())
          || !Objects.equals(attributes.fileKey(), initialAttributes.fileKey())) {
        throw createError("it changed during the import");
      }
    } catch (IOException exception) {
      throw createReadError(exception);
    }
  }

  /** Returns whether the name's extension, before any {@code .gz}, matches {@code pattern}. */
  boolean hasExtension(String pattern) {
    return name.matches("(?is).*\\.(" + pattern + ")(\\.gz)?");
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
        switch (cause) {
          case CharacterCodingException _ ->
              "not valid %s text; pass its encoding, such as --encoding windows-1252"
                  .formatted(options.charset());
          case EOFException _ -> "the gzip data is truncated";
          case CSVException _ -> cause.getMessage() + "; if quotes are text, pass --quoting none";
          case JsonParseException invalid ->
              "invalid JSON on line %d: %s"
                  .formatted(invalid.getLocation().getLineNr(), invalid.getOriginalMessage());
          default -> String.valueOf(cause.getMessage());
        });
  }

  /** Returns the first text after any whitespace. Fails for a known binary format. */
  private String readStart() throws IOException {
    try (BOMInputStream input = openBytes()) {
      byte[] bytes = input.readNBytes(BUFFER_BYTES);
      String latin1Text = new String(bytes, StandardCharsets.ISO_8859_1);
      SIGNATURES_BY_UNSUPPORTED_FORMAT.forEach(
          (format, signature) -> {
            if (Pattern.compile(signature).matcher(latin1Text).lookingAt()) {
              throw createError(
                  "it is %s; extract or convert it to JSON or CSV, plain or gzip"
                      .formatted(format));
            }
          });
      return new String(bytes, getCharset(input)).stripLeading();
    }
  }

  private ImportOptions.Format getFormat(String start) {
    if (options.format() != null) {
      return options.format();
    }
    boolean isCsv =
        hasExtension("[ct]sv") || !options.columnNames().isEmpty() || options.separator() != null;
    return hasExtension("jsonl?|ndjson")
            || (!isCsv && (start.startsWith("{") || start.startsWith("[")))
        ? ImportOptions.Format.JSON
        : ImportOptions.Format.CSV;
  }

  private void readJsonLines(ObjLongConsumer<byte[]> consumer) throws IOException {
    try (BOMInputStream input = openBytes()) {
      // Latin-1 passes UTF-8 bytes through unchanged, so invalid ones reject only their record.
      boolean isUtf8 = getCharset(input).equals(StandardCharsets.UTF_8);
      BufferedReader reader =
          createReader(input, isUtf8 ? StandardCharsets.ISO_8859_1 : getCharset(input));
      long lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        if (line.isBlank()) {
          continue;
        }
        consumer.accept(
            isUtf8 ? line.getBytes(StandardCharsets.ISO_8859_1) : encodeUtf8(line), lineNumber);
      }
    }
  }

  /** Throws for an unpaired surrogate, which the decoders of UTF-32 and CESU-8 let pass. */
  static byte[] encodeUtf8(String text) throws CharacterCodingException {
    ByteBuffer bytes = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(text));
    return Arrays.copyOf(bytes.array(), bytes.limit());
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
    if (isGzip) {
      // GZIPInputStream takes a damaged header of a later member for the end of the file.
      input =
          GzipCompressorInputStream.builder()
              .setInputStream(input)
              .setDecompressConcatenated(true)
              .get();
    }
    return BOMInputStream.builder()
        .setInputStream(input)
        .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
        .get();
  }
}
