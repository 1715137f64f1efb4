package io.loglake.importer;

import static io.loglake.importer.CellNormalizer.describeCell;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.importer.ImportOptions.DecimalMark;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the numbers of one file with a decimal point and without thousands separators, and fails
 * if a value is in doubt.
 */
final class CsvNumbers {
  private static final Pattern EXPONENT_NUMBER =
      Pattern.compile("[+-]?\\d++[.,]?(\\d*+)[eE]\\+?(\\d{1,3})");

  /** A spreadsheet's 5.41E+08, and the six significant digits to which C's %g rounds. */
  private static final Pattern ROUNDED_NUMBER = Pattern.compile(".*(E|[.,]\\d{5}e)\\+\\d{2,3}");

  /** From here on, a double cannot hold every integer. */
  private static final double MIN_INEXACT_INTEGER = 0x1p53;

  private static final Pattern COMMA_NUMBER =
      Pattern.compile("[+-]?([1-9]\\d{0,2}(\\.\\d{3}){1,6}|\\d*)(,\\d+)?([eE][+-]?\\d+)?");
  private static final Pattern POINT_NUMBER =
      Pattern.compile("[+-]?[\\d,]*\\.\\d+([eE][+-]?\\d+)?");
  private static final Pattern AMBIGUOUS_POINT_NUMBER =
      Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}([eE][+-]?\\d+)?");

  /** Groups of three digits, or the Indian groups of two before the last three. */
  private static final Pattern COMMA_GROUPED_NUMBER =
      Pattern.compile(
          "[+-]?([1-9]\\d{0,2}(,\\d{3}){0,5}|[1-9]\\d?(,\\d\\d){1,8}),\\d{3}(\\.\\d+)?");

  /** The thousands separators that are never a decimal mark: spaces and apostrophes. */
  private static final String GROUP_SEPARATORS = " \u00a0\u202f'’";

  private static final CharMatcher GROUP_SEPARATOR = CharMatcher.anyOf(GROUP_SEPARATORS);
  private static final Pattern SPACE_GROUPED_NUMBER =
      Pattern.compile("[+-]?[1-9]\\d{0,2}([" + GROUP_SEPARATORS + "]\\d{3}){1,6}([.,]\\d+)?");

  private final InputFile file;
  private final @Nullable DecimalMark decimalMark;
  private final boolean acceptsRoundedNumbers;
  private final Consumer<String> warningConsumer;

  /** Spreadsheets separate cells by semicolons in the locales with a decimal comma. */
  private final boolean isSemicolonSeparated;

  /** Describes each column's first value like 1.250. */
  private final Map<Column, String> ambiguousPointValues = new LinkedHashMap<>();

  /** Describes each column's first value like 7,250. */
  private final Map<Column, String> ambiguousCommaValues = new LinkedHashMap<>();

  /** The columns with a value that is a number only if the decimal mark is the comma. */
  private final Set<Column> commaColumns = Sets.newIdentityHashSet();

  /** The columns with a value that is a number only if the decimal mark is the point. */
  private final Set<Column> pointColumns = Sets.newIdentityHashSet();

  /** Each column's count of values with a certain decimal point, less those with a comma. */
  private final Map<Column, Long> pointMargins = new IdentityHashMap<>();

  private final MixedDecimalMarkDetector mixedMarkDetector;

  CsvNumbers(
      InputFile file, char separator, ImportOptions options, Consumer<String> warningConsumer) {
    isSemicolonSeparated = separator == ';';
    this.file = file;
    decimalMark = options.decimalMark();
    acceptsRoundedNumbers = options.acceptsRoundedNumbers();
    this.warningConsumer = warningConsumer;
    mixedMarkDetector = new MixedDecimalMarkDetector(file);
  }

  /** Returns text that is not a number unchanged. */
  String normalizeNumber(Column column, String cell, long lineNumber) {
    String text = removeGroupSeparators(cell);
    TypeKind kind = column.type().kind();
    boolean hasExponent = text.indexOf('E') > 0 || text.indexOf('e') > 0;
    if (hasExponent && kind != TypeKind.DOUBLE && !acceptsRoundedNumbers && mayBeRounded(text)) {
      throw file.createError(
          describeCell(column, cell, lineNumber)
              + " may have been rounded by a spreadsheet or another program; export the column with all digits, or pass --accept-rounded");
    }
    int pointIndex = text.indexOf('.');
    boolean hasShortFraction = text.length() - pointIndex < ".000".length();
    if (text.indexOf(',') < 0
        && (pointIndex < 0 || (hasShortFraction && pointColumns.contains(column)))) {
      if (pointIndex >= 0 && POINT_NUMBER.matcher(text).matches()) {
        addPointValue(column, cell, lineNumber);
      }
      return text;
    }
    boolean hasAmbiguousPoint = AMBIGUOUS_POINT_NUMBER.matcher(text).matches();
    boolean isCommaNumber =
        COMMA_NUMBER.matcher(text).matches() && !(hasAmbiguousPoint && hasExponent);
    boolean isCommaGrouped = COMMA_GROUPED_NUMBER.matcher(text).matches();
    if (!isCommaNumber) {
      if (isCommaGrouped || POINT_NUMBER.matcher(text).matches()) {
        addPointValue(column, cell, lineNumber);
      }
    } else if (isCommaGrouped) {
      ambiguousCommaValues.computeIfAbsent(column, _ -> describeCell(column, cell, lineNumber));
      mixedMarkDetector.addAmbiguousValue(column, cell, lineNumber);
    } else if (!hasAmbiguousPoint) {
      addCommaValue(column, cell, lineNumber);
    } else if (kind != TypeKind.INTEGER && kind != TypeKind.BIGINT) {
      ambiguousPointValues.computeIfAbsent(column, _ -> describeCell(column, cell, lineNumber));
      mixedMarkDetector.addAmbiguousValue(column, cell, lineNumber);
    } else if (decimalMark == null && text.endsWith(".000")) {
      throw file.createError(
          describeCell(column, cell, lineNumber)
              + " may have a thousands separator; if so, pass --decimal-comma, else --decimal-point");
    }
    if (decimalMark == DecimalMark.COMMA) {
      return isCommaNumber ? convertCommaNumber(text) : cell;
    }
    return isCommaGrouped ? text.replace(",", "") : text;
  }

  void finishExport() {
    mixedMarkDetector.finishExport();
  }

  /** Fails if the rest of the file does not support the reading of 1.250 or of 7,250. */
  void validateColumns() {
    ambiguousCommaValues.forEach(
        (column, description) -> {
          if (decimalMark == null
              && (!pointColumns.contains(column) || commaColumns.contains(column))) {
            throw file.createError(
                description
                    + " is ambiguous; pass --decimal-point if the comma separates thousands, else --decimal-comma");
          }
        });
    ambiguousPointValues.forEach(this::validateAmbiguousPoint);
    if (decimalMark == null) {
      mixedMarkDetector.finishFile();
    }
  }

  private void validateAmbiguousPoint(Column column, String description) {
    // A comma among a majority of decimal points is a mistyped value, not the file's decimal mark.
    List<String> commaColumnNames =
        commaColumns.stream()
            .filter(other -> pointMargins.getOrDefault(other, 0L) <= 0)
            .map(Column::name)
            .toList();
    if (decimalMark == DecimalMark.COMMA) {
      if (commaColumns.isEmpty() && ambiguousCommaValues.isEmpty()) {
        throw file.createError(
            description
                + " may have a decimal point, because the file has no decimal comma; pass --decimal-point instead of --decimal-comma, or remove the thousands separators");
      }
    } else if (commaColumns.contains(column)) {
      throw file.createError(
          description
              + " may have a thousands separator, because the column has commas too; if so, pass --decimal-comma, else correct the values with a comma");
    } else if (!commaColumnNames.isEmpty() && !pointColumns.contains(column)) {
      throw file.createError(
          "%s may have a thousands separator, because column %s has numbers that need --decimal-comma; if so, pass that flag, else correct the values of that column"
              .formatted(description, Collections.min(commaColumnNames)));
    } else if (decimalMark == null && isSemicolonSeparated && pointColumns.isEmpty()) {
      throw file.createError(
          description
              + " may have a thousands separator, because semicolons separate the cells; if so, remove the thousands separators, else pass --decimal-point");
    }
  }

  static String findAnyReading(String cell) {
    String text = removeGroupSeparators(cell);
    if (COMMA_GROUPED_NUMBER.matcher(text).matches()) {
      return text.replace(",", "");
    }
    return text.contains(",") && COMMA_NUMBER.matcher(text).matches()
        ? convertCommaNumber(text)
        : text;
  }

  private void addPointValue(Column column, String cell, long lineNumber) {
    if (decimalMark == DecimalMark.COMMA) {
      throw file.createError(
          describeCell(column, cell, lineNumber)
              + " has a decimal point or commas between thousands, which contradicts --decimal-comma");
    }
    pointColumns.add(column);
    pointMargins.merge(column, 1L, Long::sum);
    mixedMarkDetector.addPointValue(column, lineNumber);
  }

  private void addCommaValue(Column column, String cell, long lineNumber) {
    pointMargins.merge(column, -1L, Long::sum);
    mixedMarkDetector.addCommaValue(column, cell, lineNumber);
    if (commaColumns.add(column)) {
      String problem =
          describeCell(column, cell, lineNumber)
              + " has a decimal comma or points between thousands";
      if (decimalMark == DecimalMark.POINT) {
        throw file.createError(problem + ", which contradicts --decimal-point");
      }
      if (decimalMark == null) {
        warningConsumer.accept(problem + "; such numbers need --decimal-comma");
      }
    }
  }

  private static String removeGroupSeparators(String text) {
    return GROUP_SEPARATOR.matchesAnyOf(text) && SPACE_GROUPED_NUMBER.matcher(text).matches()
        ? GROUP_SEPARATOR.removeFrom(text)
        : text;
  }

  private static String convertCommaNumber(String text) {
    return text.replace(".", "").replace(',', '.');
  }

  /** Other spellings, such as Java's 1.25E7 and R's 1e+05, omit only zeros. */
  private static boolean mayBeRounded(String text) {
    return omitsDigits(text)
        && (ROUNDED_NUMBER.matcher(text).matches()
            || Math.abs(Double.parseDouble(text.replace(',', '.'))) >= MIN_INEXACT_INTEGER);
  }

  private static boolean omitsDigits(String text) {
    Matcher matcher = EXPONENT_NUMBER.matcher(text);
    return matcher.matches() && Integer.parseInt(matcher.group(2)) > matcher.group(1).length();
  }
}
