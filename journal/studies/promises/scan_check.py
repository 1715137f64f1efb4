#!/usr/bin/env python3
"""Checks a history that scan_load.py recorded. Exits 1 on a violation. --self-test plants violations."""
import collections
import copy
import functools
import json
import multiprocessing
import os
import re
import sys
import tempfile

import duckdb
import numpy

import check
import feature_clients
import scan_workload
import workload

COLUMNS = ", ".join(scan_workload.COLUMNS)
LOG_DELAY_SECONDS = 60
REFUSAL_STATUSES = {"cut_array": 400, "cut_gzip": 400, "wrong_password": 401}
NEVER = 2**30


def load_database(directory):
    database = duckdb.connect(config={"threads": 4, "memory_limit": "3GB"})
    types = {column: "BIGINT" if column.endswith(("id", "time", "amount")) else "VARCHAR" for column in scan_workload.COLUMNS}
    database.execute(f"CREATE TABLE base AS SELECT * REPLACE (event_time::TIMESTAMP AS event_time) FROM '{directory}/base.parquet'")
    database.execute(f"CREATE TABLE sent AS SELECT * REPLACE (epoch_ms(event_time) AS event_time) FROM read_csv('{directory}/sent.csv', header = false, columns = {types})")
    database.execute(f"CREATE TABLE final AS FROM read_csv('{directory}/final.csv', header = false,"
                     " columns = {'id': 'BIGINT', '_source_partition': 'INTEGER', '_source_offset': 'BIGINT'})")
    return database


def compute_levels(users, times, step_masks, window_millis):
    """Returns the funnel level of each user. The rows are sorted by user and time."""
    is_first = numpy.r_[True, users[1:] != users[:-1]]
    ranks = numpy.cumsum(is_first) - 1
    # Adding 2^40 for each user keeps the chains of earlier users outside every window.
    keys = ((ranks + 1) << 40) + (times - times.min())
    assert (users[1:] >= users[:-1]).all() and (keys[1:] >= keys[:-1]).all(), "rows are not sorted by user and time"
    is_new_time = numpy.r_[True, keys[1:] != keys[:-1]]
    last_peers = numpy.flatnonzero(numpy.r_[is_new_time[1:], True])[numpy.cumsum(is_new_time) - 1]
    levels, latest_starts = numpy.zeros(ranks[-1] + 1, int), keys
    for level, mask in enumerate(step_masks, 1):
        ends_chain = mask & (keys - latest_starts <= window_millis)
        levels[ranks[ends_chain]] = level
        latest_starts = numpy.maximum.accumulate(numpy.where(ends_chain, latest_starts, 0))[last_peers]
    return levels


def compute_funnel(cursor, prefix, funnel):
    type_number = "CASE event_type " + " ".join(f"WHEN '{name}' THEN {index}" for index, name in enumerate(scan_workload.EVENT_TYPES)) + " END"
    group = "substr(channel, 9)::INTEGER" if funnel["group"] else "0"
    columns = cursor.execute(f"{prefix} SELECT user_id, epoch_ms(event_time) AS time, {type_number} AS type, coalesce({group}, -1) AS group_number"
                             f" FROM events WHERE {funnel['condition']}").fetchnumpy()
    rows = []
    for number in numpy.unique(columns["group_number"]):
        users, times, types = (columns[name][columns["group_number"] == number] for name in ("user_id", "time", "type"))
        levels = compute_levels(users, times, [types == scan_workload.EVENT_TYPES.index(step) for step in funnel["steps"]], funnel["window_seconds"] * 1000)
        group_values = [f"channel_{number}" if number >= 0 else None] if funnel["group"] else []
        rows += [(*group_values, level, count) for level, count in enumerate(numpy.bincount(levels)) if count]
    return rows


@functools.cache
def open_oracle(path):
    # The optimizer in_clause turns a long IN list into a join, which changes the order of the rows.
    connection = duckdb.connect(path, read_only=True, config={"threads": 1, "memory_limit": "500MB"})
    return connection.execute("SET disabled_optimizers = 'in_clause'; SET enable_progress_bar = false")


def compute_answer(path, visibility, event):
    prefix = f"WITH events AS NOT MATERIALIZED (SELECT {COLUMNS} FROM {'by_user' if event.get('funnel') else 'by_time'} WHERE {visibility})"
    cursor = open_oracle(path)
    return workload.digest_rows(compute_funnel(cursor, prefix, event["funnel"]) if event.get("funnel") else cursor.execute(f"{prefix} {event['sql']}").fetchall())


class ScanChecker(check.Checker):
    def check_posts(self):
        """P178, P179: 200 stores each record once and in order, a 4xx status none, and any other outcome at most once."""
        committed_ids = self.events["final_changes"][-1]["event_changes"]
        self.committed_changes = [change for change in self.events["event_change"] if change["id"] in committed_ids]
        positions = [position for change in self.committed_changes for position in change["positions"]]
        self.database.execute("CREATE OR REPLACE TABLE positions AS FROM final UNION ALL (SELECT unnest(?::BIGINT[]), unnest(?::INTEGER[]), unnest(?::BIGINT[]) EXCEPT FROM final)",
                              [[position[index] for position in positions] for index in range(3)])
        saved = {row[0]: row[1:] for row in self.database.execute(
            "SELECT id // 10000 * 10000, count(*), count(DISTINCT id), count(DISTINCT _source_partition) = 1 AND list(id ORDER BY id) = list(id ORDER BY _source_offset)"
            " FROM positions GROUP BY 1").fetchall()}
        for post in self.events["post"]:
            row_count, id_count, is_ordered = saved.pop(post["first_id"], (0, 0, True))
            for name, is_violated in (
                    ("DUPLICATED_RECORD", row_count != id_count), ("LOST_RECORD", post["status"] == 200 and id_count != post["row_count"]),
                    ("REFUSED_RECORD_VISIBLE", row_count and (400 <= post["status"] < 500 or post["form"] in REFUSAL_STATUSES)), ("REQUEST_REORDERED", not is_ordered),
                    ("WRONG_HTTP_STATUS", post["status"] != REFUSAL_STATUSES.get(post["form"], 200) and not (
                        post["status"] in (0, 429, 503) and self.find_faults(post["start"] - 5, post["end"])))):
                if is_violated:
                    self.report_violation(name, (post, row_count, id_count, self.describe_faults(post["start"], post["end"])))
        if saved:
            self.report_violation("UNSENT_RECORD", saved)
        statuses = [post["status"] for post in self.events["post"] if post["form"] == "invalid_line"]
        if not statuses.count(200) <= self.events["rejected"][-1]["count"] <= sum(status in (0, 200, 503) for status in statuses):
            self.report_violation("WRONG_REJECTION_COUNT", (self.events["rejected"][-1], collections.Counter(statuses)))
        self.print_note(f"HTTP ingest statuses: {dict(collections.Counter(post['status'] for post in self.events['post']))}")

    def check_list_ingest(self):
        key_counts = collections.Counter(self.events["final_changes"][-1]["list_keys"])
        for post in self.events["list_ingest"]:
            expected_counts = {1} if post["status"] == 200 else {0} if 400 <= post["status"] < 500 else {0, 1}
            if {key_counts[post["first_key"] + index] for index in range(post["row_count"])} - expected_counts:
                self.report_violation("WRONG_ROWS_BESIDE_UPDATES", post)

    def check_event_changes(self):
        """P110, P180: builds the table versions, with the change that added and removed each row."""
        execute, committed_ids = self.database.execute, self.events["final_changes"][-1]["event_changes"]
        execute(f"CREATE OR REPLACE TABLE versions AS SELECT *, 0 AS insert_id, {NEVER} AS delete_id FROM (SELECT *, -1 AS _source_partition,"
                f" 0::BIGINT AS _source_offset FROM base UNION ALL SELECT {COLUMNS}, _source_partition, _source_offset FROM sent JOIN positions USING (id))")
        for change in self.events["event_change"]:
            if committed_ids.count(change["id"]) not in {"committed": [1], "aborted": [0], "unknown": [0, 1]}[change["outcome"]]:
                self.report_violation("WRONG_EVENT_CHANGE_OUTCOME", (change["id"], change["outcome"]))
        for change in self.committed_changes:
            count = execute(f"UPDATE versions SET delete_id = {change['id']} WHERE {self.format_visibility(change['snapshot'])} AND {change['condition']}").fetchone()[0]
            if change["assignments"]:
                values = ", ".join(change["assignments"].get(column, column) for column in scan_workload.COLUMNS)
                execute(f"INSERT INTO versions SELECT {values}, -1, 0, {change['id']}, {NEVER} FROM versions WHERE delete_id = {change['id']}")
            if "inserted" in change:
                count += execute("INSERT INTO versions (id, event_time, user_id, event_type, _source_partition, _source_offset, insert_id, delete_id)"
                                 f" VALUES ({change['inserted']}, -1, 0, {change['id']}, {NEVER})").fetchone()[0]
            if count != change["tag_count"]:
                self.report_violation("WRONG_COMMAND_TAG", ({**change, "positions": None}, count))
        self.print_note(f"changes of events: {dict(collections.Counter(change['outcome'] for change in self.events['event_change']))}")

    def check_answers(self):
        """P2, P3, P5, P172 to P177: each result equals the oracle's at its snapshot."""
        queries = [event for event in self.events["query"] if event["snapshot"] in self.offsets]
        with tempfile.TemporaryDirectory() as directory:
            self.database.execute(f"ATTACH '{directory}/oracle.db'; CREATE TABLE oracle.by_user AS FROM versions ORDER BY user_id, event_time;"
                                  " CREATE TABLE oracle.by_time AS FROM versions ORDER BY event_time; DETACH oracle")
            with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
                answers = pool.starmap(compute_answer, [(f"{directory}/oracle.db", self.format_visibility(event["snapshot"]), event) for event in queries], 20)
        for event, expected in zip(queries, answers):
            if (expected["row_count"], expected["checksum"]) != (event["row_count"], event["checksum"]):
                self.report_violation("WRONG_ANSWER", {"faults": self.describe_faults(event["start"], event["end"]), **event, "expected": expected})
        self.print_note(f"{len(queries)} of {len(self.events['query'])} answers checked at {len(self.offsets)} snapshots")

    def check_lists(self):
        """P180, P181: no append is lost, repeated or partial, and every read is a current prefix of the final lists."""
        final = {key: elements.split(",")[1:] for key, elements in self.events["lists"][-1]["rows"]}
        appends = {str(event["element"]): event for event in self.events["append"]}
        for element, event in appends.items():
            counts = {final.get(key, []).count(element) for key in event["keys"]}
            if counts not in {"committed": [{1}], "aborted": [{0}], "unknown": [{0}, {1}]}[event["outcome"]]:
                self.report_violation("WRONG_APPEND_OUTCOME", (event, counts))
            if event.get("tag_count", len(event["keys"])) != len(event["keys"]):
                self.report_violation("WRONG_COMMAND_TAG", event)
        for read in self.events["lists"]:
            lists = {key: elements.split(",")[1:] for key, elements in read["rows"]}
            if sorted(key for key, _ in read["rows"]) != list(range(feature_clients.LIST_COUNT)) or any(
                    elements != final[key][:len(elements)] for key, elements in lists.items()):
                self.report_violation("WRONG_LIST_READ", read)
                continue
            counts = collections.Counter(element for elements in lists.values() for element in elements)
            for element, event in appends.items():
                if counts[element] != len(event["keys"]) and (counts[element] or event["outcome"] == "committed" and event["end"] < read["start"]):
                    self.report_violation("STALE_OR_PARTIAL_LIST_READ", (event, read["start"]))
        self.print_note(f"appends: {dict(collections.Counter((event['outcome'], event.get('sqlstate')) for event in appends.values()))}")

    def check_keys(self):
        """P195: a key has one row, which an accepted INSERT wrote, and 23505 names only a key that exists."""
        rows = self.events["final_changes"][-1].get("keyed", [])
        attempts = dict(rows)
        if len(attempts) != len(rows):
            self.report_violation("DUPLICATED_KEY", len(rows) - len(attempts))
        for event in self.events["key_insert"]:
            if event["outcome"] == ("aborted" if attempts.get(event["key"]) == event["attempt"] else "committed") or (
                    event.get("sqlstate") == "23505" and event["key"] not in attempts):
                self.report_violation("WRONG_KEY_OUTCOME", event)
        self.print_note(f"key inserts: {dict(collections.Counter((event['outcome'], event.get('sqlstate')) for event in self.events['key_insert']))}")

    def check_sessions(self):
        """P183, P184: temporary tables have their session's rows, and a membership applies at once on every route."""
        final = self.events["final_changes"][-1]
        for event in self.events["temporary_read"] + [{"actual": final["scratch"], "expected": [-1]}]:
            if event["actual"] != event["expected"]:
                self.report_violation("WRONG_TEMPORARY_TABLE", event)
        for event in self.events["membership"]:
            if (event["reads_id"] != event["is_member"] or event["reads_secret"] or event["status"] not in (0, 503, 200 if event["is_member"] else 403)
                    or final["team_rows"].count(event["row_id"]) not in ([0] if not event["is_member"] else [1] if event["status"] == 200 else [0, 1])):
                self.report_violation("STALE_MEMBERSHIP", event)

    def check_query_log(self):
        """P186, P187: a row appears once and in time, and stays. A user sees only its own rows."""
        seen_markers = set()
        for read in self.events["log_read"]:
            markers, faults = set(read["markers"]), self.describe_faults(read["start"], read["end"])
            if len(markers) != len(read["markers"]):
                self.report_violation("LOG_ROW_REPEATED", (check.format_clock(read["start"]), len(read["markers"]) - len(markers), faults))
            if seen_markers - markers:
                self.report_violation("LOG_ROW_DISAPPEARED", (check.format_clock(read["start"]), len(seen_markers - markers), faults))
            seen_markers |= markers
            late = [event["marker"] for event in self.events["marker"] if event["marker"] not in seen_markers and event["end"] + LOG_DELAY_SECONDS < read["start"]
                    and not any(event["node"] in fault["nodes"] or len(fault["nodes"]) > 1 for fault in self.find_faults(event["start"], event["end"] + LOG_DELAY_SECONDS))]
            if late:
                self.report_violation("LOG_ROW_LATE", (check.format_clock(read["start"]), late[:5], faults))
        for event in self.events["own_log"]:
            if set(event["users"]) - {"member"}:
                self.report_violation("FOREIGN_LOG_ROW", event)
        self.print_note(f"query log: {len(seen_markers)} of {len(self.events['marker'])} marked statements visible")

    def check_log_errors(self):
        """P186: the log may fail with 58030 while two blob nodes are down. check_availability judges all other errors."""
        self.events["error"] = [event for event in self.events["error"] if not (
            event["sqlstate"] == "58030" and "prefix=query-log/" in event["message"]
            and len({node for fault in self.find_faults(event["start"], event["end"]) for node in fault["nodes"]}) > 1)]

    def print_coverage(self):
        paths = collections.Counter(path for plan in self.events["plan"] for path in set(re.findall(r"through an? \w+ index|stored partial results|pages streamed", plan["text"])))
        self.print_note(f"paths of {len(self.events['plan'])} sampled plans: {dict(paths)}")
        self.print_note(f"files (level, count, rows, segment bytes): {[event['levels'] for event in self.events['files'][-1:]]}")
        totals = collections.Counter()
        for event in {event["process_id"]: event for event in self.events["metrics"]}.values():
            totals.update({name: int(float(value)) for name, value in event["values"].items() if re.search("retries|recovered|(range|chain)_index|lanes|postings|reused", name)})
        self.print_note(f"counters: {dict(totals)}")

    def check_history(self):
        for check_part in (self.check_snapshots, self.check_posts, self.check_event_changes, self.check_answers, self.check_lists, self.check_list_ingest,
                           self.check_keys, self.check_sessions, self.check_query_log, self.check_log_errors, self.check_availability, self.check_operations, self.print_coverage):
            check_part()
        return self.violations


def run_self_test(database, history):
    """Plants all violations at once in a recorded history; each must raise the count of its kind."""
    retained = {id(event) for event in [event for event in history if event["kind"] == "query"][::100]}
    history = [event for event in history if event["kind"] != "query" or id(event) in retained]
    baseline, events = ScanChecker(database, history, False).check_history(), copy.deepcopy(history)

    def find_event(kind, index=-1, **fields):
        return [event for event in events if event["kind"] == kind and fields.items() <= event.items()][index]

    database.execute("INSERT INTO final FROM final LIMIT 1")
    mutations = {
        "DUPLICATED_RECORD": lambda: None,
        "LOST_RECORD": lambda: find_event("post", form="cut_gzip").update(status=200),
        "REFUSED_RECORD_VISIBLE": lambda: find_event("post", status=200, form="lines").update(status=400),
        "WRONG_HTTP_STATUS": lambda: find_event("post", form="array").update(status=500),
        "WRONG_REJECTION_COUNT": lambda: find_event("rejected").update(count=0),
        "WRONG_ROWS_BESIDE_UPDATES": lambda: find_event("list_ingest", status=200).update(status=403),
        "WRONG_COMMAND_TAG": lambda: find_event("event_change", outcome="committed").update(tag_count=-1),
        "WRONG_EVENT_CHANGE_OUTCOME": lambda: find_event("event_change", outcome="committed").update(outcome="aborted"),
        "WRONG_ANSWER": lambda: find_event("query", 0).update(checksum=1),
        "WRONG_APPEND_OUTCOME": lambda: find_event("append", outcome="committed").update(outcome="aborted"),
        "WRONG_LIST_READ": lambda: find_event("lists", 5)["rows"].pop(),
        "STALE_OR_PARTIAL_LIST_READ": lambda: find_event("lists", 0).update(start=2 * 10**9),
        "DUPLICATED_KEY": lambda: (rows := find_event("final_changes")["keyed"]).append(rows[0]),
        "WRONG_KEY_OUTCOME": lambda: find_event("key_insert", sqlstate="23505").update(outcome="committed"),
        "WRONG_TEMPORARY_TABLE": lambda: find_event("temporary_read")["actual"].pop(),
        "STALE_MEMBERSHIP": lambda: find_event("membership", is_member=False).update(reads_id=True),
        "LOG_ROW_REPEATED": lambda: (markers := find_event("log_read", -2)["markers"]).append(markers[0]),
        "LOG_ROW_DISAPPEARED": lambda: find_event("log_read")["markers"].clear(),
        "LOG_ROW_LATE": lambda: events.append({"kind": "marker", "marker": -1, "node": "x", "start": 1, "end": 1}),
        "FOREIGN_LOG_ROW": lambda: events.append({"kind": "own_log", "users": ["admin"]})}
    for mutate in mutations.values():
        mutate()
    violations = ScanChecker(database, events, False).check_history()
    missed = [name for name in mutations if not [detail for detail in violations[name] if detail not in baseline[name]]]
    print(f"{len(mutations) - len(missed)} detected; missed: {missed}")
    return missed


def print_report(history, checker):
    print("events:", dict(collections.Counter(event["kind"] for event in history)))
    violations = checker.check_history()
    for name, details in violations.items():
        print(f"{name}: {len(details)}")
        for detail in details[:: max(1, len(details) // 10)]:
            print("   ", str(detail)[:2500])
    sys.exit(1 if violations else 0)


def main():
    with open(f"{sys.argv[1]}/history.jsonl") as history_file:
        history = [json.loads(line) for line in history_file]
    database = load_database(sys.argv[1])
    if "--self-test" in sys.argv:
        sys.exit(1 if run_self_test(database, history) else 0)
    print_report(history, ScanChecker(database, history))


if __name__ == "__main__":
    main()
