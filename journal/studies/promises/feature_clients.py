"""Clients of HTTP ingest, concurrent UPDATE and MERGE, temporary tables, roles and the query log. scan_load.py runs them."""
import base64
import contextlib
import http.client
import itertools
import json
import time
import urllib.error
import urllib.request

import psycopg

import changes
import harness

LIST_COUNT = 12
USER_PASSWORD = "user-password"


def post_records(node, table, body, user="admin", password=harness.ADMIN_PASSWORD, is_gzip=False):
    """Returns (HTTP status, or 0 after a connection error; the response or the error)."""
    headers = {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode(), **({"Content-Encoding": "gzip"} if is_gzip else {})}
    request = urllib.request.Request(f"http://{node.address}:{harness.HTTP_PORT}/v1/tables/{table}/records", body, headers)
    try:
        try:
            return 200, harness.HTTP_OPENER.open(request, timeout=45).read().decode()
        except urllib.error.HTTPError as response:
            return response.code, response.read().decode()[:300]
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)


class FeatureClients(changes.ChangeClients):
    has_keyed_lists = False

    def create_tables(self, node):
        for sql in ("CREATE TABLE event_changes (change_id BIGINT NOT NULL)",
                    f"CREATE TABLE lists (key BIGINT{' PRIMARY KEY' * self.has_keyed_lists}, elements VARCHAR) WITH (source = 'kafka', kafka_partitions = '2', bucket_by = 'key')",
                    f"INSERT INTO lists SELECT n, '0' FROM generate_series(0, {LIST_COUNT - 1}) AS n",
                    "CREATE TABLE keyed (key BIGINT PRIMARY KEY, attempt BIGINT)",
                    "CREATE TABLE scratch AS SELECT -1::bigint AS value",
                    "CREATE TABLE team_rows (id BIGINT, secret BIGINT) WITH (source = 'kafka', kafka_partitions = '1')",
                    "CREATE ROLE team", "CREATE ROLE subteam", "GRANT SELECT (id), INSERT ON team_rows TO team",
                    f"CREATE USER member PASSWORD '{USER_PASSWORD}'", "GRANT subteam TO member"):
            node.run_query(sql)

    def list_tasks(self):
        return {"lists": [(self.append_to_lists, index) for index in range(3)] + [(self.ingest_beside_lists,)],
                "keys": [(self.insert_keys, index) for index in range(2)],
                "temporary": [(self.use_temporary_tables, index) for index in range(2)],
                "roles": [(self.change_memberships,)], "query_log": [(self.run_marked_statements,), (self.observe_query_log,)]}

    def read_lists(self, connection):
        start = time.time()
        self.record("lists", start=start, rows=connection.execute(f"SELECT key, elements FROM lists WHERE key < {LIST_COUNT}").fetchall())

    def append_to_lists(self, client_index):
        """Appends a unique element to one or two text lists, so that a lost or repeated update shows in every later read."""
        generator = self.create_generator(f"lists{client_index}")
        while not self.stop_event.wait(self.run.arguments.change_delay):
            node, element, keys = generator.choice(self.run.query_nodes), next(self.ids), generator.sample(range(LIST_COUNT), generator.choice([1, 2]))
            isolation = generator.choice([None, None, *changes.ISOLATION_LEVELS])
            sql = generator.choice([
                f"UPDATE lists SET elements = elements || ',{element}' WHERE key IN ({','.join(map(str, keys))})",
                f"MERGE INTO lists l USING (VALUES {','.join(f'({key})' for key in keys)}) AS s(key) ON l.key = s.key"
                f" WHEN MATCHED THEN UPDATE SET elements = elements || ',{element}' WHEN NOT MATCHED THEN INSERT VALUES (s.key, 'unmatched')"] + [
                f"INSERT INTO lists VALUES {','.join(f'({key}, NULL)' for key in keys)}"
                f" ON CONFLICT (key) DO UPDATE SET elements = lists.elements || ',{element}'"] * self.has_keyed_lists)
            event = {"node": node.id, "start": time.time(), "element": element, "keys": keys, "isolation": isolation, "outcome": "aborted"}
            try:
                with self.use_connection(node) as connection:
                    if isolation:
                        connection.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                        event["tag_count"] = connection.execute(sql).rowcount
                        time.sleep(generator.choice([0, 0, 1]))
                    event["outcome"] = "unknown"
                    event.setdefault("tag_count", connection.execute("COMMIT" if isolation else sql).rowcount)
                    event["outcome"] = "committed"
            except psycopg.Error as error:
                event.update(sqlstate=changes.get_sqlstate(error), outcome=changes.get_outcome(error) if event["outcome"] == "unknown" else "aborted")
                if not (isolation and event["sqlstate"] == "40001"):
                    self.run.record_error("append", node, event["start"], error)
            self.record("append", **event)
            self.retry_read(generator, self.read_lists)

    def ingest_beside_lists(self):
        """Adds other keys to the table lists, so that compaction keeps moving the updated rows."""
        generator = self.create_generator("list_ingest")
        for first_key in itertools.takewhile(lambda _: not self.stop_event.wait(0.5), itertools.count(1000, 50)):
            body = "".join(json.dumps({"key": key, "elements": "x"}) + "\n" for key in range(first_key, first_key + 50))
            self.record("list_ingest", first_key=first_key, row_count=50, status=post_records(generator.choice(self.run.query_nodes), "lists", body.encode())[0])

    def insert_keys(self, client_index):
        """All clients insert the same new key at the same time."""
        generator = self.create_generator(f"keys{client_index}")
        while not self.stop_event.wait(2 - time.time() % 2):
            node, is_block = generator.choice(self.run.query_nodes), generator.random() < 0.5
            event = {"node": node.id, "start": time.time(), "key": round(time.time()), "attempt": next(self.ids), "outcome": "committed"}
            try:
                with self.use_connection(node) as connection, connection.transaction() if is_block else contextlib.nullcontext():
                    connection.execute(f"INSERT INTO keyed VALUES ({event['key']}, {event['attempt']})")
            except psycopg.Error as error:
                event.update(sqlstate=changes.get_sqlstate(error), outcome="aborted" if error.sqlstate == "23505" else changes.get_outcome(error))
                if error.sqlstate != "23505" and not (is_block and error.sqlstate == "40001"):
                    self.run.record_error("insert_key", node, event["start"], error)
            self.record("key_insert", **event)

    def use_temporary_tables(self, client_index):
        """Each session shadows the table public.scratch, which must never be read or changed."""
        generator = self.create_generator(f"temporary{client_index}")
        while not self.stop_event.wait(1):
            node, start = generator.choice(self.run.query_nodes), time.time()
            try:
                with contextlib.closing(node.connect()) as connection:
                    values = [next(self.ids)]
                    connection.execute(f"CREATE TEMPORARY TABLE scratch AS SELECT {values[0]}::bigint AS value")
                    for _ in range(generator.choice([3, 30])):
                        if self.stop_event.wait(2):
                            break
                        values.append(next(self.ids))
                        start = time.time()
                        connection.execute(f"INSERT INTO scratch VALUES ({values[-1]})")
                        self.record("temporary_read", node=node.id, start=start, expected=values,
                                    actual=sorted(row[0] for row in connection.execute("SELECT value FROM scratch")))
            except psycopg.Error as error:
                self.run.record_error("temporary", node, start, error)

    def change_memberships(self):
        """Toggles a nested membership, and uses it on open connections and over HTTP on any node."""
        generator, connections, is_member = self.create_generator("roles"), {}, False
        while not self.stop_event.wait(self.run.arguments.change_delay * 4):
            node, user_node, row_id = generator.choice(self.run.query_nodes), generator.choice(self.run.query_nodes), next(self.ids)
            is_member, process_id = not is_member, user_node.process.pid
            event = {"start": time.time(), "node": user_node.id, "row_id": row_id, "is_member": is_member}
            try:
                connection = connections.get(process_id) or connections.setdefault(process_id, user_node.connect("member", USER_PASSWORD))
                node.run_query("GRANT team TO subteam" if is_member else "REVOKE team FROM subteam")
                for column in ("id", "secret"):
                    try:
                        connection.execute(f"SELECT max({column}) FROM team_rows")
                        event[f"reads_{column}"] = True
                    except psycopg.errors.InsufficientPrivilege:
                        event[f"reads_{column}"] = False
                event["status"] = post_records(user_node, "team_rows", json.dumps({"id": row_id}).encode(), "member", USER_PASSWORD)[0]
                self.record("membership", **event)
                if generator.random() < 0.1:
                    self.record("own_log", users=[row[0] for row in connection.execute("SELECT DISTINCT user_name FROM system.query_log")])
            except psycopg.Error as error:
                self.run.record_error("membership", node, event["start"], error, other_node=user_node.id)
                if process_id in connections:
                    connections.pop(process_id).close()
                time.sleep(changes.OUTCOME_DELAY_SECONDS)

    def run_marked_statements(self):
        generator = self.create_generator("markers")
        while not self.stop_event.wait(0.3):
            node, marker, start = generator.choice(self.run.query_nodes), next(self.ids), time.time()
            with contextlib.suppress(psycopg.Error), self.use_connection(node) as connection:
                connection.execute(f"SELECT 'marker', {marker}")
                self.record("marker", node=node.id, start=start, marker=marker)

    def read_query_log(self, connection):
        start = time.time()
        rows = connection.execute("SELECT sql_text FROM system.query_log WHERE sql_text LIKE 'SELECT ''marker''%'").fetchall()
        self.record("log_read", start=start, markers=[int(row[0].split()[-1]) for row in rows])

    def observe_query_log(self):
        generator = self.create_generator("query_log")
        while not self.stop_event.wait(3):
            self.retry_read(generator, self.read_query_log)

    def record_final_state(self, connection):
        self.read_lists(connection)
        self.read_query_log(connection)
        read_column = lambda sql: [row[0] for row in connection.execute(sql)]
        self.record("final_changes", event_changes=read_column("SELECT change_id FROM event_changes"), scratch=read_column("SELECT value FROM scratch"),
                    keyed=connection.execute("SELECT key, attempt FROM keyed").fetchall(),
                    team_rows=read_column("SELECT id FROM team_rows"), list_keys=read_column(f"SELECT key FROM lists WHERE key >= {LIST_COUNT}"))
