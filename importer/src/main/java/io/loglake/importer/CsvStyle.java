package io.loglake.importer;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What a header shows about the way in which its export writes cells.
 *
 * @param isPadded whether a space follows every separator, outside quoted names
 */
record CsvStyle(boolean isQuoted, boolean isPadded) {
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"");

  static CsvStyle parseHeaderLine(String line, char separator) {
    List<String> names =
        Splitter.on(separator)
            .omitEmptyStrings()
            .splitToList(QUOTED_TEXT.matcher(line).replaceAll("name"));
    return new CsvStyle(
        line.startsWith("\""),
        names.size() > 1 && names.stream().skip(1).allMatch(name -> name.startsWith(" ")));
  }
}
