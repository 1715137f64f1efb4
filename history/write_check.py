#!/usr/bin/env python3
"""Checks a history of write_load.py, then plants violations in it. Exits 1 on a violation or a missed one.

Keys: `class:N` (Kafka rows of `mirror` with amount N; a value is the offsets below which they are deleted), `batch:N`
(inserted or imported rows), `ledger:N` (one row for transaction N), `summary:`, `view:`, `table:T`, `select:T` and `insert:T`.
README.md maps promises to violations.
"""
import bisect
import collections
import copy
import itertools
import json
import sys

import check

CLASS_COUNT = 400
INITIAL_CHANGE = {"operation": "initial", "outcome": "acknowledged", "start": 0, "end": 0, "values": {}, "transaction_id": 0}
REQUIRED_OPERATIONS = ["delete_records", "delete_batch", "insert", "import", "repeat_import", "create_table_as", "truncate", "swap", "grant", "revoke"]


class RecordIndex:
    """Row counts and id sums of the saved Kafka records, by class and offset range."""

    def __init__(self, database):
        self.partitions_by_class = collections.defaultdict(dict)
        for class_id, partition, offsets, ids in database.execute(
                f"SELECT class_id, _source_partition, list(_source_offset ORDER BY _source_offset), list(id ORDER BY _source_offset) FROM"
                f" (SELECT *, least(amount, {CLASS_COUNT}) AS class_id FROM final) GROUP BY _source_partition, ROLLUP (class_id)").fetchall():
            self.partitions_by_class[class_id][str(partition)] = offsets, [0, *itertools.accumulate(ids)]

    def summarize_records(self, class_id, start_offsets, end_offsets):
        row_count = id_sum = 0
        for partition, (offsets, sums) in self.partitions_by_class[class_id].items():
            start, end = (bisect.bisect_left(offsets, bounds.get(partition, 0)) for bounds in (start_offsets, end_offsets))
            if start < end:
                row_count, id_sum = row_count + end - start, id_sum + sums[end] - sums[start]
        return [row_count, id_sum] if row_count else None


class WriteChecker(check.Checker):
    def __init__(self, database, history, is_verbose=True):
        super().__init__(database, history, is_verbose)
        self.restores = [fault for fault in self.events["fault"] if fault["fault"] == "restore"]

    def overlaps_restore(self, start, end):
        return any(fault["start"] <= end and start <= fault["heal_time"] for fault in self.restores)

    def report_violation(self, name, detail):
        # A restore raises snapshot ids by a billion and returns to the offsets of the backup.
        if not (name == "OFFSET_DECREASED" and self.restores and detail[1] - detail[0] > 9 * 10**8):
            super().report_violation(name, detail)

    def compute_expected_value(self, key, change, observation):
        (prefix, name), value = key.split(":"), change["values"].get(key)
        if prefix == "class":
            return self.records.summarize_records(int(name), value or {}, observation["offsets"])
        if prefix == "summary" and value:
            totals = self.records.summarize_records(None, {}, value["offsets"])
            return totals and [[value["version"], *totals]]
        return value

    def check_key(self, key, changes, observation):
        """Returns the changes that explain the observed value of key."""
        observed = observation["values"].get(key)
        matches = [change for change in changes if self.compute_expected_value(key, change, observation) == observed]
        last = [change for change in changes if change["outcome"] == "acknowledged" and change["end"] < observation["start"]][-1]
        sent = [change for change in matches if change["outcome"] != "refused" and change["start"] < observation["end"]]
        # Only a replacement with an unknown outcome can undo a later change; rows of other keys never return.
        legal = [change for change in sent if change["end"] >= last["end"] or change["outcome"] == "unknown" and key in ("summary:", "view:")]
        if not legal:
            self.report_violation(f"LOST_{last['operation'].upper()}" if sent else "UNCOMMITTED_CHANGE_VISIBLE" if matches else "WRONG_ROWS", (
                key, observed, check.format_clock(observation["start"]), observation["node"], observation.get("snapshot"),
                "expected", self.compute_expected_value(key, last, observation), "after", last, "matches", matches[:2]))
        return legal

    def check_changes(self):
        self.records = RecordIndex(self.database)
        changes_by_key = collections.defaultdict(lambda: [INITIAL_CHANGE], {f"class:{index}": [INITIAL_CHANGE] for index in range(CLASS_COUNT + 1)})
        for change in self.events["change"]:
            for key in change["values"]:
                changes_by_key[key].append(change)
        transactions = [change for change in self.events["change"] if change["isolation"] and change["outcome"] != "refused"]
        visible_changes = {}
        for observation in sorted(self.events["observation"], key=lambda event: event.get("snapshot", 0)):
            keys = {key for key in changes_by_key if key.split(":")[0] in observation["prefixes"]} | set(observation["values"])
            explanations = {key: self.check_key(key, changes_by_key[key], observation) for key in keys}
            if observation.get("table_version") not in (None, observation["values"].get("view:")):
                self.report_violation("PARTIAL_TRANSACTION", observation)
            if "snapshot" in observation:
                self.check_atomicity(transactions, changes_by_key, observation, explanations)
                self.check_monotonicity(visible_changes, observation, explanations)

    def check_atomicity(self, transactions, changes_by_key, observation, explanations):
        """A transaction's ledger row is visible exactly when its other changes, or later ones, are."""
        for change in transactions:
            is_in_ledger = f"ledger:{change['transaction_id']}" in observation["values"]
            for key in change["values"]:
                if (legal := explanations.get(key)) and (legal[-1]["end"] < change["end"] if is_in_ledger else legal == [change]):
                    self.report_violation("PARTIAL_TRANSACTION", (key, observation["snapshot"], is_in_ledger, change))

    def check_monotonicity(self, visible_changes, observation, explanations):
        """A later snapshot has each visible change, except one that was unacknowledged at a restore."""
        for key, legal in explanations.items():
            if legal:
                change, earlier = visible_changes.get(key, (INITIAL_CHANGE, observation))
                if legal[-1]["end"] < change["end"] and not (change["outcome"] == "unknown" and self.overlaps_restore(earlier["start"], observation["end"])):
                    self.report_violation("CHANGE_REVERTED", (key, earlier["snapshot"], observation["snapshot"], change))
                visible_changes[key] = legal[0], observation

    def check_outcomes(self):
        for event in self.events["change"] + self.events["observation_error"]:
            sqlstate, detail = event.get("sqlstate"), (check.format_clock(event["end"]), self.describe_faults(event["start"], event["end"]), event)
            if sqlstate is None or sqlstate == "40001" and event["kind"] == "change":
                continue
            if sqlstate not in check.FAULT_SQLSTATES:
                self.report_violation("UNEXPECTED_SQLSTATE", detail)
            elif not self.find_faults(event["start"] - 5, event["end"]):
                self.report_violation("ERROR_WITHOUT_FAULT", detail)
        deleted_keys = set()
        for change in self.events["change"]:
            for key in (key for key in change["values"] if key.startswith("class:") and key not in deleted_keys):
                deleted_keys.add(key)
                expected_count = (self.records.summarize_records(int(key[6:]), {}, change["values"][key]) or [0])[0]
                if change["outcome"] == "acknowledged" and change["row_count"] != expected_count:
                    self.report_violation("WRONG_DELETE_COUNT", (expected_count, change))
        if (offsets := [event for event in self.events["observation"] if "snapshot" in event][-1]["offsets"]) and (
                self.records.summarize_records(None, offsets, self.events["offsets"][-1]["offsets"])):
            self.report_violation("MIRROR_INCOMPLETE", offsets)
        for event in self.events["harness_error"]:
            self.report_violation("HARNESS_ERROR", event["message"])

    def check_coverage(self):
        """Each operation must have succeeded before and after each restore, or the run proves too little."""
        counts = collections.Counter((change["operation"], change["outcome"]) for change in self.events["change"])
        self.print_note("changes (acknowledged/unknown/refused): " + ", ".join(
            f"{name} {counts[name, 'acknowledged']}/{counts[name, 'unknown']}/{counts[name, 'refused']}" for name in REQUIRED_OPERATIONS))
        for restore, name in itertools.product(self.restores, REQUIRED_OPERATIONS):
            if len({change["end"] < restore["start"] for change in self.events["change"] if (change["operation"], change["outcome"]) == (name, "acknowledged")}) < 2:
                self.report_violation("OPERATION_NOT_COVERED", name)

    def check_writes(self):
        self.check_changes()
        self.check_outcomes()
        self.check_coverage()
        return self.violations


def accept_documented_restore_errors(history):
    """The emptied catalog has no tables, users or snapshots until the restore, at which earlier snapshots expire."""
    restores = [event for event in history if event["kind"] == "fault" and event["fault"] == "restore"]
    for event in history:
        if any(event.get("transaction_start", event.get("start", 0)) <= restore["heal_time"] and restore["start"] <= event["end"] for restore in restores):
            if event["kind"] == "read" and not event["values"]:
                continue
            if event.get("sqlstate") in ("42P01", "22023", "28000", "72000"):
                event = {**event, "sqlstate": "58030"}
        yield event


def run_self_test(database, history):
    """Plants one violation at a time in the final observations; each must raise the count of its kind."""
    observations = [event for event in history if event["kind"] == "observation"]
    history = [event for event in history if event["kind"] in ("change", "fault", "offsets")] + observations[-6:]
    baseline = WriteChecker(database, history, False)
    baseline.check_writes()
    final_values, final_offsets = {**history[-3]["values"], **history[-1]["values"]}, history[-3]["offsets"]
    last_changes = {key: event for event in history if event["kind"] == "change" for key in event["values"]}

    def find_key(prefix, operation, outcome="acknowledged", condition=lambda change: True):
        return next(key for key, change in reversed(last_changes.items())
                    if key.startswith(prefix) and (change["operation"], change["outcome"]) == (operation, outcome) and condition(change))

    def set_value(key, value, index=-3):
        return lambda events: events[index]["values"].update({key: value}) if value else events[index]["values"].pop(key)

    def edit_change(key, **fields):
        return lambda events: events[history.index(last_changes[key])].update(fields)

    def observe_earlier_summary(operation):
        change = [event for event in history if event.get("operation") == operation and event["outcome"] == "acknowledged" and "summary:" in event["values"]][-1]
        return lambda events: events.append({"kind": "observation", "node": "x", "start": change["end"] + 0.01, "end": change["end"] + 0.02,
                                             "prefixes": [], "values": {"summary:": None}})

    inserted = find_key("batch", "insert", condition=lambda change: change["isolation"])
    deleted = find_key("class", "delete_records", condition=lambda change: change["row_count"])
    imported = next(key for event in history if event.get("operation") == "import" and event["outcome"] == "acknowledged" for key in event["values"])
    untouched, untouched_value = f"class:{CLASS_COUNT}", final_values[f"class:{CLASS_COUNT}"]
    mutations = [
        ("LOST_INSERT", "an inserted batch is missing", [set_value(inserted, None)]),
        ("WRONG_ROWS", "an INSERT applied twice", [set_value(inserted, [2 * value for value in final_values[inserted]])]),
        ("WRONG_ROWS", "an INSERT applied in part", [set_value(inserted, [199, 19900])]),
        ("WRONG_ROWS", "an import applied twice", [set_value(imported, [4000, 3998000])]),
        ("WRONG_ROWS", "a DELETE removed another row", [set_value(untouched, [untouched_value[0] - 1, untouched_value[1] - 5])]),
        ("WRONG_ROWS", "CREATE TABLE AS missed a row", [lambda events: events[-3]["values"]["summary:"][0].__setitem__(1, final_values["summary:"][0][1] - 1)]),
        ("LOST_IMPORT", "an import is missing", [set_value(imported, None), edit_change(imported, operation="import", outcome="acknowledged")]),
        ("LOST_DELETE_RECORDS", "deleted Kafka rows returned", [set_value(deleted, baseline.records.summarize_records(int(deleted[6:]), {}, final_offsets))]),
        ("LOST_DELETE_BATCH", "deleted inserted rows returned", [set_value(
            find_key("batch", "delete_batch", condition=lambda change: [100, 9900] in change["values"].values()), [200, 19900])]),
        ("LOST_CREATE_TABLE_AS", "a created table is missing", [set_value(find_key("table", "create_table_as"), None)]),
        ("LOST_TRUNCATE", "a replacement is not visible", [observe_earlier_summary("truncate")]),
        ("LOST_SWAP", "a swap is not visible", [observe_earlier_summary("swap")]),
        ("LOST_GRANT", "a granted read is refused", [lambda events: events[-1]["values"].update({find_key("select", "grant"): None})]),
        ("LOST_REVOKE", "a revoked INSERT is accepted", [set_value(find_key("insert", "revoke"), True, -1)]),
        ("UNCOMMITTED_CHANGE_VISIBLE", "a rolled-back INSERT is visible", [set_value(find_key("batch", "insert", "refused"), [200, 19900])]),
        ("PARTIAL_TRANSACTION", "one of two tables changed", [edit_change(inserted, outcome="unknown"), set_value(inserted, None)]),
        ("PARTIAL_TRANSACTION", "a view changed without its table", [lambda events: events[-2].update(table_version=-1)]),
        ("CHANGE_REVERTED", "a visible change disappeared", [edit_change(inserted, outcome="unknown"), set_value(inserted, None)]),
        ("WRONG_DELETE_COUNT", "a wrong command tag", [lambda events: next(
            event for event in events if event.get("operation") == "delete_records" and event["values"]).update(row_count=9999, outcome="acknowledged")]),
        ("MIRROR_INCOMPLETE", "ingest stopped", [lambda events: events[-3]["offsets"].update({"0": 1})]),
        ("UNEXPECTED_SQLSTATE", "an internal error", [edit_change(inserted, sqlstate="XX000")])]
    missed_count = 0
    for name, description, steps in mutations:
        events = copy.deepcopy(history)
        for step in steps:
            step(events)
        is_detected = len(WriteChecker(database, events, False).check_writes()[name]) > len(baseline.violations[name])
        missed_count += not is_detected
        print(name, f"({description})", "detected" if is_detected else "MISSED")
    return missed_count


def main():
    with open(f"{sys.argv[1]}/history.jsonl") as history_file:
        history = list(accept_documented_restore_errors([json.loads(line) for line in history_file]))
    database = check.load_database(sys.argv[1])
    print("records:", database.execute("SELECT status, count(*) FROM sent GROUP BY 1").fetchall())
    print("events:", dict(collections.Counter(event["kind"] for event in history)))
    checker = WriteChecker(database, history)
    checker.check_history()
    violations = checker.check_writes()
    for name, details in violations.items():
        print(f"VIOLATION {name}: {len(details)}")
        for detail in details[:: max(1, len(details) // 8)]:
            print("   ", str(detail)[:900])
    missed_count = check.run_self_test(database, history) + run_self_test(database, history)
    print("FAIL" if violations or missed_count else "PASS", f"violations={sum(map(len, violations.values()))} missed_planted_violations={missed_count}")
    sys.exit(1 if violations or missed_count else 0)


if __name__ == "__main__":
    main()
