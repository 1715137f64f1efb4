#!/usr/bin/env python3
"""Records Kafka records, SQL changes and scans of three tables with a primary key under faults. See README.md."""
import contextlib
import functools
import glob
import itertools
import json
import random
import subprocess
import time

import numpy
import psycopg
import pyarrow.compute
import pyarrow.parquet

import changes
import feature_clients
import harness
import key_workload
import load
import scan_load
import scan_workload
import workload
from harness import wait_until
from key_workload import PARTITION_COUNT, TABLES

SETTINGS = {**scan_load.SETTINGS, "catalog.snapshot_retention": "70s", "query.min_shard_rows": "50000", "compaction.target_file_size": "2MiB",
            "writer.split_rate": "100"}
HOT_KEY_COUNT, WARM_KEY_COUNT = 200, 20000
STAMPS_PER_TABLE = 10**8
FIRST_CHANGE_STAMP = 10**12


def generate_rows(generator, first_id, row_count, user_count, start_seconds, end_seconds, campaign_offset=0):
    """Returns the rows of scan_workload.generate_events without NULL in a key column."""
    table = scan_workload.generate_events(generator, first_id, row_count, user_count, start_seconds, end_seconds, campaign_offset)
    times = table["event_time"].cast("int64").fill_null(int(start_seconds) * 1000)
    return table.set_column(1, "event_time", times).set_column(2, "user_id", table["user_id"].fill_null(9))


def format_literal(column, value):
    if column == "event_time":
        return f"{workload.format_time(value // 1000)[:-1]}.{value % 1000:03}'"
    return "NULL" if value is None else repr(value)


class KeyRun(scan_load.ScanRun):
    def __init__(self, cluster, arguments):
        super().__init__(cluster, arguments)
        self.change_clients.has_keyed_lists = True
        self.visible_offsets = {table: {} for table in TABLES}
        self.seen_snapshot_ids = {table: [] for table in TABLES}
        self.change_ids = itertools.count(1)
        self.observed_commits = set()

    def create_tables(self):
        node, now = self.query_nodes[0], int(time.time())
        self.change_clients.create_tables(node)
        node.run_query("CREATE TABLE posted (key BIGINT PRIMARY KEY, version BIGINT) WITH (kafka_partitions = '4')")
        self.base = generate_rows(numpy.random.default_rng(self.arguments.seed), 0, self.arguments.rows, self.user_count, now - scan_workload.SPAN_SECONDS, now)
        self.warm_rows = self.base.slice(0, WARM_KEY_COUNT).to_pylist()
        # Statements keep deleting and inserting these keys, so that files hold several deleted versions of each.
        self.contested_rows = [{**row, "user_id": 5 * 10**6 + row["id"] % 2} for row in self.warm_rows[:4]]
        for index, table in enumerate(TABLES):
            node.run_query(key_workload.format_create_table(table))
            node.run_query(f"CREATE TABLE {table}_changes (change_id BIGINT NOT NULL)")
            rows = self.base.append_column("version", [numpy.zeros(len(self.base), int)]).append_column("stamp", [numpy.arange(len(self.base)) + index * STAMPS_PER_TABLE])
            path = f"{self.cluster.directory}/{table}.parquet"
            pyarrow.parquet.write_table(rows.set_column(1, "event_time", rows["event_time"].cast(pyarrow.timestamp("ms"))), path)
            subprocess.run([harness.LOGLAKE, "import", "--config", self.cluster.config_path, "--table", table, path], check=True)

    def list_tasks(self):
        groups = {"statements": [(self.change_rows, table, index) for table in TABLES for index in range(2)], "iceberg": [(self.scan_iceberg,)],
                  "http": [(self.post_versions,)], "lists": self.change_clients.list_tasks()["lists"], "keys": self.change_clients.list_tasks()["keys"]}
        return ([(self.supervise_nodes,), (self.record_coverage,), (self.observe_commits,)] + [(self.produce_records, table) for table in TABLES]
                + [(self.run_probes, node) for node in self.query_nodes] + [(self.run_scans, index) for index in range(self.arguments.scan_clients)]
                + [task for name, group in groups.items() if name not in self.arguments.without for task in group])

    def choose_row(self, generator, hot_share=0.15):
        draw = generator.random()
        if draw < 0.75:
            return self.warm_rows[generator.randrange(HOT_KEY_COUNT if draw < hot_share else WARM_KEY_COUNT)]
        return self.base.slice(generator.randrange(len(self.base)), 1).to_pylist()[0]

    def produce_records(self, table):
        """A key moves to another partition once its last record is visible. With a sequence column it moves at any time, and its versions are shuffled."""
        generator, array_generator = random.Random(f"{self.arguments.seed}{table}"), numpy.random.default_rng([self.arguments.seed, TABLES.index(table)])
        producer, last_records = self.create_producer(), {}
        stamps = itertools.count(TABLES.index(table) * STAMPS_PER_TABLE + len(self.base))

        def handle_delivery(record, error, message):
            record.update(offset=None if error else message.offset(), ack_time=time.time())
            with self.lock:
                self.sent_file.write(json.dumps(record) + "\n")

        for batch_number in itertools.takewhile(lambda _: not self.stop_event.wait(0.5), itertools.count()):
            end_seconds = int(time.time()) - generator.choice([0, 0, generator.randrange(scan_workload.SPAN_SECONDS)])
            for row in generate_rows(array_generator, 10**9 + batch_number * 10**5, self.arguments.rate // 2, self.user_count,
                                     end_seconds - 200, end_seconds, batch_number // 5).to_pylist():
                if generator.random() < 0.8:
                    old_row = generator.choice(self.contested_rows) if generator.random() < 0.1 / self.arguments.rate else self.choose_row(generator)
                    retained_columns = generator.choice([key_workload.KEY_COLUMNS[table], ["id", "user_id", "event_time", "session_id", "campaign", "channel", "region"]])
                    row.update({column: old_row[column] for column in retained_columns})
                stamp = next(stamps)
                row.update(stamp=stamp, version=(stamp % STAMPS_PER_TABLE // 1000 + generator.randrange(40)) * STAMPS_PER_TABLE + stamp % STAMPS_PER_TABLE)
                operation = generator.choices(["u", "d", "ignored", "rejected"], [85, 14, 1, 0.1] if table != "firsts" else [100, 0, 0, 0.1])[0]
                key_fields = {column: row[column] for column in key_workload.KEY_COLUMNS[table] + ["version"] * (table == "versioned")}
                after = {**row, "id": None} if operation == "rejected" else row
                value = {"op": "d", "before": key_fields} if operation == "d" else after if table == "firsts" else {"op": generator.choice("cru"), "after": after}
                key = key_workload.get_key(table, row)
                last = last_records.get(key)
                may_move = last is None or table == "versioned" or (last.get("offset") is not None and last["offset"] < self.visible_offsets[table].get(last["partition"], 0))
                # Writers divide the busy partition 0 into stripes.
                partition = generator.choices(range(PARTITION_COUNT), [7, 1, 1, 1])[0] if may_move else last["partition"]
                record = last_records[key] = {"table": table, "operation": operation, "row": row, "partition": partition}
                producer.produce(table, None if operation == "ignored" else json.dumps(value), partition=partition, on_delivery=functools.partial(handle_delivery, record))
            producer.poll(0)
        producer.flush(80)

    def post_versions(self):
        """Posts five versions of 20 keys, each after the response to the one before. A failure ends the series."""
        generator = random.Random(f"{self.arguments.seed}http")
        for first_key in itertools.takewhile(lambda _: not self.stop_event.wait(1), itertools.count(0, 20)):
            for version in range(5):
                body = "".join(json.dumps({"key": key, "version": value}) + "\n" for value in (-1, version) for key in range(first_key, first_key + 20))
                status, _ = feature_clients.post_records(generator.choice(self.query_nodes), "posted", body.encode())
                if status != 200:
                    break
            self.record("posted", first_key=first_key, version=version, status=status)

    def read_state(self, connection, table, node, is_latest):
        """Returns what defines the rows of table at the connection's snapshot: its visible offsets and its number of SQL changes."""
        start = time.time()
        rows = connection.execute(f"SELECT current_snapshot_id('{table}'), source_partition, next_offset, change_count FROM"
                                  f" (SELECT count(*) AS change_count FROM {table}_changes) AS c LEFT JOIN system.source_offsets ON table_name = '{table}'").fetchall()
        offsets = {partition: offset for _, partition, offset, _ in rows if offset}
        state = [rows[0][3], *(offsets.get(partition, 0) for partition in range(PARTITION_COUNT))]
        self.record("state", table=table, node=node.id, start=start, snapshot=rows[0][0], state=state, is_latest=is_latest)
        if is_latest:
            self.visible_offsets[table] = offsets
            if rows[0][0] not in self.seen_snapshot_ids[table]:
                self.seen_snapshot_ids[table].append(rows[0][0])
        return state

    def run_query(self, connection, node, table, name, sql, funnel=None, snapshot_id=None):
        start = time.time()
        connection.execute(f"SET snapshot_id = {snapshot_id}" if snapshot_id else "BEGIN ISOLATION LEVEL REPEATABLE READ")
        state = self.read_state(connection, table, node, not snapshot_id)
        rows = connection.execute(sql.replace("FROM events", f"FROM {table}")).fetchall()
        self.record("query", table=table, node=node.id, start=start, name=name, sql=sql, funnel=funnel, state=state, pinned_id=snapshot_id, **workload.digest_rows(rows))
        connection.execute("RESET snapshot_id" if snapshot_id else "COMMIT")

    def run_probes(self, node):
        for table in itertools.takewhile(lambda _: not self.stop_event.wait(1), itertools.cycle(TABLES)):
            start = time.time()
            try:
                with self.change_clients.use_connection(node) as connection:
                    self.run_query(connection, node, table, "probe", "SELECT count(*), sum(stamp) FROM events")
            except psycopg.Error as error:
                self.record_error("probe", node, start, error)

    def run_scans(self, client_index):
        """One query in five reads an earlier snapshot, and one in ten is an EXPLAIN ANALYZE."""
        generator = random.Random(f"{self.arguments.seed}scan{client_index}")
        while not self.stop_event.wait(self.arguments.query_delay):
            node, table, start = generator.choice(self.query_nodes), generator.choice(TABLES), time.time()
            name, sql, funnel = key_workload.generate_query(generator, start, self.choose_row(generator)["user_id"])
            snapshot_id = generator.choice(self.seen_snapshot_ids[table][-generator.choice([4, 60]):] or [None]) if generator.random() < 0.2 else None
            try:
                with self.change_clients.use_connection(node) as connection:
                    if generator.random() < 0.1:
                        lines = connection.execute(f"EXPLAIN ANALYZE {sql.replace('FROM events', f'FROM {table}')}")
                        self.record("plan", node=node.id, start=start, name=name, text="\n".join(row[0].strip() for row in lines))
                    else:
                        self.run_query(connection, node, table, name, sql, funnel, snapshot_id)
            except psycopg.Error as error:
                self.record_error(name, node, start, error, sql=sql, mode="pinned" if snapshot_id else "latest")
                time.sleep(0.3)

    def scan_iceberg(self):
        import pyiceberg.catalog
        generator = random.Random(f"{self.arguments.seed}iceberg")
        while not self.stop_event.wait(4):
            node, table, start = generator.choice(self.query_nodes), generator.choice(TABLES), time.time()
            try:
                iceberg_table = pyiceberg.catalog.load_catalog("loglake", type="rest", uri=f"http://{node.address}:{harness.HTTP_PORT}/iceberg",
                                                               token=f"admin:{harness.ADMIN_PASSWORD}").load_table(f"public.{table}")
                snapshot_id = generator.choice(sorted(snapshot.snapshot_id for snapshot in iceberg_table.snapshots())[-generator.choice([1, 10]):])
                with contextlib.closing(node.connect()) as connection:
                    connection.execute(f"SET snapshot_id = {snapshot_id}")
                    state = self.read_state(connection, table, node, False)
                rows = iceberg_table.scan(selected_fields=("id", "stamp", "amount"), snapshot_id=snapshot_id).to_arrow()
                self.record("query", table=table, node=node.id, start=start, name="iceberg", sql=key_workload.ICEBERG_SQL, state=state, pinned_id=snapshot_id,
                            **workload.digest_rows([(rows.num_rows, *(pyarrow.compute.sum(rows[name]).as_py() for name in ("id", "stamp", "amount")))]))
            except Exception as error:
                self.record_error("iceberg", node, start, error, mode="pinned")

    def generate_statement(self, generator, table, change_id):
        """Returns the SQL of a change, and its description for the model."""
        is_contested = generator.random() < 0.5
        user, first_stamp = (generator.choice(self.contested_rows) if is_contested else self.choose_row(generator, 0))["user_id"], FIRST_CHANGE_STAMP + change_id * 100
        kind = generator.choice(["delete", "update", "move", "upsert", "insert_missing"] if user >= 10 else ["upsert"])
        if kind == "delete":
            return f"DELETE FROM {table} WHERE user_id = {user}", {"type": kind, "user": user}
        if kind in ("update", "move"):
            assignments = {"stamp": first_stamp, **({"user_id": 10**7 + change_id} if kind == "move" else {"campaign": f"renamed_{change_id}", "event_type": "cart"})}
            return (f"UPDATE {table} SET {', '.join(f'{column} = {value!r}' for column, value in assignments.items())} WHERE user_id = {user}",
                    {"type": kind, "user": user, "assignments": assignments})
        chosen_rows = (generator.sample(self.contested_rows, 3) if is_contested else
                       {row["id"]: row for row in (self.choose_row(generator, 0.01) for _ in range(12))}.values())
        rows = [{**row, "page": "page_1", "version": 1, "stamp": first_stamp + index} for index, row in enumerate(chosen_rows)]
        values = ", ".join(f"({', '.join(format_literal(column, row[column]) for column in key_workload.COLUMNS)})" for row in rows)
        action = "DO UPDATE SET amount = coalesce(t.amount, 0) + 1, stamp = excluded.stamp" if kind == "upsert" else "DO NOTHING"
        return f"INSERT INTO {table} AS t VALUES {values} ON CONFLICT ({', '.join(key_workload.KEY_COLUMNS[table])}) {action}", {"type": kind, "rows": rows}

    def change_rows(self, table, client_index):
        """Changes the keys that the producer also writes. Each transaction adds its id to the table TABLE_changes."""
        generator = random.Random(f"{self.arguments.seed}{table}{client_index}")
        while not self.stop_event.wait(self.arguments.change_delay * 10 * generator.random()):
            node, change_id = generator.choice(self.query_nodes), next(self.change_ids)
            sql, change = self.generate_statement(generator, table, change_id)
            change.update(id=change_id, table=table, node=node.id, start=time.time(), outcome="aborted")
            try:
                with self.change_clients.use_connection(node) as connection:
                    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                    change["state"] = self.read_state(connection, table, node, True)
                    change["tag_count"] = connection.execute(sql).rowcount
                    connection.execute(f"INSERT INTO {table}_changes VALUES ({change_id})")
                    time.sleep(generator.choice([0, 0, 2, 6]))
                    change["commit_start"] = time.time()
                    connection.execute("COMMIT")
                    change["outcome"] = "committed"
            except psycopg.Error as error:
                change.update(sqlstate=changes.get_sqlstate(error), message=str(error)[:200], outcome=changes.get_outcome(error) if "commit_start" in change else "aborted")
                if error.sqlstate != "40001":
                    self.record_error("key_change", node, change.get("commit_start", change["start"]), error, sql=sql[:200])
            self.record("key_change", **change)

    def read_commits(self, connection, node):
        """Records the visible offsets at the commit of each SQL change, which order it among the records."""
        for table in TABLES:
            for snapshot_id, in connection.execute(f"SELECT snapshot_id FROM system.snapshots WHERE table_name = '{table}_changes' ORDER BY 1").fetchall():
                if (table, snapshot_id) not in self.observed_commits:
                    connection.execute(f"SET snapshot_id = {snapshot_id}")
                    self.record("commit", table=table, snapshot=snapshot_id, state=self.read_state(connection, table, node, False),
                                change_ids=[row[0] for row in connection.execute(f"SELECT change_id FROM {table}_changes")])
                    connection.execute("RESET snapshot_id")
                    self.observed_commits.add((table, snapshot_id))

    def observe_commits(self):
        while not self.stop_event.wait(2):
            node = random.choice(self.query_nodes)
            with contextlib.suppress(psycopg.Error), self.change_clients.use_connection(node) as connection:
                self.read_commits(connection, node)

    def record_stored_stamps(self):
        """Records the stamps in all data files on all blob nodes, for the check of erasure."""
        start, stamps = time.time(), [numpy.empty(0, int)]
        for node in self.cluster.get_nodes("blob"):
            for path in glob.glob(f"{node.data_directory}/blob/objects/**", recursive=True):
                with contextlib.suppress(OSError, KeyError, pyarrow.ArrowException), open(path, "rb") as file:
                    content = file.read()
                    # The blob service appends its checksums to the Parquet file.
                    stamps.append(pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content[:content.rfind(b"PAR1") + 4])).read(["stamp"])["stamp"].to_numpy())
        numpy.save(f"{self.cluster.directory}/stored_stamps.npy", numpy.unique(numpy.concatenate(stamps)))
        self.record("stored_stamps", start=start, file_count=len(stamps) - 1)

    def record_final_state(self):
        node = self.query_nodes[0]
        with node.connect() as connection:
            self.read_commits(connection, node)
            wait_until(lambda: node.run_query("SELECT sum(lag_records) FROM system.ingest_partitions")[0][0] == 0, 300, "no lag")
            time.sleep(12)
            self.record("partitions", rows=node.run_query("SELECT table_name, source_partition, state, error FROM system.ingest_partitions"))
            self.read_commits(connection, node)
            for table in TABLES:
                self.run_query(connection, node, table, "final", key_workload.CHECKSUM_SQL)
                self.run_query(connection, node, table, "final", "SELECT * FROM events WHERE id < 20000 OR id >= 1000000000")
            self.record("rejected", rows=connection.execute("SELECT table_name, source_partition, source_offset FROM system.rejected_records").fetchall())
            self.record("final_posted", rows=connection.execute("SELECT key, version FROM posted").fetchall())
            self.change_clients.record_final_state(connection)
        self.record_stored_stamps()
        self.verify_tables([*TABLES, "lists", "posted"])


if __name__ == "__main__":
    load.main(KeyRun, SETTINGS)
