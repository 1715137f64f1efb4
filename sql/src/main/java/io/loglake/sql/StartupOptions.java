package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the start-up parameter {@code options}, which libpq reads from {@code PGOPTIONS}. */
final class StartupOptions {
  private static final Pattern WORD = Pattern.compile("(?:\\\\.|\\S)++");
  private static final Pattern ASSIGNMENT = Pattern.compile("-[c-]([^=]+)=(.*)");

  private StartupOptions() {}

  /**
   * Returns the values of {@code -c name=value} and {@code --name=value}. A backslash escapes a
   * space.
   */
  static Map<String, String> parseOptions(String options) {
    Map<String, String> values = new LinkedHashMap<>();
    Iterator<String> words =
        WORD.matcher(options)
            .results()
            .map(word -> word.group().replaceAll("\\\\(.)", "$1"))
            .iterator();
    while (words.hasNext()) {
      String word = words.next();
      String option = word.equals("-c") && words.hasNext() ? word + words.next() : word;
      Matcher assignment = ASSIGNMENT.matcher(option);
      if (!assignment.matches()) {
        throw new LogLakeException(
            ErrorCode.SYNTAX_ERROR,
            "invalid start-up option \"%s\": expected -c name=value".formatted(option));
      }
      values.put(
          assignment.group(1).toLowerCase(Locale.ROOT).replace('-', '_'), assignment.group(2));
    }
    return values;
  }
}
