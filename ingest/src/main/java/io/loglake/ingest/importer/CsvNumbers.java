package io.loglake.ingest.importer;

import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the numbers of one CSV file with a decimal point, and fails if a value is in doubt. */
final class CsvNumbers {
  private static final Pattern EXPONENT_NUMBER =
      Pattern.compile("[+-]?\\d++[.,]?(\\d*+)[eE]\\+?(\\d{1,3})");
  private static final Pattern COMMA_NUMBER =
      Pattern.compile("[+-]?([1-9]\\d{0,2}(\\.\\d{3}){1,6}|\\d*)(,\\d+)?([eE][+-]?\\d+)?");
  private static final Pattern POINT_NUMBER =
      Pattern.compile("[+-]?[\\d,]*\\.\\d+([eE][+-]?\\d+)?");
  private static final Pattern AMBIGUOUS_NUMBER =
      Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}([eE][+-]?\\d+)?");

  private final InputFile file;
  private final boolean hasDecimalComma;

  /** Describes each column's first value whose point may be a decimal point or not. */
  private final Map<Column, String> ambiguousValues = new LinkedHashMap<>();

  /** The columns with a value that is a number only under {@code --decimal-comma}. */
  private final Set<Column> commaColumns = new HashSet<>();

  CsvNumbers(InputFile file, boolean hasDecimalComma) {
    this.file = file;
    this.hasDecimalComma = hasDecimalComma;
  }

  /** Returns text that is not a number unchanged. */
  String normalizeNumber(Column column, String text, long lineNumber) {
    TypeKind kind = column.type().kind();
    boolean hasExponent = text.indexOf('E') > 0 || text.indexOf('e') > 0;
    if (hasExponent && kind != TypeKind.DOUBLE && omitsDigits(text)) {
      throw file.createError(
          describeValue(column, text, lineNumber)
              + " may have been rounded by a spreadsheet; export the column with all digits");
    }
    int pointIndex = text.indexOf('.');
    boolean hasShortFraction = !hasDecimalComma && text.length() - pointIndex < ".000".length();
    if ((pointIndex < 0 || hasShortFraction) && text.indexOf(',') < 0) {
      return text;
    }
    boolean isCommaNumber = COMMA_NUMBER.matcher(text).matches();
    if (isCommaNumber) {
      if (!AMBIGUOUS_NUMBER.matcher(text).matches()) {
        commaColumns.add(column);
      } else if (hasExponent) {
        isCommaNumber = false;
      } else if (kind != TypeKind.INTEGER && kind != TypeKind.BIGINT) {
        ambiguousValues.computeIfAbsent(column, _ -> describeValue(column, text, lineNumber));
      } else if (!hasDecimalComma && text.endsWith(".000")) {
        throw file.createError(
            describeValue(column, text, lineNumber)
                + " may have a thousands separator; if so, pass --decimal-comma, else remove the fraction");
      }
    }
    if (hasDecimalComma && !isCommaNumber && POINT_NUMBER.matcher(text).matches()) {
      throw file.createError(
          describeValue(column, text, lineNumber)
              + " has a decimal point, which contradicts --decimal-comma");
    }
    return hasDecimalComma && isCommaNumber ? text.replace(".", "").replace(',', '.') : text;
  }

  /** Fails if the other values of a column do not support the reading of one like 1.250. */
  void validateColumns() {
    ambiguousValues.forEach(
        (column, description) -> {
          if (hasDecimalComma != commaColumns.contains(column)) {
            throw file.createError(
                description
                    + (hasDecimalComma
                        ? " may have a decimal point, because the column has no decimal comma; omit --decimal-comma or remove the thousands separators"
                        : " may have a thousands separator, because the column has commas too; if so, pass --decimal-comma"));
          }
        });
  }

  private static boolean omitsDigits(String text) {
    Matcher matcher = EXPONENT_NUMBER.matcher(text);
    return matcher.matches() && Integer.parseInt(matcher.group(2)) > matcher.group(1).length();
  }

  private static String describeValue(Column column, String text, long lineNumber) {
    return "line %d: %s in column %s".formatted(lineNumber, text, column.name());
  }
}
