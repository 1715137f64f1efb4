package io.loglake.workload.analysis;

import java.util.Locale;

/** The questions of the analysis class. Rows without a user count in none. */
public enum AnalysisKind {
  /** Users by the day of their first step event, and by each day from then on with any event. */
  RETENTION,
  /** By start day, the sessions that a pause of more than the interval ends. */
  SESSIONS,
  /** Purchases by the campaign of the user's first step event in the interval before each. */
  FIRST_TOUCH,
  /** The same by the last step event. */
  LAST_TOUCH,
  /** The most frequent pairs of funnel steps that follow the step. */
  NEXT_STEPS,
  /** By day, all users and those with a step event. */
  ACTIVE_USERS,
  /** By day, percentiles of the time from a user's first step event to the next purchase. */
  TIME_TO_CONVERT;

  public String getShapeName() {
    return "analysis_" + name().toLowerCase(Locale.ROOT);
  }

  /** Returns the statement in PostgreSQL's SQL, for {@link AnalysisQuery#expandTemplate}. */
  String getTemplate() {
    return switch (this) {
      case RETENTION ->
          """
          WITH sign_ups AS (
            SELECT {user} AS new_user, min({time})::date AS sign_up_day {rows} AND {type} = {step} GROUP BY 1),
          activity AS (SELECT {user} AS active_user, {time}::date AS active_day {rows} GROUP BY 1, 2)
          SELECT sign_up_day, active_day - sign_up_day AS day_number, count(*) AS user_count{extra}
          FROM activity JOIN sign_ups ON active_user = new_user WHERE active_day >= sign_up_day
          GROUP BY 1, 2 ORDER BY 1, 2
          """;
      case SESSIONS ->
          """
          WITH pauses AS (
            SELECT {user}, {time},
              CASE WHEN lag({time}) OVER (PARTITION BY {user} ORDER BY {time}) >= {time} - INTERVAL '{minutes} minutes'
              THEN 0 ELSE 1 END AS is_start {rows}),
          numbered AS (
            SELECT {user}, {time}, sum(is_start) OVER (PARTITION BY {user} ORDER BY {time}) AS session_number FROM pauses),
          sessions AS (
            SELECT min({time}) AS start_time, max({time}) AS end_time, count(*) AS event_count
            FROM numbered GROUP BY {user}, session_number)
          SELECT start_time::date AS start_day, count(*) AS session_count, sum(event_count) AS total_events,
            sum(floor(extract(epoch FROM end_time - start_time))::bigint) AS total_seconds{extra}
          FROM sessions GROUP BY 1 ORDER BY 1
          """;
      case FIRST_TOUCH, LAST_TOUCH ->
          """
          WITH touches AS (
            SELECT {user} AS touch_user, {time} AS touch_time, {campaign} {rows} AND {type} = {step} AND {has_campaign}),
          purchases AS (SELECT {user}, {id}, {time}, {money} {rows} AND {type} = {purchase}),
          ranked AS (
            SELECT {campaign}, {money},
              row_number() OVER (PARTITION BY {user}, {id} ORDER BY touch_time %1$s, {campaign} %1$s) AS touch_rank
            FROM touches JOIN purchases ON touch_user = {user}
            WHERE touch_time BETWEEN {time} - INTERVAL '{minutes} minutes' AND {time})
          SELECT {campaign}, count(*) AS purchase_count, sum({money}) AS total_value{extra}
          FROM ranked WHERE touch_rank = 1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}
          """
              .formatted(this == FIRST_TOUCH ? "ASC" : "DESC");
      case NEXT_STEPS ->
          """
          WITH paths AS (
            SELECT {type},
              lead({type}, 1, 'exit') OVER (PARTITION BY {user} ORDER BY {time}, {type}) AS second_step,
              lead({type}, 2, 'exit') OVER (PARTITION BY {user} ORDER BY {time}, {type}) AS third_step
            {rows} AND {type} IN ({steps}))
          SELECT second_step, third_step, count(*) AS path_count{extra}
          FROM paths WHERE {type} = {step} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT {limit}
          """;
      case ACTIVE_USERS ->
          """
          SELECT {time}::date AS active_day, count(DISTINCT {user}) AS user_count,
            count(DISTINCT {user}) FILTER (WHERE {type} = {step}) AS step_user_count{extra}
          {rows} GROUP BY 1 ORDER BY 1
          """;
      case TIME_TO_CONVERT ->
          """
          WITH starts AS (SELECT {user} AS start_user, min({time}) AS start_time {rows} AND {type} = {step} GROUP BY 1),
          purchases AS (SELECT {user}, {time} {rows} AND {type} = {purchase}),
          conversions AS (
            SELECT start_time::date AS start_day, floor(extract(epoch FROM min({time}) - start_time))::bigint AS delay_seconds
            FROM starts JOIN purchases ON start_user = {user} WHERE {time} >= start_time GROUP BY start_user, start_time)
          SELECT start_day, count(*) AS user_count, %s{extra} FROM conversions GROUP BY 1 ORDER BY 1
          """
              .formatted(
                  AnalysisQuery.formatPercentiles(
                      "percentile_disc(%s) WITHIN GROUP (ORDER BY delay_seconds)"));
    };
  }
}
