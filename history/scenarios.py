#!/usr/bin/env python3
"""Directed faults on one cluster whose ring is not stored. DuckDB applies the same changes. Arguments: scenario names."""
import collections
import contextlib
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback

import duckdb
import psycopg

import archive
import harness
import ring_check
import ring_load
import workload
from harness import log_message, run_shell, wait_until

archive.ROW_COUNT = 720_000
# An incompressible column divides the table into several files.
archive.COLUMNS += ", (n::bigint * n * n % 1000000007) * (n::bigint * n % 999999937) AS token"
archive.CREATE_SQL = archive.CREATE_SQL.replace("amount BIGINT", "amount BIGINT, token BIGINT")


class Scenarios:
    def __init__(self, cluster):
        self.cluster, self.nodes, self.failure_count, self.next_number = cluster, cluster.get_nodes("query"), 0, 0
        self.model = duckdb.connect(config={"threads": 2})
        self.model.execute(f"CREATE TABLE archive AS SELECT {archive.COLUMNS} FROM range(0) AS numbers(n)")
        self.nodes[0].run_query(archive.CREATE_SQL)
        for _ in range(12):
            self.insert_rows(60_000)

    def check_equal(self, description, actual, expected):
        self.failure_count += actual != expected
        log_message("ok" if actual == expected else f"FAILED: {actual} != {expected}:", description)

    def run_tool(self, *arguments):
        result = subprocess.run([harness.LOGLAKE, *arguments, "--config", self.cluster.config_path], capture_output=True, text=True, timeout=150)
        log_message(*arguments[:2], result.returncode, (result.stdout + result.stderr)[-250:].strip())
        return result.returncode

    def apply_change(self, sql):
        self.nodes[0].run_query(sql)
        self.model.execute(sql)

    def insert_rows(self, row_count):
        self.next_number += row_count
        self.apply_change(f"INSERT INTO archive SELECT {archive.COLUMNS.replace('spring', f'spring_{self.next_number}')}"
                          f" FROM generate_series({self.next_number - row_count}, {self.next_number - 1}) AS numbers(n)")

    def wait_until_ready(self):
        wait_until(lambda: all(node.is_ready() for node in self.cluster.nodes.values() if node.expected_running), 150, "all nodes ready")

    @contextlib.contextmanager
    def check_reads(self, description):
        """Compares reads with the model during the block, and then every query on every node."""
        queries = {archive.generate_query(random) for _ in range(25)} | {("totals", "SELECT campaign, count(*), sum(user_id) FROM archive GROUP BY 1")}
        expected = {sql: workload.digest_rows(self.model.execute(ring_check.translate_query({"name": name, "sql": sql}, "archive")).fetchall())["checksum"]
                    for name, sql in queries}
        outcomes, stop_event = collections.Counter(), threading.Event()

        def compare_result(node, sql):
            outcomes["right" if workload.digest_rows(node.run_query(sql))["checksum"] == expected[sql] else f"wrong on {node.id}: {sql}"] += 1

        def repeat_reads():
            while not stop_event.wait(0.2):
                try:
                    compare_result(random.choice(self.nodes), random.choice(list(expected)))
                except psycopg.Error as error:
                    outcomes[error.sqlstate or "connection"] += 1

        threads = [threading.Thread(target=repeat_reads, daemon=True) for _ in range(3)]
        for thread in threads:
            thread.start()
        yield
        stop_event.set()
        for thread in threads:
            thread.join()
        self.wait_until_ready()
        for node in self.nodes:
            for sql in expected:
                compare_result(node, sql)
        self.check_equal(f"{description}: {str(dict(outcomes))[:200]}", set(outcomes) - {"connection", "58030", "57P01"}, {"right"})

    def read_own_writes(self):
        """Clients read a counter on every node while members pause, and while the leader and one query node are cut off."""
        acknowledged, outcomes, stop_event = [0], collections.Counter(), threading.Event()
        self.nodes[0].run_query("CREATE TABLE counter AS SELECT 0 AS value")

        def write_counter(connection):
            connection.execute(f"INSERT INTO counter VALUES ({acknowledged[0] + 1})")
            acknowledged[0] += 1

        def read_counter(connection):
            minimum = acknowledged[0]
            outcomes["current" if connection.execute("SELECT max(value) FROM counter").fetchone()[0] >= minimum else "stale"] += 1

        def repeat_statement(node, task):
            while not stop_event.wait(0.1):
                try:
                    with node.connect() as connection:
                        while not stop_event.wait(0.05):
                            task(connection)
                except psycopg.Error as error:
                    outcomes[error.sqlstate] += 1

        threads = [threading.Thread(target=repeat_statement, args=arguments, daemon=True)
                   for arguments in [(self.nodes[0], write_counter), *((node, read_counter) for node in self.nodes)]]
        for thread in threads:
            thread.start()
        for member in self.cluster.get_nodes("catalog"):
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                member.process.send_signal(signal_number)
                time.sleep(3)
            minority = [self.cluster.get_catalog_leader(), random.choice(self.nodes[1:])]
            for node in minority:
                node.cut_network(peers=[other for other in self.cluster.get_nodes("catalog") if other not in minority])
            time.sleep(6)
            for node in minority:
                node.set_firewall()
            time.sleep(3)
        stop_event.set()
        for thread in threads:
            thread.join()
        self.check_equal(f"{acknowledged[0]} writes, reads {dict(outcomes)}", set(outcomes) - {"58030"}, {"current"})
        self.nodes[0].run_query("DROP TABLE counter")

    def restore_older_backup(self):
        """The memory and disk caches hold a state that the restored catalog never had."""
        self.insert_rows(1200)
        backup = max(str(path).split("/objects/")[1] for node in self.nodes for path in pathlib.Path(node.data_directory).glob("blob/objects/*/*/*.backup"))
        self.model.begin()
        self.apply_change("DELETE FROM archive WHERE amount = 1 OR campaign = 'spring_60000'")
        with self.check_reads("after DELETE"):
            time.sleep(6)
        for node in self.nodes[:3]:
            node.stop(signal.SIGTERM)
        for node in self.cluster.get_nodes("catalog"):
            node.stop()
        for node in self.cluster.get_nodes("catalog"):
            shutil.rmtree(f"{node.data_directory}/catalog")
            node.start()
        for node in self.nodes[:3]:
            node.start()
        wait_until(lambda: self.run_tool("catalog", "restore", "--backup", backup) == 0, 90, "restore")
        self.model.rollback()
        with self.check_reads("after the restore"):
            pass
        self.apply_change("DELETE FROM archive WHERE amount = 2")
        self.insert_rows(12_000)
        with self.check_reads("after another DELETE"):
            pass

    def corrupt_local_replicas(self):
        with self.check_reads("corrupt replicas and cache blocks on two nodes"):
            for node in self.nodes[:2]:
                node.stop(signal.SIGTERM)
                for _ in range(30):
                    node.flip_bits(random, ["blob/objects/tables", "query"])
                node.start()

    def lose_disks_while_ring_changes(self):
        with self.check_reads("two disks are emptied while two nodes join"):
            added = [self.cluster.add_node(f"bq{number}", "blob,query", ring_load.NODE_MEMORY) for number in (7, 8)]
            for node in added:
                node.start()
            wait_until(lambda: added[0].get_metric("loglake_blob_objects") > 5, 90, "files move")
            for step in ("stop", "wipe_disk", "start"):
                for node in self.nodes[1:3]:
                    getattr(node, step)()
            self.nodes = self.nodes + added
        wait_until(lambda: self.run_tool("verify", "--table", "archive") == 0, 60, "verify")
        with self.check_reads("two down nodes are decommissioned"):
            removed, self.nodes = self.nodes[3:5], self.nodes[:3] + self.nodes[5:]
            for node in removed:
                node.stop()
            for node in removed:
                wait_until(lambda: self.run_tool("node", "decommission", node.id) == 0, 60, "decommission")
        wait_until(lambda: self.run_tool("verify", "--table", "archive") == 0, 60, "verify")

    def start_all_on_old_disks(self):
        for node in self.nodes:
            node.save_disk()
        self.insert_rows(12_000)
        with self.check_reads("all disks are old, and then current again"):
            for node in self.nodes:
                node.stop()
            for node in self.nodes:
                run_shell(f"cp -a {node.data_directory} {node.data_directory}.current")
                node.restore_disk()
                node.start()
            time.sleep(25)
            self.check_equal("ready nodes", [node.id for node in self.nodes if node.is_ready()], [])
            with contextlib.suppress(psycopg.Error):
                self.insert_rows(120)
                self.check_equal("INSERT on old disks", "acknowledged", "refused")
            for node in self.nodes:
                node.stop()
            for node in self.nodes:
                os.rename(f"{node.data_directory}.current", f"{node.data_directory}.copy")
                node.restore_disk()
                node.start()
        wait_until(lambda: self.run_tool("verify", "--table", "archive") == 0, 60, "verify")


def main():
    harness.enter_sandbox()
    names = sys.argv[1:] or ["restore_older_backup", "lose_disks_while_ring_changes", "start_all_on_old_disks", "corrupt_local_replicas", "read_own_writes"]
    try:
        with harness.Cluster(ring_load.TOPOLOGY, {**ring_load.SETTINGS, "catalog.backup_interval": "10m", "catalog.snapshot_retention": "1h"}) as cluster:
            scenarios = Scenarios(cluster)
            for name in names:
                log_message("scenario", name)
                getattr(scenarios, name)()
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    log_message("failures:", scenarios.failure_count)
    os._exit(int(scenarios.failure_count > 0))


if __name__ == "__main__":
    main()
