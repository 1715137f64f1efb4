"""The table `daily`, whose rows are a function of (batch, line), and its constant dashboard texts. The SQL is valid in LogLake and DuckDB."""
from workload import format_time

DAY_SECONDS = 86400
CREATE_SQL = ("CREATE TABLE daily (batch BIGINT, line BIGINT, age_days BIGINT, event_time TIMESTAMP(3), event_type VARCHAR, user_id BIGINT,"
              " campaign VARCHAR, url VARCHAR, amount BIGINT) WITH (time_column = 'event_time', partition_by = 'event_type',"
              " bucket_by = 'user_id', kafka_partitions = '2', retention = '30d')")
STATE_SQL = "SELECT batch, age_days, line % 4, count(*), sum(line), max(line) FROM daily GROUP BY 1, 2, 3"


def build_rows_sql(batch, row_count, midnight):
    """Batches 0 and 1 cover ten days and the others two. An age_days of -1 has a NULL time. Some rows are at the bounds of their day."""
    day_count, source = 10 if batch < 2 else 2, f"generate_series(0, {row_count - 1}) AS numbers(n)"
    return (f"SELECT {batch}::bigint AS batch, line, age_days, CASE WHEN age_days >= 0 THEN {format_time(midnight)} - age_days * INTERVAL '1 day'"
            " + (CASE line % 101 WHEN 0 THEN 0 WHEN 1 THEN 86399999 ELSE mixed % 86400000 END) * INTERVAL '1 millisecond' END AS event_time,"
            " CASE WHEN mixed % 11 = 0 THEN 'purchase' WHEN mixed % 3 = 0 THEN 'click' ELSE 'view' END AS event_type,"
            " CASE WHEN mixed % 7 = 0 THEN 7 WHEN mixed % 53 <> 0 THEN mixed % 30011 END AS user_id,"
            " CASE WHEN mixed % 5 <> 0 THEN 'campaign_' || (mixed % 37)::text END AS campaign,"
            " '/products/' || (CASE WHEN mixed % 9973 = 0 THEN 'zeppelin/' ELSE 'ordinary/' END) || (mixed % 50021)::text AS url, mixed % 997 AS amount"
            f" FROM (SELECT n::bigint AS line, (n::bigint + {batch * 1000003}) * 48271 % 2147483647 * 48271 % 2147483647 AS mixed,"
            f" (CASE WHEN n % 499 = 0 THEN -1 ELSE ({batch * 3} + n % 1009 % {day_count}) % 10 END)::bigint AS age_days FROM {source}) AS lines")


def list_dashboards(midnight):
    """Returns (LogLake SQL, DuckDB SQL) pairs."""
    def build_range(start_days, end_days):
        return f"event_time >= {format_time(midnight - start_days * DAY_SECONDS)} AND event_time < {format_time(midnight - end_days * DAY_SECONDS)}"

    dashboards = []
    for condition in (build_range(12, -1), build_range(5.5, 1.25), build_range(4, 2)):
        dashboards += [(sql, sql) for sql in (
            f"SELECT campaign, count(*), count(DISTINCT user_id), sum(amount) FROM daily WHERE event_type = 'purchase' AND {condition} GROUP BY 1",
            f"SELECT date_trunc('day', event_time), event_type, count(*), sum(amount), min(event_time), max(url) FROM daily WHERE {condition} GROUP BY 1, 2")]
        condition += " AND user_id IS NOT NULL AND event_type IN ('click', 'purchase')"
        dashboards.append((
            "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '6 hours', event_time, event_type = 'click', event_type = 'purchase') AS level"
            f" FROM daily WHERE {condition} GROUP BY user_id) AS f GROUP BY 1",
            "SELECT level, count(*) FROM (SELECT max(CASE WHEN event_type = 'click' THEN 1 WHEN event_time <= last_click + INTERVAL 6 HOUR THEN 2 ELSE 0 END) AS level"
            " FROM (SELECT user_id, event_type, event_time, max(CASE WHEN event_type = 'click' THEN event_time END) OVER (PARTITION BY user_id ORDER BY event_time)"
            f" AS last_click FROM daily WHERE {condition}) GROUP BY user_id) GROUP BY 1"))
    return dashboards + [(sql, sql) for sql in (
        # These two differ only in a time bound, which excludes NULL times, so they share partial results.
        "SELECT event_type, count(*), sum(amount) FROM daily GROUP BY 1",
        f"SELECT event_type, count(*), sum(amount) FROM daily WHERE event_time < {format_time(midnight)} GROUP BY 1",
        "SELECT sum(n * amount) FROM (SELECT amount, rank() OVER (PARTITION BY user_id ORDER BY event_time) AS n FROM daily WHERE event_type = 'purchase') AS w",
        "SELECT user_id, count(*) FROM daily GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        "SELECT count(*) FROM daily", "SELECT batch, line, url FROM daily WHERE url LIKE '%zeppelin%'",
        "SELECT count(*), sum(amount) FROM daily WHERE url ILIKE '%/ZEPPELIN/%'", "SELECT * FROM daily WHERE user_id IN (11, 4242, 29000)")]
