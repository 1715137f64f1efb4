"""upgrade.py clean|kill|rolling BASE_PORT CATALOG_COUNT BLOB_COUNT: writes a cluster with e72d234 and opens it with bin/loglake."""
import sys
from confluent_kafka import Consumer, TopicPartition
from harness import *

IMPORT_ROW_COUNT = 1_500_000
STABLE_QUERIES = [
    "SELECT *, _source_partition, _source_offset, _arrival_time FROM events WHERE id < 3000 ORDER BY id",
    "SELECT *, _source_partition, _source_offset FROM finished ORDER BY id",
    "SELECT table_name, source_partition, source_offset, reason, payload FROM system.rejected_records ORDER BY 1, 2, 3",
    "SELECT table_name, options FROM system.tables ORDER BY 1",
    "SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2",
    "SELECT id, _source_offset FROM truncated ORDER BY id",
]
STATE_QUERY = "SELECT state FROM system.ingest_partitions WHERE table_name = 'truncated'"


def create_events(start, end):
    return [{"id": index, "event_time": f"2027-01-0{1 + index % 8}T10:00:00.123Z", "kind": f"k{index % 3}", "user_id": index % 97,
             "amount": f"{index}.25", "properties": {"a": str(index)}, "added": index / 4} for index in range(start, end)]


def write_old_cluster(cluster):
    cluster.execute_statement("CREATE TABLE truncated (id BIGINT) WITH (kafka_partitions = '1')")
    cluster.produce_records("truncated", create_events(0, 100))
    kafka_directory = cluster.directory / "data/kafka-1"
    assert cluster.kill_nodes("kafka-1", signal.SIGTERM)
    subprocess.run(["cp", "-a", kafka_directory, cluster.root / "kafka-copy"], check=True)
    cluster.start()
    cluster.produce_records("truncated", create_events(100, 200))
    cluster.check_query("old: rows before the truncation", create_id_query("truncated"), summarize_ids(200))
    cluster.kill_nodes("kafka-1", signal.SIGTERM)
    cluster.kill_nodes("writer-1")
    shutil.rmtree(kafka_directory)
    (cluster.root / "kafka-copy").rename(kafka_directory)
    cluster.start()
    cluster.check_query("old: stopped partition", STATE_QUERY, [["stopped"]])
    cluster.produce_records("truncated", create_events(200, 350))
    for sql in [
        "CREATE USER analyst PASSWORD 'first passphrase'", "ALTER USER analyst PASSWORD 'second passphrase'",
        "CREATE USER removed PASSWORD 'first passphrase'", "DROP USER removed",
        """CREATE TABLE events (id BIGINT NOT NULL, event_time TIMESTAMPTZ(3) NOT NULL, kind VARCHAR NOT NULL, user_id BIGINT,
           amount DECIMAL(12, 2), properties MAP<VARCHAR, VARCHAR>)
           WITH (time_column = 'event_time', partition_by = 'kind', bucket_by = 'user_id', kafka_partitions = '4')""",
        *(f"CREATE TABLE {table} (id BIGINT, note TEXT) WITH (kafka_partitions = '2')" for table in ("finished", "unfinished", "dropped")),
    ]:
        cluster.execute_statement(sql)
    cluster.produce_records("dropped", create_events(1000, 1050))
    for start in (0, 1000, 2000):
        cluster.produce_records("events", [*create_events(start, start + 1000), "{invalid", '{"id": "text"}'])
        cluster.check_query("old: events", create_id_query("events"), summarize_ids(start + 1000))
        cluster.execute_statement("ALTER TABLE events ADD COLUMN IF NOT EXISTS added DOUBLE PRECISION")
    cluster.write_file("finished.csv", ["id,note\n", "x,rejected\n", *(f"{index},n{index}\n" for index in range(1000))])
    check_equal("old: finished import", cluster.import_file("finished", cluster.root / "finished.csv")[0], 3)
    cluster.write_file("unfinished.csv", ["id,note\n", *(f"{index},{'n' * 60}\n" for index in range(IMPORT_ROW_COUNT))])
    consumer = Consumer({"bootstrap.servers": cluster.status["kafka"], "group.id": "observer", "enable.auto.commit": False,
                         "fetch.wait.max.ms": 20, "log_level": 0})
    consumer.assign([TopicPartition("unfinished", partition, 0) for partition in (0, 1)])
    process = cluster.start_tool("import", "--table", "unfinished", cluster.root / "unfinished.csv")
    assert consumer.poll(120)
    process.send_signal(signal.SIGKILL if mode == "kill" else signal.SIGTERM)
    process.wait()
    consumer.close()
    cluster.check_query("old: partial import", f"SELECT count(*) BETWEEN 1 AND {IMPORT_ROW_COUNT - 1} FROM unfinished", [[True]])
    cluster.check_query("old: compacted files", "SELECT max(compaction_level) > 0 FROM system.files WHERE table_name = 'events'", [[True]])
    cluster.execute_statement("DROP TABLE dropped")
    expected_results = [cluster.execute_statement(sql) for sql in STABLE_QUERIES]
    cluster.produce_records("events", create_events(3000, 4000))
    return expected_results


def check_new_cluster(cluster, phase, expected_results):
    for sql, expected in zip(STABLE_QUERIES, expected_results):
        wait_until(lambda: not isinstance(cluster.run_query(sql), str), 30)
        check_equal(f"{phase}: {sql[sql.index('FROM'):][:40]}", cluster.run_query(sql), expected)
    check_equal(f"{phase}: user", cluster.run_query("SELECT count(*) FROM finished", "analyst", "second passphrase"), [[1000]])
    check_equal(f"{phase}: refused users", [cluster.run_query(sql, user, password)[:5] for sql, user, password in [
        ("SELECT 1", "analyst", "first passphrase"), ("SELECT 1", "removed", "first passphrase"),
        ("DELETE FROM finished", "analyst", "second passphrase")]], ["28P01", "28P01", "42501"])
    cluster.produce_records("events", create_events(4000, 5000))
    cluster.check_query(f"{phase}: ingest", create_id_query("events"), summarize_ids(5000))
    cluster.check_query(f"{phase}: still stopped", STATE_QUERY, [["stopped"]])
    check_equal(f"{phase}: RESUME INGEST", cluster.run_query("ALTER TABLE truncated RESUME INGEST"), [])
    cluster.check_query(f"{phase}: resumed rows", create_id_query("truncated"), summarize_ids(350))
    result = cluster.import_file("finished", cluster.root / "finished.csv")
    check_equal(f"{phase}: finished import", result[1].splitlines()[-1][:15], "Saved 0 records")
    appended_path = cluster.write_file("appended.csv", [(cluster.root / "finished.csv").read_text(), "1000,appended\n"])
    cluster.import_file("finished", appended_path)
    check_equal(f"{phase}: appended file", cluster.run_query(create_id_query("finished")), summarize_ids(1001))
    result = cluster.import_file("unfinished", cluster.root / "unfinished.csv")
    log(result[1].splitlines()[-1])
    check_equal(f"{phase}: import resumes", (result[0], "resuming" in result[1] or "already loaded" in result[1], "Saved 0 " in result[1]), (0, True, False))
    check_equal(f"{phase}: dropped table", cluster.run_query("SELECT * FROM dropped")[:5], "42P01")
    cluster.execute_statement("CREATE TABLE dropped (id BIGINT)")
    cluster.produce_records("dropped", create_events(0, 10))
    cluster.check_query(f"{phase}: re-created table", create_id_query("dropped"), summarize_ids(10))
    check_equal(f"{phase}: imported rows", cluster.run_query(create_id_query("unfinished")), summarize_ids(IMPORT_ROW_COUNT))
    cluster.execute_statement("DELETE FROM events WHERE id % 10 = 5")
    check_equal(f"{phase}: DELETE in old files", cluster.run_query("SELECT count(*) FROM events"), [[4500]])
    for table in ("events", "unfinished", "truncated"):
        result = cluster.run_tool("verify", "--table", table)
        check_equal(f"{phase}: verify {table}", result[0] and result, 0)


def upgrade_nodes(cluster, pattern):
    """Restarts nodes with `loglake server`, as on several machines."""
    commands = {path: Path(f"/proc/{path.read_text().split()[0]}/cmdline").read_text().split("\0")[:-1]
                for path in cluster.directory.glob(f"run/{pattern}.pid")}
    cluster.kill_nodes(pattern, signal.SIGTERM)
    for path, command in commands.items():
        cluster.processes.append(subprocess.Popen([NEW_LAUNCHER, "server", "--role", command[-2].lower(), "--config", command[-1]],
                                                  cwd=cluster.directory, stderr=open(cluster.root / f"{path.stem}.log", "w")))
        path.write_text(str(cluster.processes[-1].pid))
    for node in cluster.status["nodes"]:
        def is_ready():
            with contextlib.suppress(OSError):
                return urllib.request.urlopen(node["http_url"] + "/ready", timeout=5)
        if node["id"] in [path.stem for path in commands]:
            assert wait_until(is_ready), node


mode, base_port, catalog_count, blob_count = sys.argv[1:]
with Cluster(OLD_LAUNCHER) as cluster:
    # The low limits make e72d234 write Raft images and manifests.
    cluster.create(base_port, {"catalog.log_snapshot_entries": 100, "catalog.inline_file_limit": 2}, catalog=catalog_count, blob=blob_count)
    expected_results = write_old_cluster(cluster)
    log("old: manifest count", len(list(cluster.directory.glob("data/blob-1/**/*.manifest"))),
        "catalog files", [path.name for path in cluster.directory.glob("data/catalog-1/catalog/**/*") if path.is_file()])
    if mode == "rolling":
        cluster.launcher = NEW_LAUNCHER
        log("restart with old catalog members:", cluster.run_tool("cluster", "restart"))
        cluster.execute_statement("CREATE TABLE mixed (id BIGINT)")
        for index, pattern in enumerate(["catalog-*", *(f"blob-{index + 1}" for index in range(int(blob_count))), "writer-1", "query-1", "kafka-1"]):
            upgrade_nodes(cluster, pattern)
            cluster.produce_records("mixed", create_events(100 * index, 100 * index + 100))
            cluster.check_query(f"rows after {pattern}", create_id_query("mixed"), summarize_ids(100 * index + 100))
        cluster.execute_statement("DROP TABLE mixed")
        check_new_cluster(cluster, "upgrade", expected_results)
        sys.exit(bool(failures))
    assert cluster.kill_nodes() if mode == "kill" else cluster.run_tool("cluster", "stop")[0] == 0
    subprocess.run(["cp", "-a", cluster.state_directory, cluster.root / "old-state"], check=True)
    cluster.launcher = NEW_LAUNCHER
    result = cluster.start()
    assert result[0] == 0, result
    check_new_cluster(cluster, "upgrade", expected_results)

    cluster.kill_nodes()
    (cluster.directory / "logs").rename(cluster.root / "upgrade-logs")
    shutil.rmtree(cluster.state_directory)
    (cluster.root / "old-state").rename(cluster.state_directory)
    for path in cluster.directory.glob("data/catalog-*/catalog"):
        shutil.rmtree(path)
    log("start with an empty catalog:", cluster.start()[0])
    result = cluster.run_tool("catalog", "restore")
    assert result[0] == 0, result
    check_new_cluster(cluster, "restore", expected_results)
log("FAILED" if failures else "PASSED", failures)
sys.exit(bool(failures))
