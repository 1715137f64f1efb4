package io.loglake.integration.postgres;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates SQL literals of dates, times, intervals, zones and templates from a seed. */
final class TemporalArguments {
  /** With transitions at midnight, of half an hour and of a whole day, and with none. */
  static final List<String> REGIONS =
      List.of(
          "UTC",
          "Asia/Tokyo",
          "America/New_York",
          "Europe/Paris",
          "America/Sao_Paulo",
          "Australia/Lord_Howe",
          "Asia/Kathmandu",
          "Pacific/Apia",
          "America/Havana");

  /** Matches a placeholder such as <code>{timestamp}</code>. */
  static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS");

  private final Random random;
  private final ZoneId sessionZone;

  TemporalArguments(String region) {
    random = new Random(region.hashCode() + Long.getLong("temporal.seed", 1));
    sessionZone = ZoneId.of(region);
  }

  String fillPlaceholders(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(generateLiteral(match.group(1))));
  }

  String generateLiteral(String kind) {
    return switch (kind) {
      case "date" -> "DATE '" + generateTime().toLocalDate() + "'";
      case "timestamp", "timestamptz" -> kind + " " + generateLiteral("time_text");
      case "time" -> generateLiteral(chooseOption("date|timestamp|timestamptz"));
      case "time_text" ->
          "'"
              + FORMAT.format(generateTime())
              + chooseOption("|||||||Z|+09|-03:30| +0545| PST| europe/paris| UTC+3")
              + "'";
      case "interval" -> "INTERVAL '" + generateInterval() + "'";
      case "step" ->
          "INTERVAL '"
              + chooseOption("1 month|1 day|1 day 1 hour|24 hours|90 minutes|1 week|13:00:00.0005")
              + "'";
      case "stride" ->
          "INTERVAL '"
              + chooseOption("15 minutes|1 day|7 days|1.5 seconds|1500 microseconds|36 hours")
              + "'";
      case "zone" ->
          "'"
              + chooseOption(
                  String.join("|", REGIONS)
                      + "|EST|cet|CEST|PDT|europe/paris|UTC+3|-05:30|+09|EST5EDT|Etc/GMT+5")
              + "'";
      case "unit" ->
          "'"
              + chooseOption(
                  "microseconds|milliseconds|second|minute|hour|hour|day|DAY|week|month|quarter|year|decade|century|millennium")
              + "'";
      case "day_field" ->
          chooseOption(
              "epoch|day|dow|isodow|doy|week|month|quarter|year|isoyear|decade|century|millennium");
      case "field" ->
          chooseOption(
              "microseconds|milliseconds|second|minute|hour|epoch|timezone|timezone_hour|timezone_minute|"
                  + generateLiteral("day_field"));
      case "qualifier" ->
          chooseOption(
              "||YEAR|MONTH|DAY|HOUR|MINUTE|SECOND|SECOND(1)|YEAR TO MONTH|DAY TO HOUR|DAY TO MINUTE|DAY TO SECOND(2)|HOUR TO MINUTE|HOUR TO SECOND|MINUTE TO SECOND");
      case "interval_text" ->
          "'"
              + chooseOption(
                  generateInterval()
                      + "|1-2|-1-2|1-2 3 4:05:06.789|3 4:05|-3 4|1:02|-1:02.5|100|1.75|-2.5|1 day 5|P1Y2M3DT4H5M6.5S|PT36H|P1.5W|@ 1 hour ago|1h 30m|1 day 2 days|1-12|1:60|1 2 3|2 fortnights")
              + "'";
      case "integer" -> Integer.toString(random.nextInt(-40, 41));
      case "positive" -> Integer.toString(random.nextInt(1, 13));
      case "digits" -> Integer.toString(random.nextInt(7));
      case "double" -> "(" + random.nextInt(-100_000, 100_000) / 1000.0 + "::float8)";
      case "template" ->
          generateTemplate(
              "YYYY|YYY|YY|Y|Y,YYY|IYYY|IYY|IY|I|CC|BC|a.d.|MONTH|Month|month|MON|Mon|mon|MM|RM|rm|DAY|Day|day|Dy|dy|DDD|IDDD|DD|D|ID|W|WW|IW|J|Q|TZH|TZM|OF|of|yyyy|dd|Hh|Date|\\\"|\"a\\\"Y\"|");
      case "interval_template" -> generateTemplate("YYYY|YY|MM|DD|DDD|");
      default -> throw new IllegalArgumentException("Unknown placeholder: " + kind);
    };
  }

  /**
   * Most times are within hours of one of the session zone's transitions of 2011 or of a month end.
   */
  LocalDateTime generateTime() {
    ZoneOffsetTransition transition =
        sessionZone
            .getRules()
            .nextTransition(
                Instant.parse(chooseOption("2011-01|2011-07|2011-12") + "-01T00:00:00Z"));
    LocalDateTime base =
        random.nextInt(4) == 0
            ? LocalDate.ofEpochDay(random.nextInt(-3000, 30_000)).atStartOfDay()
            : transition == null || random.nextInt(4) == 0
                ? LocalDateTime.of(2012, random.nextInt(1, 4), 1, 0, 0)
                : transition.getDateTimeBefore().minusDays(random.nextInt(4) / 3);
    return base.plusMinutes(15L * random.nextInt(-8, 9))
        .plusNanos(
            1000L
                * Long.parseLong(
                    chooseOption("0|0|0|1|-1|500|1000|" + random.nextInt(60_000_000))));
  }

  private String generateInterval() {
    return Stream.of("years", "mons", "weeks", "days", "hours", "minutes", "microseconds")
        .filter(unit -> unit.equals("days") || random.nextInt(3) == 0)
        .map(
            unit ->
                chooseOption(
                        "0|1|-1|"
                            + random.nextInt(-50, 51)
                            + "|"
                            + random.nextInt(-999, 1000) / 100.0)
                    + " "
                    + unit)
        .collect(Collectors.joining(" "));
  }

  private String generateTemplate(String dateFields) {
    return Stream.generate(
            () ->
                chooseOption("|||FM|TM")
                    + chooseOption(dateFields + "HH24|HH12|HH|MI|SS|SSSS|MS|US|FF2|FF5|AM|p.m.")
                    + chooseOption("||||th|TH"))
        .limit(5)
        .collect(Collectors.joining(chooseOption(" |-|:"), "'", "'"));
  }

  private String chooseOption(String options) {
    String[] values = options.split("\\|", -1);
    return values[random.nextInt(values.length)];
  }
}
