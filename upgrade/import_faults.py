"""import_faults.py [SCENARIO...]: faults and statements during multi-part imports."""
import sys
import pyarrow
from harness import *

ROW_COUNT = 4_000_000
COLUMNS = "(id BIGINT, note TEXT, extra TEXT) WITH (source = 'none')"


def write_rows(cluster, name, start, end):
    return cluster.write_file(name, ["id,note,extra\n", *(f"{index},n{index * 7919 % 1000003},e\n" for index in range(start, end))])


def import_with_fault(cluster, table, inject_fault, final_table=None, may_fail=False):
    """Pauses the command repeatedly, so that parts are small, and injects the fault after the first one."""
    cluster.execute_statement(f"CREATE TABLE {table} {COLUMNS}")
    process = cluster.start_tool("import", "--table", table, cluster.root / "large.csv")
    while cluster.run_query(f"SELECT count(*) FROM {table}") == [[0]] and process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.1)
    log(table, "fault at", cluster.run_query(f"SELECT count(*) FROM {table}"))
    inject_fault(process)
    result = wait_for_result(process)
    log(table, result[0], repr(result[1][-600:]))
    if result[0] and may_fail:
        result = cluster.import_file(table, cluster.root / "large.csv")
        log(table, result[0], repr(result[1][-200:]))
    check_equal(table, (result[0], cluster.run_query(create_id_query(final_table or table))), (0, summarize_ids(ROW_COUNT)))


def test_catalog_text(cluster):
    cluster.execute_statement(f"CREATE TABLE small {COLUMNS}")
    path = cluster.write_file("small.csv", "id,email\n0,ann@example.com\n")
    cluster.import_file("small", path)
    cluster.execute_statement("TRUNCATE small")
    log(cluster.import_file("small", path))
    check_equal("import after TRUNCATE", cluster.run_query("SELECT id FROM small"), [[0]])
    backups = [pyarrow.CompressedInputStream(pyarrow.BufferReader(path.read_bytes()[2:]), "zstd").read()
               for path in cluster.directory.glob("data/blob-1/**/*.backup")]
    if backups:
        check_equal("record text in a backup", any(b"ann@example.com" in backup for backup in backups), False)


def test_statements(cluster):
    def run_statements(*statements):
        def inject_fault(process):
            process.send_signal(signal.SIGSTOP)
            for sql in statements:
                cluster.execute_statement(sql)
            process.send_signal(signal.SIGCONT)
        return inject_fault
    import_with_fault(cluster, "altered", run_statements(
        "DELETE FROM altered WHERE id = 5", "INSERT INTO altered (id) VALUES (5)", "ALTER TABLE altered RENAME TO renamed",
        f"CREATE TABLE altered {COLUMNS}", "ALTER TABLE renamed DROP COLUMN extra"), "renamed")
    import_with_fault(cluster, "column_renamed", run_statements("ALTER TABLE column_renamed RENAME COLUMN note TO remark"))
    check_equal("values of a renamed column", cluster.run_query("SELECT count(*) - count(remark) FROM column_renamed"), [[0]])
    import_with_fault(cluster, "truncated", run_statements("TRUNCATE truncated"))


def test_crashes(cluster):
    def restart_nodes(_):
        for pattern in ("blob-[12]", "catalog-*"):
            cluster.kill_nodes(pattern)
            time.sleep(4)
        cluster.start()
    import_with_fault(cluster, "node_loss", restart_nodes)
    import_with_fault(cluster, "killed", lambda process: process.kill(), may_fail=True)


def test_restore(cluster):
    def restore_catalog(_):
        cluster.kill_nodes("catalog-*")
        for path in cluster.directory.glob("data/catalog-*/catalog"):
            shutil.rmtree(path)
        cluster.start()
        log(cluster.run_tool("catalog", "restore"))
    import_with_fault(cluster, "restored", restore_catalog, may_fail=True)


def test_concurrency(cluster):
    cluster.execute_statement(f"CREATE TABLE concurrent {COLUMNS}")
    longer_path = write_rows(cluster, "longer.csv", 0, ROW_COUNT + 1000)
    processes = [cluster.start_tool("import", "--table", "concurrent", cluster.root / "large.csv") for _ in range(2)]
    wait_until(lambda: cluster.run_query("SELECT count(*) FROM concurrent") != [[0]])
    processes.append(cluster.start_tool("import", "--table", "concurrent", longer_path))
    row_count = ROW_COUNT + 1000
    while any(process.poll() is None for process in processes):
        cluster.execute_statement(f"INSERT INTO concurrent (id) VALUES ({row_count})")
        row_count += 1
        time.sleep(0.2)
    log([(code, output.splitlines()[-1]) for code, output in map(wait_for_result, processes)])
    check_equal("concurrent", cluster.run_query(create_id_query("concurrent")), summarize_ids(row_count))
    check_equal("verify", cluster.run_tool("verify", "--table", "concurrent")[0], 0)


def test_full_store(cluster):
    cluster.execute_statement(f"CREATE TABLE full_store {COLUMNS}")
    used_bytes = sum(path.stat().st_size for path in cluster.directory.glob("data/blob-1/blob/objects/**/*") if path.is_file())
    for max_size, expected_code in ((used_bytes + (6 << 20), 1), (0, 0)):
        cluster.kill_nodes("blob-*", signal.SIGTERM)
        cluster.start(f"--set=blob.max_size={max_size}")
        result = cluster.import_file("full_store", cluster.root / "large.csv")
        log(result)
        check_equal("full store exit code", result[0], expected_code)
    check_equal("full store", cluster.run_query(create_id_query("full_store")), summarize_ids(ROW_COUNT))


def test_upload_timeout(cluster):
    cluster.kill_nodes("catalog-*", signal.SIGTERM)
    log(cluster.start("--set=catalog.upload_timeout=2s")[0])
    def pause_import(process):
        time.sleep(1)
        process.send_signal(signal.SIGSTOP)
        time.sleep(15)
        process.send_signal(signal.SIGCONT)
    import_with_fault(cluster, "timed_out", pause_import)


with Cluster(NEW_LAUNCHER) as cluster:
    base_port = int(os.environ.get("BASE_PORT", 23000))
    if os.environ.get("USE_S3"):
        (cluster.root / "minio/logs").mkdir(parents=True)
        address = f"127.0.0.1:{base_port + 990}"
        cluster.processes.append(subprocess.Popen(
            [Path(sys.executable).with_name("minio"), "server", cluster.root / "minio", "--address", address], stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL, env=dict(os.environ, HOME=str(cluster.root), MINIO_UPDATE="off", MINIO_BROWSER="off",
                                                MINIO_ROOT_USER="testuser", MINIO_ROOT_PASSWORD="testpassword")))
        cluster.create(base_port, {"s3.bucket": "logs", "s3.endpoint": "http://" + address, "s3.access_key_id": "testuser",
                                   "s3.secret_access_key": "testpassword"}, catalog=1, blob=0)
    else:
        cluster.create(base_port, {}, catalog=3, blob=3)
    write_rows(cluster, "large.csv", 0, ROW_COUNT)
    for name in sys.argv[1:] or [name[5:] for name in list(globals()) if name.startswith("test_")]:
        globals()["test_" + name](cluster)
log("failures:", failures)
sys.exit(bool(failures))
