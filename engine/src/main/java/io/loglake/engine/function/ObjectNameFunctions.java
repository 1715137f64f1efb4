package io.loglake.engine.function;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.BatchTooLargeException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code parse_ident}, and the parsing and checks behind the functions of {@code pg_catalog}. */
public final class ObjectNameFunctions {
  private static final long PART_OVERHEAD_BYTES = 64;
  private static final String QUOTED_NAME = "\"((?:[^\"]++|\"\")++)\"";
  private static final Pattern IDENTIFIER =
      Pattern.compile("\\s*+(?:" + QUOTED_NAME + "|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*+");

  /** The name of a relation needs no quotes around punctuation. */
  private static final Pattern RELATION_NAME_PART =
      Pattern.compile("\\s*+(?:" + QUOTED_NAME + "|([^\\s.\"][^\\s.]*+))\\s*+");

  private static final Pattern TABLE_PRIVILEGE =
      Pattern.compile(
          "(SELECT|INSERT|UPDATE|DELETE|TRUNCATE|REFERENCES|TRIGGER)( WITH GRANT OPTION)?");

  private static final Pattern SCHEMA_PRIVILEGE =
      Pattern.compile("(USAGE|CREATE)( WITH GRANT OPTION)?");

  private ObjectNameFunctions() {}

  static void register(ScalarRegistry registry) {
    registry.addRows(
        "parse_ident(text, boolean?) text[]",
        row -> {
          List<String> parts = splitName(row.getText(0), IDENTIFIER, row.getInt(1, 1) != 0);
          if (parts.isEmpty()) {
            throw Kernels.createArgumentError(
                "string is not a valid identifier: \"%s\"", row.getText(0));
          }
          return parts;
        });
    registry.addRows(
        "qualify_relation_name(text) text", row -> qualifyRelationName(row.getText(0)));
    registry.addRows(
        "parse_table_privileges(text) text[]",
        row -> parsePrivileges(row.getText(0), TABLE_PRIVILEGE));
    registry.addRows(
        "parse_schema_privileges(text) text[]",
        row -> parsePrivileges(row.getText(0), SCHEMA_PRIVILEGE));
    registry.addRows(
        "format_grant_keys(text[], text[], text) text[]",
        row -> formatGrantKeys(row.getList(0), row.getList(1), row.getText(2)));
    registry.addRows(
        "format_oid(bigint, bigint[], text[]) text",
        row -> formatOid(row.getLong(0), row.getList(1), row.getList(2)));
    registry.addRows(
        "format_oid(bigint[], bigint[], text[]) text[]",
        row -> {
          List<?> oids = row.getList(1);
          List<?> names = row.getList(2);
          BatchTooLargeException.checkSize(PART_OVERHEAD_BYTES * row.getList(0).size());
          return row.getList(0).stream()
              .map(oid -> oid == null ? null : formatOid((Long) oid, oids, names))
              .toList();
        });
    addCheck(
        registry,
        "check_schema_exists",
        ErrorCode.UNDEFINED_SCHEMA,
        "schema \"%s\" does not exist");
    addCheck(registry, "check_object_exists", ErrorCode.UNDEFINED_OBJECT, "%s does not exist");
    addCheck(
        registry,
        "check_relation_exists",
        ErrorCode.UNDEFINED_TABLE,
        "relation \"%s\" does not exist");
    addCheck(
        registry, "check_role_exists", ErrorCode.UNDEFINED_OBJECT, "role \"%s\" does not exist");
    addCheck(
        registry,
        "check_grants_visible",
        ErrorCode.INSUFFICIENT_PRIVILEGE,
        "permission denied for the grants of role \"%s\"");
  }

  /** Returns "privilege object grantee" for each pair of a privilege and a grantee. */
  private static List<String> formatGrantKeys(List<?> privileges, List<?> grantees, String object) {
    BatchTooLargeException.checkSize(
        (2 * PART_OVERHEAD_BYTES + object.length()) * privileges.size() * grantees.size());
    return privileges.stream()
        .flatMap(
            privilege -> grantees.stream().map(grantee -> privilege + " " + object + " " + grantee))
        .toList();
  }

  /** Returns the element of {@code names} for {@code oid}; without one, the number, or - for 0. */
  private static String formatOid(long oid, List<?> oids, List<?> names) {
    int index = oids.indexOf(oid);
    return index >= 0 ? String.valueOf(names.get(index)) : oid == 0 ? "-" : Long.toString(oid);
  }

  /** Adds {@code function(condition, name)}, which fails if the condition is false. */
  private static void addCheck(
      ScalarRegistry registry, String function, ErrorCode code, String message) {
    registry.addRows(
        function + "(boolean, text) boolean",
        row -> {
          if (row.getLong(0) == 0) {
            throw new LogLakeException(code, message.replace("%s", row.getText(1)));
          }
          return row.getValue(0);
        });
  }

  /** Returns the schema, if {@code text} has one, and the name; or no parts for an invalid name. */
  public static List<String> splitRelationName(String text) {
    List<String> parts = splitName(text, RELATION_NAME_PART, true);
    boolean hasDatabase = parts.size() == 3 && parts.getFirst().equals("loglake");
    return hasDatabase ? parts.subList(1, 3) : parts.size() > 2 ? List.of() : parts;
  }

  /** Returns {@code schema.name} or {@code .name} without quotes, or "" for an invalid name. */
  private static String qualifyRelationName(String text) {
    List<String> parts = splitRelationName(text);
    return (parts.size() == 1 ? "." : "") + String.join(".", parts);
  }

  /**
   * Returns no parts for an invalid name. Unless {@code isStrict}, any text may follow the name.
   */
  private static List<String> splitName(String text, Pattern partPattern, boolean isStrict) {
    List<String> parts = new ArrayList<>();
    Matcher matcher = partPattern.matcher(text);
    while (matcher.lookingAt()) {
      parts.add(
          matcher.group(1) == null
              ? Ascii.toLowerCase(matcher.group(2))
              : matcher.group(1).replace("\"\"", "\""));
      if (!text.startsWith(".", matcher.end())) {
        return isStrict && matcher.end() < text.length() ? List.of() : parts;
      }
      BatchTooLargeException.checkSize(PART_OVERHEAD_BYTES * parts.size());
      matcher.region(matcher.end() + 1, text.length());
    }
    return List.of();
  }

  private static List<String> parsePrivileges(String text, Pattern privilegePattern) {
    return Splitter.on(',')
        .trimResults()
        .splitToStream(Ascii.toUpperCase(text))
        .map(
            privilege -> {
              if (!privilegePattern.matcher(privilege).matches()) {
                throw Kernels.createArgumentError("unrecognized privilege type: \"%s\"", privilege);
              }
              return privilege;
            })
        .distinct()
        .toList();
  }
}
