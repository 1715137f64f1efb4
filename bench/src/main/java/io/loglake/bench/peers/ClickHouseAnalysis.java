package io.loglake.bench.peers;

import io.loglake.workload.analysis.AnalysisKind;
import io.loglake.workload.analysis.AnalysisQuery;

/** The analysis class with ClickHouse's arrays and combinators in place of window functions. */
final class ClickHouseAnalysis {
  private ClickHouseAnalysis() {}

  static String getTemplate(AnalysisKind kind) {
    return switch (kind) {
      case RETENTION ->
          """
          SELECT sign_up_day, active_day - sign_up_day, count() FROM (
            SELECT toDate(minIf({time}, {type} = {step})) AS sign_up_day, groupUniqArray(toDate({time})) AS active_days
            {rows} GROUP BY {user} HAVING countIf({type} = {step}) > 0)
          ARRAY JOIN active_days AS active_day WHERE active_day >= sign_up_day GROUP BY 1, 2 ORDER BY 1, 2
          """;
      case SESSIONS ->
          """
          SELECT toDate(fromUnixTimestamp64Milli(session_times[1])), count(), sum(length(session_times)),
            sum(intDiv(session_times[-1] - session_times[1], 1000))
          FROM (SELECT arraySort(groupArray(toUnixTimestamp64Milli({time}))) AS times {rows} GROUP BY {user})
          ARRAY JOIN arraySplit((millis, pause) -> pause > {minutes} * 60000, times, arrayDifference(times)) AS session_times
          GROUP BY 1 ORDER BY 1
          """;
      case FIRST_TOUCH, LAST_TOUCH ->
          """
          SELECT touch.2, count(), sum(purchase_value) FROM (
            SELECT %s((touch_time, {campaign})) AS touch, any({money}) AS purchase_value
            FROM (SELECT {user} AS touch_user, {time} AS touch_time, {campaign} {rows} AND {type} = {step} AND {has_campaign}) AS touches
            JOIN (SELECT {user}, {id}, {time}, {money} {rows} AND {type} = {purchase}) AS purchases ON touch_user = {user}
            WHERE touch_time BETWEEN {time} - INTERVAL {minutes} MINUTE AND {time} GROUP BY {id})
          GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}
          """
              .formatted(kind == AnalysisKind.FIRST_TOUCH ? "min" : "max");
      case NEXT_STEPS ->
          """
          WITH arraySort([{steps}]) AS names, indexOf(names, {step}) AS first_code
          SELECT if(path < 16, 'exit', names[intDiv(path, 16)]), if(path % 16 = 0, 'exit', names[path % 16]), path_count
          FROM (
            SELECT path, count() AS path_count FROM (
              SELECT arrayMap(event -> toUInt8(bitAnd(event, 15)),
                arraySort(groupArray(toUnixTimestamp64Milli({time}) * 16 + indexOf(names, {type})))) AS codes
              {rows} AND {type} IN ({steps}) GROUP BY {user})
            ARRAY JOIN arrayFilter((pair, code) -> code = first_code,
              arrayMap((second_code, third_code) -> second_code * 16 + third_code, arrayShiftLeft(codes, 1), arrayShiftLeft(codes, 2)),
              codes) AS path
            GROUP BY path)
          ORDER BY 3 DESC, 1, 2 LIMIT {limit}
          """;
      case ACTIVE_USERS ->
          """
          SELECT toDate({time}), uniqExact({user}), uniqExactIf({user}, {type} = {step}) {rows} GROUP BY 1 ORDER BY 1
          """;
      case TIME_TO_CONVERT ->
          """
          SELECT toDate(fromUnixTimestamp64Milli(start_millis)), count(), %s FROM (
            SELECT minIf(toUnixTimestamp64Milli({time}), {type} = {step}) AS start_millis,
              arrayMin(arrayFilter(millis -> millis >= start_millis,
                groupArrayIf(toUnixTimestamp64Milli({time}), {type} = {purchase}))) AS purchase_millis
            {rows} AND {type} IN ({step}, {purchase}) GROUP BY {user} HAVING start_millis > 0 AND purchase_millis > 0)
          GROUP BY 1 ORDER BY 1
          """
              .formatted(
                  AnalysisQuery.formatPercentiles(
                      "quantileExactWeighted(%s)(intDiv(purchase_millis - start_millis, 1000), 1)"));
    };
  }
}
