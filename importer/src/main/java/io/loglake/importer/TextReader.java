package io.loglake.importer;

import io.loglake.core.table.TableDefinition;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.input.UnsynchronizedBufferedReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of PostgreSQL's and ClickHouse's tab-separated text as JSON records. The format
 * has backslash escapes instead of quotes.
 */
final class TextReader {
  static final String NULL_CELL = "\\N";

  private static final List<String> END_OF_DATA = List.of("\\.");
  private static final List<String> EMPTY_LINE = List.of("");
  private static final Pattern BYTE_ESCAPE =
      Pattern.compile("\\\\(?:[0-7]{1,3}+|x\\p{XDigit}{1,2}+)");
  private static final Pattern ESCAPE =
      Pattern.compile("(?:" + BYTE_ESCAPE.pattern() + ")++|\\\\(.)", Pattern.DOTALL);

  private final InputFile file;
  private final ImportOptions options;
  private final char separator;
  private final Consumer<List<String>> textConsumer;
  private final CsvRowEncoder encoder;
  private final CsvHeaderFinder headerFinder;
  private final CellNormalizer normalizer;
  private long lineNumber;

  TextReader(
      InputFile file,
      TableDefinition table,
      ImportOptions options,
      Consumer<String> warningConsumer,
      Consumer<List<String>> textConsumer) {
    this.file = file;
    this.options = options;
    this.textConsumer = textConsumer;
    separator = Objects.requireNonNullElse(options.separator(), '\t');
    encoder = new CsvRowEncoder(table, file.findLayout(table), options.nullText());
    headerFinder = new CsvHeaderFinder(file, table.schema(), separator, encoder, warningConsumer);
    normalizer = new CellNormalizer(file, separator, options, warningConsumer);
  }

  void readRecords(ObjLongConsumer<byte[]> consumer) throws IOException {
    try (BufferedReader text = file.openText();
        UnsynchronizedBufferedReader reader = new UnsynchronizedBufferedReader(text)) {
      List<String> names = options.columnNames();
      List<String> headerCells = List.of();
      if (names.isEmpty()) {
        headerCells = readCells(reader);
        if (headerCells == null) {
          return;
        }
        names = headerCells.stream().map(this::decodeEscapes).toList();
      }
      CsvHeader header = headerFinder.matchHeader(lineNumber, separator, names);
      textConsumer.accept(List.of(String.join(String.valueOf(separator), headerCells)));
      boolean isAfterEnd = false;
      for (List<String> cells = readCells(reader); cells != null; cells = readCells(reader)) {
        if (cells.equals(EMPTY_LINE) && (isAfterEnd || names.size() > 1)) {
          continue;
        }
        if (isAfterEnd || cells.equals(headerCells)) {
          throw file.createError(
              "line %d %s; import each export as a file of its own"
                  .formatted(
                      lineNumber,
                      isAfterEnd ? "follows the end marker \\." : "repeats the header"));
        }
        isAfterEnd = cells.equals(END_OF_DATA);
        if (!isAfterEnd) {
          textConsumer.accept(cells);
          consumer.accept(encodeRow(header, cells), lineNumber);
        }
      }
    }
    normalizer.validateColumns();
  }

  private byte[] encodeRow(CsvHeader header, List<String> cells) {
    if (cells.size() != header.names().size()) {
      throw file.createError(header.describeCellCountMismatch(cells, lineNumber));
    }
    List<@Nullable String> values = new ArrayList<>(cells.size());
    for (String cell : cells) {
      boolean isNull =
          cell.equals(NULL_CELL) || (!cell.isEmpty() && cell.equals(options.nullText()));
      values.add(isNull ? null : decodeEscapes(cell));
    }
    return encoder.encodeRow(
        header, values, (column, text) -> normalizer.normalizeCell(column, text, lineNumber));
  }

  /** Returns the next row's cells with their escapes, or null at the end of the file. */
  private @Nullable List<String> readCells(UnsynchronizedBufferedReader reader) throws IOException {
    int character = reader.read();
    if (character < 0) {
      return null;
    }
    lineNumber++;
    List<String> cells = new ArrayList<>();
    StringBuilder cell = new StringBuilder();
    for (; character >= 0 && character != '\n' && character != '\r'; character = reader.read()) {
      if (character == separator) {
        cells.add(cell.toString());
        cell.setLength(0);
      } else if (character == '\\') {
        int escaped = reader.read();
        if (escaped < 0) {
          throw file.createError("line %d ends within an escape".formatted(lineNumber));
        }
        lineNumber += escaped == '\n' ? 1 : 0;
        cell.append('\\').append((char) escaped);
      } else {
        cell.append((char) character);
      }
    }
    if (character == '\r' && reader.peek() == '\n') {
      reader.read();
    }
    cells.add(cell.toString());
    return cells;
  }

  private String decodeEscapes(String cell) {
    return cell.indexOf('\\') < 0
        ? cell
        : ESCAPE.matcher(cell).replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape)));
  }

  private String decodeEscape(MatchResult escape) {
    return switch (escape.group(1)) {
      case null -> decodeBytes(escape.group());
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "v" -> "\u000b";
      case String character -> character;
    };
  }

  /** Consecutive octal and hexadecimal escapes are bytes in the file's encoding. */
  private String decodeBytes(String escapes) {
    ByteBuffer bytes = ByteBuffer.allocate(escapes.length());
    for (Matcher matcher = BYTE_ESCAPE.matcher(escapes); matcher.find(); ) {
      String escape = matcher.group();
      bytes.put(
          (byte)
              (escape.charAt(1) == 'x'
                  ? Integer.parseInt(escape.substring(2), 16)
                  : Integer.parseInt(escape.substring(1), 8)));
    }
    try {
      return options.charset().newDecoder().decode(bytes.flip()).toString();
    } catch (CharacterCodingException _) {
      throw file.createError(
          "line %d has escaped bytes that are not valid %s text"
              .formatted(lineNumber, options.charset()));
    }
  }
}
