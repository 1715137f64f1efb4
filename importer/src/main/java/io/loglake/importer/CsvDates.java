package io.loglake.importer;

import com.google.common.base.Ascii;
import io.loglake.core.table.Column;
import io.loglake.importer.ImportOptions.DateOrder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites dates like 8/23/2026 with the year first, and fails if one has two readings. Other
 * values of the column decide nothing, because one mistyped date would swap all days and months.
 */
final class CsvDates {
  private static final Pattern YEAR_LAST_DATE =
      Pattern.compile(
          "(?<first>\\d\\d?)([/.-])(?<second>\\d\\d?)\\2(?<year>\\d{4})(?<time>\\D.*|)");
  private static final int MAX_MONTH = 12;
  private static final int MAX_DAY = 31;

  private final InputFile file;
  private final @Nullable DateOrder order;

  CsvDates(InputFile file, @Nullable DateOrder order) {
    this.file = file;
    this.order = order;
  }

  /** Returns any other text unchanged. */
  String normalizeDate(Column column, String text, long lineNumber) {
    Matcher matcher = YEAR_LAST_DATE.matcher(text);
    if (!matcher.matches()) {
      return text;
    }
    int first = Integer.parseInt(matcher.group("first"));
    int second = Integer.parseInt(matcher.group("second"));
    boolean allowsMonthFirst = isMonthAndDay(first, second);
    boolean allowsDayFirst = isMonthAndDay(second, first);
    if (!allowsMonthFirst && !allowsDayFirst) {
      return text;
    }
    if (order == null && allowsMonthFirst && allowsDayFirst && first != second) {
      throw file.createError(
          CellNormalizer.describeCell(column, text, lineNumber)
              + " is ambiguous; pass --date-order mdy if the month is first, or --date-order dmy if the day is");
    }
    if (order != null && !(order == DateOrder.MDY ? allowsMonthFirst : allowsDayFirst)) {
      throw file.createError(
          CellNormalizer.describeCell(column, text, lineNumber)
              + " contradicts --date-order "
              + Ascii.toLowerCase(order.name()));
    }
    boolean isMonthFirst = order == null ? allowsMonthFirst : order == DateOrder.MDY;
    return matcher.replaceFirst(
        isMonthFirst ? "${year}-${first}-${second}${time}" : "${year}-${second}-${first}${time}");
  }

  /** Returns a valid substitute for such a date, and any other text unchanged. */
  static String findAnyReading(String text) {
    Matcher matcher = YEAR_LAST_DATE.matcher(text);
    return matcher.matches() ? matcher.replaceFirst("${year}-01-01${time}") : text;
  }

  private static boolean isMonthAndDay(int month, int day) {
    return month >= 1 && month <= MAX_MONTH && day >= 1 && day <= MAX_DAY;
  }
}
