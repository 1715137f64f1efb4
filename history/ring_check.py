#!/usr/bin/env python3
"""Checks a history of ring_load.py, then plants violations in it. Exits 1 on a violation or a missed one."""
import collections
import concurrent.futures
import copy
import functools
import json
import multiprocessing
import re
import sys

import archive
import check
import placement
import workload
import write_check


def translate_query(query, table):
    """Returns the DuckDB equivalent of a recorded query on table."""
    if query["name"] != "funnel":
        return query["sql"]
    condition = re.search(f"FROM {table} WHERE (.*) GROUP BY user_id", query["sql"])[1]
    return check.FUNNEL_ORACLE.replace("FROM events", f"FROM {table}").format(condition=condition)


@functools.cache
def compute_digest(database, sql):
    return workload.digest_rows(database.execute(sql).fetchall())


class RingChecker(write_check.WriteChecker):
    def compare_result(self, violation, query, sql):
        expected = compute_digest(self.database, sql)
        if (expected["row_count"], expected["checksum"]) != (query["row_count"], query["checksum"]):
            self.report_violation(violation, {**query, "expected": expected})

    def check_mirror_queries(self):
        """Each result equals DuckDB's over the saved records without those of the deletions that its snapshot has."""
        changes_by_key = {f"class:{index}": [write_check.INITIAL_CHANGE] for index in range(write_check.CLASS_COUNT + 1)}
        for change in self.events["change"]:
            for key in change["values"].keys() & changes_by_key.keys():
                changes_by_key[key].append(change)
        for event in self.events["mirror_queries"]:
            explanations = {key: self.check_key(key, changes, event) for key, changes in changes_by_key.items()}
            if not all(explanations.values()):
                continue
            branches = "".join(
                f" WHEN {partition} THEN _source_offset < {end} AND _source_offset >="
                f" {[legal[0]['values'].get(key, {}).get(partition, 0) for key, legal in explanations.items()]}[least(amount, {write_check.CLASS_COUNT}) + 1]"
                for partition, end in {-1: 0, **event["offsets"]}.items())
            for query in event["queries"]:
                self.compare_result("WRONG_ANSWER_AFTER_DELETE", {"node": event["node"], "start": check.format_clock(event["start"]), **query},
                                    f"WITH events AS (FROM final WHERE CASE _source_partition {branches} END) {translate_query(query, 'events')}")

    def check_ring_coverage(self):
        """The run must have used the code under test."""
        rings = [event for event in self.events["ring"] if event["ring"]]
        paths = {(event["name"], path) for event in self.events["plan"] for path in re.findall("Path: (.*)", event["plan"])}
        sum_metric = lambda *parts: sum(value for event in self.events["metrics"] for key, value in event["values"].items() if all(part in key for part in parts))
        counts = {
            "stored ring changes": len({event["ring"] for event in rings}) - 1,
            "disk cache blocks at the restore": sum(event["block_count"] for event in self.events["disk_cache"]),
            "manifests": sum(path.endswith(".manifest") for path in self.events["replicas"][-1]["replicas"]),
            "ring files": sum(bool(re.search(r"_b\d+_\d+.parquet", path)) for path in self.events["replicas"][-1]["replicas"]),
            "cache hits": sum_metric("loglake_query_cache_hits_total"),
            "locally read bytes": sum_metric("loglake_blob_transfer_bytes_total", 'hop="read"', 'local="true"'),
            "funnel kernel plans": sum(name == "funnel" and "funnel" in path for name, path in paths),
            "report kernel plans": sum(name == "campaign" and "generic" not in path for name, path in paths),
            "archive queries": len(self.events["archive_query"]), "mirror queries": 3 * len(self.events["mirror_queries"])}
        self.print_note("coverage: " + ", ".join(f"{name} {count:.0f}" for name, count in counts.items()))
        for name, count in counts.items():
            if count <= 0:
                self.report_violation("NOT_COVERED", name)

    def check_ring(self):
        self.records = write_check.RecordIndex(self.database)
        self.check_mirror_queries()
        for query in self.events["archive_query"]:
            self.compare_result("WRONG_ARCHIVE_ANSWER", query, translate_query(query, "archive"))
        for name, *detail in placement.find_placement_errors(self.events["replicas"][-1]["replicas"], self.events["replicas"][-1]["node_count"]):
            self.report_violation(name, detail)
        for event in self.events["decommission"]:
            if event["status"]:
                self.report_violation("DECOMMISSION_FAILED", event)
        if set(re.findall(r"bq\d+", self.events["ring"][-1]["ring"] or "")) != set(self.events["ring"][-1]["nodes"]):
            self.report_violation("STALE_RING", self.events["ring"][-1])
        self.check_ring_coverage()
        return self.violations


def run_self_test(database, history):
    """Plants one violation at a time; each must raise the count of its kind."""
    last_events = {event["kind"]: event for event in history}
    history = [event for event in history if event["kind"] in ("change", "fault") or event is last_events[event["kind"]]]
    baseline = RingChecker(database, history, False).check_ring()

    def find_holders(event, suffix):
        return next(holders for path, holders in event["replicas"].items() if path.endswith(suffix))

    mutations = [
        ("WRONG_ARCHIVE_ANSWER", "archive_query", lambda event: event.update(checksum=1)),
        ("WRONG_ANSWER_AFTER_DELETE", "mirror_queries", lambda event: event["queries"][0].update(checksum=1)),
        ("MISSING_REPLICA", "replicas", lambda event: find_holders(event, ".parquet").pop()),
        ("MISSING_REPLICA", "replicas", lambda event: find_holders(event, ".manifest").pop()),
        ("SURPLUS_REPLICA", "replicas", lambda event: find_holders(event, ".parquet").append(["a", "x", 0])),
        ("MISSING_ZONE", "replicas", lambda event: [holder.__setitem__(0, "a") for holder in find_holders(event, ".parquet")]),
        ("DIFFERENT_REPLICAS", "replicas", lambda event: find_holders(event, ".parquet")[0].__setitem__(2, -1)),
        ("DECOMMISSION_FAILED", "decommission", lambda event: event.update(status=1)),
        ("STALE_RING", "ring", lambda event: event["nodes"].pop())]
    missed_count = 0
    for name, kind, mutate_event in mutations:
        events = copy.deepcopy(history)
        mutate_event(next(event for event in events if event["kind"] == kind))
        is_detected = len(RingChecker(database, events, False).check_ring()[name]) > len(baseline[name])
        missed_count += not is_detected
        print(name, "detected" if is_detected else "MISSED")
    return missed_count


def check_history(database, history):
    """Returns the number of violations."""
    print("records:", database.execute("SELECT status, count(*) FROM sent GROUP BY 1").fetchall())
    print("events:", dict(collections.Counter(event["kind"] for event in history)))
    checker = RingChecker(database, history)
    checker.check_history()
    checker.check_writes()
    for name, details in checker.check_ring().items():
        print(f"VIOLATION {name}: {len(details)}")
        for detail in details[:: max(1, len(details) // 8)]:
            print("   ", str(detail)[:900])
    return sum(map(len, checker.violations.values()))


def run_check(function):
    with open(f"{sys.argv[1]}/history.jsonl") as history_file:
        history = list(write_check.accept_documented_restore_errors([json.loads(line) for line in history_file]))
    database = check.load_database(sys.argv[1])
    if function in (check_history, run_self_test):
        database.execute(f"CREATE TABLE archive AS SELECT {archive.COLUMNS} FROM range({archive.ROW_COUNT}) AS numbers(n)")
    try:
        return function(database, history)
    finally:
        sys.stdout.flush()


def main():
    with concurrent.futures.ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as executor:
        violation_count, *missed_counts = executor.map(run_check, [check_history, check.run_self_test, write_check.run_self_test, run_self_test])
    print("FAIL" if violation_count or any(missed_counts) else "PASS", f"violations={violation_count} missed_planted_violations={sum(missed_counts)}")
    sys.exit(1 if violation_count or any(missed_counts) else 0)


if __name__ == "__main__":
    main()
