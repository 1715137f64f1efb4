"""Runs `bench peak` on a checkout with trace.patch, and prints where the time of its queries went.

Usage, from the checkout's root: measure.py OUTPUT_DIRECTORY [FLAGS OF bench peak...]
"""
import collections
import datetime
import json
import os
import pathlib
import re
import statistics
import subprocess
import sys
import threading
import time

Task = collections.namedtuple("Task", "arrival end running reading queued core cpu row_count")
Call = collections.namedtuple("Call", "start end is_answered")
COMPONENTS = ("cpu", "preempted", "read", "queue", "send")


def read_counters():
    cpu_ticks = [int(value) for value in open("/proc/stat").readline().split()[1:9]]
    disks = [line.split() for line in open("/proc/diskstats") if re.search(r" (vd|sd)[a-z] ", line)]
    loopback = next(line for line in open("/proc/net/dev") if "lo:" in line).split(":")[1].split()
    return [time.monotonic_ns(), *cpu_ticks, *(sum(int(disk[index]) for disk in disks) for index in (5, 9, 12)), int(loopback[0])]


def run_benchmark(output_directory, flags):
    """Returns the machine's counters at the start and the end of the measured time."""
    readings, timers = [], []
    process = subprocess.Popen(
        ["bin/loglake", "bench", "peak", "--output", output_directory, *flags], text=True, stderr=subprocess.PIPE,
        stdout=subprocess.DEVNULL, env={**os.environ, "TRACE_DIRECTORY": str(output_directory / "trace")})
    for line in process.stderr:
        print(line, end="", file=sys.stderr)
        for text in re.findall(r"\S+Z", line.partition("the measurement runs from")[2]):
            delay = datetime.datetime.fromisoformat(text).timestamp() - time.time()
            timers.append(threading.Timer(delay, lambda: readings.append(read_counters())))
            timers[-1].daemon = True
            timers[-1].start()
    process.wait()
    return readings


def split_task(call, task, dispatch_time):
    """Divides the time from a query's first task to this task's reply among COMPONENTS."""
    cpu = task.running * min(1, task.cpu / max(1, task.core))
    worker_time = task.running + task.reading + task.queued
    return (cpu, task.running - cpu, task.reading, task.queued, call.end - dispatch_time - worker_time)


def read_queries(trace_directory, start_time, end_time):
    queries, calls, tasks = {}, collections.defaultdict(dict), collections.defaultdict(dict)
    cpu_by_query, rows_by_query = collections.Counter(), collections.Counter()
    for path in trace_directory.iterdir():
        for line in open(path):
            if not line.endswith("\n"):
                continue
            kind, query_id, name, *values = line.split()
            values = [int(value) for value in values]
            if kind == "query":
                queries.setdefault(query_id, (name, *values))
                continue
            record = Task(*values) if kind == "task" else Call(*values)
            by_node = (tasks if kind == "task" else calls)[query_id]
            by_node[name] = min(record, by_node.get(name, record))
            if kind == "task":
                cpu_by_query[query_id] += record.cpu
                rows_by_query[query_id] += record.row_count
    for query_id, (query_class, start, end, range_rows, exchange_bytes) in queries.items():
        if not (start_time <= end <= end_time and calls[query_id]):
            continue
        by_end = sorted(calls[query_id].items(), key=lambda item: item[1].end)
        dispatch_time = min(call.start for _, call in by_end)
        parts = [split_task(call, tasks[query_id][node], dispatch_time)
                 if call.is_answered and node in tasks[query_id] else None for node, call in by_end]
        half_index, ninety_index = (len(by_end) - 1) // 2, -(-len(by_end) * 9 // 10) - 1
        times = [dispatch_time, *(by_end[index][1].end for index in (half_index, ninety_index, -1)), end]
        yield dict(query_class=query_class, times=[value - start for value in times], last_node=by_end[-1][0],
                   early_parts=[part for part in parts[:ninety_index + 1] if part], last_part=parts[-1],
                   cpu=cpu_by_query[query_id], row_count=rows_by_query[query_id], range_rows=range_rows,
                   exchange_bytes=exchange_bytes)


def find_cause(query):
    """Returns the component in which the last task exceeds the median of the others most."""
    if query["last_part"] is None or not query["early_parts"]:
        return "hedged"
    if query["early_parts"] == [query["last_part"]]:
        return max(zip(query["last_part"], COMPONENTS))[1]
    medians = [statistics.median(values) for values in zip(*query["early_parts"])]
    return max(zip((last - median for last, median in zip(query["last_part"], medians)), COMPONENTS))[1]


def format_shares(counts, limit):
    return ",".join(f"{name}{100 * count / counts.total():.0f}" for name, count in counts.most_common(limit))


def print_queries(label, queries):
    times = "/".join(f"{statistics.mean(values) / 1e6:.0f}" for values in zip(*(query["times"] for query in queries)))
    totals = [sum(values) for values in zip(*(part for query in queries for part in query["early_parts"]))]
    causes = format_shares(collections.Counter(map(find_cause, queries)), 3)
    nodes = format_shares(collections.Counter(query["last_node"].removeprefix("query-") + ":" for query in queries), 2)
    print(label, "ms", times, "%", "/".join(f"{100 * value / sum(totals):.1f}" for value in totals),
          f"cpu {statistics.mean(query['cpu'] for query in queries) / 1e6:.0f} last", causes, nodes)


def print_summary(output_directory, readings):
    report = json.load(open(output_directory / "report.json"))
    for name in ("funnel", "campaign", "lookup", "freshness", "varied_scans", "heavy_scans"):
        if report[name]["count"]:
            print(name, "p50/p99 s", *(f"{float(report[name][key]):.3f}" for key in ("p50", "p99")), "failed", report[name]["failed_count"])
    print(f"scans/s {report['scans_per_second']:.0f} records/s {report['records_per_second']:.0f} rows {report['start_row_count']}",
          f"verified {report['verified_count']}/{report['sample_count']} wrong {len(report['wrong_answers'])}", str(report["errors"])[:120])
    print("cores", *(f"{role} {count:.1f}" for role, count in report["cores_by_role"].items()))
    elapsed, *ticks, read_sectors, written_sectors, disk_millis, loopback_bytes = (end - start for start, end in zip(*readings))
    print("user/nice/system/idle/iowait/irq/softirq/steal %", "/".join(f"{100 * value / sum(ticks):.1f}" for value in ticks))
    print(f"MB/s read {read_sectors * 512e3 / elapsed:.0f} written {written_sectors * 512e3 / elapsed:.0f}",
          f"loopback {loopback_bytes * 1e3 / elapsed:.0f}; disk busy {disk_millis * 1e8 / elapsed:.0f}%")
    all_queries = list(read_queries(output_directory / "trace", readings[0][0], readings[1][0]))
    print("ms: dispatch/half/90%/last/end; %:", "/".join(COMPONENTS))
    for query_class in ("funnel", "campaign", "lookup"):
        queries = sorted((query for query in all_queries if query["query_class"] == query_class), key=lambda query: query["times"][-1])
        count = len(queries)
        print(query_class, f"n {count} mean", *(f"{key} {statistics.mean(query[key] for query in queries):.3g}"
                                                for key in ("cpu", "range_rows", "row_count", "exchange_bytes")))
        print_queries(" typical", queries[count * 45 // 100:count * 55 // 100 + 1])
        print_queries(" slowest", queries[count * 99 // 100:])


if __name__ == "__main__":
    directory = pathlib.Path(sys.argv[1]).resolve()
    (directory / "trace").mkdir(parents=True)
    print_summary(directory, run_benchmark(directory, sys.argv[2:]))
