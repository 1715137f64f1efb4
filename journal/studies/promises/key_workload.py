"""The keyed tables and the query shapes that key_load.py and key_check.py share."""
import scan_workload
from workload import format_time

# stamp identifies the record or the statement that wrote a row.
COLUMNS = [*scan_workload.COLUMNS, "version", "stamp"]
KEY_COLUMNS = {"latest": ["user_id", "id"], "versioned": ["user_id", "id"], "firsts": ["user_id", "id", "event_time"]}
OPTIONS = {"latest": "format = 'debezium-json'", "versioned": "format = 'debezium-json', sequence_column = 'version'",
           "firsts": "merge_engine = 'first_row'"}
TABLES = list(KEY_COLUMNS)
PARTITION_COUNT = 4
CHECKSUM_SQL = """SELECT id % 200, count(*), sum(stamp), sum(version), sum(user_id * (id % 7)), sum(amount * (id % 11)), min(event_time),
 sum(length(concat(event_type, campaign, channel, region, page, item)) * (id % 17)) FROM events GROUP BY 1"""
ICEBERG_SQL = "SELECT count(*), sum(id), sum(stamp), sum(amount) FROM events"


def format_create_table(table):
    return f"""CREATE TABLE {table} (id BIGINT, event_time TIMESTAMP(3), user_id BIGINT, session_id BIGINT, event_type VARCHAR, campaign VARCHAR,
 channel VARCHAR, region VARCHAR, page VARCHAR, item VARCHAR, amount BIGINT, version BIGINT, stamp BIGINT, PRIMARY KEY ({', '.join(KEY_COLUMNS[table])}))
 WITH (time_column = 'event_time', partition_by = 'event_type', kafka_partitions = '{PARTITION_COUNT}', {OPTIONS[table]})"""


def get_key(table, row):
    return tuple(row[column] for column in KEY_COLUMNS[table])


def generate_query(generator, now, user):
    """Returns (shape name, SQL on the table events, funnel or None). user has recently changed rows."""
    if generator.random() < 0.7:
        return scan_workload.generate_query(generator, now)
    since = f"event_time >= {format_time(now - generator.randrange(scan_workload.SPAN_SECONDS))}"
    user = max(user, 10)
    return *generator.choice([
        ("count", "SELECT count(*) FROM events"),
        ("count_since", f"SELECT count(*), count(amount), min(event_time), max(event_time) FROM events WHERE {since}"),
        ("bounds", "SELECT min(stamp), max(stamp), max(id), max(version) FROM events"),
        ("types", "SELECT event_type, count(*), sum(stamp) FROM events GROUP BY 1"),
        ("distinct", f"SELECT DISTINCT campaign FROM events WHERE {since} AND campaign LIKE '%{generator.randrange(100)}'"),
        ("user", f"SELECT * FROM events WHERE user_id = {user}"),
        ("users", f"SELECT user_id, count(*), sum(stamp) FROM events WHERE user_id IN (7, {user}, {user + 1}) GROUP BY 1"),
        ("ids", f"SELECT * FROM events WHERE id IN ({', '.join(str(generator.randrange(limit)) for limit in (200, 200, 20000, 20000))})"),
        ("newest", "SELECT * FROM events WHERE event_type = 'share' ORDER BY event_time DESC, id, user_id LIMIT 20"),
        ("top_users", f"SELECT user_id, count(*), count(DISTINCT session_id) FROM events WHERE {since} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"),
        ("repeated_keys", "SELECT user_id, id FROM events WHERE id < 20000 GROUP BY 1, 2 HAVING count(*) > 1"),
        ("checksum", CHECKSUM_SQL)]), None
