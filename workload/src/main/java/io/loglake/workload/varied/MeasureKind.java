package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.sql.Select.Output;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.Aggregate;
import io.loglake.workload.sql.SqlExpression.AggregateFunction;
import io.loglake.workload.sql.SqlOperator;
import java.math.BigDecimal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of aggregate. A constant's name is the alias of its column. */
enum MeasureKind {
  EVENT_COUNT,
  USER_COUNT,
  SESSION_COUNT,
  ITEM_COUNT,
  CAMPAIGN_COUNT,
  ORDER_COUNT,
  /** {@code count(DISTINCT user) FILTER (...)}. */
  BUYER_COUNT,
  /** {@code count(DISTINCT CASE ... END)} for purchases. */
  CONVERTED_COUNT,
  /** {@code count(DISTINCT CASE ... END)} for a numeric threshold. */
  ENGAGED_COUNT,
  TOTAL_VALUE,
  /** {@code sum(CASE ... END)}. */
  PURCHASE_VALUE,
  /** A {@code DOUBLE} sum at an exchange rate. */
  EXCHANGED_VALUE,
  MEAN_DURATION,
  LAST_SEEN;

  Output drawMeasure(QueryBuilder query) {
    ColumnRoles roles = query.roles;
    SqlExpression isPurchase = query.createPurchaseCondition();
    Aggregate aggregate =
        switch (this) {
          case EVENT_COUNT -> createAggregate(AggregateFunction.COUNT, null);
          case USER_COUNT -> createAggregate(AggregateFunction.COUNT_DISTINCT, roles.user());
          case SESSION_COUNT ->
              createAggregate(AggregateFunction.COUNT_DISTINCT, query.getSession());
          case ITEM_COUNT -> createAggregate(AggregateFunction.COUNT_DISTINCT, roles.item());
          case CAMPAIGN_COUNT ->
              createAggregate(AggregateFunction.COUNT_DISTINCT, roles.campaign());
          case ORDER_COUNT ->
              new Aggregate(AggregateFunction.COUNT_DISTINCT, roles.order(), isPurchase, false);
          case BUYER_COUNT ->
              new Aggregate(AggregateFunction.COUNT_DISTINCT, roles.user(), isPurchase, false);
          case CONVERTED_COUNT ->
              new Aggregate(AggregateFunction.COUNT_DISTINCT, roles.user(), isPurchase, true);
          case ENGAGED_COUNT ->
              new Aggregate(
                  AggregateFunction.COUNT_DISTINCT,
                  roles.user(),
                  SqlOperator.AT_LEAST.createCall(
                      roles.duration(), query.random.nextLong(100, 1000)),
                  true);
          case TOTAL_VALUE -> createAggregate(AggregateFunction.SUM, roles.money());
          case PURCHASE_VALUE ->
              new Aggregate(AggregateFunction.SUM, roles.money(), isPurchase, true);
          case EXCHANGED_VALUE ->
              createAggregate(
                  AggregateFunction.SUM,
                  SqlOperator.MULTIPLY_AS_DOUBLE.createCall(
                      roles.money(), BigDecimal.valueOf(query.random.nextInt(500, 1500), 3)));
          case MEAN_DURATION -> createAggregate(AggregateFunction.AVG, roles.duration());
          case LAST_SEEN -> createAggregate(AggregateFunction.MAX, roles.time());
        };
    return new Output(aggregate, name().toLowerCase(Locale.ROOT));
  }

  private static Aggregate createAggregate(
      AggregateFunction function, @Nullable SqlExpression argument) {
    return new Aggregate(function, argument, null, false);
  }
}
