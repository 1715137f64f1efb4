#!/usr/bin/env python3
"""Checks a history that key_load.py recorded. Exits 1 on a violation. --self-test plants violations."""
import bisect
import collections
import copy
import json
import multiprocessing
import os
import sys
import tempfile

import duckdb
import numpy
import pyarrow
import pyarrow.parquet

import check
import key_workload
import scan_check
import workload
from key_workload import COLUMNS, TABLES, get_key

NEVER = 2**30
# The snapshot retention of key_load.py, a minute for garbage collection, and a minute for the rewrite.
ERASURE_SECONDS = 70 + 60 + 60


def get_position(state):
    """Returns the sort key of a state, which is its number of SQL changes followed by its offsets."""
    return sum(state[1:]), state[0]


class TableModel:
    """Replays records and statements. versions lists every row with the index of the first state that has it, and of the first that lacks it."""

    def __init__(self, table, base_rows):
        self.table, self.state_index = table, 0
        self.versions, self.rows_by_user, self.tombstone_versions = [], collections.defaultdict(dict), {}
        for row in base_rows:
            self.store_row(row)

    def find_row(self, key):
        return self.rows_by_user[key[0]].get(key)

    def remove_row(self, key):
        if row := self.rows_by_user[key[0]].pop(key, None):
            row["end_index"] = self.state_index

    def store_row(self, row):
        key = get_key(self.table, row)
        self.remove_row(key)
        self.versions.append({**row, "start_index": self.state_index, "end_index": NEVER})
        self.rows_by_user[key[0]][key] = self.versions[-1]

    def apply_record(self, record):
        row, key = record["row"], get_key(self.table, record["row"])
        stored = self.find_row(key)
        if self.table == "versioned" and record["operation"] == "d":
            self.tombstone_versions[key] = max(self.tombstone_versions.get(key, 0), row["version"])
        if record["operation"] not in ("u", "d") or (self.table == "firsts" and stored) or (self.table == "versioned" and stored and stored["version"] > row["version"]):
            return
        if record["operation"] == "d":
            self.remove_row(key)
        elif row["version"] >= self.tombstone_versions.get(key, 0):
            self.store_row(row)

    def compute_effects(self, change):
        """Returns [(key, the row that the statement read or None, its new row or None)]."""
        if "user" in change:
            return [(key, row, {**row, **change["assignments"]} if "assignments" in change else None) for key, row in self.rows_by_user[change["user"]].items()]
        pairs = [(row, self.find_row(get_key(self.table, row))) for row in change["rows"]]
        return [(get_key(self.table, row), stored, {**stored, "amount": (stored["amount"] or 0) + 1, "stamp": row["stamp"]} if stored else row)
                for row, stored in pairs if not stored or change["type"] == "upsert"]


def compute_answer(path, state_index, event):
    prefix = (f"WITH events AS NOT MATERIALIZED (SELECT {', '.join(COLUMNS)} FROM {event['table']}"
              f" WHERE start_index <= {state_index} AND end_index > {state_index})")
    cursor = scan_check.open_oracle(path)
    return workload.digest_rows(scan_check.compute_funnel(cursor, prefix, event["funnel"]) if event.get("funnel") else cursor.execute(f"{prefix} {event['sql']}").fetchall())


class KeyChecker(scan_check.ScanChecker):
    def __init__(self, directory, records, history, is_verbose=True):
        super().__init__(duckdb.connect(config={"threads": 3, "memory_limit": "2GB"}), history, is_verbose)
        self.directory, self.records, self.state_indexes, self.erased_rows = directory, records, {}, []

    def select_events(self, kind, table):
        return [event for event in self.events[kind] if event["table"] == table]

    def check_states(self, table):
        """P3, P17, P67: a snapshot has one state, no offset decreases, and no read is stale."""
        reads, offsets_by_id = sorted(self.select_events("state", table), key=lambda event: event["end"]), {}
        for read in reads:
            if offsets_by_id.setdefault(read["snapshot"], read["state"][1:]) != read["state"][1:]:
                self.report_violation("SNAPSHOT_CHANGED", read)
        states = [read["state"] for read in sorted(reads, key=lambda read: (read["snapshot"], read["state"][0]))]
        for earlier, later in zip(states, states[1:]):
            if any(left > right for left, right in zip(earlier, later)):
                self.report_violation("OFFSET_DECREASED", (table, earlier, later))
        end_times, newest = [read["end"] for read in reads], [(0, 0)]
        for read in reads:
            newest.append(max(newest[-1], get_position(read["state"])))
        for read in reads:
            if read["is_latest"] and get_position(read["state"]) < newest[bisect.bisect_left(end_times, read["start"])]:
                self.report_violation("STALE_SNAPSHOT", read)

    def check_delays(self, table):
        """P1, P4, P33: every acknowledged record becomes visible in time, and exactly those without a key are rejected."""
        records, reads = [record for record in self.records if record["table"] == table], sorted(self.select_events("state", table), key=lambda event: event["end"])
        if unknown_count := sum(record["offset"] is None for record in records):
            self.report_violation("PRODUCE_FAILED", (table, unknown_count))
        offsets, delays = numpy.maximum.accumulate([read["state"][1:] for read in reads]).T.copy(), []
        for record in records:
            index = offsets[record["partition"]].searchsorted(record["offset"] or 0, "right")
            delays.append(reads[index]["end"] - record["ack_time"] if index < len(reads) else float("inf"))
        self.print_note(f"{table}: {len(records)} records; freshness median {numpy.median(delays):.0f} s, maximum {max(delays):.0f} s")
        if max(delays) > check.FRESHNESS_SECONDS:
            self.report_violation("LATE_OR_LOST_RECORD", (table, sum(delay > check.FRESHNESS_SECONDS for delay in delays)))
        if sorted(row[1:] for row in self.events["rejected"][-1]["rows"] if row[0] == table) != sorted(
                [record["partition"], record["offset"]] for record in records if record["operation"] == "rejected"):
            self.report_violation("WRONG_REJECTIONS", table)

    def order_commits(self, table):
        """Returns {the state after a commit: its change}."""
        changes, commits, committed_ids = {change["id"]: change for change in self.select_events("key_change", table)}, {}, []
        for commit in sorted(self.select_events("commit", table), key=lambda event: event["snapshot"]):
            new_ids = list((collections.Counter(commit["change_ids"]) - collections.Counter(committed_ids)).elements())
            if len(new_ids) > 1 or len(commit["change_ids"]) != len(set(committed_ids + new_ids)):
                self.report_violation("COMMIT_ORDER_UNKNOWN", (table, commit["snapshot"], new_ids))
            commits.update({tuple(commit["state"]): changes[change_id] for change_id in new_ids})
            committed_ids = commit["change_ids"]
        for change in changes.values():
            if change["outcome"] == ("aborted" if change["id"] in committed_ids else "committed"):
                self.report_violation("WRONG_CHANGE_OUTCOME", (table, change["id"], change["outcome"]))
        self.print_note(f"{table}: changes {dict(collections.Counter((change['outcome'], change.get('sqlstate')) for change in changes.values()))}")
        return commits

    def replay_table(self, table):
        """Builds the rows of every observed state. The records between two states apply in the order in which they were sent."""
        base = pyarrow.parquet.read_table(f"{self.directory}/{table}.parquet")
        model = TableModel(table, base.set_column(1, "event_time", base["event_time"].cast("int64")).to_pylist())
        commits, changes, effects = self.order_commits(table), self.select_events("key_change", table), {}
        pending = [collections.deque(sorted((record for record in self.records if (record["table"], record["partition"]) == (table, partition) and record["offset"] is not None),
                                            key=lambda record: record["offset"])) for partition in range(key_workload.PARTITION_COUNT)]
        for state in sorted({tuple(event["state"]) for event in self.select_events("state", table)}, key=get_position):
            model.state_index += 1
            self.state_indexes[table, state], records = model.state_index, []
            for queue, next_offset in zip(pending, state[1:]):
                while queue and queue[0]["offset"] < next_offset:
                    records.append(queue.popleft())
            for record in sorted(records, key=lambda record: record["row"]["stamp"]):
                model.apply_record(record)
            if change := commits.get(state):
                for key, read_row, _ in effects[change["id"]]:
                    if model.find_row(key) is not read_row:
                        self.report_violation("ROW_CONFLICT_MISSED", (table, change["id"], change["type"], key, read_row, model.find_row(key)))
                    if read_row:
                        self.erased_rows.append((change, read_row["stamp"]))
                    model.remove_row(key)
                for _, _, new_row in effects[change["id"]]:
                    if new_row:
                        model.store_row(new_row)
            for change in changes:
                if tuple(change.get("state", ())) == state and "tag_count" in change:
                    effects[change["id"]] = model.compute_effects(change)
                    if len(effects[change["id"]]) != change["tag_count"]:
                        self.report_violation("WRONG_COMMAND_TAG", (table, change["id"], change["type"], change["tag_count"], len(effects[change["id"]])))
        self.database.register("versions", pyarrow.Table.from_pylist(model.versions))
        self.database.execute(f"CREATE TABLE oracle.{table} AS SELECT * REPLACE (epoch_ms(event_time) AS event_time) FROM versions ORDER BY user_id, event_time")

    def check_answers(self):
        """P200 to P207: each result equals the model's at its state."""
        queries = self.events["query"]
        with tempfile.TemporaryDirectory() as directory:
            self.database.execute(f"ATTACH '{directory}/oracle.db'")
            for table in TABLES:
                self.check_states(table)
                self.check_delays(table)
                self.replay_table(table)
            self.database.execute("DETACH oracle")
            with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
                answers = pool.starmap(compute_answer, [(f"{directory}/oracle.db", self.state_indexes[event["table"], tuple(event["state"])], event) for event in queries], 20)
        for event, expected in zip(queries, answers):
            if (expected["row_count"], expected["checksum"]) != (event["row_count"], event["checksum"]):
                self.report_violation("WRONG_ANSWER", {"faults": self.describe_faults(event["start"], event["end"]), **event, "expected": expected})
        self.print_note(f"{len(queries)} answers checked at {len(self.state_indexes)} states; {sum(bool(event['pinned_id']) for event in queries)} at a given snapshot,"
                        f" {sum(event['name'] == 'iceberg' for event in queries)} through Iceberg")

    def check_posted_versions(self):
        """P203: of HTTP requests in a sequence, the last one's last record stays."""
        versions = dict(self.events["final_posted"][-1]["rows"])
        for event in self.events["posted"]:
            expected = {event["version"]} if event["status"] == 200 else {event["version"], -1, event["version"] - 1 if event["version"] else None}
            if actual := {versions.get(key) for key in range(event["first_key"], event["first_key"] + 20)} - expected:
                self.report_violation("REQUESTS_REORDERED", (event, actual))

    def check_erasure(self):
        """P208: no data file has a row that a statement removed long enough ago. A statement's rows share a stamp, so only records count."""
        stored_stamps, start = set(numpy.load(f"{self.directory}/stored_stamps.npy").tolist()), self.events["stored_stamps"][-1]["start"]
        due = [(change, stamp) for change, stamp in self.erased_rows if change["end"] + ERASURE_SECONDS < start and stamp < 10**12]
        for (table, change_id, end), count in collections.Counter((change["table"], change["id"], change["end"]) for change, stamp in due if stamp in stored_stamps).items():
            self.report_violation("ROW_NOT_ERASED", (table, change_id, f"{count} rows after {start - end:.0f} s"))
        self.print_note(f"erasure: {len(due)} removed rows checked against {len(stored_stamps)} stored ones")

    def check_history(self):
        for check_part in (self.check_answers, self.check_posted_versions, self.check_erasure, self.check_lists, self.check_list_ingest, self.check_keys,
                           self.check_availability, self.check_operations, self.print_coverage):
            check_part()
        return self.violations


def run_self_test(directory, records, history):
    """Plants all violations at once in a recorded history; each must add a report of its kind."""
    retained = {id(event) for event in [event for event in history if event["kind"] == "query"][::20]}
    history = [event for event in history if event["kind"] != "query" or id(event) in retained or event["name"] == "final"]
    baseline, events = KeyChecker(directory, records, history, False).check_history(), copy.deepcopy(history)

    def find_event(kind, index=-1, **fields):
        return [event for event in events if event["kind"] == kind and fields.items() <= event.items()][index]

    def find_last_record(table):
        return max((record for record in records if record["table"] == table and record["operation"] == "u" and record["row"]["id"] >= 10**9), key=lambda record: record["row"]["stamp"])

    def widen_change():
        find_event("key_change", table="versioned", outcome="committed", type="delete").update(user=7, state=find_event("state", 0, table="versioned")["state"])

    mutations = {
        "WRONG_ANSWER": lambda: find_last_record("latest").update(operation="d"),
        "SNAPSHOT_CHANGED": lambda: find_event("state", table="latest").update(snapshot=find_event("state", 0, table="latest")["snapshot"]),
        "OFFSET_DECREASED": lambda: find_event("state", 0, table="firsts").update(snapshot=10**8),
        "STALE_SNAPSHOT": lambda: find_event("state", 1, table="firsts").update(is_latest=True, start=2 * 10**9),
        "LATE_OR_LOST_RECORD": lambda: find_last_record("firsts").update(offset=10**8),
        "WRONG_REJECTIONS": lambda: find_event("rejected")["rows"].pop(),
        "WRONG_CHANGE_OUTCOME": lambda: find_event("key_change", outcome="committed").update(outcome="aborted"),
        "WRONG_COMMAND_TAG": lambda: find_event("key_change", 0, outcome="committed").update(tag_count=-1),
        "ROW_CONFLICT_MISSED": widen_change,
        "REQUESTS_REORDERED": lambda: find_event("posted", status=200).update(version=3),
        "ROW_NOT_ERASED": lambda: find_event("stored_stamps").update(start=2 * 10**9)}
    for mutate in mutations.values():
        mutate()
    violations = KeyChecker(directory, records, events, False).check_history()
    missed = [name for name in mutations if not [detail for detail in violations[name] if detail not in baseline[name]]]
    print(f"{len(mutations) - len(missed)} detected; missed: {missed}")
    return missed


def main():
    directory = sys.argv[1]
    with open(f"{directory}/history.jsonl") as history_file, open(f"{directory}/sent.csv") as sent_file:
        history, records = [json.loads(line) for line in history_file], [json.loads(line) for line in sent_file]
    if "--self-test" in sys.argv:
        sys.exit(1 if run_self_test(directory, records, history) else 0)
    scan_check.print_report(history, KeyChecker(directory, records, history))


if __name__ == "__main__":
    main()
