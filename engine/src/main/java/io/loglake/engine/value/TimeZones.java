package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.SECOND_MICROS;

import com.google.common.base.Splitter;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's names of time zones. The meaning of a name depends on where it is written. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[A-Za-z]*+|<[^>]*+>)([+-]?)(\\d{1,2})(?::(\\d{1,2})(?::(\\d{1,2}))?)?");
  private static final Pattern ISO_OFFSET =
      Pattern.compile("([+-]) *(\\d{1,2}?)(?::?(\\d\\d)(?::(\\d\\d))?)?");
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(?:\\.\\d{1,6})?");

  /** Keys are upper-case. */
  private static final Map<String, String> REGION_IDS = new HashMap<>();

  private static final Map<String, ZoneOffset> OFFSETS_BY_ABBREVIATION = new HashMap<>();

  /** Links of the time zone database whose names are also abbreviations of fixed offsets. */
  private static final Map<String, String> AMBIGUOUS_LINKS =
      Map.of(
          "CET",
          "Europe/Brussels",
          "MET",
          "Europe/Brussels",
          "EET",
          "Europe/Athens",
          "WET",
          "Europe/Lisbon",
          "EST",
          "America/Panama",
          "MST",
          "America/Phoenix",
          "HST",
          "Pacific/Honolulu");

  static {
    ZoneId.getAvailableZoneIds().forEach(id -> REGION_IDS.put(id.toUpperCase(Locale.ROOT), id));
    """
    -10:00 HST
    -09:00 AKST
    -08:00 PST AKDT
    -07:00 MST PDT
    -06:00 CST MDT
    -05:00 EST CDT COT PET
    -04:00 AST EDT BOT
    -03:30 NST
    -03:00 ADT BRT
    -02:30 NDT
    -02:00 BRST
    +00:00 UTC UCT UT GMT Z ZULU WET
    +01:00 CET MET MEZ BST WAT
    +02:00 EET CEST MEST MESZ IST SAST
    +03:00 EEST EAT
    +05:00 PKT
    +05:45 NPT
    +07:00 ICT
    +08:00 AWST HKT MYT PHT
    +09:00 JST KST
    +09:30 ACST
    +10:00 AEST
    +10:30 ACDT
    +11:00 AEDT
    +12:00 NZST
    +13:00 NZDT
    """
        .lines()
        .map(Splitter.on(' ')::splitToList)
        .forEach(
            words ->
                words.stream()
                    .skip(1)
                    .forEach(
                        name ->
                            OFFSETS_BY_ABBREVIATION.put(name, ZoneOffset.of(words.getFirst()))));
  }

  private TimeZones() {}

  /**
   * Parses the zone of AT TIME ZONE or of a function: an abbreviation of a fixed offset, a region,
   * or a POSIX offset, which counts westward.
   */
  public static ZoneId parseArgument(String name) {
    ZoneOffset offset = OFFSETS_BY_ABBREVIATION.get(name.toUpperCase(Locale.ROOT));
    return offset != null ? offset : parseSetting(name);
  }

  /** Returns the canonical name for which {@link #parseArgument} returns {@code zone}. */
  public static String formatArgument(ZoneId zone) {
    return zone.normalized() instanceof ZoneOffset offset
        ? offset.getTotalSeconds() == 0 ? "UTC" : "UTC" + formatOffset(-offset.getTotalSeconds())
        : zone.getId();
  }

  /** Parses the zone at the end of a timestamp, where a plain offset counts eastward. */
  public static ZoneId parseSuffix(String name) {
    Matcher offset = ISO_OFFSET.matcher(name);
    return offset.matches() ? createOffset(name, readSeconds(offset)) : parseArgument(name);
  }

  /** Parses a result of {@link #normalizeSetting}: a region or a POSIX offset. */
  public static ZoneId parseSetting(String name) {
    String key = name.toUpperCase(Locale.ROOT);
    String regionId =
        AMBIGUOUS_LINKS.containsKey(key) ? AMBIGUOUS_LINKS.get(key) : REGION_IDS.get(key);
    if (regionId != null) {
      return ZoneId.of(regionId).normalized();
    }
    Matcher offset = POSIX_OFFSET.matcher(name);
    if (!offset.matches()) {
      throw createUnknownZoneError(name);
    }
    return createOffset(name, -readSeconds(offset));
  }

  /**
   * Validates a value of the parameter TimeZone and returns the spelling that SHOW reports. A
   * number of hours counts eastward.
   */
  public static String normalizeSetting(String value) {
    if (HOURS.matcher(value).matches()) {
      return formatSetting(IntervalText.parse(value + " hours"));
    }
    parseSetting(value);
    String key = value.toUpperCase(Locale.ROOT);
    return REGION_IDS.getOrDefault(key, key);
  }

  /** Returns the value of the parameter TimeZone for an eastward {@code offset}. */
  public static String formatSetting(Interval offset) {
    int seconds = toOffset(offset).getTotalSeconds();
    return "<" + formatOffset(seconds) + ">" + (seconds == 0 ? "-00" : formatOffset(-seconds));
  }

  public static ZoneOffset toOffset(Interval interval) {
    if (interval.months() != 0 || interval.days() != 0) {
      throw createUnknownZoneError(IntervalText.format(interval));
    }
    return createOffset(IntervalText.format(interval), interval.micros() / SECOND_MICROS);
  }

  /** Formats as {@code +09}, {@code -03:30} or {@code +09:18:59}. */
  public static String formatOffset(int seconds) {
    String id = seconds == 0 ? "+00:00" : ZoneOffset.ofTotalSeconds(seconds).getId();
    return seconds % 3600 == 0 ? id.substring(0, 3) : id;
  }

  private static long readSeconds(Matcher offset) {
    long seconds = 0;
    for (int group = 2; group <= 4; group++) {
      int field = offset.group(group) == null ? 0 : Integer.parseInt(offset.group(group));
      if (field >= 60) {
        throw createUnknownZoneError(offset.group());
      }
      seconds = 60 * seconds + field;
    }
    return offset.group(1).equals("-") ? -seconds : seconds;
  }

  private static ZoneOffset createOffset(String name, long seconds) {
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw createUnknownZoneError(name);
    }
    return ZoneOffset.ofTotalSeconds((int) seconds);
  }

  private static LogLakeException createUnknownZoneError(String name) {
    return new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE,
        "Unknown time zone: \"%s\"; expected a region such as Europe/Paris, or an offset of at most 18 hours"
            .formatted(name));
  }
}
