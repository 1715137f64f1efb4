"""A local cluster whose launcher can change between starts."""
import base64, contextlib, json, os, shutil, signal, subprocess, tempfile, time, urllib.error, urllib.request
from pathlib import Path
from confluent_kafka import Producer

OLD_LAUNCHER = os.environ.get("OLD_LAUNCHER", "../e72d234/bin/loglake")
NEW_LAUNCHER = os.path.abspath(os.environ.get("NEW_LAUNCHER", "bin/loglake"))
START_TIME = time.monotonic()
failures = []
signal.signal(signal.SIGTERM, signal.default_int_handler)


def log(*values):
    print(f"[{time.monotonic() - START_TIME:4.0f}s]", *values, flush=True)


def wait_until(condition, timeout_seconds=90, interval_seconds=0.3):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def check_equal(name, actual, expected):
    if actual != expected:
        failures.append(name)
    log(f"ok {name}" if actual == expected else f"FAIL {name}: actual={actual}, expected={expected}")


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, launcher):
        self.launcher = launcher
        self.root = Path(tempfile.mkdtemp(prefix="loglake-import-"))
        self.state_directory = self.root / "state"
        self.directory = self.state_directory / "cluster"
        self.processes = []

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        for process in self.processes:
            process.kill()
        self.kill_nodes()
        if failures or exception_type:
            log("kept", self.root)
        else:
            shutil.rmtree(self.root)

    def start_tool(self, *arguments):
        self.processes.append(subprocess.Popen([self.launcher, *map(str, arguments), "--dir", self.directory],
                                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return self.processes[-1]

    def run_tool(self, *arguments):
        return wait_for_result(self.start_tool(*arguments))

    def create(self, base_port, settings, **node_counts):
        (self.state_directory / "witness").mkdir(parents=True)
        settings = {"catalog.witness_directory": self.state_directory / "witness", "writer.checkpoint_interval": "1s",
                    "catalog.claim_interval": "1s", "compaction.level0_delay": "3s", **settings}
        result = self.start(f"--base-port={base_port}", "--cores=4", "--memory=6GiB",
                            *(f"--{role}={count}" for role, count in {"writer": 1, "query": 1, **node_counts}.items()),
                            *(f"--set={key}={value}" for key, value in settings.items()))
        assert result[0] == 0, result

    def start(self, *options):
        result = self.run_tool("cluster", "start", *options)
        output = self.run_tool("cluster", "status", "--json")[1]
        self.status = json.JSONDecoder().raw_decode(output[output.index("{"):])[0]
        return result

    def kill_nodes(self, pattern="*", signal_number=signal.SIGKILL):
        process_ids = []
        for path in self.directory.glob(f"run/{pattern}.pid"):
            with contextlib.suppress(OSError):
                process_id = int(path.read_text().split()[0])
                if str(self.directory) in Path(f"/proc/{process_id}/cmdline").read_text():
                    os.kill(process_id, signal_number)
                    process_ids.append(process_id)
        assert wait_until(lambda: not any(map(is_running, process_ids)))
        return len(process_ids)

    def run_query(self, sql, user="admin", password=None):
        """Returns the rows, or the text of the error."""
        password = password or self.status["sql_urls"][0].split(":")[2].split("@")[0]
        token = base64.b64encode(f"{user}:{password}".encode()).decode()
        request = urllib.request.Request(self.status["http_urls"][0] + "/v1/query", json.dumps({"sql": sql}).encode(),
                                         {"Authorization": "Basic " + token, "Content-Type": "application/json"})
        try:
            return json.load(urllib.request.urlopen(request, timeout=90)).get("rows", [])
        except urllib.error.HTTPError as error:
            return "{sqlstate}: {message}".format(**json.load(error)["error"])
        except OSError as error:
            return repr(error)

    def execute_statement(self, sql):
        result = self.run_query(sql)
        assert not isinstance(result, str), (sql, result)
        return result

    def check_query(self, name, sql, expected):
        wait_until(lambda: self.run_query(sql) == expected, 60, 1)
        check_equal(name, self.run_query(sql), expected)

    def write_file(self, name, lines):
        with open(self.root / name, "w") as output_file:
            output_file.writelines(lines)
        return self.root / name

    def import_file(self, table, *arguments):
        return self.run_tool("import", "--table", table, *arguments)

    def produce_records(self, topic, values):
        errors = []
        producer = Producer({"bootstrap.servers": self.status["kafka"], "enable.idempotence": True, "log_level": 0})
        for value in values:
            producer.produce(topic, value if isinstance(value, str) else json.dumps(value),
                             on_delivery=lambda error, _: error and errors.append(error))
        assert producer.flush(90) == 0 and not errors, errors


def wait_for_result(process):
    output = process.communicate()[0]
    return process.returncode, output.strip()


def summarize_ids(row_count):
    return [[row_count, row_count, 0, row_count - 1]]


def create_id_query(table):
    return f"SELECT count(*), count(DISTINCT id), min(id), max(id) FROM {table}"
