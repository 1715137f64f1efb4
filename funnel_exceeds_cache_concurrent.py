#!/usr/bin/env python3
"""Runs one 30-day funnel on an idle query node whose cache is smaller than the funnel's columns in one shard.

Expected: the answer equals DuckDB's. Exits with 1 on an error, such as 53000, or on a different answer.
The steps read six DOUBLE columns, so that 32 million rows take as much cache as about 150 million reference rows.
The default CLUSTER_MEMORY limits the cache to about 256 MiB; --control gives it enough. Takes about 5 minutes, 3 cores and 3 GB of disk.
"""
import os, shutil, sys, tempfile, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "contracts"))
from harness import BASE_PORT, Cluster, require, run_loglake, wait_until

import duckdb  # After the harness, whose exception hook turns a missing module into exit code 2.

ROW_COUNT = int(os.environ.get("ROW_COUNT", 32_000_000))
BATCH_ROW_COUNT = 4_000_000
ATTEMPT_COUNT = 3
CLUSTER_MEMORY = "8GiB" if "--control" in sys.argv else os.environ.get("CLUSTER_MEMORY", "1GiB")
START_MILLIS = 1_767_225_600_000  # 2026-01-01
DAY_MILLIS = 86_400_000
DOUBLE_COLUMNS = ["price", "discount", "rating", "weight", "amount", "tax"]
STEPS = ["event_type = 'view' AND price > 100 AND discount < 900",
         "event_type = 'cart' AND rating > 100 AND weight < 900",
         "event_type = 'purchase' AND amount > 100 AND tax < 900"]
FUNNEL_SQL = f"""
  SELECT count(*) FILTER (WHERE level >= 1), count(*) FILTER (WHERE level >= 2), count(*) FILTER (WHERE level >= 3)
  FROM (SELECT window_funnel(INTERVAL '1 day', event_time, {", ".join(STEPS)}) AS level
        FROM events WHERE event_time >= TIMESTAMP '2026-01-01 00:00:00' GROUP BY user_id) AS per_user"""


def select_events(first_id, end_id):
    """Returns a DuckDB query for the deterministic events with ids in [first_id, end_id), in time order."""
    values = ", ".join(f"hash(i * 8 + {index + 2}) % 1000 AS {name}" for index, name in enumerate(DOUBLE_COLUMNS))
    return f"""
      SELECT {START_MILLIS} + i * {30 * DAY_MILLIS // ROW_COUNT} AS event_time, hash(i * 8) % 500000 AS user_id,
             coalesce(['view', 'view', 'cart', 'purchase'][1 + (hash(i * 8 + 1) % 16)::INT], 'impression') AS event_type,
             {values}
      FROM range({first_id}, {end_id}) t(i)"""


def compute_expected_rows(database):
    """Extends each row of the first step by the earliest row of each later step."""
    for index, condition in enumerate(STEPS, 1):
        database.execute(f"CREATE TABLE step{index} AS SELECT user_id, event_time "
                         f"FROM ({select_events(0, ROW_COUNT)}) WHERE {condition}")
    return [list(database.execute(f"""
      SELECT count(DISTINCT step1.user_id),
             count(DISTINCT step1.user_id) FILTER (WHERE step2.event_time - step1.event_time <= {DAY_MILLIS}),
             count(DISTINCT step1.user_id) FILTER (WHERE step3.event_time - step1.event_time <= {DAY_MILLIS})
      FROM step1
      ASOF LEFT JOIN step2 ON step1.user_id = step2.user_id AND step1.event_time <= step2.event_time
      ASOF LEFT JOIN step3 ON step2.user_id = step3.user_id AND step2.event_time <= step3.event_time""").fetchone())]


def load_events(cluster, database):
    columns = ", ".join(name + " DOUBLE PRECISION" for name in DOUBLE_COLUMNS)
    cluster.execute_statement(f"CREATE TABLE events (event_time TIMESTAMP(3), user_id BIGINT, event_type VARCHAR, {columns}) "
                              "WITH (time_column = 'event_time', partition_by = 'event_type', bucket_by = 'user_id')")
    path = os.path.join(cluster.work_directory, "events-{}.jsonl")
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        events_sql = select_events(first_id, min(ROW_COUNT, first_id + BATCH_ROW_COUNT))
        database.execute(f"COPY ({events_sql}) TO '{path.format(first_id)}' (FORMAT JSON)")
        run_loglake("import", "--dir", cluster.directory, "--table", "events", path.format(first_id))
        os.remove(path.format(first_id))
    require(wait_until(lambda: cluster.run_query("SELECT count(*) FROM events") == [[ROW_COUNT]], 300),
            f"events does not have {ROW_COUNT} rows")


def check_funnel(cluster):
    """Returns whether every attempt gave the expected answer."""
    database = duckdb.connect(config={"threads": 2, "memory_limit": "2GB", "temp_directory": cluster.work_directory + "/duckdb"})
    expected_rows = compute_expected_rows(database)
    cluster.start(f"--base-port={BASE_PORT}", "--cores=1", f"--memory={CLUSTER_MEMORY}",
                  *(f"--{role}=1" for role in ["catalog", "blob", "writer", "query", "kafka"]),
                  "--set=writer.checkpoint_interval=2s", "--set=cache.disk_size=200MiB")
    load_events(cluster, database)
    print(f"row_count={ROW_COUNT}, cluster_memory={CLUSTER_MEMORY}")
    failure_count = 0
    for attempt in range(1, ATTEMPT_COUNT + 1):
        start_seconds = time.monotonic()
        try:
            result = cluster.run_query(FUNNEL_SQL)
        except OSError as error:
            result = f"query-1 did not answer: {error!r}"
        print(f"attempt={attempt}, seconds={time.monotonic() - start_seconds:.1f}, expected={expected_rows}, actual={result}")
        failure_count += result != expected_rows
    from concurrent.futures import ThreadPoolExecutor
    start_seconds = time.monotonic()
    with ThreadPoolExecutor(20) as pool:
        results = list(pool.map(lambda index: cluster.run_query(FUNNEL_SQL.replace("2026-01-01 00:00:00", f"2025-12-31 00:00:{index:02}")), range(20)))
    print(f"concurrent: seconds={time.monotonic() - start_seconds:.1f}, correct={results.count(expected_rows)}", [r for r in results if r != expected_rows])
    return failure_count == 0 and results.count(expected_rows) == 20


cluster = Cluster(tempfile.mkdtemp(prefix="loglake-bug-"))
try:
    is_correct = check_funnel(cluster)
finally:
    cluster.stop()
    shutil.rmtree(cluster.work_directory)
sys.exit(0 if is_correct else 1)
