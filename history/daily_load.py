#!/usr/bin/env python3
"""Records a history of quiet tables, bulk loads, daily files and repeated dashboards under kills, pauses and restarts."""
import argparse
import concurrent.futures
import contextlib
import http.client
import itertools
import json
import os
import pathlib
import random
import re
import subprocess
import threading
import time
import traceback

import confluent_kafka
import duckdb
import psycopg

import daily_model
import harness
import load
import workload
import write_load
from harness import log_message, wait_until

TOPOLOGY = [("ck", "catalog,kafka", "1GiB", 3), ("bq", "blob,query", "1800MiB", 3), ("w", "writer", "1400MiB", 2)]
SETTINGS = {**load.SHORT_SETTINGS, "writer.split_rate": "5000", "compaction.level0_delay": "4s", "compaction.level1_delay": "10s",
            "compaction.target_file_size": "4MiB", "server.warm_up_timeout": "1s", "query.min_shard_rows": "50000", "cache.segment_rows": "100000"}
FLAGS_BY_NODE = {"bq1": ["--scan.streaming=always"], "bq2": ["--scan.streaming=always"], "bq3": ["--cache.memory_size=16MiB"]}
if "scan.result_reuse" in pathlib.Path("docs/reference/configuration.md").read_text():
    FLAGS_BY_NODE["bq1"].append("--scan.result_reuse=always")
    FLAGS_BY_NODE["bq3"].append("--scan.result_reuse=always")
DEFAULT_FAULTS = "kill:coordinator+bq1:2,pause:w1+bq2:12,kill:leader+bq3:2,term:w2:0/isolate:ck2:8,pause:coordinator:8/kill:bq2:2,kill:all:2"
TOPICS = [f"quiet_{index}" for index in range(24)]
# The last two tables share the topics of others.
TOPICS_BY_TABLE = {**{topic: topic for topic in TOPICS}, "shared_1": "quiet_1", "shared_2": "quiet_2"}
ADDED_COLUMNS = [f"added_{index}" for index in range(12)]
WIDE_REPEAT_COUNT = 400


class ConfiguredNode(harness.Node):
    def start(self, *flags):
        super().start(*FLAGS_BY_NODE.get(self.id, []), *flags)


harness.Node = ConfiguredNode


class DailyRun(write_load.WriteRun):
    def __init__(self, cluster, arguments):
        super().__init__(cluster, arguments)
        self.midnight = int(time.time()) // daily_model.DAY_SECONDS * daily_model.DAY_SECONDS
        self.record_ids, self.batch_ids = itertools.count(100000), itertools.count()
        self.partition_counts = dict.fromkeys(TOPICS, 2)
        self.deletable_batches, self.database = [], duckdb.connect(config={"threads": 1})
        self.acknowledged_ids = {topic: set() for topic in TOPICS}

    def create_producer(self, **overrides):
        return super().create_producer(**{"message.timeout.ms": 900_000, **overrides})

    def start_thread(self, task, *arguments):
        thread = threading.Thread(target=self.record_failure, args=(task, *arguments), daemon=True)
        thread.start()
        self.write_threads.append(thread)

    def repeat_task(self, delay_seconds, task, *arguments):
        while not self.stop_event.wait(delay_seconds * random.uniform(0.5, 1.5)):
            task(*arguments)

    def send_record(self, producer, topic, repeat_count=1, is_transactional=False):
        record_id, start = next(self.record_ids), time.time()
        text = f"{record_id}-" * repeat_count
        value = {"id": record_id, "repeat_count": repeat_count, "note": text, "tags": {"key": text}, **dict.fromkeys(ADDED_COLUMNS, record_id)}
        callback = None if is_transactional else lambda error, _: self.record_sent([(topic, record_id, start)], "unknown" if error else "acknowledged")
        producer.produce(topic, json.dumps(value), str(record_id % 1000 if repeat_count == 1 else 0), on_delivery=callback)
        return topic, record_id, start

    def record_sent(self, records, outcome):
        self.record("sent", records=records, outcome=outcome)
        for topic, record_id, _ in records if outcome == "acknowledged" else []:
            self.acknowledged_ids[topic].add(record_id)

    def produce_records(self):
        """Every 15 s, another of the first tables gets 5 s of traffic above the quiet rate."""
        producer = self.create_producer()
        for step in itertools.takewhile(lambda _: not self.stop_event.wait(0.1), itertools.count()):
            for topic in [random.choice(TOPICS), *[TOPICS[1 + step // 150 % 4]] * (60 if step % 150 < 50 else 0)]:
                self.send_record(producer, topic)
            producer.poll(0)
        producer.flush(70)

    def produce_transactions(self, is_wide):
        """A wide transaction exceeds the 16 MiB from which a checkpoint has several encoding threads."""
        producer = None
        while not self.stop_event.wait(20 if is_wide and producer else 0.5):
            records, outcome = [], "refused"
            try:
                if producer is None:
                    producer = self.create_producer(**{"transactional.id": f"load-{is_wide}", "transaction.timeout.ms": 20000, "message.timeout.ms": 15000})
                    producer.init_transactions(20)
                producer.begin_transaction()
                for topic in [TOPICS[0]] * 5000 if is_wide else random.sample(TOPICS[1:], 5) * 3:
                    records.append(self.send_record(producer, topic, WIDE_REPEAT_COUNT if is_wide else 1, True))
                producer.flush(20)
                self.stop_event.wait(random.choice([0, 0, 1, 5]))
                if not is_wide and random.random() < 0.4:
                    producer.abort_transaction(20)
                else:
                    outcome = "unknown"
                    producer.commit_transaction(20)
                    outcome = "acknowledged"
            except (confluent_kafka.KafkaException, SystemError):
                producer = None
            self.record_sent(records, outcome)

    def run_statements(self, kind, send_statements, node=None, **fields):
        """send_statements(connection) returns an outcome, or None if the change is acknowledged."""
        node, start, outcome = node or random.choice(self.query_nodes), time.time(), "refused"
        try:
            with contextlib.closing(node.connect()) as connection:
                outcome = "unknown"
                outcome = send_statements(connection) or "acknowledged"
        except psycopg.Error as error:
            fields.update(sqlstate=write_load.get_sqlstate(error), message=str(error)[:400])
            if fields["sqlstate"] not in write_load.UNKNOWN_OUTCOME_SQLSTATES:
                outcome = "refused"
        self.record(kind, node=node.id, start=start, outcome=outcome, **fields)
        return outcome == "acknowledged"

    def run_sql(self, kind, sql, **fields):
        return self.run_statements(kind, lambda connection: connection.execute(sql).close(), sql=sql, **fields)

    def alter_quiet_table(self):
        table = random.choice(TOPICS[:8])
        if random.random() < 0.25:
            self.partition_counts[table] += 1
            self.run_sql("ddl", f"ALTER TABLE {table} SET (kafka_partitions = '{self.partition_counts[table]}')")
        else:
            column = random.choice(ADDED_COLUMNS)
            self.run_sql("add_column", f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} BIGINT", table=table, column=column)

    def observe_quiet_table(self):
        def send_statements(connection):
            table, start = random.choice(list(TOPICS_BY_TABLE)), time.time()
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            _, offsets = write_load.read_table_offsets(connection, table)
            totals = list(map(int, connection.execute(f"SELECT count(*), coalesce(sum(id), 0) FROM {table}").fetchone()))
            self.record("quiet_read", table=table, start=start, offsets=offsets, totals=totals)

        self.run_statements("read", send_statements)

    def export_batch(self, batch, row_count, options):
        path = f"{self.cluster.directory}/data/batch_{batch}"
        self.database.cursor().execute(f"COPY ({daily_model.build_rows_sql(batch, row_count, self.midnight)}) TO '{path}' ({options})")
        return path

    def load_batch(self, method, row_count, node=None, may_roll_back=True):
        batch, mode = next(self.batch_ids), random.choice(["autocommit"] * 3 + ["COMMIT"] * 2 + ["ROLLBACK"] * may_roll_back)

        def send_statements(connection):
            if mode != "autocommit":
                connection.execute("BEGIN")
            if method == "insert":
                connection.execute(f"INSERT INTO daily {daily_model.build_rows_sql(batch, row_count, self.midnight)}")
            else:
                with open(self.export_batch(batch, row_count, "FORMAT csv"), "rb") as file, connection.cursor().copy("COPY daily FROM STDIN (FORMAT csv, HEADER)") as copy:
                    while block := file.read(100_003):
                        copy.write(block)
            if mode != "autocommit":
                time.sleep(random.choice([0, 0, 4]))
                connection.execute(mode)
            return "refused" if mode == "ROLLBACK" else None

        if self.run_statements("batch", send_statements, node, method=method, batch=batch, row_count=row_count):
            self.deletable_batches.append(batch)

    def import_parquet(self):
        """Kills the first attempt at a random time, then repeats the command."""
        batch, row_count, start = next(self.batch_ids), 80000, time.time()
        path, statuses = self.export_batch(batch, row_count, "FORMAT parquet, ROW_GROUP_SIZE 10000"), []
        for timeout_seconds in (random.uniform(2, 9), 60):
            with subprocess.Popen([harness.LOGLAKE, "import", "--config", self.cluster.config_path, "--table", "daily", path], stdout=subprocess.PIPE,
                                  stderr=subprocess.STDOUT, text=True, env={**os.environ, "LOGLAKE_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -Xmx256m"}) as process:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.communicate(timeout=timeout_seconds)
                process.kill()
                output = process.communicate()[0]
            statuses.append(process.returncode)
        self.record("batch", method="import", batch=batch, row_count=row_count, start=start, statuses=statuses, message=output[-300:],
                    outcome="unknown" if statuses[-1] else "acknowledged")
        if not statuses[-1]:
            self.deletable_batches.append(batch)

    def produce_late_rows(self, producer):
        batch, row_count, start, errors = next(self.batch_ids), 300, time.time(), []
        with open(self.export_batch(batch, row_count, "FORMAT json")) as file:
            for line in file:
                producer.produce("daily", line, partition=batch % 2, on_delivery=lambda error, _: errors.append(error))
        is_acknowledged = producer.flush(120) == 0 and not any(errors)
        self.record("batch", method="kafka", batch=batch, row_count=row_count, start=start, outcome="acknowledged" if is_acknowledged else "unknown")

    def delete_rows(self):
        batch, remainder = random.choice(self.deletable_batches), random.randrange(2)
        self.run_sql("delete", f"DELETE FROM daily WHERE batch = {batch} AND line % 4 = {remainder}", batch=batch, remainder=remainder)

    def shorten_retention(self, day_counts):
        day_count = next(day_counts, 5)
        self.run_sql("retention", f"ALTER TABLE daily SET (retention = '{day_count}d')", day_count=day_count)

    def read_dashboards(self, node, is_final=False):
        def send_statements(connection):
            dashboards, start = daily_model.list_dashboards(self.midnight), time.time()
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            groups = [list(map(int, row)) for row in connection.execute(daily_model.STATE_SQL)]
            results = [{"index": index, **workload.digest_rows(connection.execute(dashboards[index][0]))}
                       for index in random.sample(range(len(dashboards)), len(dashboards) if is_final else 3) * 2]
            self.record("dashboards", node=node.id, start=start, groups=groups, results=results, is_final=is_final)

        return self.run_statements("read", send_statements, node)

    def observe_files(self):
        self.run_statements("read", lambda connection: self.record("files", rows=connection.execute(
            "SELECT table_name, compaction_level, count(*), max(row_count) FROM system.files WHERE table_name IN ('daily', 'quiet_0') GROUP BY 1, 2").fetchall()))

    def inject_fault(self, kind, target, duration):
        """Starts a bulk write on a targeted query node and another on any node, so that the fault interrupts them."""
        for node in [node for node in self.query_nodes if node.id in target or target == "all"][:1]:
            for method, session_node in zip(random.sample(["insert", "copy"], 2), (node, None)):
                self.start_thread(self.load_batch, method, 100000, session_node)
            time.sleep(random.uniform(0.5, 2.5))
        super().inject_fault(kind, target, duration)

    def observe_paths(self, node):
        with contextlib.suppress(OSError, http.client.HTTPException):
            self.record("paths", counts={name: float(count) for name, count in re.findall(r"^loglake_query_(\w*(?:path|reuse)\w*)_total (\S+)", node.get_http("/metrics"), re.M)})

    def read_quiet_table(self, table):
        with self.query_nodes[0].connect() as connection:
            columns = {column.name for column in connection.execute(f"SELECT * FROM {table} LIMIT 0").description}
            return connection.execute(
                "SELECT id, _source_partition, _source_offset, note = repeat(id::text || '-', repeat_count) AND tags['key'] = note, "
                + ", ".join(column if column in columns else "NULL" for column in ADDED_COLUMNS) + f" FROM {table}").fetchall()

    def record_final_state(self):
        node, deadline = self.query_nodes[0], time.time() + 60
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: node.run_query("SELECT bool_and(coalesce(lag_records, 1) = 0) FROM system.ingest_partitions")[0][0], 45, "no lag")
        for table, topic in TOPICS_BY_TABLE.items():
            while self.acknowledged_ids[topic] - {row[0] for row in self.read_quiet_table(table)} and time.time() < deadline:
                time.sleep(1)
            self.record("quiet_final", table=table, topic=topic, rows=self.read_quiet_table(table))
        consumer = confluent_kafka.Consumer(self.cluster.get_kafka_config(**{"group.id": "watermarks"}))
        get_watermarks = lambda topic, partition: consumer.get_watermark_offsets(confluent_kafka.TopicPartition(topic, partition), 20)
        self.record("trimmed", topics=[topic for topic in TOPICS[:8] if get_watermarks(topic, 0)[0] > 0])
        record_count = sum(get_watermarks("daily", partition)[1] for partition in range(2))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: node.run_query("SELECT sum(next_offset) FROM system.source_offsets WHERE table_name = 'daily'")[0][0] >= record_count, 20, "no lag")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            results = executor.map(lambda table: self.run_tool("verify", "--table", table), ["daily", "quiet_0"])
            list(executor.map(lambda member: self.read_dashboards(member, True), self.query_nodes))
        for result in results:
            self.record("verify", status=result.returncode, output=result.stdout[-1500:])
        self.record("partitions", rows=node.run_query("SELECT table_name, source_partition, state, error FROM system.ingest_partitions"))

    def execute(self):
        def create_quiet_table(table):
            option = "kafka_partitions = '2'" if table in TOPICS else f"kafka_topic = '{TOPICS_BY_TABLE[table]}'"
            self.query_nodes[0].run_query(f"CREATE TABLE {table} (id BIGINT, repeat_count INTEGER, note VARCHAR, tags MAP<VARCHAR, VARCHAR>) WITH (bucket_by = 'id', {option})")

        self.record("start", midnight=self.midnight)
        self.query_nodes[0].run_query(daily_model.CREATE_SQL)
        with concurrent.futures.ThreadPoolExecutor(14) as executor:
            loads = executor.map(lambda method: self.load_batch(method, 200000, None, False), ["insert", "copy"])
            list(executor.map(create_quiet_table, TOPICS))
            list(executor.map(create_quiet_table, TOPICS_BY_TABLE.keys() - set(TOPICS)))
            list(loads)
        log_message("tables exist")
        for task in [(self.produce_records,), (self.produce_transactions, False), (self.produce_transactions, True), (load.Run.supervise_nodes, self)]:
            self.start_thread(*task)
        for task in [(2, self.alter_quiet_table), (0.3, self.observe_quiet_table), (15, self.load_batch, "insert", 40000), (15, self.load_batch, "copy", 40000),
                     (6, self.import_parquet), (3, self.produce_late_rows, self.create_producer()), (5, self.delete_rows), (1.5, self.observe_files),
                     (30, self.shorten_retention, iter([8, 7, 6])), *((2, task, node) for task in (self.read_dashboards, self.observe_paths) for node in self.query_nodes)]:
            self.start_thread(self.repeat_task, *task)
        time.sleep(self.arguments.warmup)
        for fault in filter(None, self.arguments.faults.split(",")):
            with concurrent.futures.ThreadPoolExecutor() as executor:
                list(executor.map(lambda part: self.inject_fault(*part.split(":")), fault.split("/")))
        self.stop_event.set()
        deadline = time.time() + 90
        for thread in self.write_threads:
            thread.join(max(0, deadline - time.time()))
            if thread.is_alive():
                self.record("harness_error", message="a client still waits 90 s after the load ended")
        log_message("load has ended")
        self.record_final_state()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory")
    parser.add_argument("--faults", default=DEFAULT_FAULTS, help="KIND:NODE[+NODE]:SECONDS; ',' is sequential and '/' concurrent")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--warmup", type=int, default=25)
    parser.add_argument("--fault-gap", type=int, default=6)
    arguments = parser.parse_args()
    harness.enter_sandbox()
    try:
        with harness.Cluster(TOPOLOGY, {**SETTINGS, **dict(item.split("=", 1) for item in arguments.set)}, arguments.output_directory) as cluster:
            log_message("cluster is ready; sandbox process id:", os.getpid())
            DailyRun(cluster, arguments).execute()
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    log_message("history is complete")
    os._exit(0)


if __name__ == "__main__":
    main()
