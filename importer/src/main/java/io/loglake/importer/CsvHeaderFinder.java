package io.loglake.importer;

import com.google.common.base.CharMatcher;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.TypeKind;
import io.loglake.importer.parquet.JsonText;
import io.loglake.ingest.json.ColumnMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Tells the headers of a CSV file from its title and its rows, and fails where it cannot. */
final class CsvHeaderFinder {
  static final int MAX_TITLE_LINES = 50;

  private static final Pattern NUMBER_OR_TIME = Pattern.compile("\\s*[+-]?\\d[\\d\\s.,:/TZ+-]*");
  private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP);
  private static final Pattern EMPTY_LINE = Pattern.compile("[\\s,;|\"]*");
  private static final String COLUMNS_HINT =
      "; if the file has no header, name its columns with --columns";

  private final InputFile file;

  /** The first is that of a file with one column. */
  private final List<Character> separators;

  private final List<Column> columns;
  private final ColumnMatcher matcher;
  private final CsvRowEncoder encoder;
  private final Consumer<String> warningConsumer;
  private final boolean hasPathColumns;

  /** The last possible header that has the first name of a column's PATH at a cell index. */
  private final Map<PathCell, Long> possibleHeaderLineNumbers = new HashMap<>();

  /** The keys of {@link #possibleHeaderLineNumbers} with no value below their line yet. */
  private final Set<PathCell> cellsWithoutValue = new HashSet<>();

  private record PathCell(Column column, int index) {}

  CsvHeaderFinder(
      InputFile file,
      TableSchema schema,
      @Nullable Character separator,
      CsvRowEncoder encoder,
      Consumer<String> warningConsumer) {
    this.file = file;
    this.encoder = encoder;
    this.warningConsumer = warningConsumer;
    separators =
        separator != null
            ? List.of(separator)
            : file.hasExtension("tsv")
                ? List.of('\t', ',', ';', '|')
                : List.of(',', ';', '\t', '|');
    columns = schema.columns().stream().filter(column -> !column.isHidden()).toList();
    hasPathColumns = columns.stream().anyMatch(column -> column.path() != null);
    matcher = new ColumnMatcher(schema.columns());
  }

  /**
   * The separator splits the most {@code lines} into one cell per name. Where the name or an option
   * suggests commas within cells, fitting over half as many lines makes a candidate, so that a few
   * irregular lines do not select the comma.
   */
  CsvHeader createHeader(ImportOptions options, List<String> lines) {
    List<String> names = options.columnNames();
    boolean hasDecimalComma = options.decimalMark() == ImportOptions.DecimalMark.COMMA;
    ToLongFunction<Character> countMatches =
        separator ->
            countMatchingLines(lines, CsvHeader.matchNames(0, separator, names, matcher), options);
    long maxCount = separators.stream().mapToLong(countMatches).max().orElseThrow();
    List<Character> candidates = new ArrayList<>(separators);
    if (names.size() > 1 && maxCount > 0) {
      long minCount = hasDecimalComma || file.hasExtension("tsv") ? maxCount / 2 + 1 : maxCount;
      candidates.removeIf(separator -> countMatches.applyAsLong(separator) < minCount);
      if (candidates.size() > 1
          && hasDecimalComma
          && lines.stream()
              .flatMap(line -> parseLine(line, ',').stream())
              .noneMatch(cell -> cell.contains(","))) {
        candidates.remove(Character.valueOf(','));
      }
      if (candidates.size() > 1 && !(file.hasExtension("tsv") && candidates.contains('\t'))) {
        throw file.createError(
            "the separator may be %s; name it with --separator"
                .formatted(
                    candidates.stream()
                        .map(separator -> separator == '\t' ? "a tab" : "'" + separator + "'")
                        .collect(Collectors.joining(" or "))));
      }
    }
    return matchHeader(0, candidates.getFirst(), names);
  }

  /** Returns the header of {@code names}, which are known to be one. */
  CsvHeader matchHeader(long lineNumber, char separator, List<String> names) {
    return validateHeader(CsvHeader.matchNames(lineNumber, separator, names, matcher));
  }

  /** Counts the lines of rows that fit {@code header}, whether or not quotes join lines. */
  private static long countMatchingLines(
      List<String> lines, CsvHeader header, ImportOptions options) {
    char separator = header.separator();
    boolean allowsLiteralQuotes =
        separator == '\t' || options.quoting() == ImportOptions.Quoting.NONE;
    Predicate<List<String>> isRow =
        cells -> cells.size() >= header.names().size() && header.acceptsCellCount(cells);
    long joinedCount = 0;
    try (CSVParser parser = CSVParser.parse(String.join("\n", lines), createFormat(separator))) {
      for (CSVRecord row : parser) {
        joinedCount +=
            isRow.test(row.toList())
                ? String.join(" ", row).lines().filter(line -> !line.isEmpty()).count()
                : 0;
      }
    } catch (IOException | UncheckedIOException _) {
      // The lines may end within a quoted cell.
    }
    return Math.max(
        joinedCount,
        lines.stream()
            .filter(
                line ->
                    isRow.test(parseLine(line, separator))
                        || (allowsLiteralQuotes && isRow.test(header.splitLine(line))))
            .count());
  }

  private static CSVFormat createFormat(char separator) {
    return CSVFormat.DEFAULT
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(true)
        .get();
  }

  /** Returns the first of {@code lines} that is a header. */
  CsvHeader findFirstHeader(List<String> lines) {
    for (int index = 0; index < lines.size(); index++) {
      requireNoMultilineHeader(index + 1, lines.subList(index, lines.size()));
      CsvHeader header = parseHeader(index + 1, lines.get(index));
      List<String> nextLines = lines.subList(index + 1, lines.size());
      if (header.countKnownColumns() > 1
          || (header.countKnownColumns() == 1
              && !isTitle(header, nextLines)
              && (header.listUnknownNames().isEmpty() || fitsNextLine(header, nextLines)))) {
        requireNoRow(header);
        skipTitle(header, lines.subList(0, index));
        return validateHeader(header);
      }
    }
    throw file.createError(
        "no header in the first %d lines names a column of the table (%s), separated by %s%s"
            .formatted(
                MAX_TITLE_LINES,
                columns.stream().map(Column::name).collect(Collectors.joining(", ")),
                separators.size() == 1
                    ? "--separator"
                    : "comma, semicolon, tab or | (pass any other as --separator)",
                COLUMNS_HINT));
  }

  /**
   * Fails if {@code lines} start with a header that spans several of them, unless its last line
   * alone has the same columns.
   */
  private void requireNoMultilineHeader(int lineNumber, List<String> lines) {
    int lineCount = 0;
    int quoteCount = 0;
    do {
      quoteCount += CharMatcher.is('"').countIn(lines.get(lineCount++));
    } while (quoteCount % 2 == 1 && lineCount < lines.size());
    if (lineCount == 1) {
      return;
    }
    CsvHeader header = parseHeader(lineNumber, String.join("\n", lines.subList(0, lineCount)));
    if (header.names().stream().anyMatch(name -> name.contains("\n"))
        && (header.countKnownColumns() > 1
            || (header.countKnownColumns() == 1
                && !isTitle(header, lines.subList(lineCount, lines.size()))))
        && !header.columns().equals(parseHeader(0, lines.get(lineCount - 1)).columns())) {
      throw file.createError(
          header.describeSource()
              + " has a line break in a name; remove the line break, or remove the header and pass --columns");
    }
  }

  /** Returns null unless {@code cells} are the header of a concatenated file. */
  @Nullable CsvHeader findNextHeader(CsvHeader current, List<String> cells, long lineNumber) {
    int numberCount = 0;
    for (String cell : cells) {
      if (!cell.isEmpty() && Character.isDigit(cell.charAt(0)) && !current.names().contains(cell)) {
        numberCount++;
      }
    }
    // A header with a new name that starts with a digit must have all current columns.
    if (numberCount > 0
        && cells.size() - numberCount
            < current.columns().size() - Collections.frequency(current.columns(), null)) {
      return null;
    }
    // The first names of nested PATHs, such as "page" or "user", are also ordinary values.
    CsvHeader next =
        CsvHeader.matchNames(
            lineNumber,
            current.separator(),
            cells,
            matcher,
            name -> current.names().contains(name) || isWholePath(name));
    if (next.countKnownColumns() == 0) {
      return null;
    }
    Set<String> currentNames = current.normalizeNames();
    boolean hasAllNames = next.normalizeNames().containsAll(currentNames);
    boolean hasAllColumns =
        current.columns().stream().filter(Objects::nonNull).allMatch(next.columns()::contains);
    if (numberCount > 0 && !hasAllColumns) {
      return null;
    }
    boolean hasMostlyColumns =
        next.countKnownColumns() > Math.max(1, next.listUnknownNames().size());
    boolean isValidRow = encoder.isValidRow(current, cells);
    boolean keepsIndexes = next.keepsColumnIndexesOf(current);
    // A line that lacks a current column is a header only if its cell count rules out a row.
    boolean isCompleteHeader =
        (hasAllNames && (currentNames.size() > 1 || !isValidRow))
            || (hasAllColumns && current.countKnownColumns() > 1)
            || ((hasAllColumns || hasMostlyColumns) && !current.acceptsCellCount(cells));
    if (isCompleteHeader && (keepsIndexes || !isValidRow)) {
      warningConsumer.accept("line %d is a header, not a row".formatted(lineNumber));
      return next.names().equals(current.names())
          ? next
          : matchHeader(lineNumber, current.separator(), cells);
    }
    boolean isInvalidRowWithNames =
        !isValidRow && (hasAllColumns || !keepsIndexes || !next.listUnknownNames().isEmpty());
    if ((isCompleteHeader || hasMostlyColumns || isInvalidRowWithNames)
        && (current.lineNumber() > 0 || (isCompleteHeader && lineNumber == 1))) {
      throw createAmbiguityError(lineNumber);
    }
    if (hasAllColumns || hasMostlyColumns) {
      warningConsumer.accept(
          "line %d holds column names, but is read as a row".formatted(lineNumber));
    }
    return null;
  }

  /**
   * Must be called for each row. Throws if a row may be a header with the first names of PATHs: it
   * names all columns of {@code current}, or has neither a time nor two other typed values, and
   * JSON below such a name fits the PATH. {@code values} are the {@code cells} with null for NULL.
   */
  void requireNoPathHeader(
      CsvHeader current, List<String> cells, List<@Nullable String> values, long lineNumber) {
    if (!hasPathColumns || current.lineNumber() == 0) {
      return;
    }
    possibleHeaderLineNumbers.values().removeIf(number -> number < current.lineNumber());
    possibleHeaderLineNumbers.forEach(
        (cell, headerLineNumber) -> {
          if (cell.index() < values.size()
              && values.get(cell.index()) instanceof String value
              && !value.isBlank()
              && !value.strip().equals("null")
              && fitsPath(cell.column(), value, cellsWithoutValue.remove(cell))) {
            throw createAmbiguityError(headerLineNumber);
          }
        });
    CsvHeader next = CsvHeader.matchNames(lineNumber, current.separator(), cells, matcher);
    if (next.pathIndexes().isEmpty()) {
      return;
    }
    if (current.countKnownColumns() > 1
        && current.columns().stream()
            .filter(Objects::nonNull)
            .allMatch(
                column ->
                    next.columns().contains(column) || next.pathIndexes().containsKey(column))) {
      throw createAmbiguityError(lineNumber);
    }
    List<TypeKind> typedKinds = listTypedValueKinds(current, values);
    boolean isTypedRow = !typedKinds.isEmpty() && encoder.isValidRow(current, cells);
    // One number or Boolean, such as "2024" or "y", may be a name.
    if (isTypedRow && (typedKinds.size() > 1 || TIME_KINDS.contains(typedKinds.getFirst()))) {
      return;
    }
    boolean hasTypicalValue =
        isTypedRow
            || cells.stream()
                .anyMatch(
                    cell ->
                        NUMBER_OR_TIME.matcher(cell).matches() && !current.names().contains(cell));
    next.pathIndexes()
        .forEach(
            (column, index) -> {
              PathCell cell = new PathCell(column, index);
              possibleHeaderLineNumbers.put(cell, lineNumber);
              // Such a line is rarely a header, so only JSON with the PATH's field counts.
              if (!hasTypicalValue) {
                cellsWithoutValue.add(cell);
              }
            });
  }

  /**
   * Returns the type of each non-text column that has one of {@code values}, other than a current
   * name.
   */
  private static List<TypeKind> listTypedValueKinds(
      CsvHeader current, List<@Nullable String> values) {
    return IntStream.range(0, Math.min(values.size(), current.columns().size()))
        .filter(
            index ->
                current.columns().get(index) instanceof Column column
                    && column.type().kind() != TypeKind.VARCHAR
                    && column.type().kind() != TypeKind.BINARY
                    && !current.pathIndexes().containsKey(column)
                    && values.get(index) instanceof String value
                    && !value.isBlank()
                    && !current.names().contains(value))
        .mapToObj(index -> Objects.requireNonNull(current.columns().get(index)).type().kind())
        .toList();
  }

  /**
   * Returns whether {@code value} is JSON with the nested field of {@code column}'s PATH. The first
   * value below a name need only be the kind of container that has such a field.
   */
  private boolean fitsPath(Column column, String value, boolean isFirstValue) {
    boolean isObject = value.stripLeading().startsWith("{");
    if (!(isObject || value.stripLeading().startsWith("[")) || !JsonText.isObjectOrArray(value)) {
      return false;
    }
    List<FieldPath.Step> steps =
        FieldPath.parse(Objects.requireNonNull(column.path())).getNestedSteps();
    return (isFirstValue
            && (steps.isEmpty() || isObject == steps.getFirst() instanceof FieldPath.Key))
        || encoder.hasNestedField(column, value);
  }

  private boolean isWholePath(String name) {
    return matcher.listPathColumns(name).stream()
        .anyMatch(
            column ->
                FieldPath.parse(Objects.requireNonNull(column.path())).getNestedSteps().isEmpty());
  }

  private RuntimeException createAmbiguityError(long lineNumber) {
    return file.createError(
        "line %d may be a row or the header of another export; remove the line, split the file there, or remove the first header and pass --columns"
            .formatted(lineNumber));
  }

  /** Returns whether a line with one column name is the title above a header with more. */
  private boolean isTitle(CsvHeader candidate, List<String> nextLines) {
    boolean isAdjacent = true;
    for (String line : nextLines) {
      if (parseHeader(0, line).countKnownColumns() > 1) {
        // A spreadsheet pads a title with empty cells.
        if (!isAdjacent && candidate.names().contains("")) {
          throw file.createError(
              "line %d may be a header or a title; remove the lines above the header"
                  .formatted(candidate.lineNumber()));
        }
        return isAdjacent;
      }
      isAdjacent &= EMPTY_LINE.matcher(line).matches();
    }
    return false;
  }

  private static boolean fitsNextLine(CsvHeader header, List<String> nextLines) {
    return nextLines.stream()
        .filter(line -> !line.isBlank())
        .limit(1)
        .map(line -> parseLine(line, header.separator()))
        .allMatch(cells -> cells.isEmpty() || header.acceptsCellCount(cells));
  }

  /** Fails if {@code header} may be a row in which a value equals a column name. */
  private void requireNoRow(CsvHeader header) {
    if (isPartial(header)
        && (header.listUnknownNames().stream().anyMatch(NUMBER_OR_TIME.asMatchPredicate())
            || (header.countKnownColumns() == 1 && !header.hasNonTextColumn()))) {
      throw file.createError(
          "line %d may be a header or a row, because %s is not a column; name the file's columns with --columns"
              .formatted(header.lineNumber(), header.listUnknownNames().getFirst()));
    }
  }

  /** Returns whether {@code header} both lacks a column and has an unknown name. */
  private boolean isPartial(CsvHeader header) {
    return !header.listUnknownNames().isEmpty()
        && columns.stream()
            .anyMatch(
                column ->
                    !header.columns().contains(column)
                        && !header.pathIndexes().containsKey(column)
                        && !encoder.hasDefaultValue(column));
  }

  private void skipTitle(CsvHeader header, List<String> lines) {
    for (int index = 0; index < lines.size(); index++) {
      List<String> cells = parseLine(lines.get(index), header.separator());
      long valueCount = cells.stream().filter(cell -> !cell.isBlank()).count();
      if ((valueCount >= Math.min(2, header.names().size()) && encoder.isValidRow(header, cells))
          || (valueCount == header.names().size() && isPartial(header))) {
        throw file.createError(
            "line %d may be a row, but precedes %s%s"
                .formatted(index + 1, header.describeSource(), COLUMNS_HINT));
      }
    }
    if (!lines.stream().allMatch(String::isBlank)) {
      warningConsumer.accept("skipping the lines above " + header.describeSource());
    }
  }

  private CsvHeader parseHeader(int lineNumber, String line) {
    return Collections.max(
        separators.stream()
            .map(
                separator ->
                    CsvHeader.matchNames(
                        lineNumber, separator, parseLine(line, separator), matcher))
            .toList(),
        Comparator.comparingLong(CsvHeader::countKnownColumns)
            .thenComparingInt(header -> header.names().size()));
  }

  /** Returns no cells if a quote is malformed or continues on the next line. */
  private static List<String> parseLine(String line, char separator) {
    try (CSVParser parser = CSVParser.parse(line, createFormat(separator))) {
      return parser.stream().flatMap(CSVRecord::stream).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private CsvHeader validateHeader(CsvHeader header) {
    if (header.countKnownColumns() == 0) {
      throw file.createError(header.describeSource() + " names no column of the table");
    }
    for (Column column : columns) {
      int count = Collections.frequency(header.columns(), column);
      if (count > 1
          || (count == 0
              && !column.nullable()
              && !header.pathIndexes().containsKey(column)
              && !encoder.hasDefaultValue(column))) {
        throw file.createError(
            header.describeSource()
                + (count > 1
                    ? " names column " + column.name() + " twice"
                    : " lacks the NOT NULL column " + column.name()));
      }
    }
    if (!header.listUnknownNames().isEmpty()) {
      warningConsumer.accept(
          "ignoring columns that the table lacks: " + String.join(", ", header.listUnknownNames()));
    }
    return header;
  }
}
