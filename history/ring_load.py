#!/usr/bin/env python3
"""Records the history of write_load.py on six to seven `blob,query` nodes in three zones while the ring changes."""
import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import pathlib
import random
import signal
import subprocess
import threading
import time
import traceback
import zlib

import psycopg

import archive
import harness
import load
import workload
import write_load
from harness import log_message, wait_until
from placement import find_placement_errors

NODE_MEMORY = "1400MiB"
RING_PROPERTY = "blob/ring/v1"
TOPOLOGY = [("ck", "catalog,kafka", "1GiB", 3), ("bq", "blob,query", NODE_MEMORY, 6), ("w", "writer", "768MiB", 2)]
# query.max_fan_out=4 makes groups of two nodes, so scans use combiners and blob reads use relays.
SETTINGS = {**load.SHORT_SETTINGS, "query.max_fan_out": "4", "server.warm_up_timeout": "1s", "catalog.inline_file_limit": "8",
            "blob.repair_delay": "5s", "blob.repair_interval": "5s", "catalog.claim_interval": "2s", "cache.segment_rows": "100000"}
DEFAULT_FAULTS = ("kill:leader+bq1+bq4+w1:2,add:bq7:0/pause:bq2+coordinator:8,remove:bq6:0/kill:bq1:6/pause:follower:6,"
                  "restore:bq1+bq2+bq3:15,power:all:2")


def get_zone(node):
    return "abc"[(int(node.id.lstrip("bqckw")) - 1) % 3]


class ZonedNode(harness.Node):
    def start(self, *flags):
        super().start(f"--node.zone={get_zone(self)}", *flags)


harness.Node = ZonedNode


class RingRun(write_load.WriteRun):
    def __init__(self, cluster, arguments):
        super().__init__(cluster, arguments)
        # bq6 is decommissioned, so only the clients that select a node for each statement use it.
        self.query_nodes = self.query_nodes[:5]

    def create_producer(self, **overrides):
        """After a message timeout, librdkafka raises its epoch and sends unacknowledged records again, which duplicates them in Kafka."""
        return super().create_producer(**{"message.timeout.ms": 900_000, **overrides})

    def resolve_node(self, name):
        if name != "follower":
            return super().resolve_node(name)
        leader = self.cluster.get_catalog_leader()
        return random.choice([node for node in self.cluster.get_nodes("catalog") if node is not leader])

    def supervise_nodes(self):
        self.record_failure(self.start_write_threads)
        for task in (self.query_archive, self.query_mirror, self.query_mirror, self.explain_query):
            self.write_threads.append(threading.Thread(target=self.record_failure, args=(self.repeat_reads, task), daemon=True))
            self.write_threads[-1].start()
        while not self.stop_event.wait(2):
            for node in self.cluster.nodes.values():
                if node.expected_running and not node.is_running():
                    self.record("exit", node=node.id, status=node.process.returncode)
                    node.start()

    def observe_states(self, node):
        if node in self.query_nodes[::2]:
            super().observe_states(node)

    def repeat_reads(self, task):
        while not self.stop_event.wait(1.5):
            node, start = random.choice(self.cluster.get_nodes("query")), time.time()
            try:
                with contextlib.closing(node.connect()) as connection:
                    task(connection, node, start)
            except psycopg.Error as error:
                self.record("observation_error", node=node.id, start=start, sqlstate=write_load.get_sqlstate(error), message=str(error)[:400])

    def query_archive(self, connection, node, start):
        name, sql = archive.generate_query(random)
        self.record("archive_query", node=node.id, start=start, name=name, sql=sql, **workload.digest_rows(connection.execute(sql)))

    def query_mirror(self, connection, node, start):
        """Runs reports on the Kafka rows of `mirror`, whose files DELETE rewrites. The first statement shows which deletions apply."""
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        _, offsets = write_load.read_table_offsets(connection, "mirror")
        values = {f"class:{amount}": [row_count, int(id_sum)] for amount, row_count, id_sum in connection.execute(
            f"SELECT least(amount, {write_load.CLASS_COUNT}), count(*), sum(id) FROM mirror WHERE amount < 1000 GROUP BY 1")}
        queries = []
        while len(queries) < 3:
            name, sql = workload.generate_query(random, start)
            if name.startswith(("funnel", "campaign", "lookup", "top_")):
                rows = connection.execute(f"WITH events AS (SELECT * FROM mirror WHERE amount < 1000) {sql}")
                queries.append({"name": name, "sql": sql, **workload.digest_rows(rows)})
        self.record("mirror_queries", node=node.id, start=start, offsets=offsets, values=values, queries=queries)

    def explain_query(self, connection, node, start):
        name = None
        while name not in ("funnel", "campaign", "lookup_sum"):
            name, sql = workload.generate_query(random, start)
        self.record("plan", node=node.id, name=name, plan="\n".join(row[0] for row in connection.execute(f"EXPLAIN ANALYZE {sql}")))
        self.stop_event.wait(3)

    def read_stored_ring(self):
        """Returns the ring property of the newest catalog backup, or None."""
        backups = [path for node in self.cluster.get_nodes("blob") for path in pathlib.Path(node.data_directory).glob("blob/objects/catalog-backups/*/*.backup")]
        content = max(backups, key=lambda path: path.name).read_bytes()
        text = subprocess.run(["zstd", "-dc"], input=content[2:], capture_output=True, check=True).stdout if content[1] else content[2:]
        rings = []
        json.loads(text, object_hook=lambda fields: rings.extend(value for key, value in fields.items() if key == RING_PROPERTY) or fields)
        return [str(rings[0]) if rings else None]

    def record_ring(self):
        self.record("ring", nodes=[node.id for node in self.cluster.get_nodes("blob")], ring=wait_until(self.read_stored_ring, 10, "a backup is readable")[0])

    def wait_for_nodes(self, kind, node_ids, start):
        heal_time, is_recovered = time.time(), True
        try:
            wait_until(lambda: all(node.is_ready() for node in self.cluster.nodes.values()), 180, "all nodes ready")
        except TimeoutError:
            is_recovered = False
        self.record("fault", fault=kind, nodes=node_ids, start=start, heal_time=heal_time, is_recovered=is_recovered)

    def inject_fault(self, kind, target, duration):
        """cluster.nodes is replaced and never modified, because other threads iterate over it."""
        start = time.time()
        if kind == "restore":
            return self.restore_with_disk_caches([self.cluster.nodes[name] for name in target.split("+")], duration)
        if kind not in ("save", "old_disk", "add", "remove"):
            return super().inject_fault(kind, target, duration)
        log_message("fault", kind, target)
        self.record_ring()
        nodes = [self.cluster.nodes.get(name) for name in target.split("+")]
        if kind == "save":
            for node in nodes:
                node.save_disk()
        elif kind == "old_disk":
            for step in (ZonedNode.stop, ZonedNode.restore_disk, ZonedNode.start):
                for node in nodes:
                    step(node)
        elif kind == "add":
            node = ZonedNode(self.cluster, target, "blob,query", NODE_MEMORY, 100 + int(target[2:]))
            node.start()
            self.cluster.nodes = {**self.cluster.nodes, target: node}
        else:
            nodes[0].expected_running = False
            result = self.run_tool("node", "decommission", target)
            self.record("decommission", start=start, status=result.returncode, output=result.stdout[-400:])
            log_message("decommission:", result.returncode, result.stdout[-200:].strip())
            if result.returncode == 0:
                self.cluster.nodes = {name: node for name, node in self.cluster.nodes.items() if name != target}
                nodes[0].stop()
                nodes[0].wipe_disk()
                nodes[0].namespace_holder.kill()
        self.wait_for_nodes(kind, target.split("+"), start)
        time.sleep(int(duration))

    def restore_with_disk_caches(self, nodes, duration):
        """`nodes` restart with their disk caches while the catalog is restored. The others keep their memory caches."""
        def restart_node(node):
            start = time.time()
            self.record("term", node=node.id, start=start, status=node.stop(signal.SIGTERM))
            self.record("disk_cache", node=node.id, block_count=len(list(pathlib.Path(node.data_directory).glob("query/**/blocks/*"))))
            node.start()
            self.record("fault", fault="term", nodes=[node.id], start=start, heal_time=time.time(), is_recovered=True)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            restarts = executor.map(restart_node, nodes)
            super().inject_fault("restore", "all", duration)
            list(restarts)
        self.record_metrics("restore")

    def record_metrics(self, phase):
        for node in self.cluster.get_nodes("query"):
            lines = wait_until(lambda: node.get_http("/metrics"), 20, f"metrics of {node.id}").splitlines()
            self.record("metrics", node=node.id, phase=phase, values={line.rsplit(" ", 1)[0]: float(line.split()[-1]) for line in lines
                                                                      if line.startswith("loglake_") and "_bucket" not in line})

    def list_replicas(self):
        """Returns {path: [(zone, node id, CRC-32)]} of the live data files and of the manifests on any disk."""
        list_paths = lambda: {row[0] for row in self.query_nodes[0].run_query("SELECT path FROM system.files")}
        paths, replicas = list_paths(), collections.defaultdict(list)
        for node in self.cluster.get_nodes("blob"):
            root = pathlib.Path(node.data_directory, "blob/objects")
            for path in paths | {str(path.relative_to(root)) for path in root.glob("tables/*/*/*.manifest")}:
                with contextlib.suppress(FileNotFoundError):
                    replicas[path].append((get_zone(node), node.id, zlib.crc32((root / path).read_bytes())))
        paths &= list_paths()
        return {path: holders for path, holders in replicas.items() if path in paths or path.endswith(".manifest") and holders}

    def record_final_state(self):
        log_message("load has ended")
        super().record_final_state()
        result = self.run_tool("verify", "--table", "archive")
        self.record("verify", status=result.returncode, output=result.stdout[-1500:])
        node_count, deadline = len(self.cluster.get_nodes("blob")), time.time() + 30
        while find_placement_errors(replicas := self.list_replicas(), node_count) and time.time() < deadline:
            time.sleep(1)
        self.record("replicas", replicas=replicas, node_count=node_count)
        self.record_ring()
        self.record_metrics("final")

    def execute(self):
        self.query_nodes[0].run_query(archive.CREATE_SQL)
        part_size = 240_000
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda node, start: node.run_query(
                f"INSERT INTO archive SELECT {archive.COLUMNS} FROM (SELECT a + b AS n FROM generate_series({start}, {start + part_size - 1}, 120) AS a,"
                " generate_series(0, 119) AS b) AS numbers"),
                itertools.cycle(self.query_nodes), range(0, archive.ROW_COUNT, part_size)))
        log_message("archive is loaded")
        super().execute()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory")
    parser.add_argument("--faults", default=DEFAULT_FAULTS, help="KIND:NODE[+NODE]:SECONDS; ',' is sequential and '/' concurrent")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    for name, default in (("random-seconds", 0), ("seed", 1), ("rate", 500), ("warmup", 15), ("fault-gap", 3), ("query-delay", 2.0), ("without", "")):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments = parser.parse_args()
    harness.enter_sandbox()
    try:
        with harness.Cluster(TOPOLOGY, {**SETTINGS, **dict(item.split("=", 1) for item in arguments.set)}, arguments.output_directory) as cluster:
            log_message("cluster is ready; sandbox process id:", os.getpid())
            RingRun(cluster, arguments).execute()
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    log_message("history is complete")
    os._exit(0)


if __name__ == "__main__":
    main()
