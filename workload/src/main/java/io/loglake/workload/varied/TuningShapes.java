package io.loglake.workload.varied;

import static io.loglake.workload.varied.ConditionKind.ATTRIBUTE;
import static io.loglake.workload.varied.ConditionKind.BUYER_COHORT;
import static io.loglake.workload.varied.ConditionKind.CAMPAIGNS;
import static io.loglake.workload.varied.ConditionKind.CAMPAIGN_COHORT;
import static io.loglake.workload.varied.ConditionKind.DURATION_RANGE;
import static io.loglake.workload.varied.ConditionKind.ITEMS;
import static io.loglake.workload.varied.ConditionKind.MAP_VALUE;
import static io.loglake.workload.varied.ConditionKind.MARKET_TIER;
import static io.loglake.workload.varied.ConditionKind.SEVERAL_COLUMNS;
import static io.loglake.workload.varied.ConditionKind.URL_LIKE;
import static io.loglake.workload.varied.FunnelShape.Layout.CASE_COLUMNS;
import static io.loglake.workload.varied.FunnelShape.Layout.FILTER_COLUMNS;
import static io.loglake.workload.varied.FunnelShape.Layout.LEVEL_ROWS;
import static io.loglake.workload.varied.FunnelShape.Layout.LEVEL_ROWS_WITH_VALUE;
import static io.loglake.workload.varied.FunnelShape.Unit.PER_SESSION;
import static io.loglake.workload.varied.FunnelShape.Unit.PER_USER;
import static io.loglake.workload.varied.FunnelShape.Unit.PER_USER_AND_ITEM;
import static io.loglake.workload.varied.GroupKind.BY_ATTRIBUTE;
import static io.loglake.workload.varied.GroupKind.BY_CAMPAIGN;
import static io.loglake.workload.varied.GroupKind.BY_CAMPAIGN_OWNER;
import static io.loglake.workload.varied.GroupKind.BY_DURATION_BAND;
import static io.loglake.workload.varied.GroupKind.BY_HOUR;
import static io.loglake.workload.varied.GroupKind.BY_ITEM;
import static io.loglake.workload.varied.GroupKind.BY_LOCAL_DATE;
import static io.loglake.workload.varied.GroupKind.BY_LOCAL_WEEK;
import static io.loglake.workload.varied.GroupKind.BY_MAP_VALUE;
import static io.loglake.workload.varied.GroupKind.BY_MARKET;
import static io.loglake.workload.varied.GroupKind.BY_REGION;
import static io.loglake.workload.varied.GroupKind.BY_URL_PATH;
import static io.loglake.workload.varied.GroupKind.BY_UTC_DATE;
import static io.loglake.workload.varied.LookupShape.Key.ORDER_ID;
import static io.loglake.workload.varied.LookupShape.Key.SESSION_ID;
import static io.loglake.workload.varied.LookupShape.Key.USER_ID;
import static io.loglake.workload.varied.MeasureKind.BUYER_COUNT;
import static io.loglake.workload.varied.MeasureKind.CONVERTED_COUNT;
import static io.loglake.workload.varied.MeasureKind.ENGAGED_COUNT;
import static io.loglake.workload.varied.MeasureKind.EVENT_COUNT;
import static io.loglake.workload.varied.MeasureKind.EXCHANGED_VALUE;
import static io.loglake.workload.varied.MeasureKind.ITEM_COUNT;
import static io.loglake.workload.varied.MeasureKind.LAST_SEEN;
import static io.loglake.workload.varied.MeasureKind.MEAN_DURATION;
import static io.loglake.workload.varied.MeasureKind.ORDER_COUNT;
import static io.loglake.workload.varied.MeasureKind.PURCHASE_VALUE;
import static io.loglake.workload.varied.MeasureKind.SESSION_COUNT;
import static io.loglake.workload.varied.MeasureKind.TOTAL_VALUE;
import static io.loglake.workload.varied.MeasureKind.USER_COUNT;

import java.util.List;

/** The tuning shapes. Each is named after the dimension that it exercises most. */
final class TuningShapes {
  static final List<VariedShape> SHAPES =
      List.of(
          new FunnelShape("funnel_plain", PER_USER, List.of(), List.of(), List.of(), LEVEL_ROWS),
          new FunnelShape(
              "funnel_several_columns",
              PER_USER,
              List.of(),
              List.of(SEVERAL_COLUMNS),
              List.of(BY_ATTRIBUTE),
              FILTER_COLUMNS),
          new FunnelShape(
              "funnel_map_step", PER_USER, List.of(MAP_VALUE), List.of(), List.of(), CASE_COLUMNS),
          new FunnelShape(
              "funnel_url_step", PER_USER, List.of(URL_LIKE), List.of(), List.of(), LEVEL_ROWS),
          new FunnelShape(
              "funnel_range_steps",
              PER_USER,
              List.of(CAMPAIGNS, DURATION_RANGE),
              List.of(),
              List.of(),
              FILTER_COLUMNS),
          new FunnelShape(
              "funnel_per_session",
              PER_SESSION,
              List.of(),
              List.of(),
              List.of(BY_ATTRIBUTE),
              LEVEL_ROWS),
          new FunnelShape(
              "funnel_per_item",
              PER_USER_AND_ITEM,
              List.of(),
              List.of(),
              List.of(),
              FILTER_COLUMNS),
          new FunnelShape(
              "funnel_by_item",
              PER_USER_AND_ITEM,
              List.of(),
              List.of(ITEMS),
              List.of(BY_ITEM),
              CASE_COLUMNS),
          new FunnelShape(
              "funnel_by_local_date",
              PER_USER,
              List.of(),
              List.of(),
              List.of(BY_LOCAL_DATE),
              FILTER_COLUMNS),
          new FunnelShape(
              "funnel_by_map_value",
              PER_USER,
              List.of(),
              List.of(),
              List.of(BY_MAP_VALUE),
              LEVEL_ROWS),
          new FunnelShape(
              "funnel_by_campaign",
              PER_USER,
              List.of(),
              List.of(),
              List.of(BY_CAMPAIGN),
              FILTER_COLUMNS),
          new FunnelShape(
              "funnel_three_groups",
              PER_USER,
              List.of(),
              List.of(),
              List.of(BY_LOCAL_WEEK, BY_ATTRIBUTE, BY_ATTRIBUTE),
              CASE_COLUMNS),
          new FunnelShape(
              "funnel_cohort",
              PER_USER,
              List.of(),
              List.of(CAMPAIGN_COHORT),
              List.of(),
              LEVEL_ROWS),
          new FunnelShape(
              "funnel_join",
              PER_USER,
              List.of(),
              List.of(MARKET_TIER),
              List.of(BY_MARKET),
              FILTER_COLUMNS),
          new FunnelShape(
              "funnel_with_value",
              PER_USER,
              List.of(),
              List.of(ATTRIBUTE),
              List.of(),
              LEVEL_ROWS_WITH_VALUE),
          new CampaignShape(
              "campaign_plain",
              List.of(CAMPAIGNS),
              List.of(BY_HOUR),
              List.of(EVENT_COUNT, USER_COUNT, TOTAL_VALUE)),
          new CampaignShape(
              "campaign_top",
              List.of(),
              List.of(BY_CAMPAIGN),
              List.of(USER_COUNT, EVENT_COUNT, TOTAL_VALUE)),
          new CampaignShape(
              "campaign_distinct_filter",
              List.of(ATTRIBUTE),
              List.of(BY_ATTRIBUTE),
              List.of(USER_COUNT, BUYER_COUNT, ORDER_COUNT)),
          new CampaignShape(
              "campaign_distinct_case",
              List.of(ATTRIBUTE),
              List.of(BY_ATTRIBUTE),
              List.of(USER_COUNT, CONVERTED_COUNT, ENGAGED_COUNT, PURCHASE_VALUE)),
          new CampaignShape(
              "campaign_sessions",
              List.of(SEVERAL_COLUMNS),
              List.of(BY_UTC_DATE),
              List.of(SESSION_COUNT, USER_COUNT)),
          new CampaignShape(
              "campaign_distinct_items",
              List.of(CAMPAIGNS),
              List.of(BY_REGION),
              List.of(ITEM_COUNT, EVENT_COUNT)),
          new CampaignShape(
              "campaign_local_date",
              List.of(CAMPAIGNS),
              List.of(BY_LOCAL_DATE, BY_ATTRIBUTE),
              List.of(EVENT_COUNT, USER_COUNT, PURCHASE_VALUE)),
          new CampaignShape(
              "campaign_map_values",
              List.of(MAP_VALUE),
              List.of(BY_MAP_VALUE),
              List.of(EVENT_COUNT, USER_COUNT)),
          new CampaignShape(
              "campaign_url_like",
              List.of(URL_LIKE),
              List.of(BY_ATTRIBUTE),
              List.of(EVENT_COUNT, USER_COUNT)),
          new CampaignShape(
              "campaign_url_path",
              List.of(CAMPAIGNS),
              List.of(BY_URL_PATH),
              List.of(EVENT_COUNT, MEAN_DURATION)),
          new CampaignShape(
              "campaign_top_items",
              List.of(ATTRIBUTE),
              List.of(BY_ITEM),
              List.of(EVENT_COUNT, BUYER_COUNT, TOTAL_VALUE)),
          new CampaignShape(
              "campaign_item_list",
              List.of(ITEMS),
              List.of(BY_CAMPAIGN),
              List.of(USER_COUNT, TOTAL_VALUE)),
          new CampaignShape(
              "campaign_three_groups",
              List.of(DURATION_RANGE),
              List.of(BY_LOCAL_WEEK, BY_ATTRIBUTE, BY_DURATION_BAND),
              List.of(EVENT_COUNT, USER_COUNT)),
          new CampaignShape(
              "campaign_double_sum",
              List.of(),
              List.of(BY_ATTRIBUTE),
              List.of(EVENT_COUNT, EXCHANGED_VALUE)),
          new CampaignShape(
              "campaign_cohort",
              List.of(BUYER_COHORT),
              List.of(BY_CAMPAIGN),
              List.of(USER_COUNT, EVENT_COUNT)),
          new CampaignShape(
              "campaign_join",
              List.of(),
              List.of(BY_MARKET),
              List.of(EVENT_COUNT, USER_COUNT, TOTAL_VALUE)),
          new CampaignShape(
              "campaign_values_join",
              List.of(),
              List.of(BY_CAMPAIGN_OWNER),
              List.of(USER_COUNT, CONVERTED_COUNT, PURCHASE_VALUE)),
          new LookupShape("lookup_user", USER_ID, 1, List.of(), List.of()),
          new LookupShape(
              "lookup_user_days",
              USER_ID,
              1,
              List.of(BY_LOCAL_DATE),
              List.of(EVENT_COUNT, TOTAL_VALUE)),
          new LookupShape("lookup_several_users", USER_ID, 20, List.of(), List.of()),
          new LookupShape(
              "lookup_many_users",
              USER_ID,
              200,
              List.of(),
              List.of(EVENT_COUNT, TOTAL_VALUE, LAST_SEEN)),
          new LookupShape("lookup_session", SESSION_ID, 1, List.of(), List.of()),
          new LookupShape("lookup_order", ORDER_ID, 1, List.of(), List.of()));

  private TuningShapes() {}
}
