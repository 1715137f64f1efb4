package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.Select.Output;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlOperator;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of grouping key. */
enum GroupKind {
  BY_ATTRIBUTE,
  BY_UPPERCASE_TYPE,
  BY_REGION,
  BY_MAP_VALUE,
  BY_MAP_VALUE_OR_DEFAULT,
  BY_CAMPAIGN,
  BY_ITEM,
  BY_URL_PATH,
  BY_DURATION_BAND,
  BY_HOUR,
  BY_UTC_DATE,
  BY_LOCAL_DATE,
  BY_LOCAL_WEEK,
  /** Joins the stored dimension table. */
  BY_MARKET,
  /** Joins a {@code VALUES} list. */
  BY_CAMPAIGN_OWNER;

  /** Returns whether {@code kinds} make so many groups that an analyst asks for the largest. */
  static boolean needsTopList(List<GroupKind> kinds) {
    return kinds.size() > 2
        || (kinds.size() > 1 && kinds.contains(BY_REGION))
        || !Collections.disjoint(kinds, List.of(BY_CAMPAIGN, BY_ITEM, BY_URL_PATH));
  }

  Output drawKey(QueryBuilder query) {
    ColumnRoles roles = query.roles;
    return switch (this) {
      case BY_ATTRIBUTE -> QueryBuilder.createOutput(query.takeAttribute());
      case BY_UPPERCASE_TYPE ->
          new Output(SqlOperator.UPPER.createCall(roles.type()), "type_label");
      case BY_REGION -> QueryBuilder.createOutput(roles.region());
      case BY_MAP_VALUE -> QueryBuilder.createOutput(query.takeMapValue());
      case BY_MAP_VALUE_OR_DEFAULT ->
          new Output(SqlOperator.COALESCE.createCall(query.takeMapValue(), "(not set)"), "segment");
      case BY_CAMPAIGN, BY_ITEM -> {
        SqlExpression column = this == BY_ITEM ? roles.item() : roles.campaign();
        query.excludeNulls(column);
        yield QueryBuilder.createOutput(column);
      }
      case BY_URL_PATH -> new Output(SqlOperator.URL_PATH.createCall(roles.url()), "url_path");
      case BY_DURATION_BAND ->
          new Output(
              SqlOperator.CASE.createCall(
                  SqlOperator.LESS_THAN.createCall(
                      roles.duration(), query.random.nextLong(10, 500)),
                  "short",
                  "long"),
              "duration_band");
      case BY_HOUR -> new Output(SqlOperator.HOUR.createCall(roles.time()), "hour_start");
      case BY_UTC_DATE -> new Output(SqlOperator.UTC_DATE.createCall(roles.time()), "utc_day");
      case BY_LOCAL_DATE ->
          new Output(
              SqlOperator.LOCAL_DATE.createCall(roles.time(), query.drawTimeZone()), "local_day");
      case BY_LOCAL_WEEK ->
          new Output(
              SqlOperator.LOCAL_WEEK.createCall(roles.time(), query.drawTimeZone()), "local_week");
      case BY_MARKET ->
          QueryBuilder.createOutput(query.joinTable(roles.region(), TableProfile.MARKETS, 1));
      case BY_CAMPAIGN_OWNER ->
          QueryBuilder.createOutput(query.joinTable(roles.campaign(), drawOwners(query), 1));
    };
  }

  private static Select.SmallTable drawOwners(QueryBuilder query) {
    return new Select.SmallTable(
        "owners",
        List.of("owned_campaign", "owner_team"),
        Stream.generate(() -> query.drawValue(query.roles.campaign()))
            .limit(query.random.nextInt(10, 40))
            .distinct()
            .map(campaign -> List.of(campaign, "team_" + query.random.nextInt(5)))
            .toList(),
        false);
  }
}
