package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.InList;
import io.loglake.workload.sql.SqlExpression.InSubquery;
import io.loglake.workload.sql.SqlOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The kinds of condition in a {@code WHERE} clause or a funnel step. */
enum ConditionKind {
  ATTRIBUTE,
  SEVERAL_COLUMNS,
  EITHER_COLUMN,
  EXCLUDED_TYPE,
  MAP_VALUE,
  URL_LIKE,
  ITEMS,
  CAMPAIGNS,
  DURATION_RANGE,
  BUYER_COHORT,
  CAMPAIGN_COHORT,
  MARKET_TIER;

  SqlExpression drawCondition(QueryBuilder query) {
    ColumnRoles roles = query.roles;
    SplittableRandom random = query.random;
    return switch (this) {
      case ATTRIBUTE -> query.drawInList(query.takeAttribute(), random.nextInt(1, 3));
      case SEVERAL_COLUMNS ->
          SqlOperator.AND.createCall(
              ATTRIBUTE.drawCondition(query),
              query.drawInList(roles.region(), random.nextInt(3, 12)));
      case EITHER_COLUMN ->
          SqlOperator.OR.createCall(ATTRIBUTE.drawCondition(query), CAMPAIGNS.drawCondition(query));
      case EXCLUDED_TYPE -> SqlOperator.NOT_EQUAL.createCall(roles.type(), roles.steps().get(1));
      case MAP_VALUE -> query.drawInList(query.takeMapValue(), random.nextInt(1, 4));
      case URL_LIKE -> {
        String url = (String) query.drawValue(roles.url());
        yield SqlOperator.LIKE.createCall(
            roles.url(),
            "%"
                + roles.urlFragment().matcher(url).results().findFirst().orElseThrow().group()
                + "%");
      }
      case ITEMS -> query.drawInList(roles.item(), random.nextInt(10, 60));
      case CAMPAIGNS -> query.drawInList(roles.campaign(), random.nextInt(1, 9));
      case DURATION_RANGE -> {
        long minimum = random.nextLong(2, 60);
        yield SqlOperator.BETWEEN.createCall(
            roles.duration(), minimum, minimum + random.nextLong(100, 1500));
      }
      case BUYER_COHORT ->
          createCohort(
              query,
              SqlOperator.AND.createCall(
                  query.createPurchaseCondition(),
                  SqlOperator.AT_LEAST.createCall(roles.money(), random.nextLong(1, 30))));
      case CAMPAIGN_COHORT -> createCohort(query, CAMPAIGNS.drawCondition(query));
      case MARKET_TIER ->
          new InList(
              query.joinTable(roles.region(), TableProfile.MARKETS, 2),
              List.of(query.drawElement(TableProfile.MARKETS.rows()).get(2)));
    };
  }

  /** Selects the users with a row in the time range that satisfies {@code condition}. */
  private static SqlExpression createCohort(QueryBuilder query, SqlExpression condition) {
    List<SqlExpression> conditions = new ArrayList<>(query.createRangeConditions());
    conditions.add(condition);
    return new InSubquery(
        query.roles.user(),
        new Select(
            new Select.Source(null, List.of(), conditions),
            List.of(QueryBuilder.createOutput(query.roles.user())),
            List.of(),
            List.of(),
            0));
  }
}
