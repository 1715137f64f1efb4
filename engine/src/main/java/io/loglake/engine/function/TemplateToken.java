package io.loglake.engine.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A field or one literal character of a template of {@code to_char}, {@code to_timestamp} or {@code
 * to_date}.
 *
 * @param field the upper-case name, or an empty string for a literal character
 * @param text the name or the character as written
 * @param prefix {@code FM}, {@code TM}, {@link #QUOTED} or an empty string
 * @param suffix {@code TH}, {@code th}, {@code SP} or an empty string
 */
record TemplateToken(String field, String text, String prefix, String suffix) {
  /** The prefix of a literal character in double quotes. */
  static final String QUOTED = "\"";

  private static final String FIELDS =
      "A\\.D\\.|B\\.C\\.|[AP]\\.M\\.|AD|BC|[AP]M|CC|DAY|DY|D{1,3}|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IY{0,3}|J"
          + "|MI|MM|MONTH|MON|MS|OF|Q|RM|S{4,5}|SS|TZ[HM]?|US|WW?|Y,YYY|Y{1,4}";
  private static final Pattern TOKEN_PATTERN =
      Pattern.compile(
          "(?<prefix>FM|fm|TM|tm|)(?:(?<field>Day|Dy|Month|Mon|"
              + FIELDS
              + "|"
              + FIELDS.toLowerCase(Locale.ROOT)
              + ")(?<suffix>TH|th|SP|)|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(?<literal>.)|\\z)",
          Pattern.DOTALL);

  static List<TemplateToken> parseTemplate(String template) {
    List<TemplateToken> tokens = new ArrayList<>();
    for (Matcher matcher = TOKEN_PATTERN.matcher(template); matcher.find(); ) {
      String field = matcher.group("field");
      if (field != null) {
        tokens.add(
            new TemplateToken(
                field.toUpperCase(Locale.ROOT),
                field,
                matcher.group("prefix").toUpperCase(Locale.ROOT),
                matcher.group("suffix")));
      } else if (matcher.group("quoted") != null) {
        matcher
            .group("quoted")
            .replaceAll("(?s)\\\\(.)", "$1")
            .codePoints()
            .forEach(
                character ->
                    tokens.add(new TemplateToken("", Character.toString(character), QUOTED, "")));
      } else if (matcher.group("literal") != null) {
        tokens.add(new TemplateToken("", matcher.group("literal"), "", ""));
      }
    }
    return tokens;
  }

  boolean isLiteral() {
    return field.isEmpty();
  }

  boolean isFillMode() {
    return prefix.equals("FM");
  }

  boolean isOrdinal() {
    return suffix.equalsIgnoreCase("TH");
  }

  boolean isFraction() {
    return field.equals("MS") || field.equals("US") || field.startsWith("FF");
  }

  /** Returns the number of digits that a numeric field is padded to, or 0 for any other token. */
  int getWidth() {
    return switch (field) {
      case "US" -> 6;
      case "YYYY", "IYYY" -> 4;
      case "YYY", "IYY", "DDD", "IDDD", "MS" -> 3;
      case "YY", "IY", "CC", "MM", "WW", "IW", "DD", "HH24", "HH12", "HH", "MI", "SS", "TZM" -> 2;
      case "Y,YYY", "Y", "I", "Q", "W", "D", "ID", "J", "SSSS", "SSSSS" -> 1;
      default -> field.startsWith("FF") ? field.charAt(2) - '0' : 0;
    };
  }
}
