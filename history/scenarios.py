#!/usr/bin/env python3
"""Runs the named scenarios, or all, on one cluster. Exits 1 if one prints MISMATCH."""
import collections
import concurrent.futures
import itertools
import json
import random
import sys
import threading
import time

import confluent_kafka
import psycopg

import harness
from harness import log_message, wait_until

TOPOLOGY = [("c", "catalog,blob", "1GiB", 1), ("k", "kafka", "1GiB", 1), ("w", "writer", "512MiB", 1), ("q", "query", "768MiB", 2)]
SETTINGS = {"writer.checkpoint_interval": "1s", "compaction.level0_delay": "3s", "compaction.level1_delay": "10s", "compaction.merge_factor": "4",
            "catalog.backup_interval": "5s", "kafka.trim_delay": "5s", "catalog.inline_file_limit": "16", "query.min_shard_rows": "100"}
mismatches = []


def run_sql(connection, sql):
    """Returns the rows, the command tag, or the SQLSTATE and message."""
    try:
        cursor = connection.execute(sql, prepare=False)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error)[:220]}"


def check_result(description, actual, *expected_results):
    if not any(actual == expected or isinstance(expected, str) and str(actual).startswith(expected) for expected in expected_results):
        mismatches.append(description)
        log_message("MISMATCH", description, "actual:", str(actual)[:500], "expected:", str(expected_results)[:500])
        return False
    return True


def produce_ids(cluster, topic, ids):
    producer = confluent_kafka.Producer(cluster.get_kafka_config(**{"enable.idempotence": True}))
    for record_id in ids:
        producer.produce(topic, json.dumps({"id": record_id}), partition=record_id % 2)
    assert producer.flush(30) == 0


def interleave_column_changes(cluster):
    """Another session changes the columns between a transaction's statements."""
    first, second = (node.connect() for node in cluster.get_nodes("query"))
    changes = {"DROP COLUMN a": None, "ADD COLUMN d BIGINT": None, "DROP COLUMN a; ALTER TABLE {t} ADD COLUMN a TEXT": None,
               "DROP COLUMN b; ALTER TABLE {t} ADD COLUMN b BIGINT": "null", "RENAME COLUMN a TO z": None,
               "RENAME COLUMN a TO z; ALTER TABLE {t} RENAME COLUMN b TO a; ALTER TABLE {t} RENAME COLUMN z TO b": "swap"}
    for index, (isolation, change, inserts_first) in enumerate(itertools.product(["READ COMMITTED", "REPEATABLE READ"], changes, [True, False])):
        table, description = f"columns_{index}", f"{isolation}, {change}, inserts_first={inserts_first}"
        first.execute(f"CREATE TABLE {table} AS SELECT 1::bigint AS a, 2::bigint AS b, 3::bigint AS c")
        first.execute(f"BEGIN ISOLATION LEVEL {isolation}; SELECT * FROM {table}")
        steps = [(first, f"INSERT INTO {table} (b, c) VALUES (20, 30), (21, 31)"), (second, f"ALTER TABLE {table} " + change.format(t=table))]
        for connection, sql in steps if inserts_first else reversed(steps):
            check_result(description, run_sql(connection, sql), "INSERT", "ALTER", "40001")
        rows = run_sql(first, f"SELECT b, c FROM {table} ORDER BY c")
        results = [rows, run_sql(first, f"DELETE FROM {table} WHERE c = 31"), run_sql(first, "COMMIT"), run_sql(first, f"SELECT b, c FROM {table} ORDER BY c")]
        if changes[change]:
            log_message(description, [str(result)[:50] for result in results])
        else:
            check_result(description, rows, [(2, 3), (20, 30), (21, 31)], "40001", "25P02")
            check_result(description, results[3], [(2, 3), (20, 30)] if results[1:3] == ["DELETE 1", "COMMIT"] else [(2, 3)])


def add_columns_concurrently(cluster):
    """Another session takes the field ids of a transaction's new columns."""
    first, second = (node.connect() for node in cluster.get_nodes("query"))
    for index, columns in enumerate([[], ["quantity BIGINT", "price BIGINT"], ["note TEXT"]]):
        table = f"orders_{index}"
        first.execute(f"CREATE TABLE {table} (id BIGINT) WITH (source = 'none')")
        first.execute(f"BEGIN; ALTER TABLE {table} ADD COLUMN IF NOT EXISTS price BIGINT; ALTER TABLE {table} ADD COLUMN IF NOT EXISTS quantity BIGINT;"
                      f" INSERT INTO {table} (price, quantity) VALUES (500, 2)")
        for column in columns:
            second.execute(f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column}")
        check_result(columns, (run_sql(first, "COMMIT")[:5], run_sql(first, f"SELECT count(*) FROM {table}")), ("COMMI", [(1,)]), ("40001", [(0,)]))
        check_result(columns, run_sql(first, f"SELECT price, quantity FROM {table}"), [(500, 2)], [], "42703")


def race_column_changes(cluster):
    """Column cN only ever gets the value N, and an acknowledged value stays while its column exists."""
    nodes, deadline, ids, numbers = cluster.get_nodes("query"), time.time() + 40, itertools.count(1), itertools.count(1)
    nodes[0].run_query("CREATE TABLE racing (id BIGINT) WITH (source = 'none', bucket_by = 'id')")
    expected_columns, outcomes = {}, collections.Counter()

    def check_rows(connection, is_final):
        cursor = connection.execute("SELECT * FROM racing", prepare=False)
        names, rows = [column.name for column in cursor.description][1:], cursor.fetchall()
        for row_id, *values in rows:
            if (columns := expected_columns.get(row_id)) is not None:
                check_result(f"row {row_id} {names}", [value and int(value) for value in values], [int(name[1:]) if name in columns else None for name in names])
        if is_final:
            check_result("ids", sorted(row[0] for row in rows), sorted(expected_columns))
        return names

    def run_session(index):
        connection, saved_ids = nodes[index % 2].connect(), []
        while time.time() < deadline and len(mismatches) < 10:
            try:
                names, row_id, statements = check_rows(connection, False), next(ids), []
            except psycopg.Error as error:
                outcomes[f"read {error.sqlstate} {str(error)[:60]}"] += 1
                continue
            if index < 3:
                time.sleep(random.random() * 0.3)
                if len(names) > 5:
                    statements.append(f"ALTER TABLE racing DROP COLUMN {names.pop(random.randrange(len(names)))}")
                names.append(f"c{next(numbers)}")
                statements.append(f"ALTER TABLE racing ADD COLUMN {names[-1]} {random.choice(['BIGINT', 'BIGINT', 'TEXT', 'DOUBLE PRECISION'])}")
            statements.append(f"INSERT INTO racing ({', '.join(['id', *names])}) VALUES ({', '.join([str(row_id), *(repr(name[1:]) for name in names)])})")
            deleted_id = random.choice(saved_ids) if index >= 3 and saved_ids and random.random() < 0.3 else None
            result = run_sql(connection, "; ".join(statements + [f"DELETE FROM racing WHERE id = {deleted_id}"] * bool(deleted_id)))
            outcomes[result[:5]] += 1
            check_result(statements, result, "INSERT", "ALTER", "40001", "42703")
            if result.startswith(("INSERT", "ALTER")):
                expected_columns[row_id] = names
                saved_ids.append(row_id)
                if deleted_id:
                    saved_ids.remove(deleted_id)
                    del expected_columns[deleted_id]

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(run_session, range(6)))
    time.sleep(8)
    check_rows(nodes[0].connect(), True)
    log_message(outcomes, nodes[0].run_query("SELECT compaction_level, count(*) FROM system.files WHERE table_name = 'racing' GROUP BY 1"))


def compare_transactions_with_model(cluster):
    """Random row changes, savepoints and reads of a transaction's own changes, also through a view."""
    connection, generator, ids, rows = cluster.get_nodes("query")[0].connect(), random.Random(1), itertools.count(0, 1000), []
    connection.execute("CREATE TABLE model (id BIGINT, k TEXT, p TEXT, t TIMESTAMP(3)) WITH (source = 'none', bucket_by = 'k', partition_by = 'p', time_column = 't')")
    connection.execute("CREATE VIEW model_view AS SELECT k, count(*) AS n FROM model GROUP BY k")
    deadline, statement_count = time.time() + 30, 0
    while time.time() < deadline and not mismatches:
        connection.execute(f"BEGIN ISOLATION LEVEL {generator.choice(['READ COMMITTED', 'REPEATABLE READ', 'SERIALIZABLE'])}")
        saved_states = [rows]
        for _ in range(generator.randrange(1, 9)):
            draw, key, start, count = generator.random(), generator.randrange(1, 7), next(ids), generator.choice([1, 5, 600])
            if draw < 0.35:
                sql, rows = (f"INSERT INTO model SELECT n, nullif(n % 7, 0)::text, nullif(n % 3, 0)::text, TIMESTAMP '2026-01-01' + nullif(n % 5, 0) * INTERVAL '1 day'"
                             f" FROM generate_series({start}, {start + count - 1}) n"), rows + list(range(start, start + count))
            elif draw < 0.45:
                sql, rows = f"INSERT INTO model SELECT * FROM model WHERE id % 11 = {key}", rows + [n for n in rows if n % 11 == key]
            elif draw < 0.75:
                condition, predicate = generator.choice([
                    (f"k = '{key}'", lambda n: n % 7 == key), ("k IS NULL", lambda n: n % 7 == 0), ("t IS NULL AND p = '1'", lambda n: n % 5 == 0 and n % 3 == 1),
                    (f"id IN (SELECT id FROM model WHERE id % 13 = {key})", lambda n: n % 13 == key), ("t >= '2026-01-05'", lambda n: n % 5 == 4)])
                sql, rows = f"DELETE FROM model WHERE {condition}", [n for n in rows if not predicate(n)]
            elif draw < 0.79:
                sql, rows = "TRUNCATE model", []
            elif draw < 0.9 or len(saved_states) == 1:
                sql = "SAVEPOINT s"
                saved_states.append(rows)
            else:
                sql, rows = "ROLLBACK TO s", saved_states[-1]
            connection.execute(sql)
            statement_count += 1
            counts = collections.Counter(n % 7 for n in rows)
            for query, expected in generator.sample([
                    ("count(*) FROM model", len(rows)), ("count(DISTINCT k) FROM model", len(counts.keys() - {0})), ("count(*) FROM model_view", len(counts)),
                    (f"count(*) FROM model WHERE k = '{key}'", counts[key]), ("(SELECT id FROM model ORDER BY id DESC LIMIT 1)", max(rows, default=None)),
                    ("coalesce(sum(n), 0) FROM model JOIN model_view USING (k)", sum(count * count for k, count in counts.items() if k)),
                    ("extract(day FROM max(t)) FROM model", max((n % 5 + 1 for n in rows if n % 5), default=None)),
                    ("coalesce(sum(l), 0) FROM (SELECT window_funnel(INTERVAL '1 day', t, p = '1') AS l FROM model GROUP BY k) f", len({n % 7 for n in rows if n % 3 == 1 and n % 5})),
                    ("coalesce(sum(id), 0) FROM model WHERE p = '2' AND t < '2026-01-04'", sum(n for n in rows if n % 3 == 2 and n % 5 in (1, 2)))], 4):
                check_result(f"{query} after {sql}", run_sql(connection, f"SELECT {query}"), [(expected,)])
        sql, rows = ("COMMIT", rows) if generator.random() < 0.8 else ("ROLLBACK", saved_states[0])
        check_result(sql, run_sql(connection, sql), sql)
        check_result("rows", run_sql(connection, "SELECT id FROM model ORDER BY 1"), [(n,) for n in sorted(rows)])
    log_message(statement_count, "statements")


def race_isolation_levels(cluster):
    """SERIALIZABLE inserts of max + 1 are distinct, and REPEATABLE READ loses no increment."""
    nodes, deadline, commits = cluster.get_nodes("query"), time.time() + 20, []
    nodes[0].run_query("CREATE TABLE sequence_rows AS SELECT 0 AS n; CREATE TABLE counter AS SELECT 0 AS n")
    nodes[0].run_query("CREATE VIEW sequence_end AS SELECT max(n) AS n FROM sequence_rows")
    transactions = ["BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO sequence_rows SELECT n + 1 FROM sequence_end; COMMIT",
                    "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO sequence_rows VALUES ((SELECT count(*) FROM sequence_rows)); COMMIT",
                    "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO counter SELECT n + 1 FROM counter; DELETE FROM counter WHERE n < (SELECT max(n) FROM counter); COMMIT"]

    def run_session(index):
        connection = nodes[index % 2].connect()
        while time.time() < deadline and check_result(index, result := run_sql(connection, transactions[index % 3]), "BEGIN", "40001"):
            if result == "BEGIN":
                commits.append(index % 3 == 2)

    with concurrent.futures.ThreadPoolExecutor(9) as executor:
        list(executor.map(run_session, range(9)))
    check_result("sequence", nodes[0].run_query("SELECT n FROM sequence_rows ORDER BY 1"), [(n,) for n in range(commits.count(False) + 1)])
    check_result("counter", nodes[0].run_query("TABLE counter"), [(commits.count(True),)])
    log_message(len(commits), "commits")


def rename_under_views(cluster):
    """Views and grants follow their tables and columns through swaps of names."""
    admin = cluster.nodes["q1"].connect()
    admin.execute("CREATE USER reader PASSWORD 'reader-password' ROLE restricted")
    reader = cluster.nodes["q2"].connect("reader", "reader-password")
    for connection, sql, expected in [
            (admin, "CREATE TABLE x AS SELECT 1 AS a, 2 AS b; CREATE TABLE y AS SELECT 1 AS a, 4 AS c", "SELECT"),
            (admin, "CREATE VIEW v AS SELECT * FROM x NATURAL JOIN y; CREATE VIEW w AS SELECT (SELECT b FROM y) AS b FROM x", "CREATE"),
            (admin, "CREATE VIEW u AS SELECT b FROM v; GRANT SELECT ON u TO reader; GRANT ALL ON x TO reader", "CREATE"),
            (admin, "ALTER TABLE y ADD COLUMN b INTEGER", "ALTER"), (admin, "TABLE v", [(1, 2, 4)]), (admin, "TABLE w", [(2,)]),
            (admin, "ALTER TABLE x RENAME a TO z; ALTER TABLE x RENAME b TO a; ALTER TABLE x RENAME z TO b", "ALTER"),
            (reader, "BEGIN; DELETE FROM x", "BEGIN"),
            (admin, "ALTER TABLE x RENAME TO z; ALTER TABLE y RENAME TO x; ALTER TABLE z RENAME TO y", "ALTER"),
            (reader, "COMMIT", "40001"), (admin, "TABLE v", [(1, 2, 4)]), (admin, "TABLE w", [(2,)]),
            (reader, "TABLE x", "42501"), (reader, "TRUNCATE x", "42501"), (reader, "TABLE y", [(1, 2)]),
            (reader, "DELETE FROM y USING x", "42501"), (reader, "INSERT INTO y SELECT a, c FROM x", "42501"),
            (admin, "ALTER VIEW v RENAME TO v2; CREATE VIEW v AS SELECT 9 AS b", "ALTER"), (reader, "TABLE u", [(2,)]),
            (admin, "ALTER TABLE y DROP COLUMN a", "2BP01"), (admin, "ALTER TABLE x DROP COLUMN b", "ALTER"),
            (admin, "INSERT INTO y VALUES (1, 7); ALTER TABLE y RENAME TO z; ALTER TABLE x RENAME TO y; TRUNCATE y; INSERT INTO y VALUES (1, 8)", "INSERT"),
            (admin, "SELECT * FROM v2 ORDER BY 2", [(1, 2, 8), (1, 7, 8)]),
            (admin, "BEGIN; DELETE FROM z WHERE a = 7; ALTER TABLE z RENAME TO x", "BEGIN"), (admin, "TABLE u", "0A000"), (admin, "ROLLBACK", "ROLLBACK"),
            (admin, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE z", "BEGIN"), (cluster.nodes["q2"].connect(), "ALTER TABLE z RENAME TO x", "ALTER"),
            (admin, "SELECT * FROM u ORDER BY 1", [(2,), (7,)]), (admin, "INSERT INTO x VALUES (1, 9)", "INSERT"),
            (admin, "SELECT * FROM u ORDER BY 1", ([(2,), (7,), (9,)], "40001")), (admin, "ROLLBACK", "ROLLBACK"),
            (admin, "BEGIN; DELETE FROM x", "BEGIN"), (cluster.nodes["q2"].connect(), "ALTER TABLE x RENAME TO z", "ALTER"),
            (admin, "TABLE u", ([], "40001")), (admin, "TABLE z", ([], "40001", "25P02")), (admin, "ROLLBACK", "ROLLBACK"),
            (admin, "DROP TABLE z CASCADE", "DROP"), (reader, "TABLE u", "42P01")]:
        check_result(sql, run_sql(connection, sql), *(expected if isinstance(expected, tuple) else [expected]))


def rename_kafka_tables(cluster):
    """Topic a has ids 0-9 before the statement and 10-19 after it, topic b 100-109 and 110-119."""
    connection, create = cluster.get_nodes("query")[0].connect(), "CREATE TABLE {} (id BIGINT) WITH (kafka_partitions = '2')"
    all_a, all_b, late_a = range(20), range(100, 120), range(10, 20)
    cases = [(["ALTER TABLE {a} RENAME TO {c}"], {"c": all_a, "b": all_b}),
             (["ALTER TABLE {a} RENAME TO {c}; ALTER TABLE {b} RENAME TO {a}; ALTER TABLE {c} RENAME TO {b}"], {"a": all_b, "b": all_a}),
             (["ALTER TABLE {a} RENAME TO {c}", "ALTER TABLE {b} RENAME TO {a}", "ALTER TABLE {c} RENAME TO {b}"], {"a": all_b, "b": all_a}),
             (["DROP TABLE {a}; ALTER TABLE {b} RENAME TO {a}"], {"a": all_b}),
             (["DROP TABLE {a}; ALTER TABLE {copy} RENAME TO {a}"], {"a": all_a}),
             (["ALTER TABLE {a} RENAME TO {c}; ALTER TABLE {copy} RENAME TO {a}", "DROP TABLE {c}"], {"a": all_a}),
             (["ALTER TABLE {recreated} RENAME TO {c}"], {"c": late_a}),
             (["ALTER TABLE {a} RENAME COLUMN id TO key; ALTER TABLE {a} RENAME TO {c}; INSERT INTO {c} VALUES (20)"], {"c": range(21)})]
    for mode, stopped_ids in enumerate([["w1"], ["w1", "k1"], ["k1"]]):
        if "w1" in stopped_ids:
            cluster.nodes["w1"].stop()
        names = [{**{name: f"{name}_{mode}_{index}" for name in ("a", "b", "c", "copy")}, "recreated": f"a_{mode}_{index}"} for index in range(len(cases))]
        for (statements, _), name in zip(cases, names):
            for table, ids in ((name["a"], range(10)), (name["b"], range(100, 110))):
                connection.execute(create.format(table))
                if "{copy}" in statements[0] and table == name["a"]:
                    connection.execute(f"CREATE TABLE {name['copy']} (id BIGINT) WITH (kafka_topic = '{table}')")
                produce_ids(cluster, table, ids)
            if "{recreated}" in statements[0]:
                connection.execute(f"DROP TABLE {name['a']}")
                connection.execute(create.format(name["a"]))
        if "k1" in stopped_ids:
            cluster.nodes["k1"].stop()

        def run_statements(statements, name):
            """Returns the statements from the first that fails for lack of Kafka."""
            for index, sql in enumerate(statements):
                result = run_sql(cluster.nodes["q2"].connect(), sql.format(**name))
                if result.startswith("58030") and not cluster.nodes["k1"].is_running():
                    log_message("refused:", stopped_ids, sql, result)
                    return statements[index:]
                check_result(f"{stopped_ids} {sql}", result, "ALTER", "DROP")
            return []

        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            refused_statements = list(executor.map(run_statements, [case[0] for case in cases], names))
        for node_id in reversed(stopped_ids):
            cluster.nodes[node_id].start()
            wait_until(cluster.nodes[node_id].is_ready, 90, node_id)
        for statements, name in zip(refused_statements, names):
            run_statements(statements, name)
            produce_ids(cluster, name["a"], late_a)
            produce_ids(cluster, name["b"], range(110, 120))
        deadline = time.time() + 45
        for (statements, expected_tables), name in zip(cases, names):
            for table, ids in expected_tables.items():
                while (rows := run_sql(connection, f"SELECT * FROM {name[table]} ORDER BY 1")) != [(n,) for n in ids] and time.time() < deadline:
                    time.sleep(1)
                check_result(f"{stopped_ids} {statements} {table}", rows, [(n,) for n in ids])
                connection.execute(f"DROP TABLE {name[table]}")
        log_message("checked with stopped nodes", stopped_ids)


def delete_on_small_heap(cluster):
    """Twelve sessions delete 25,000 to 750,000 rows each. No node may exit, and the counts must match."""
    nodes, outcomes, deleted_classes = cluster.get_nodes("query"), collections.Counter(), set()
    connection = nodes[0].connect()
    connection.execute("CREATE TABLE large (id BIGINT, k BIGINT, v TEXT) WITH (source = 'none', bucket_by = 'k')")
    for start in range(0, 3_000_000, 200_000):
        connection.execute(f"INSERT INTO large SELECT n, n % 99991, 'value ' || n FROM generate_series({start}, {start + 199_999}) n")
    log_message("loaded")
    deadline = time.time() + 60

    def run_session(index):
        session = nodes[index % 4 == 0].connect()
        while time.time() < deadline and not session.closed:
            classes = random.sample(range(120), random.choice([1, 1, 3, 12, 30]))
            result = run_sql(session, f"DELETE FROM large WHERE id % 120 IN ({','.join(map(str, classes))})")
            outcomes[result[:6]] += 1
            if result.startswith("DELETE"):
                deleted_classes.update(classes)
            elif check_result("DELETE", result, "53000", "53200", "40001"):
                time.sleep(1)

    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        list(executor.map(run_session, range(12)))
    log_message(outcomes, len(deleted_classes), "classes deleted")
    check_result("running nodes", [node.id for node in cluster.nodes.values() if not node.is_running()], [])
    check_result("counts", run_sql(connection, "SELECT id % 120, count(*) FROM large GROUP BY 1 ORDER BY 1"), [(n, 25_000) for n in range(120) if n not in deleted_classes])
    check_result("later DELETE", run_sql(connection, "DELETE FROM large WHERE id < 500000"), "DELETE")


def reproduce(_):
    scenarios = [add_columns_concurrently, interleave_column_changes, race_column_changes, compare_transactions_with_model,
                 race_isolation_levels, rename_under_views, rename_kafka_tables, delete_on_small_heap]
    has_mismatch = False
    with harness.Cluster(TOPOLOGY, SETTINGS) as cluster:
        for scenario in (scenario for scenario in scenarios if scenario.__name__ in sys.argv or len(sys.argv) == 1):
            log_message("scenario", scenario.__name__)
            try:
                scenario(cluster)
            except psycopg.Error as error:
                check_result("statement", f"{error.sqlstate} {error}")
            has_mismatch |= bool(mismatches)
            mismatches.clear()
    return has_mismatch


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
