#!/usr/bin/env python3
"""Records concurrent scans of a large, changing table, and the clients of feature_clients.py, under faults. See README.md."""
import contextlib
import gzip
import itertools
import json
import os
import random
import subprocess
import threading
import time

import numpy
import psycopg
import pyarrow.parquet

import changes
import feature_clients
import harness
import load
import scan_workload
import workload
from harness import log_message, wait_until

CHECKSUM_BLOCK_BYTES = 16384
RESTART_SECONDS = 30
SETTINGS = {**load.SHORT_SETTINGS, "compaction.target_file_size": "4MiB", "compaction.level1_delay": "30s", "cache.segment_rows": "60000",
            "query.min_shard_rows": "100000", "query.max_fan_out": "6", "catalog.snapshot_retention": "40s"}


class ScanRun(load.Run):
    def __init__(self, cluster, arguments):
        super().__init__(cluster, arguments)
        self.change_clients = feature_clients.FeatureClients(self)
        self.user_count = arguments.rows // 40
        self.request_numbers = itertools.count()

    def create_tables(self):
        node, path, now = self.query_nodes[0], f"{self.cluster.directory}/base.parquet", int(time.time())
        node.run_query(scan_workload.CREATE_EVENTS)
        self.change_clients.create_tables(node)
        pyarrow.parquet.write_table(scan_workload.generate_events(
            numpy.random.default_rng(self.arguments.seed), 0, self.arguments.rows, self.user_count, now - scan_workload.SPAN_SECONDS, now), path)
        subprocess.run([harness.LOGLAKE, "import", "--config", self.cluster.config_path, "--table", "events", path], check=True)

    def list_tasks(self):
        groups = {"http": [(self.post_events, index) for index in range(2)], "event_changes": [(self.change_events,)], **self.change_clients.list_tasks()}
        return ([(self.supervise_nodes,), (self.record_coverage,)] + [(self.run_queries, node, True) for node in self.query_nodes]
                + [(self.run_scans, index) for index in range(self.arguments.scan_clients)]
                + [task for name, group in groups.items() if name not in self.arguments.without for task in group])

    def run_scans(self, client_index):
        """One query in eight is an EXPLAIN ANALYZE, as evidence of the paths that the others take."""
        generator, connection = random.Random(f"{self.arguments.seed}scan{client_index}"), None
        while not self.stop_event.wait(0 if connection else 1):
            name, sql, funnel = scan_workload.generate_query(generator, time.time())
            node, start = node if connection else generator.choice(self.query_nodes), time.time()
            try:
                connection = connection or node.connect()
                if generator.random() < 0.125:
                    lines = [row[0].strip() for row in connection.execute(f"EXPLAIN ANALYZE {sql}")]
                    self.record("plan", node=node.id, start=start, name=name, text="\n".join(lines))
                    continue
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                snapshot_id = connection.execute("SELECT current_snapshot_id('events')").fetchone()[0]
                if snapshot_id not in self.snapshot_ids:
                    self.read_offsets(connection, node, False)
                self.record("query", node=node.id, start=start, name=name, sql=sql, funnel=funnel, snapshot=snapshot_id, is_latest=True,
                            **workload.digest_rows(connection.execute(sql).fetchall()))
                connection.execute("COMMIT")
            except psycopg.Error as error:
                self.record_error(name, node, start, error, sql=sql)
                connection = connection and connection.close()

    def post_events(self, client_index):
        """Posts new and late rows, which bring new dictionary values. One request in five must be refused. None is repeated."""
        generator, array_generator = random.Random(f"{self.arguments.seed}http{client_index}"), numpy.random.default_rng([self.arguments.seed, client_index])
        while not self.stop_event.wait(0.5):
            number, now, node = next(self.request_numbers), int(time.time()), generator.choice(self.query_nodes)
            first_id, row_count = scan_workload.FIRST_INGESTED_ID + number * 10000, generator.choice([1, 40, 200, 200, 1500])
            end_seconds = now - generator.choice([0, 0, generator.randrange(scan_workload.SPAN_SECONDS)])
            table = scan_workload.generate_events(array_generator, first_id, row_count, self.user_count, end_seconds - 200, end_seconds, number // 3)
            rows = table.set_column(1, "event_time", table["event_time"].cast("int64")).to_pylist()
            form = generator.choice(["lines", "array", "gzip", "invalid_line"] * 3 + ["cut_array", "cut_gzip", "wrong_password"])
            body = (json.dumps(rows) if "array" in form else "".join(json.dumps(row) + "\n" for row in rows)).encode()
            body += b'{"id": "text"}\n' * (form == "invalid_line")
            body = gzip.compress(body) if "gzip" in form else body
            with self.lock:
                self.sent_file.writelines(",".join("" if cell is None else str(cell) for cell in row.values()) + "\n" for row in rows)
            start = time.time()
            status, response = feature_clients.post_records(node, "events", body[:-5] if "cut" in form else body, is_gzip="gzip" in form,
                                                            password="wrong" if form == "wrong_password" else harness.ADMIN_PASSWORD)
            self.record("post", node=node.id, start=start, first_id=first_id, row_count=row_count, form=form, status=status, response=response)

    def generate_change(self, generator, change_id):
        """Returns the condition of the changed rows, their assignments or None for a DELETE, and the inserted rows of a MERGE."""
        user, seconds = generator.randrange(10, 400), time.time() - generator.choice([20, generator.randrange(scan_workload.SPAN_SECONDS)])
        window = f"event_time >= {workload.format_time(seconds)} AND event_time < {workload.format_time(seconds + 15)}"
        assignments = generator.choice([
            None, None, {"event_type": "'purchase'", "amount": str(change_id)}, {"campaign": f"'renamed_{change_id}'"},
            {"event_time": "event_time - INTERVAL '40 minutes'"}, {"user_id": str(generator.choice([7, 11, 12])), "channel": "'channel_1'"}])
        if generator.random() < 0.3:
            return f"user_id = {user}", assignments, [[user, True], [10**7 + change_id, False]]
        return generator.choice([f"user_id = {user}", f"user_id = {user}", f"user_id = 7 AND {window}", window]), assignments, None

    def change_events(self):
        """The only client that changes events with SQL, so it must never get 40001."""
        generator = random.Random(f"{self.arguments.seed}changes")
        for change_id in itertools.takewhile(lambda _: not self.stop_event.wait(self.arguments.change_delay * 12), itertools.count(1)):
            node, (condition, assignments, source) = generator.choice(self.query_nodes), self.generate_change(generator, change_id)
            change = {"id": change_id, "node": node.id, "start": time.time(), "outcome": "aborted", "condition": condition, "assignments": assignments}
            action = assignments and "SET " + ", ".join(f"{column} = {value}" for column, value in assignments.items())
            sql = f"UPDATE events {action} WHERE {condition}" if action else f"DELETE FROM events WHERE {condition}"
            if source:
                change["inserted"] = f"{scan_workload.FIRST_MERGED_ID + change_id}, {workload.format_time(time.time() - 999)}, {source[1][0]}, 'view'"
                sql = (f"MERGE INTO events USING (VALUES ({source[0][0]}), ({source[1][0]})) AS s(key) ON user_id = key"
                       f" WHEN MATCHED THEN {f'UPDATE {action}' if action else 'DELETE'}"
                       f" WHEN NOT MATCHED AND key = {source[1][0]} THEN INSERT (id, event_time, user_id, event_type) VALUES ({change['inserted']})")
            try:
                with contextlib.closing(node.connect()) as connection:
                    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                    change["snapshot"] = self.read_offsets(connection, node, True)
                    change["positions"] = connection.execute("SELECT id, _source_partition, _source_offset FROM events WHERE"
                                                             f" _source_partition >= 0 AND id >= {scan_workload.FIRST_INGESTED_ID} AND {condition}").fetchall()
                    change["tag_count"] = connection.execute(sql).rowcount
                    connection.execute(f"INSERT INTO event_changes VALUES ({change_id})")
                    change["commit_start"] = time.time()
                    connection.execute("COMMIT")
                    change["outcome"] = "committed"
            except psycopg.Error as error:
                self.record_error("event_change", node, change.get("commit_start", change["start"]), error, sql=sql)
                if "commit_start" in change:
                    change["outcome"] = changes.get_outcome(error)
                    time.sleep(changes.OUTCOME_DELAY_SECONDS)
            self.record("event_change", **change)

    def inject_fault(self, kind, target, duration, delay_seconds=0):
        """The kind "segments" flips the same bits in every replica of each stored segment, and restarts the target with empty caches."""
        if kind != "segments":
            return super().inject_fault(kind, target, duration, delay_seconds)
        segment_sizes = dict(self.query_nodes[0].run_query(
            f"SELECT path, segment_bytes FROM system.files WHERE segment_bytes > {4 * CHECKSUM_BLOCK_BYTES}"))
        original_bytes = self.flip_segment_bits(segment_sizes)
        log_message("flipped bits in the replicas of", len(original_bytes), "files")
        # A node that lacks a replica is not ready until an intact one exists, so the repair must not wait for the target.
        repair = threading.Timer(RESTART_SECONDS + int(duration), self.restore_bytes, [original_bytes])
        repair.start()
        super().inject_fault("kill", target, 1)
        repair.join()

    def flip_segment_bits(self, segment_sizes):
        """Returns {path: {offset: the original byte}}."""
        original_bytes = {}
        for node, (path, size) in itertools.product(self.cluster.get_nodes("blob"), segment_sizes.items()):
            with contextlib.suppress(FileNotFoundError), open(f"{node.data_directory}/blob/objects/{path}", "r+b") as file:
                metadata, generator = pyarrow.parquet.read_metadata(file.name), random.Random(path)
                last_group = metadata.row_group(metadata.num_row_groups - 1)
                start = max((chunk.dictionary_page_offset or chunk.data_page_offset) + chunk.total_compressed_size
                            for chunk in map(last_group.column, range(last_group.num_columns)))
                for _ in range(3):
                    offset = start + generator.randrange(CHECKSUM_BLOCK_BYTES, size - CHECKSUM_BLOCK_BYTES)
                    value = original_bytes.setdefault(path, {}).setdefault(offset, os.pread(file.fileno(), 1, offset)[0])
                    os.pwrite(file.fileno(), bytes([value ^ 1 << generator.randrange(8)]), offset)
        return original_bytes

    def restore_bytes(self, original_bytes):
        """A second flip would damage a replica that the cluster has repaired or added meanwhile."""
        for node, (path, values) in itertools.product(self.cluster.get_nodes("blob"), original_bytes.items()):
            with contextlib.suppress(FileNotFoundError), open(f"{node.data_directory}/blob/objects/{path}", "r+b") as file:
                for offset, value in values.items():
                    os.pwrite(file.fileno(), bytes([value]), offset)

    def record_coverage(self):
        while not self.stop_event.wait(15):
            for node in self.query_nodes:
                with contextlib.suppress(OSError):
                    lines = [line for line in node.get_http("/metrics").splitlines() if line.startswith(("loglake_query", "loglake_cache")) and "_bucket" not in line]
                    self.record("metrics", node=node.id, process_id=node.process.pid, values=dict(line.rsplit(" ", 1) for line in lines))
            with contextlib.suppress(psycopg.Error):
                self.record("files", levels=random.choice(self.query_nodes).run_query(
                    "SELECT compaction_level, count(*), sum(row_count)::bigint, sum(segment_bytes)::bigint FROM system.files GROUP BY 1 ORDER BY 1"))

    def record_final_state(self):
        node = self.query_nodes[0]
        wait_until(lambda: node.run_query("SELECT sum(lag_records) FROM system.ingest_partitions")[0][0] == 0, 300, "no lag")
        time.sleep(6)
        self.record("partitions", rows=node.run_query("SELECT table_name, source_partition, state, error FROM system.ingest_partitions"))
        with node.connect() as connection, open(f"{self.cluster.directory}/final.csv", "w") as final_file:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            start, snapshot_id = time.time(), self.read_offsets(connection, node, True)
            final_file.writelines("%d,%d,%d\n" % row for row in connection.execute(
                f"SELECT id, _source_partition, _source_offset FROM events WHERE _source_partition >= 0 AND id >= {scan_workload.FIRST_INGESTED_ID}"))
            for sql in (scan_workload.CHECKSUM_SQL, f"SELECT * FROM events WHERE id >= {scan_workload.FIRST_INGESTED_ID}"):
                self.record("query", node=node.id, start=start, name="final", sql=sql, snapshot=snapshot_id, is_latest=False,
                            **workload.digest_rows(connection.execute(sql)))
            self.record("rejected", count=connection.execute("SELECT count(*) FROM system.rejected_records").fetchone()[0])
            connection.execute("COMMIT")
            self.change_clients.record_final_state(connection)
        self.verify_tables(["events", "lists"])


if __name__ == "__main__":
    load.main(ScanRun, SETTINGS)
