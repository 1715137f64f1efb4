"""A constant table. Its size makes a query node store the blob ring in the catalog, and fills the disk caches."""
ROW_COUNT = 7_200_000
CREATE_SQL = ("CREATE TABLE archive (event_time TIMESTAMP(3), event_type VARCHAR, user_id BIGINT, campaign VARCHAR, amount BIGINT)"
              " WITH (time_column = 'event_time', bucket_by = 'user_id', source = 'none')")
COLUMNS = ("TIMESTAMP '2026-01-01 00:00:00' + (n % 120 * 3) * INTERVAL '1 second' AS event_time,"
           " CASE WHEN n % 97 = 0 THEN 'purchase' WHEN n % 13 = 0 THEN 'view' ELSE 'click' END AS event_type,"
           " n - n % 120 AS user_id, CASE WHEN n % 700 < 300 THEN 'spring' WHEN n % 700 < 600 THEN 'autumn' END AS campaign, n % 4 AS amount")


def generate_query(generator):
    """Returns (template name, SQL). The SQL is valid in LogLake and, except for the funnel, in DuckDB."""
    user_ids = ",".join(str(generator.randrange(0, ROW_COUNT, 120)) for _ in range(generator.choice([1, 8])))
    return generator.choice([
        *[("lookup", f"SELECT * FROM archive WHERE user_id IN ({user_ids})")] * 3,
        ("campaign", "SELECT campaign, count(*), count(DISTINCT user_id), sum(amount) FROM archive WHERE event_type = 'purchase' GROUP BY 1"),
        ("funnel", "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '20 seconds', event_time, event_type = 'view', event_type = 'purchase')"
                   " AS level FROM archive WHERE event_type IN ('view', 'purchase') GROUP BY user_id) AS f GROUP BY 1")])
