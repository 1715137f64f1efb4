#!/usr/bin/env python3
"""Checks a history of daily_load.py, then plants violations in it. Exits 1 on a violation or a missed one."""
import collections
import concurrent.futures
import copy
import json
import pathlib
import sys

import duckdb

import check
import daily_model
import workload
from daily_load import ADDED_COLUMNS
from daily_model import DAY_SECONDS

# A wide row has 5,600 bytes of text, so this many exceed 16 MiB.
PARALLEL_ENCODING_ROW_COUNT = 3100
MAX_QUIET_DELAY_SECONDS = 120


class Model:
    """A group is (batch, age_days, line % 4), the unit that DELETE and retention remove."""

    def __init__(self, history):
        self.midnight, self.database = history[0]["midnight"], duckdb.connect(config={"threads": 6, "memory_limit": "3GB"})
        self.database.execute("CREATE TABLE sent AS " + " UNION ALL ".join(
            daily_model.build_rows_sql(event["batch"], event["row_count"], self.midnight) for event in history if event["kind"] == "batch"))
        self.totals = {row[:3]: row[3:] for row in self.database.execute(daily_model.STATE_SQL.replace("daily", "sent")).fetchall()}

    def compute_prefix_totals(self, group, last_line):
        return self.database.execute("SELECT count(*), sum(line), max(line) FROM sent WHERE batch = ? AND age_days = ? AND line % 4 = ? AND line <= ?",
                                     [*group, last_line]).fetchone()

    def compute_digests(self, read):
        """Returns the expected digest of each dashboard of `read`, over the groups that its snapshot has."""
        cursor, dashboards = self.database.cursor(), daily_model.list_dashboards(self.midnight)
        cursor.execute("CREATE TEMPORARY TABLE groups AS SELECT unnest(?::JSON::BIGINT[][]) AS cells", [json.dumps(read["groups"])])
        cursor.execute("CREATE TEMPORARY VIEW daily AS SELECT sent.* FROM sent JOIN groups ON batch = cells[1] AND age_days = cells[2] AND line % 4 = cells[3] AND line <= cells[6]")
        return {index: workload.digest_rows(cursor.execute(dashboards[index][1]).fetchall()) for index in {result["index"] for result in read["results"]}}


class DailyChecker(check.Checker):
    def __init__(self, model, history, is_verbose=True):
        super().__init__(model.database, history, is_verbose)
        self.model = model

    def check_quiet_tables(self):
        sent = collections.defaultdict(dict)
        for event in self.events["sent"]:
            for topic, record_id, start in event["records"]:
                sent[topic][record_id] = (start, event)
        max_delay = 0
        for final in self.events["quiet_final"]:
            table, rows, records = final["table"], final["rows"], sent[final["topic"]]
            counts = collections.Counter(row[0] for row in rows)
            additions = [(event["end"], 4 + ADDED_COLUMNS.index(event["column"])) for event in self.events["add_column"]
                         if event["table"] == table and event["outcome"] == "acknowledged"]
            for name, record_ids in [
                    ("LOST_RECORD", [key for key, (_, event) in records.items() if event["outcome"] == "acknowledged" and key not in counts]),
                    ("DUPLICATED_RECORD", [key for key, count in counts.items() if count > 1]),
                    ("ABORTED_OR_UNSENT_RECORD", [key for key in counts if key not in records or records[key][1]["outcome"] == "refused"]),
                    ("CHANGED_RECORD", [row[0] for row in rows if not row[3] or set(row[4:]) - {None, row[0]}]),
                    ("LOST_FIELD", [row[0] for row in rows if row[0] in records and any(records[row[0]][0] > end and row[index] is None for end, index in additions)])]:
                if record_ids:
                    self.report_violation(name, f"{table}: {len(record_ids)} rows, such as {sorted(record_ids)[:3]}")
            reads = [read for read in self.events["quiet_read"] if read["table"] == table]
            for read in reads:
                visible_ids = {row[0] for row in rows if row[2] < read["offsets"].get(str(row[1]), 0)}
                if read["totals"] != [len(visible_ids), sum(visible_ids)]:
                    self.report_violation("WRONG_QUIET_ANSWER", read)
                if any(other["end"] < read["start"] and other["totals"][0] > read["totals"][0] for other in reads):
                    self.report_violation("STALE_SNAPSHOT", read)
                delay = read["start"] - min((records[key][1]["end"] for key in (counts.keys() - visible_ids) & records.keys()), default=read["start"])
                max_delay = max(max_delay, delay)
                if delay > MAX_QUIET_DELAY_SECONDS:
                    self.report_violation("LATE_RECORD", (delay, read))
        self.print_note(f"worst freshness of a quiet table: {max_delay:.0f} s")

    def check_groups(self):
        """Each group is whole or absent as the acknowledged statements require. Only Kafka and imports may show a prefix."""
        batches, deletions = {event["batch"]: event for event in self.events["batch"]}, collections.defaultdict(list)
        for event in self.events["delete"]:
            if event["outcome"] != "refused":
                deletions[event["batch"], event["remainder"]].append(event)
        first_seen_times, removal_times = {}, {}
        for read in self.events["dashboards"]:
            totals, visibility = {tuple(row[:3]): tuple(row[3:]) for row in read["groups"]}, collections.defaultdict(set)
            retention_days = min([30] + [event["day_count"] for event in self.events["retention"] if event["start"] < read["end"]])
            report = lambda name, key: self.report_violation(name, f"{read['node']} {check.format_clock(read['start'])} {key} {totals.get(key)} {batches.get(key[0])}")
            for group in totals.keys() - self.model.totals.keys():
                report("WRONG_ROWS", group)
            for group, expected in self.model.totals.items():
                batch, group_deletions = batches[group[0]], deletions[group[0], group[2]]
                may_be_expired = group[1] >= 0 and self.model.midnight + (1 - group[1] + retention_days) * DAY_SECONDS <= read["end"]
                may_be_deleted = any(event["start"] < read["end"] for event in group_deletions)
                was_seen = first_seen_times.get(group, float("inf")) < read["start"]
                is_saved = was_seen or batch["outcome"] == "acknowledged" and (read["is_final"] if batch["method"] == "kafka" else batch["end"] < read["start"])
                is_atomic = batch["method"] in ("insert", "copy")
                if not may_be_expired and (is_atomic or may_be_deleted):
                    visibility[group[0], group[2] if may_be_deleted else None].add(group in totals)
                if group not in totals:
                    if is_saved and not (may_be_expired or may_be_deleted):
                        report("LOST_ROWS", group)
                    if was_seen:
                        removal_times.setdefault(group, read["end"])
                elif batch["outcome"] == "refused":
                    report("REFUSED_ROWS_VISIBLE", group)
                elif removal_times.get(group, float("inf")) < read["start"] or any(
                        event["outcome"] == "acknowledged" and event["end"] < read["start"] for event in group_deletions):
                    report("REMOVED_ROWS_VISIBLE", group)
                elif totals[group] == expected:
                    first_seen_times.setdefault(group, read["end"])
                # Retention may drop the files of an expired day in several commits.
                elif not (may_be_expired and totals[group][0] < expected[0]) and (
                        is_saved or is_atomic or totals[group] != self.model.compute_prefix_totals(group, totals[group][2])):
                    report("WRONG_ROWS", group)
                elif may_be_expired:
                    read["has_partly_expired_day"] = True
            for key, values in visibility.items():
                if len(values) > 1:
                    report("PARTIAL_STATEMENT", key)

    def check_dashboards(self):
        reads = [read for read in self.events["dashboards"] if not read.get("has_partly_expired_day")]
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            for read, digests in zip(reads, executor.map(self.model.compute_digests, reads)):
                for result in read["results"]:
                    if any(result[key] != digests[result["index"]][key] for key in ("row_count", "checksum")):
                        self.report_violation("WRONG_DASHBOARD_ANSWER", (read["node"], check.format_clock(read["start"]), result, digests[result["index"]]))
        self.print_note(f"{sum(len(read['results']) for read in reads)} dashboard answers checked at {len(reads)} of {len(self.events['dashboards'])} snapshots")

    def check_operations(self):
        for event in (event for events in self.events.values() for event in events if "sqlstate" in event):
            if event["sqlstate"] not in check.FAULT_SQLSTATES:
                self.report_violation("UNEXPECTED_SQLSTATE", event)
            elif not self.find_faults(event["start"] - 5, event["end"]):
                self.report_violation("ERROR_WITHOUT_FAULT", event)
        for name, events in (("NODE_EXITED", self.events["exit"]), ("HARNESS_ERROR", self.events["harness_error"]),
                             ("NO_RECOVERY", [event for event in self.events["fault"] if not event["is_recovered"]]),
                             ("VERIFY_FAILED", [event for event in self.events["verify"] if event["status"]]),
                             ("PARTITION_NOT_RUNNING", [row for row in self.events["partitions"][-1]["rows"] if row[2] != "running"])):
            for event in events:
                self.report_violation(name, event)

    def check_coverage(self, log_text):
        files = [row for event in self.events["files"] for row in event["rows"]]
        final_reads = [read for read in self.events["dashboards"] if read["is_final"]]
        path_counts = {"path_streamed": 0}
        for event in self.events["paths"]:
            path_counts.update({name: max(int(count), path_counts.get(name, 0)) for name, count in event["counts"].items() if "streamed" in name or "reuse" in name})
        counts = {
            **path_counts,
            "quiet assignments": log_text.count("quiet=true"), "trimmed quiet topics": len(self.events["trimmed"][-1]["topics"]),
            "level-3 files": max((row[2] for row in files if row[:2] == ["daily", 3]), default=0),
            "deletions": sum(event["outcome"] == "acknowledged" for event in self.events["delete"]), "final reads": len(final_reads),
            "expired days": 11 - len({row[1] for read in final_reads for row in read["groups"] if row[0] == 0})}
        # These depend on the timing of faults, so a count of 0 is no violation.
        optional_counts = {"sightings of checkpoints over 16 MiB": sum(row[:2] == ["quiet_0", 0] and row[3] > PARALLEL_ENCODING_ROW_COUNT for row in files),
                           "killed imports": sum(event.get("statuses", [0])[0] == -9 for event in self.events["batch"]),
                           **collections.Counter(sorted(f"{event['method']} {event['outcome']}" for event in self.events["batch"]))}
        print("coverage:", ", ".join(f"{name} {count}" for name, count in {**counts, **optional_counts}.items()))
        for name, count in counts.items():
            if count <= 0:
                self.report_violation("NOT_COVERED", name)

    def check_history(self):
        for run_check in (self.check_quiet_tables, self.check_groups, self.check_dashboards, self.check_operations):
            run_check()
        return self.violations


def run_self_test(model, history):
    """Plants one violation at a time; each must raise the count of its kind."""
    table = next(event["table"] for event in history if event["kind"] == "add_column" and event["table"] != "quiet_0")
    final_read = next(event for event in reversed(history) if event["kind"] == "dashboards")
    history = [event for event in history if event["kind"] not in ("dashboards", "read") and event.get("table", table) == table]
    history.append({**final_read, "results": []})
    baseline = DailyChecker(model, history, False).check_history()
    find_group = lambda event: next(row for row in event["groups"] if row[:3] == [0, 1, 3])
    deletion = next(event for event in history if event["kind"] == "delete" and event["outcome"] == "acknowledged")
    deleted_group = (deletion["batch"], -1, deletion["remainder"])
    mutations = [
        ("LOST_RECORD", "quiet_final", lambda event: event["rows"].remove(min(event["rows"]))),
        ("DUPLICATED_RECORD", "quiet_final", lambda event: event["rows"].append(event["rows"][0])),
        ("ABORTED_OR_UNSENT_RECORD", "quiet_final", lambda event: event["rows"][0].__setitem__(0, 1)),
        ("CHANGED_RECORD", "quiet_final", lambda event: event["rows"][0].__setitem__(3, False)),
        ("LOST_FIELD", "quiet_final", lambda event: max(event["rows"]).__setitem__(slice(4, None), [None] * len(ADDED_COLUMNS))),
        ("WRONG_QUIET_ANSWER", "quiet_read", lambda event: event.update(totals=[1, 1])),
        ("LOST_ROWS", "dashboards", lambda event: event["groups"].remove(find_group(event))),
        ("PARTIAL_STATEMENT", "dashboards", lambda event: event["groups"].remove(find_group(event))),
        ("WRONG_ROWS", "dashboards", lambda event: find_group(event).__setitem__(3, find_group(event)[3] + 1)),
        ("REMOVED_ROWS_VISIBLE", "dashboards", lambda event: event["groups"].append([*deleted_group, *model.totals[deleted_group]])),
        ("REFUSED_ROWS_VISIBLE", "batch", lambda event: event.update(outcome="refused")),
        ("WRONG_DASHBOARD_ANSWER", "dashboards", lambda event: event.update(groups=[find_group(event)], results=final_read["results"][:3]))]
    missed_count = 0
    for name, kind, mutate_event in mutations:
        index = next(index for index, event in enumerate(history) if event["kind"] == kind)
        events = [*history[:index], copy.deepcopy(history[index]), *history[index + 1:]]
        mutate_event(events[index])
        is_detected = len(DailyChecker(model, events, False).check_history()[name]) > len(baseline[name])
        missed_count += not is_detected
        print(name, "detected" if is_detected else "MISSED")
    return missed_count


def main():
    directory = pathlib.Path(sys.argv[1])
    history = [json.loads(line) for line in (directory / "history.jsonl").read_text().splitlines()]
    print("events:", dict(collections.Counter(event["kind"] for event in history)))
    model = Model(history)
    checker = DailyChecker(model, history)
    checker.check_coverage("".join(path.read_text() for path in directory.glob("logs/w*.log")))
    for name, details in checker.check_history().items():
        print(f"VIOLATION {name}: {len(details)}")
        for detail in details[:: max(1, len(details) // 5)]:
            print("   ", str(detail)[:900])
    violation_count, missed_count = sum(map(len, checker.violations.values())), run_self_test(model, history)
    print("FAIL" if violation_count or missed_count else "PASS", f"violations={violation_count} missed_planted_violations={missed_count}")
    sys.exit(1 if violation_count or missed_count else 0)


if __name__ == "__main__":
    main()
