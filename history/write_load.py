#!/usr/bin/env python3
"""Adds row changes, table replacements, grants and a catalog restore to the history of load.py.

The table `mirror` reads the topic of `events` and also receives DELETE, INSERT and imports. Each change sets a key
that has one sequential writer; write_check.py lists the keys.
"""
import argparse
import contextlib
import itertools
import os
import random
import shutil
import subprocess
import threading
import time
import traceback

import psycopg

import harness
import load
import workload
from harness import log_message, wait_until

CLASS_COUNT = 400
FIRST_INSERT_BATCH, FIRST_IMPORT_BATCH = 1000, 100000
USER = ("partner", "partner-password")
UNKNOWN_OUTCOME_SQLSTATES = {"58030", "57P01", "57014", "53100", "connection"}


def get_sqlstate(error):
    return getattr(error, "sqlstate", None) or "connection"


def read_table_offsets(connection, table):
    rows = connection.execute(workload.OFFSETS_SQL.replace("events", table)).fetchall()
    return rows[0][0], {partition: offset for _, partition, offset in rows if offset}


def summarize_lines(lines):
    return [len(lines), sum(lines)]


class WriteRun(load.Run):
    def __init__(self, cluster, arguments):
        super().__init__(cluster, arguments)
        self.transaction_ids, self.class_ids = itertools.count(1), iter(range(CLASS_COUNT))
        self.ddl_condition, self.is_ddl_blocked, self.running_ddl_count = threading.Condition(), False, 0
        self.write_threads = []

    @contextlib.contextmanager
    def admit_ddl(self):
        """Keeps DDL out of the emptied catalog, which a restore replaces."""
        with self.ddl_condition:
            self.ddl_condition.wait_for(lambda: not self.is_ddl_blocked)
            self.running_ddl_count += 1
        try:
            yield
        finally:
            with self.ddl_condition:
                self.running_ddl_count -= 1
                self.ddl_condition.notify_all()

    def read_registers(self, node):
        """The read is recorded, but no DDL is derived from the emptied catalog's table list."""
        return super().read_registers(node) or None

    def write_register(self, *arguments):
        with self.admit_ddl():
            super().write_register(*arguments)

    def run_change(self, operation, send_statements, isolation=None, rolls_back=False, user=()):
        """Records one transaction. send_statements(connection, values) stores the new value of each key in values."""
        node, values, start = random.choice(self.query_nodes), {}, time.time()
        outcome, details, transaction_id = "refused", {}, next(self.transaction_ids)
        try:
            with contextlib.closing(node.connect(*user)) as connection:
                if isolation is None:
                    outcome = "unknown"
                    details["row_count"] = send_statements(connection, values)
                else:
                    connection.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                    values[f"ledger:{transaction_id}"] = 1
                    connection.execute("INSERT INTO ledger VALUES (%s)", [transaction_id])
                    details["row_count"] = send_statements(connection, values)
                    outcome, start = "refused" if rolls_back else "unknown", time.time()
                    connection.execute("ROLLBACK" if rolls_back else "COMMIT")
                outcome = "acknowledged" if outcome == "unknown" else outcome
        except psycopg.Error as error:
            details.update(sqlstate=get_sqlstate(error), message=str(error)[:400])
            if get_sqlstate(error) not in UNKNOWN_OUTCOME_SQLSTATES:
                outcome = "refused"
        self.record("change", operation=operation, node=node.id, start=start, values=values, outcome=outcome,
                    isolation=isolation, transaction_id=transaction_id, **details)
        return outcome == "acknowledged"

    def delete_class(self, class_id, isolation, rolls_back=False, before_commit=lambda: None):
        def send_statements(connection, values):
            _, offsets = read_table_offsets(connection, "mirror")
            values[f"class:{class_id}"] = offsets
            branches = " ".join(f"WHEN {partition} THEN {offset}" for partition, offset in {-1: 0, **offsets}.items())
            bound = "" if isolation == "REPEATABLE READ" else f" AND _source_offset < CASE _source_partition {branches} END"
            row_count = connection.execute(f"DELETE FROM mirror WHERE amount = {class_id}{bound}").rowcount
            before_commit()
            return row_count

        return self.run_change("delete_records", send_statements, isolation, rolls_back)

    def delete_records(self):
        while not self.stop_event.wait(1.5) and (class_id := next(self.class_ids, None)) is not None:
            for _ in range(2):
                if self.delete_class(class_id, random.choice([None, None, "READ COMMITTED", "REPEATABLE READ"]), random.random() < 0.15):
                    break

    def delete_odd_lines(self, batch, line_count):
        def send_statements(connection, values):
            values[f"batch:{batch}"] = summarize_lines(range(0, line_count, 2))
            connection.execute(f"DELETE FROM mirror WHERE amount = {batch} AND id % 2 = 1")

        self.run_change("delete_batch", send_statements, random.choice([None, "READ COMMITTED"]))

    def insert_batches(self):
        saved_batches = []
        for batch in itertools.takewhile(lambda _: not self.stop_event.wait(1), itertools.count(FIRST_INSERT_BATCH)):
            def send_statements(connection, values):
                values[f"batch:{batch}"] = summarize_lines(range(200))
                connection.execute("INSERT INTO mirror (id, event_time, event_type, user_id, amount)"
                                   f" SELECT n, now(), 'view', n, {batch} FROM generate_series(0, 199) AS n")

            if self.run_change("insert", send_statements, random.choice([None, "READ COMMITTED", "SERIALIZABLE"]), random.random() < 0.2):
                saved_batches.append(batch)
            if saved_batches and random.random() < 0.3:
                self.delete_odd_lines(saved_batches.pop(random.randrange(len(saved_batches))), 200)

    def import_batch(self, path, batch, is_repetition):
        start = time.time()
        result = self.run_tool("import", "--table", "mirror", path)
        self.record("change", operation="repeat_import" if is_repetition else "import", node="client", start=start, isolation=None,
                    values={} if is_repetition else {f"batch:{batch}": summarize_lines(range(2000))}, message=result.stdout[-300:],
                    outcome="unknown" if result.returncode else "acknowledged", transaction_id=next(self.transaction_ids))
        return result.returncode == 0

    def import_batches(self):
        """A repeated import must neither duplicate rows nor return deleted ones."""
        path = f"{self.cluster.directory}/mirror.csv"
        for batch in itertools.takewhile(lambda _: not self.stop_event.wait(10), itertools.count(FIRST_IMPORT_BATCH)):
            with open(path, "w") as import_file:
                import_file.write("amount,id,user_id\n" + "".join(f"{batch},{line},{line}\n" for line in range(2000)))
            if any(self.import_batch(path, batch, False) for _ in range(2)):
                self.delete_odd_lines(batch, 2000)
                self.import_batch(path, batch, True)

    def replace_summary(self):
        """Replaces a table, its grant and a view in one transaction, in each documented way."""
        for version in itertools.takewhile(lambda _: not self.stop_event.wait(2), itertools.count(1)):
            query = f"SELECT {version} AS version, amount % 10 AS digit, count(*) AS row_count, sum(id) AS id_sum FROM events GROUP BY 2"
            operation, statements = [
                ("create_table_as", ["DROP TABLE summary", f"CREATE TABLE summary AS {query}"]),
                ("truncate", ["TRUNCATE summary", f"INSERT INTO summary {query}"]),
                ("swap", [f"CREATE TABLE summary_new AS {query}", "ALTER TABLE summary RENAME TO summary_old",
                          "ALTER TABLE summary_new RENAME TO summary", "DROP TABLE summary_old"])][version % 3]

            def send_statements(connection, values):
                values.update({"summary:": {"version": version, "offsets": read_table_offsets(connection, "events")[1]}, "view:": version})
                for sql in [*statements, "GRANT SELECT ON summary TO partner", f"CREATE OR REPLACE VIEW summary_version AS SELECT {version} AS version"]:
                    connection.execute(sql)

            with self.admit_ddl():
                self.run_change(operation, send_statements, "REPEATABLE READ", random.random() < 0.1)

    def change_grants(self):
        """Probes each step on an open connection to every query node."""
        connections = {}
        for index in itertools.takewhile(lambda _: not self.stop_event.is_set(), itertools.count()):
            table = f"secret_{index}"
            for operation, sql, privileges in [
                    ("create_table_as", f"CREATE TABLE {table} AS SELECT 1 AS id", None),
                    ("grant", f"GRANT SELECT, INSERT ON {table} TO partner", {"select": True, "insert": True}),
                    ("revoke", f"REVOKE INSERT ON {table} FROM partner", {"insert": None}),
                    ("revoke", f"REVOKE ALL ON {table} FROM partner", {"select": None})][:random.choice([2, 3, 4, 4])]:
                def send_statements(connection, values):
                    values.update({f"{name}:{table}": value for name, value in (privileges or {"table": 1}).items()})
                    connection.execute(sql)

                self.stop_event.wait(1.5)
                with self.admit_ddl():
                    is_acknowledged = self.run_change(operation, send_statements)
                self.secret_count = index + 1
                for node in self.query_nodes:
                    self.probe_privileges(connections, node, {index, random.randint(0, index)})
                if not is_acknowledged:
                    break

    def probe_privileges(self, connections, node, indexes):
        values, start = {}, time.time()
        try:
            connection = connections[node] = connections.get(node) or node.connect(*USER)
            for table in (f"secret_{index}" for index in indexes):
                for name, sql in (("select", f"SELECT id FROM {table}"), ("insert", f"INSERT INTO {table} VALUES (2)")):
                    values[f"{name}:{table}"] = None
                    with contextlib.suppress(psycopg.errors.InsufficientPrivilege, psycopg.errors.UndefinedTable), connection.transaction(force_rollback=True):
                        connection.execute(sql)
                        values[f"{name}:{table}"] = True
            values["summary:"] = self.read_summary(connection)
            self.record("observation", node=node.id, start=start, values=values, prefixes=[])
        except psycopg.Error as error:
            connections.pop(node, None)
            self.record("observation_error", node=node.id, start=start, sqlstate=get_sqlstate(error), message=str(error)[:400])

    def read_summary(self, connection):
        return [list(map(int, row)) for row in connection.execute("SELECT version, sum(row_count), sum(id_sum) FROM summary GROUP BY 1")] or None

    def observe_state(self, node):
        start = time.time()
        with contextlib.closing(node.connect()) as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            snapshot_id, offsets = read_table_offsets(connection, "mirror")
            values = {f"{'class' if amount <= CLASS_COUNT else 'batch'}:{amount}": [row_count, int(id_sum)] for amount, row_count, id_sum in connection.execute(
                f"SELECT CASE WHEN _source_partition < 0 THEN amount ELSE least(amount, {CLASS_COUNT}) END, count(*), sum(id) FROM mirror GROUP BY 1")}
            values.update(connection.execute("SELECT 'ledger:' || transaction_id, count(*) FROM ledger GROUP BY 1").fetchall())
            values.update(connection.execute("SELECT 'table:' || table_name, sum(row_count)::bigint FROM system.files WHERE table_name LIKE 'secret%' GROUP BY 1").fetchall())
            values["summary:"] = self.read_summary(connection)
            self.record("observation", node=node.id, start=start, snapshot=snapshot_id, offsets=offsets, values=values, prefixes=["class", "batch", "ledger", "table"])
            connection.execute("COMMIT")
            start = time.time()
            view_version, table_version = connection.execute("SELECT version, (SELECT max(version) FROM summary) FROM summary_version").fetchone()
            self.record("observation", node=node.id, start=start, values={"view:": view_version or None}, table_version=table_version, prefixes=[])

    def observe_states(self, node):
        while not self.stop_event.wait(1.5):
            start = time.time()
            try:
                self.observe_state(node)
            except psycopg.Error as error:
                self.record("observation_error", node=node.id, start=start, sqlstate=get_sqlstate(error), message=str(error)[:400])

    def run_tool(self, *arguments):
        return subprocess.run([harness.LOGLAKE, *arguments, "--config", self.cluster.config_path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              text=True, env={**os.environ, "LOGLAKE_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -Xmx256m"})

    def inject_fault(self, kind, target, duration):
        """`restore` empties every catalog disk. One DELETE stays uncommitted across it, and commits before the writers return."""
        if kind != "restore":
            return super().inject_fault(kind, target, duration)
        deleted_event, restored_event = threading.Event(), threading.Event()
        held_deletion = threading.Thread(target=self.delete_class, daemon=True, args=(
            next(self.class_ids), "READ COMMITTED", False, lambda: deleted_event.set() or restored_event.wait()))
        held_deletion.start()
        deleted_event.wait(10)
        members, writers, start = self.cluster.get_nodes("catalog"), self.cluster.get_nodes("writer"), time.time()
        log_message("fault restore")
        for node in members + writers:
            node.stop()
        with self.ddl_condition:
            self.is_ddl_blocked = True
            self.ddl_condition.wait_for(lambda: self.running_ddl_count == 0, 40)
        for node in members:
            shutil.rmtree(f"{node.data_directory}/catalog")
            node.start()

        def try_restore():
            result = self.run_tool("catalog", "restore")
            log_message("restore:", result.returncode, result.stdout[-300:].strip())
            return result.returncode == 0

        time.sleep(6)
        wait_until(try_restore, 90, "catalog restore")
        heal_time = time.time()
        with self.ddl_condition:
            self.is_ddl_blocked = False
            self.ddl_condition.notify_all()
        restored_event.set()
        held_deletion.join(3)
        for node in writers:
            node.start()
        wait_until(lambda: all(node.is_ready() for node in self.cluster.nodes.values()), 120, "all nodes ready")
        self.record("fault", fault=kind, nodes=list(self.cluster.nodes), start=start, heal_time=heal_time, is_recovered=True)
        time.sleep(int(duration))

    def record_failure(self, task, *arguments):
        try:
            task(*arguments)
        except Exception:
            self.record("harness_error", message=traceback.format_exc())

    def supervise_nodes(self):
        """load.Run starts this thread after it has created `events`."""
        self.record_failure(self.start_write_threads)
        super().supervise_nodes()

    def start_write_threads(self):
        for sql in [workload.CREATE_EVENTS.replace("TABLE events", "TABLE mirror").replace("kafka_partitions = '6'", "kafka_topic = 'events'"),
                    "CREATE TABLE ledger (transaction_id BIGINT) WITH (source = 'none')",
                    "CREATE TABLE summary (version INTEGER, digit BIGINT, row_count BIGINT, id_sum BIGINT) WITH (source = 'none')",
                    "CREATE VIEW summary_version AS SELECT 0 AS version",
                    f"CREATE USER partner PASSWORD '{USER[1]}' ROLE restricted", "GRANT SELECT ON summary TO partner"]:
            self.query_nodes[0].run_query(sql)
        tasks = [(self.delete_records,), (self.delete_records,), (self.insert_batches,), (self.import_batches,), (self.replace_summary,),
                 (self.change_grants,), *((self.observe_states, node) for node in self.query_nodes)]
        self.write_threads = [threading.Thread(target=self.record_failure, args=task, daemon=True) for task in tasks]
        for thread in self.write_threads:
            thread.start()

    def record_final_state(self):
        for thread in self.write_threads:
            thread.join(60)
            if thread.is_alive():
                self.record("harness_error", message="a client still waits 60 s after the load ended")
        super().record_final_state()
        for node in self.query_nodes:
            self.observe_state(node)
            self.probe_privileges({}, node, range(self.secret_count))
        result = self.run_tool("verify", "--table", "mirror")
        self.record("verify", status=result.returncode, output=result.stdout[-1500:])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory")
    parser.add_argument("--faults", default="kill:leader+bq3+w1:2,pause:bq1+coordinator:8,isolate:leader+bq2:12,wipe:ck2+bq3:2,"
                                            "rollback:ck3+bq1:8,restore:all:15,power:all:2")
    for name, default in (("random-seconds", 0), ("seed", 1), ("rate", 500), ("warmup", 20), ("fault-gap", 8), ("query-delay", 2.0), ("without", "")):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments = parser.parse_args()
    harness.enter_sandbox()
    try:
        with harness.Cluster("manual", load.SHORT_SETTINGS, arguments.output_directory) as cluster:
            log_message("cluster is ready; sandbox process id:", os.getpid())
            WriteRun(cluster, arguments).execute()
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    log_message("history is complete")
    os._exit(0)


if __name__ == "__main__":
    main()
