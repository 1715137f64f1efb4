#!/usr/bin/env python3
"""Changes keyed tables while their records are staged, then crashes all nodes and publishes. Exits 1 if a table differs from its model."""
import itertools
import json
import os
import random
import subprocess
import time

import confluent_kafka

import harness
from harness import log_message, wait_until

TOPOLOGY = [("n", "catalog,kafka,blob,query", "2200MiB", 1), ("w", "writer", "1GiB", 2)]
SETTINGS = {"blob.min_replicas": "1", "writer.checkpoint_interval": "1s", "compaction.level0_delay": "3s", "compaction.level1_delay": "10s",
            "server.warm_up_timeout": "0s", "catalog.backup_interval": "2s"}
# Each value lists the JSON spellings of one key, of which the first is also its text in SQL.
KEYS_BY_TYPE = {
    "BIGINT": [[str(value), value] for value in (0, -1, 2**63 - 1, -2**63, 2**32)] + [["3", 3.0, 3]],
    "VARCHAR": [[value] for value in ("", " ", "a", "a ", "A", "é", "e\u0301", "😀", "x" * 5000, "x" * 5000 + "y")] + [["5", 5]],
    "UUID": [["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"], ["00000000-0000-0000-0000-000000000000"]],
    "DECIMAL(10, 2)": [["1.50", 1.5], ["0.00", 0, "-0.0"], ["-1.50"]],
    "BOOLEAN": [["true", True], ["false", False]],
    "DATE": [["2026-01-01"], ["1969-12-31"]],
    "TIMESTAMP(3)": [["2026-01-01 00:00:00", "2026-01-01T02:00:00+02:00", 1767225600000], ["2026-01-01 00:00:00.001"]]}
ALTERATIONS = {"added": ["ADD COLUMN extra BIGINT"], "widened": ["ALTER COLUMN id TYPE BIGINT", "ALTER COLUMN version TYPE BIGINT"],
               "renamed": ["RENAME COLUMN id TO new_id", "RENAME COLUMN version TO new_version"], "dropped": ["DROP COLUMN padding"]}


class Cases:
    def __init__(self, cluster):
        self.cluster, self.node, self.generator, self.stamps = cluster, cluster.nodes["n1"], random.Random(1), itertools.count(1)
        self.producer = confluent_kafka.Producer(cluster.get_kafka_config(**{"enable.idempotence": True}))
        self.queries, self.models, self.hidden_offsets = {}, {}, set()

    def create_table(self, table, columns, options, key_sql):
        self.node.run_query(f"CREATE TABLE {table} ({columns}, stamp BIGINT) WITH (kafka_partitions = '1', format = 'debezium-json'{options})")
        self.queries[table], self.models[table] = f"SELECT {key_sql}, stamp FROM {table}", {}

    def send_record(self, table, key, row, is_deletion=False):
        stamp = next(self.stamps)
        self.producer.produce(table, json.dumps({"op": "d", "before": row} if is_deletion else {"op": "u", "after": {**row, "stamp": stamp}}))
        self.models[table][key] = None if is_deletion else stamp

    def create_tables(self):
        for index, key_type in enumerate(KEYS_BY_TYPE):
            self.create_table(f"type_{index}", f"id {key_type}, tenant INTEGER, PRIMARY KEY (id, tenant)", "", "id::text || '/' || tenant")
        for table in ALTERATIONS:
            self.create_table(table, "id INTEGER PRIMARY KEY, version INTEGER, padding VARCHAR", ", sequence_column = 'version'", "id")
        self.create_table("expiring", "id BIGINT PRIMARY KEY, event_time TIMESTAMP(3)", ", time_column = 'event_time', retention = '1d'", "id")
        self.create_table("imported", "id BIGINT PRIMARY KEY", "", "id")

    def send_round(self, round_index, is_altered):
        for index, keys in enumerate(KEYS_BY_TYPE.values()):
            for spellings, tenant in itertools.product(keys, range(20)):
                if self.generator.random() < 0.5:
                    self.send_record(f"type_{index}", f"{spellings[0]}/{tenant}", {"id": self.generator.choice(spellings), "tenant": tenant}, self.generator.random() < 0.3)
        for table in ALTERATIONS:
            prefix = "new_" * (is_altered and table == "renamed")
            for key in self.generator.sample(range(-500, 500), 400):
                self.send_record(table, key, {f"{prefix}id": key, f"{prefix}version": round_index + 1, "padding": "x", "extra": 1}, self.generator.random() < 0.3)
                # The table must drop this older record, also after a deletion.
                self.producer.produce(table, json.dumps({"op": "u", "after": {f"{prefix}id": key, f"{prefix}version": round_index, "stamp": -1}}))
        # A version that expires must not bring back the one that it replaced.
        for key in self.generator.sample(range(1000), 400):
            is_expired = self.generator.random() < 0.4
            self.send_record("expiring", key, {"id": key, "event_time": int(time.time() - 5 * 86400 * is_expired) * 1000})
            if is_expired:
                self.models["expiring"][key] = None
        assert self.producer.flush(60) == 0
        time.sleep(2)

    def import_files(self):
        paths = [f"{self.cluster.directory}/{name}.jsonl" for name in ("c", "a", "b")]
        for path, row_count in zip(paths, (600_000, 50, 200_000)):
            with open(path, "w") as file:
                for _ in range(row_count):
                    key, stamp = self.generator.randrange(300_000), next(self.stamps)
                    file.write(f'{{"id": {key}, "stamp": {stamp}}}\n')
                    self.models["imported"][key] = stamp
        subprocess.run([harness.LOGLAKE, "import", "--config", self.cluster.config_path, "--table", "imported", *paths], check=True)

    def find_differences(self):
        differences = {table: set(rows) ^ {item for item in self.models[table].items() if item[1]} or len(rows) - len(set(rows))
                       for table, sql in self.queries.items() for rows in [self.node.run_query(sql)]}
        return {table: str(difference)[:300] for table, difference in differences.items() if difference}

    def check_tables(self, step):
        try:
            wait_until(lambda: not self.find_differences(), 90, step)
        except TimeoutError:
            log_message(step, "differences:", self.find_differences(), self.node.run_query("SELECT table_name, reason, count(*) FROM system.rejected_records GROUP BY 1, 2"))
            return False
        log_message(step, "equal")
        return True

    def hide_data_files(self):
        """A publication that cannot read the stored files is retried, so later records stay staged. Returns the paths of the files."""
        time.sleep(20)
        paths = [f"{self.node.data_directory}/blob/objects/{path}" for path, in self.node.run_query("SELECT path FROM system.files WHERE table_name <> 'imported'")]
        for index, path in enumerate(paths):
            os.rename(path, f"{self.node.data_directory}/hidden_{index}")
        self.hidden_offsets = self.read_offsets()
        return paths

    def read_offsets(self):
        return set(self.node.run_query("SELECT table_name, next_offset FROM system.source_offsets WHERE table_name <> 'imported'"))

    def crash_nodes(self, hidden_paths, erases_catalog):
        time.sleep(12)
        staged_tables = sorted(table for table, _ in self.read_offsets() & self.hidden_offsets)
        log_message("tables with only staged new records:", staged_tables)
        assert set(staged_tables) >= set(ALTERATIONS), "records were published although the data files are hidden"
        for node in self.cluster.nodes.values():
            node.stop()
        for index, path in enumerate(hidden_paths):
            os.rename(f"{self.node.data_directory}/hidden_{index}", path)
        if erases_catalog:
            harness.run_shell(f"rm -rf {self.node.data_directory}/catalog")
            self.node.clear_witness()
        for node in self.cluster.nodes.values():
            node.start()


def run_cases(_):
    with harness.Cluster(TOPOLOGY, SETTINGS) as cluster:
        cases, results = Cases(cluster), []
        cases.create_tables()
        for round_index in range(3):
            cases.send_round(round_index, False)
        cases.import_files()
        results.append(cases.check_tables("published"))
        hidden_paths = cases.hide_data_files()
        for round_index in range(3, 6):
            cases.send_round(round_index, False)
        for table, clauses in ALTERATIONS.items():
            for clause in clauses:
                cases.node.run_query(f"ALTER TABLE {table} {clause}")
        cases.queries["renamed"] = "SELECT new_id, stamp FROM renamed"
        for round_index in range(6, 8):
            cases.send_round(round_index, True)
        cases.crash_nodes(hidden_paths, False)
        results.append(cases.check_tables("altered and crashed while staged"))
        hidden_paths = cases.hide_data_files()
        for round_index in range(8, 12):
            cases.send_round(round_index, True)
        cases.crash_nodes(hidden_paths, True)
        wait_until(lambda: subprocess.run([harness.LOGLAKE, "catalog", "restore", "--config", cluster.config_path]).returncode == 0, 150, "restore")
        results.append(cases.check_tables("restored while staged"))
        return not all(results)


if __name__ == "__main__":
    harness.run_reproduction(run_cases)
