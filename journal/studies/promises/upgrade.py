"""Usage: upgrade.py OLD_LOGLAKE NEW_LOGLAKE DIRECTORY BASE_PORT stop|crash

Writes a cluster with the old program, ends it while records arrive, and opens it with the new one.
Every row is compared with what was sent. Exits with 0 if nothing differs.
"""
import datetime, decimal, json, os, pathlib, shutil, signal, subprocess, sys, threading, time
import confluent_kafka, psycopg

OLD, NEW, DIRECTORY, BASE_PORT, MODE = sys.argv[1:6]
ROOT = pathlib.Path(DIRECTORY)
CLUSTER = ROOT / "cluster"
START_MILLIS = (int(time.time()) // 86400 - 4) * 86400_000
COLUMNS = "id, ts, kind, user_id, amount, score, flag, day, properties"


def run_loglake(program, *arguments, exit_codes=(0,)):
    result = subprocess.run([program, *arguments, "--dir", CLUSTER], capture_output=True, text=True, timeout=400)
    assert result.returncode in exit_codes, (arguments, result.stdout, result.stderr)
    return result.stdout


def get_status(program):
    return json.loads(run_loglake(program, "cluster", "status", "--json"))


def run_sql(sql, **parameters):
    with psycopg.connect(status["sql_urls"][0], autocommit=True, **parameters) as connection:
        for statement in sql.split("; "):
            cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


def check_equal(name, actual, expected):
    assert actual == expected, f"{name}: {str(actual)[:400]} != {str(expected)[:400]}"
    print("ok", name, flush=True)


def wait_for_count(table, count):
    deadline = time.time() + 180
    while (actual := run_sql(f"SELECT count(*) FROM {table}")[0][0]) < count and time.time() < deadline:
        time.sleep(0.5)
    check_equal(f"count of {table}", actual, count)


def create_record(index):
    return {"id": index, "ts": START_MILLIS + index * 7919 % (4 * 86400_000), "kind": "abc"[index % 3],
            "user_id": None if index % 97 == 0 else index * index % 5003, "amount": f"{index % 1000}.{index % 100:02}",
            "score": index / 8, "flag": index % 2 == 0, "day": f"2026-01-{index % 28 + 1:02}", "properties": {"k": f"é{index % 11}"}}


def create_row(index):
    record = create_record(index)
    return (index, datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=record["ts"]), record["kind"], record["user_id"],
            decimal.Decimal(record["amount"]), record["score"], record["flag"], datetime.date.fromisoformat(record["day"]), record["properties"])


def create_producer():
    return confluent_kafka.Producer({"bootstrap.servers": status["kafka"], "enable.idempotence": True, "log_level": 0,
                                     "compression.type": "zstd", "queue.buffering.max.messages": 1_000_000})


def send_records(topic, records):
    producer, errors = create_producer(), []
    for record in records:
        producer.produce(topic, record if isinstance(record, str) else json.dumps(record), on_delivery=lambda error, _: error and errors.append(error))
    assert producer.flush(120) == 0 and not errors, errors[:1]


def stream_records():
    """Sends ids from 1,000,000 on, without retries after the end of the cluster."""
    producer = create_producer()
    while not is_stopped.is_set():
        for _ in range(100):
            index = 1_000_000 + len(sent_ids)
            sent_ids.append(index)
            producer.produce("events", json.dumps(create_record(index)),
                             on_delivery=lambda error, _, index=index: error or acknowledged_ids.add(index))
        producer.poll(0)
        time.sleep(0.02)
    producer.poll(1)
    producer.purge(True, True, False)


def check_denied(name, sql, user):
    try:
        run_sql(sql, user=user, password="user-password")
        check_equal(name, "allowed", "denied")
    except psycopg.errors.InsufficientPrivilege:
        print("ok", name)


def check_state():
    rows = run_sql(f"SELECT {COLUMNS} FROM events WHERE id < 2000000 ORDER BY id")
    streamed_ids = [row[0] for row in rows if row[0] >= 1_000_000]
    check_equal("acknowledged records that are missing", acknowledged_ids - set(streamed_ids), set())
    expected_ids = [index for index in range(200_000) if index % 1000 != 7] + sorted(set(streamed_ids) & set(sent_ids))
    check_equal(f"{len(rows)} rows of events", rows, [create_row(index) for index in expected_ids])
    check_equal("lookup", run_sql("SELECT count(*) FROM events WHERE user_id = 4 AND id < 2000000"), [(sum(row[3] == 4 for row in rows),)])
    check_equal("view", run_sql("SELECT * FROM kinds ORDER BY 1"), [(kind, sum(row[2] == kind for row in rows)) for kind in "abc"])
    check_equal("funnel", run_sql(FUNNEL), funnel_rows)
    check_equal("pinned snapshot", run_sql(f"SET snapshot_id = {snapshot_id}; SELECT count(*) FROM events"), [(200_000,)])
    check_equal("rejected record", run_sql("SELECT payload FROM system.rejected_records WHERE table_name = 'events'"), [(b"{malformed",)])
    check_equal("imported rows", run_sql("SELECT id, label, extra FROM renamed ORDER BY id"),
                [(index, f"n{index}", None) for index in range(20_000)] + [(20_000, "inserted", 5)])
    check_equal("default user", run_sql("SELECT count(*) FROM renamed", user="analyst", password="user-password"), [(20_001,)])
    check_equal("granted table", run_sql("SELECT count(*) FROM renamed", user="partner", password="user-password"), [(20_001,)])
    check_denied("ungranted table", "SELECT count(*) FROM events", "partner")
    for table in ("events", "renamed", "plain"):
        run_loglake(NEW, "verify", "--table", table)


FUNNEL = ("SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '30' MINUTE, ts, kind = 'a', kind = 'b', kind = 'c') AS level"
          " FROM events WHERE id < 1000000 GROUP BY user_id) AS levels GROUP BY 1 ORDER BY 1")
sent_ids, acknowledged_ids, is_stopped = [], set(), threading.Event()
ROOT.mkdir(parents=True)
try:
    run_loglake(OLD, "cluster", "start", "--base-port", BASE_PORT, "--cores", "3", "--memory", "9GiB", "--set", "writer.checkpoint_interval=1s",
                "--set", "compaction.level0_delay=2s", "--set", "compaction.level1_delay=10s")
    status = get_status(OLD)
    run_sql("CREATE TABLE events (id BIGINT NOT NULL, ts TIMESTAMP(3), kind VARCHAR, user_id BIGINT, amount DECIMAL(12, 2), score DOUBLE PRECISION,"
            " flag BOOLEAN, day DATE, properties MAP<VARCHAR, VARCHAR>) WITH (time_column = 'ts', partition_by = 'kind', bucket_by = 'user_id', kafka_partitions = '4')"
            "; CREATE TABLE plain (id BIGINT); CREATE TABLE dropped (id BIGINT); CREATE TABLE imported (id BIGINT, name VARCHAR, obsolete INTEGER)"
            "; CREATE VIEW kinds AS SELECT kind, count(*) AS row_count FROM events WHERE id < 2000000 GROUP BY kind")
    send_records("events", ["{malformed"])
    for start in range(0, 200_000, 20_000):
        send_records("events", map(create_record, range(start, start + 20_000)))
        time.sleep(1)
    for table in ("plain", "dropped"):
        send_records(table, ({"id": index} for index in range(100)))
        wait_for_count(table, 100)
    wait_for_count("events", 200_000)
    snapshot_id = run_sql("SELECT current_snapshot_id('events')")[0][0]
    deadline = time.time() + 120
    while run_sql("SELECT max(compaction_level) FROM system.files")[0][0] < 2 and time.time() < deadline:
        time.sleep(1)
    csv_file = ROOT / "rows.csv"
    csv_file.write_text("id,name,obsolete\n" + "".join(f"{index},n{index},1\n" for index in range(20_000)))
    run_loglake(OLD, "import", "--table", "imported", csv_file)
    run_sql("DELETE FROM events WHERE id % 1000 = 7; DROP TABLE dropped; ALTER TABLE imported RENAME TO renamed; ALTER TABLE renamed RENAME name TO label"
            "; ALTER TABLE renamed DROP COLUMN obsolete; ALTER TABLE renamed ADD COLUMN extra INTEGER; INSERT INTO renamed VALUES (20000, 'inserted', 5)"
            "; CREATE USER analyst PASSWORD 'user-password'; CREATE USER partner PASSWORD 'user-password' ROLE restricted; GRANT SELECT ON renamed TO partner")
    funnel_rows = run_sql(FUNNEL)
    print("files by level", run_sql("SELECT compaction_level, count(*) FROM system.files GROUP BY 1 ORDER BY 1"))
    thread = threading.Thread(target=stream_records, daemon=True)
    thread.start()
    time.sleep(8)
    if MODE == "crash":
        for node in status["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
    else:
        run_loglake(OLD, "cluster", "stop")
    is_stopped.set()
    thread.join()
    print(f"streamed: sent={len(sent_ids)}, acknowledged={len(acknowledged_ids)}")
    time.sleep(2)

    run_loglake(NEW, "cluster", "start")
    status = get_status(NEW)
    check_equal("versions", run_sql("SELECT DISTINCT version, state FROM system.nodes"), [("0.2.0", "up")])
    # One record in each partition shows that the writers have read everything before it.
    producer = create_producer()
    for partition in range(4):
        producer.produce("events", json.dumps(create_record(2_000_000 + partition)), partition=partition)
    assert producer.flush(60) == 0
    wait_for_count("events WHERE id >= 2000000", 4)
    run_loglake(NEW, "import", "--table", "renamed", csv_file)
    check_state()
    run_sql("CREATE TABLE dropped (id BIGINT) WITH (source = 'kafka')")
    for table, count in (("plain", 101), ("dropped", 1)):
        send_records(table, [{"id": 100}])
        wait_for_count(table, count)
    run_sql("UPDATE plain SET id = -id WHERE id < 50")
    run_loglake(NEW, "cluster", "stop")
    run_loglake(NEW, "cluster", "start")
    status = get_status(NEW)
    check_state()
    check_equal("updated rows", run_sql("SELECT id FROM plain ORDER BY abs(id)"), [(-index if index < 50 else index,) for index in range(101)])
    check_equal("recreated table", run_sql("SELECT id FROM dropped"), [(100,)])
    print("files by level", run_sql("SELECT compaction_level, count(*) FROM system.files GROUP BY 1 ORDER BY 1"))
finally:
    run_loglake(NEW, "cluster", "stop")
print("ERROR lines in the logs:", sum('"ERROR"' in line or " ERROR " in line for log in CLUSTER.glob("logs/*.log") for line in log.open(errors="replace")))
shutil.rmtree(CLUSTER / "data")
print("PASS")
