"""Runs LogLake nodes as separate processes, each in its own network namespace and tmpfs.

Call enter_sandbox() first. It re-executes the script in a private network and mount namespace,
so no firewall rule, address or mount is visible on the host.
"""
import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

import confluent_kafka
import psycopg

BASE_PORT = int(os.environ.get("BASE_PORT", "10000"))
RPC_PORT, HTTP_PORT, SQL_PORT, KAFKA_PORT, CONTROLLER_PORT = range(BASE_PORT, BASE_PORT + 5)
LISTEN_PORTS = f"{RPC_PORT}-{CONTROLLER_PORT}"
CLIENT_ADDRESS = "10.77.0.254"
ADMIN_PASSWORD = "test-admin-password"
KAFKA_PASSWORD = "test-kafka-password"
LOGLAKE = os.path.abspath("bin/loglake")
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

# Each entry is (id prefix, roles, node.memory, node count).
TOPOLOGIES = {
    "manual": [("ck", "catalog,kafka", "1GiB", 3), ("bq", "blob,query", "1800MiB", 3), ("w", "writer", "768MiB", 2)],
    "combined": [("n", "catalog,kafka,blob,writer,query", "2560MiB", 3)],
    "separate": [("c", "catalog", "384MiB", 3), ("k", "kafka", "1GiB", 3), ("b", "blob", "384MiB", 4),
                 ("w", "writer", "768MiB", 2), ("q", "query", "1500MiB", 3)],
    "wide": [("ck", "catalog,kafka", "1GiB", 1), ("bq", "blob,query", "1500MiB", 5), ("w", "writer", "768MiB", 2)],
}


def enter_sandbox():
    if os.environ.get("HARNESS_SANDBOX") != "1":
        user_flags = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        os.execvpe("unshare", ["unshare", *user_flags, "--net", "--mount", sys.executable, "-u", *sys.argv],
                   {**os.environ, "HARNESS_SANDBOX": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run_shell(f"ip link set lo up && ip link add br0 type bridge && ip addr add {CLIENT_ADDRESS}/24 dev br0"
              " && ip link set br0 up")


def run_shell(command, **options):
    return subprocess.run(command, shell=True, check=True, text=True, **options)


def log_message(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    last_error = None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except (psycopg.Error, OSError) as error:
            last_error = error
        time.sleep(0.5)
    raise TimeoutError(f"{description}: not true after {timeout_seconds} s; last error: {last_error}")


class Node:
    def __init__(self, cluster, node_id, roles, memory, index):
        self.cluster, self.id, self.roles, self.memory = cluster, node_id, roles.split(","), memory
        self.address = f"10.77.0.{index}"
        self.data_directory = f"{cluster.directory}/data/{node_id}"
        self.witness_directory = f"{cluster.directory}/witness/{node_id}"
        self.log_path = f"{cluster.directory}/logs/{node_id}.log"
        self.process = None
        self.expected_running = False
        os.makedirs(self.data_directory)
        os.makedirs(self.witness_directory)
        self.has_ext4_disk, self.is_frozen = node_id in cluster.ext4_node_ids, False
        if self.has_ext4_disk:
            image_path = f"{self.data_directory}.image"
            run_shell(f"truncate -s 1G {image_path} && mkfs.ext4 -q {image_path} && mount -o loop {image_path} {self.data_directory}")
        else:
            run_shell(f"mount -t tmpfs -o size=2g tmpfs {self.data_directory}")
        self.link_name = f"v{index}"
        self.namespace_holder = subprocess.Popen(["unshare", "--net", "sleep", "14400"])
        while os.readlink(f"/proc/{self.namespace_holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.prefix = f"nsenter -t {self.namespace_holder.pid} -n"
        run_shell(f"ip link add v{index} type veth peer name eth0 netns {self.namespace_holder.pid}"
                  f" && ip link set v{index} master br0 up && {self.prefix} sh -c"
                  f" 'ip link set lo up && ip addr add {self.address}/24 dev eth0 && ip link set eth0 up'")

    def start(self, *flags):
        with open(self.log_path, "a") as log_file:
            self.process = subprocess.Popen(
                [*self.prefix.split(), LOGLAKE, "server", "--role", ",".join(self.roles),
                 "--config", self.cluster.config_path, f"--node.id={self.id}", f"--node.bind_host={self.address}",
                 f"--node.data_dir={self.data_directory}", f"--node.memory={self.memory}", "--node.cores=2",
                 f"--catalog.witness_directory={self.witness_directory}", *flags],
                stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
                # A session is a scheduling group, so a node's nice values rank only its own threads, as on its own machine.
                start_new_session=True)
        self.expected_running = True

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGKILL, timeout_seconds=70):
        """Returns the exit status, or None if SIGKILL was needed after timeout_seconds."""
        self.expected_running = False
        if not self.is_running():
            return self.process and self.process.returncode
        self.process.send_signal(signal_number)
        try:
            return self.process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            self.dump_threads()
            self.process.kill()
            self.process.wait()
            return None

    def dump_threads(self):
        self.process.send_signal(signal.SIGQUIT)
        time.sleep(1)

    def get_http(self, path):
        credentials = base64.b64encode(f"admin:{ADMIN_PASSWORD}".encode()).decode()
        request = urllib.request.Request(f"http://{self.address}:{HTTP_PORT}{path}",
                                         headers={"Authorization": f"Basic {credentials}"})
        return HTTP_OPENER.open(request, timeout=5).read().decode()

    def get_metric(self, name):
        return sum(float(line.split()[-1]) for line in self.get_http("/metrics").splitlines()
                   if line.startswith((name + " ", name + "{")))

    def is_ready(self):
        try:
            self.get_http("/ready")
            return True
        except OSError:
            return False

    def set_firewall(self, input_rules="", output_rules=""):
        """Replaces the nftables rules in this node's namespace. No arguments: remove all rules."""
        run_shell(f"{self.prefix} nft -f -", input=f"""flush ruleset
table inet faults {{
 chain input {{ type filter hook input priority 0; iif lo accept
  {input_rules}
 }}
 chain output {{ type filter hook output priority 0; oif lo accept
  {output_rules}
 }}
}}
""")

    def cut_network(self, direction="both", peers=None, include_clients=False):
        """direction "in": peers cannot call this node; "out": it cannot call them; or "both"."""
        addresses = [node.address for node in peers or self.cluster.nodes.values() if node is not self]
        address_set = "{" + ",".join(addresses + [CLIENT_ADDRESS] * include_clients) + "}"
        incoming, outgoing = {"both": ("", ""), "in": (f"tcp dport {LISTEN_PORTS}", f"tcp sport {LISTEN_PORTS}"),
                              "out": (f"tcp sport {LISTEN_PORTS}", f"tcp dport {LISTEN_PORTS}")}[direction]
        self.set_firewall(f"ip saddr {address_set} {incoming} drop", f"ip daddr {address_set} {outgoing} drop")

    def fill_disk(self):
        """Shrinks the tmpfs to its used size."""
        for _ in range(50):
            used_bytes = max(4096, shutil.disk_usage(self.data_directory).used)
            if subprocess.run(["mount", "-o", f"remount,size={used_bytes}", self.data_directory],
                              stderr=subprocess.DEVNULL).returncode == 0:
                return
        raise RuntimeError(f"cannot shrink {self.data_directory}")

    def free_disk(self):
        if not self.has_ext4_disk:
            run_shell(f"mount -o remount,size=2g {self.data_directory}")

    def freeze_disk(self):
        """Blocks all writes to the node's own ext4 image, as a hung disk does."""
        if not (self.has_ext4_disk and os.path.ismount(self.data_directory)):
            raise RuntimeError(f"{self.data_directory} is not the mount point of an ext4 image")
        self.is_frozen = True
        run_shell(f"fsfreeze --freeze {self.data_directory}")

    def unfreeze_disk(self):
        if self.is_frozen:
            run_shell(f"fsfreeze --unfreeze {self.data_directory}")
            self.is_frozen = False

    def limit_bandwidth(self, rate):
        """Limits the traffic to this node to a tc rate such as "8mbit". None removes the limit."""
        run_shell(f"tc qdisc replace dev {self.link_name} root tbf rate {rate} burst 128k latency 50ms" if rate
                  else f"tc qdisc del dev {self.link_name} root")

    def wipe_disk(self):
        run_shell(f"find {self.data_directory} -mindepth 1 -delete")

    def flip_bits(self, generator, roles):
        """Flips one bit in each of up to 20 files of each role."""
        for role in roles:
            paths = [f"{root}/{name}" for root, _, names in os.walk(f"{self.data_directory}/{role}") for name in names]
            for path in generator.sample(paths, min(20, len(paths))):
                with contextlib.suppress(OSError, ValueError, IndexError), open(path, "r+b") as file:
                    offset = generator.randrange(os.path.getsize(path))
                    value = os.pread(file.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
                    os.pwrite(file.fileno(), bytes([value]), offset)

    def clear_witness(self):
        run_shell(f"find {self.witness_directory} -mindepth 1 -delete")

    def save_disk(self):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        try:
            run_shell(f"rm -rf {self.data_directory}.copy && cp -a {self.data_directory} {self.data_directory}.copy")
        finally:
            self.process.send_signal(signal.SIGCONT)

    def restore_disk(self):
        self.wipe_disk()
        run_shell(f"cp -a {self.data_directory}.copy/. {self.data_directory} && rm -rf {self.data_directory}.copy")

    def get_url(self, user="admin", password=ADMIN_PASSWORD):
        return f"postgresql://{user}:{password}@{self.address}:{SQL_PORT}/loglake"

    def connect(self, user="admin", password=ADMIN_PASSWORD):
        return psycopg.connect(self.get_url(user, password), autocommit=True, connect_timeout=20, keepalives_idle=10,
                               keepalives_interval=3, keepalives_count=3, tcp_user_timeout=30000)

    def run_query(self, sql):
        with self.connect() as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else None


class Cluster:
    """A context manager. Without output_directory, it uses and deletes a temporary directory."""

    def __init__(self, topology, settings=None, output_directory=None, ext4_node_ids=()):
        self.ext4_node_ids = ext4_node_ids
        output_directory = output_directory or os.environ.get("OUTPUT_DIRECTORY")
        self.is_temporary = output_directory is None
        self.directory = os.path.abspath(output_directory or tempfile.mkdtemp(prefix="loglake-"))
        self.config_path = f"{self.directory}/loglake.properties"
        self.topology = TOPOLOGIES[topology] if isinstance(topology, str) else topology
        self.settings = settings or {}
        self.nodes = {}

    def __enter__(self):
        try:
            os.makedirs(f"{self.directory}/logs")
            for prefix, roles, memory, node_count in self.topology:
                for number in range(1, node_count + 1):
                    self.add_node(f"{prefix}{number}", roles, memory)
            settings = {
                "auth.admin_password": ADMIN_PASSWORD, "cluster.secret": "test-cluster-secret-0123456789",
                "kafka.password": KAFKA_PASSWORD, "rpc.port": RPC_PORT, "http.port": HTTP_PORT, "sql.port": SQL_PORT,
                "kafka.port": KAFKA_PORT, "kafka.controller_port": CONTROLLER_PORT,
                "kafka.controller_count": 3 if len(self.get_nodes("kafka")) >= 3 else 1,
                **({"blob.min_replicas": 1} if len(self.get_nodes("blob")) == 1 else {}),
                "catalog.addresses": ",".join(f"{node.address}:{RPC_PORT}" for node in self.get_nodes("catalog")),
                **self.settings}
            with open(self.config_path, "w") as config_file:
                config_file.writelines(f"{key}={value}\n" for key, value in settings.items())
            os.chmod(self.config_path, 0o600)
            for node in self.nodes.values():
                node.start()
            wait_until(lambda: all(node.is_ready() for node in self.nodes.values()), 240, "all nodes ready")
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for node in self.nodes.values():
            node.expected_running = False
            node.unfreeze_disk()
        for node in self.nodes.values():
            node.stop()
            node.namespace_holder.kill()
            node.namespace_holder.wait()
            subprocess.run(["umount", "-l", node.data_directory])
        shutil.rmtree(self.directory if self.is_temporary else f"{self.directory}/data", ignore_errors=True)

    def add_node(self, node_id, roles, memory):
        self.nodes[node_id] = Node(self, node_id, roles, memory, len(self.nodes) + 1)
        return self.nodes[node_id]

    def get_nodes(self, role):
        return [node for node in self.nodes.values() if role in node.roles]

    def get_catalog_leader(self):
        return wait_until(lambda: [node for node in self.get_nodes("catalog") if node.is_ready()
                                   and node.get_metric("loglake_catalog_leader") > 0], 60, "catalog leader")[0]

    def get_kafka_config(self, **overrides):
        return {"bootstrap.servers": ",".join(f"{node.address}:{KAFKA_PORT}" for node in self.get_nodes("kafka")),
                "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "loglake",
                "sasl.password": KAFKA_PASSWORD, "log_level": 0, **overrides}


def run_reproduction(reproduce):
    """Exits 1 if reproduce(is_control) returns true, 0 if it returns false and 2 if it raises."""
    enter_sandbox()
    try:
        is_shown = reproduce("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        os._exit(2)
    log_message("BUG SHOWN" if is_shown else "bug not shown")
    os._exit(1 if is_shown else 0)


class Traffic:
    """Produces {"id": n} with acks=all to every partition of a topic in turn, on a background thread."""

    def __init__(self, cluster, topic, partition_count, rate=100, padding_bytes=0):
        self.acknowledged = {}  # id -> (partition, offset, time of the acknowledgement)
        self.stop_event = threading.Event()
        self.producer = confluent_kafka.Producer(cluster.get_kafka_config(**{
            "acks": "all", "request.timeout.ms": 8000, "socket.timeout.ms": 10000,
            "topic.metadata.refresh.interval.ms": 3000, "message.timeout.ms": 30000}))
        self.thread = threading.Thread(target=self.produce_records, daemon=True,
                                       args=(topic, partition_count, rate, padding_bytes))
        self.thread.start()

    def produce_records(self, topic, partition_count, rate, padding_bytes):
        def handle_delivery(error, message):
            if not error:
                self.acknowledged[int(message.key())] = (message.partition(), message.offset(), time.time())

        record_id = 0
        while not self.stop_event.wait(0.1):
            for _ in range(rate // 10):
                record_id += 1
                value = json.dumps({"id": record_id, "padding": "x" * padding_bytes})
                self.producer.produce(topic, value, str(record_id), record_id % partition_count, handle_delivery)
            self.producer.poll(0)
        self.producer.flush(35)

    def stop(self):
        self.stop_event.set()
        self.thread.join()

    def find_missing_records(self, node, table):
        """Returns {id: (partition, offset, time)} of the acknowledged records that a query does not return."""
        acknowledged = dict(self.acknowledged)
        saved_ids = {row[0] for row in node.run_query(f"SELECT id FROM {table}")}
        return {record_id: value for record_id, value in acknowledged.items() if record_id not in saved_ids}

    def wait_for_recovery(self, node, table, timeout_seconds=315):
        """Returns whether, in three consecutive samples, all partitions accept records and none is 25 s late."""
        deadline, healthy_count = time.time() + timeout_seconds, 0
        while time.time() < deadline and healthy_count < 3:
            time.sleep(15)
            try:
                missing = self.find_missing_records(node, table)
            except psycopg.Error as error:
                log_message("query failed:", error.sqlstate, error)
                healthy_count = 0
                continue
            age_seconds = time.time() - min((value[2] for value in missing.values()), default=time.time())
            ack_times = {partition: ack_time for partition, _, ack_time in list(self.acknowledged.values())}
            refusing_partitions = [partition for partition, ack_time in ack_times.items() if time.time() - ack_time > 14]
            healthy_count = healthy_count + 1 if age_seconds < 25 and not refusing_partitions else 0
            log_message(f"{len(missing)} acknowledged records are unqueryable, the oldest for {age_seconds:.0f} s;"
                        f" partitions that accept no record: {sorted(refusing_partitions)}")
        log_message("ready:", {member.id: member.is_ready() for member in node.cluster.nodes.values()})
        log_message("partitions:", node.run_query(
            "SELECT source_partition, writer_ids, lag_records, state, error FROM system.ingest_partitions"))
        return healthy_count == 3
