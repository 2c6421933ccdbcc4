#!/usr/bin/env python3
"""Runs the life cycle of deploy/kubernetes/waybill.yaml in network namespaces, without Kubernetes.

usage: test-kubernetes.py BINARY

Each pod gets the environment of the manifest and of the Dockerfile, a new IP address at each start,
and DNS records as its services publish them. Two clients commit throughout. The script needs
`unshare`, `ip`, `dnsmasq`, `openssl`, PyYAML and the Python client, and changes nothing outside its
own namespaces.
"""

import itertools
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis
import yaml
from redis.sentinel import Sentinel

from waybill import Client, Table, Transaction, WaybillError

REPOSITORY = Path(__file__).resolve().parents[1]
MANIFEST = list(yaml.safe_load_all((REPOSITORY / "deploy/kubernetes/waybill.yaml").read_text()))
SERVICES = [resource for resource in MANIFEST if resource["kind"] == "Service"]
[STATEFUL_SET] = [resource["spec"] for resource in MANIFEST if resource["kind"] == "StatefulSet"]
[CONTAINER] = STATEFUL_SET["template"]["spec"]["containers"]
NAMESPACE = "ledger"
SUBNET = "10.74.0"
TIMEOUT_S = 120


def run_command(command: str) -> None:
    subprocess.run(["bash", "-euc", command], check=True)


def wait_until(description: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timeout waiting until {description}"
        time.sleep(0.05)


@dataclass
class Pod:
    name: str
    ip_address: str
    process: subprocess.Popen[bytes]
    is_ready: bool = False


class Cluster:
    """The kubelet and the name server. The working directory holds the volumes and the secret."""

    def __init__(self, binary: Path) -> None:
        self.binary = binary
        self.pods: dict[int, Pod] = {}
        self._host_numbers = itertools.count(2)
        self._lock = threading.Lock()
        Path("hosts").touch()
        Path("resolv.conf").write_text(
            f"nameserver {SUBNET}.1\noptions ndots:5\n"
            f"search {NAMESPACE}.svc.cluster.local svc.cluster.local cluster.local\n"
        )
        run_command(f"""mount -t tmpfs tmpfs /run; mount --bind resolv.conf /etc/resolv.conf
            ip link set lo up; ip link add pods up type bridge
            ip address add {SUBNET}.1/24 dev pods""")
        options = "--no-daemon --conf-file=/dev/null --no-resolv --no-hosts --local=/#/"
        self._name_server = subprocess.Popen(
            ["dnsmasq", *options.split(), f"--addn-hosts={Path.cwd()}/hosts"],
            stderr=subprocess.PIPE,
        )
        assert self._name_server.stderr.readline().startswith(b"dnsmasq: started")
        threading.Thread(target=self._name_server.stderr.read, daemon=True).start()
        self._is_stopping = False
        self._prober = threading.Thread(target=self._probe_pods)
        self._prober.start()

    def stop_pods(self) -> None:
        self._is_stopping = True
        self._prober.join()
        for index in list(self.pods):
            self.delete_pod(index, signal.SIGKILL)

    def start_pod(self, index: int) -> None:
        name, host_number = f"waybill-{index}", next(self._host_numbers)
        ip_address, device = f"{SUBNET}.{host_number}", f"pod{host_number}"
        run_command(f"""ip netns add {device}; ip -n {device} link set lo up
            ip link add {device} up master pods type veth peer eth0 netns {device}
            ip -n {device} address add {ip_address}/24 dev eth0; ip -n {device} link set eth0 up""")
        with open(f"{name}.log", "a") as log:
            command = ["nsenter", f"--net=/run/netns/{device}", self.binary, "serve"]
            environment = self._build_environment(name, f"zone-{index}")
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        self.pods[index] = Pod(name, ip_address, process)
        self._publish_records()

    def delete_pod(self, index: int, signal_number: int) -> None:
        """After SIGKILL no packet leaves the pod, as after the loss of its machine."""
        pod = self.pods[index]
        unplug = f"ip link set pod{pod.ip_address.rpartition('.')[2]} down"
        if signal_number == signal.SIGKILL:
            run_command(unplug)
        pod.process.send_signal(signal_number)
        assert pod.process.wait(TIMEOUT_S) in (0, -signal.SIGKILL)
        run_command(unplug)
        del self.pods[index]
        self._publish_records()

    def wait_until_ready(self) -> None:
        wait_until("all pods are ready", lambda: all(pod.is_ready for pod in self.pods.values()))

    def _build_environment(self, name: str, zone: str) -> dict[str, str]:
        dockerfile = (REPOSITORY / "deploy/Dockerfile").read_text()
        environment = dict(re.findall(r"(WAYBILL_\w+)=(\S+)", dockerfile))
        fields = {"metadata.name": name, "metadata.namespace": NAMESPACE}
        fields["metadata.labels['topology.kubernetes.io/zone']"] = zone
        for entry in CONTAINER["env"]:
            value = entry.get("value") or fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            environment[entry["name"]] = re.sub(
                r"\$\((\w+)\)", lambda it: environment[it[1]], value
            )
        volumes = {"data": name, "secrets": "secrets"}
        for mount in CONTAINER["volumeMounts"]:
            for variable, value in environment.items():
                environment[variable] = re.sub(
                    f"^{mount['mountPath']}", volumes[mount["name"]], value
                )
        return environment | {"WAYBILL_MEMORY_LIMIT": "512MiB", "PATH": os.environ["PATH"]}

    def _probe_pods(self) -> None:
        probe = CONTAINER["readinessProbe"]["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in CONTAINER["ports"]}
        # The kubelet checks no certificate either.
        handler = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)
        while not self._is_stopping:
            for pod in list(self.pods.values()):
                url = f"{probe['scheme']}://{pod.ip_address}:{ports[probe['port']]}{probe['path']}"
                try:
                    pod.is_ready = opener.open(url, timeout=1).status == 200
                except OSError:
                    pod.is_ready = False
            self._publish_records()
            time.sleep(0.2)

    def _publish_records(self) -> None:
        with self._lock:
            lines = []
            for service, pod in itertools.product(SERVICES, list(self.pods.values())):
                name = service["metadata"]["name"]
                if pod.is_ready or service["spec"].get("publishNotReadyAddresses"):
                    names = [name] + [f"{pod.name}.{name}"] * (name == STATEFUL_SET["serviceName"])
                    lines += [
                        f"{pod.ip_address} {it}.{NAMESPACE}.svc.cluster.local\n" for it in names
                    ]
            if "".join(lines) != Path("hosts").read_text():
                Path("hosts.new").write_text("".join(lines))
                Path("hosts.new").replace("hosts")
                self._name_server.send_signal(signal.SIGHUP)


@dataclass
class Counter:
    count: int


class Writer:
    """Increments one row, and repeats each commit id until it is acknowledged."""

    def __init__(self, key: str, commit_increment: Callable[[str, str], object]) -> None:
        self.key, self.count, self.is_stopping = key, 0, False
        self.thread = threading.Thread(target=self._commit, args=[commit_increment], daemon=True)
        self.thread.start()

    def _commit(self, commit_increment: Callable[[str, str], object]) -> None:
        while not self.is_stopping:
            self._wait_for_acknowledgement(commit_increment)
            self.count += 1

    def _wait_for_acknowledgement(self, commit_increment: Callable[[str, str], object]) -> None:
        while True:
            with suppress(WaybillError, redis.RedisError):
                commit_increment(self.key, f"{self.key}-{self.count}")
                return
            time.sleep(0.02)


def create_secret() -> None:
    """Runs the commands of the manual."""
    manual = (REPOSITORY / "docs/deployment.md").read_text()
    [script] = re.findall(r"```sh\n(namespace=.*?)^kubectl", manual, re.DOTALL | re.MULTILINE)
    run_command(f"mkdir secrets; cd secrets; exec 2>/dev/null\n{script}")


def run_life_cycle(cluster: Cluster) -> None:
    indexes = range(STATEFUL_SET["replicas"])
    for index in indexes:
        cluster.start_pod(index)
    cluster.wait_until_ready()

    password = Path("secrets/write.password").read_text().strip()
    options: dict[str, Any] = {"password": password, "ssl": True, "ssl_ca_certs": "secrets/ca.pem"}
    service = f"waybill-ready.{NAMESPACE}.svc"
    wait_until("the service has a record", lambda: service in Path("hosts").read_text())
    client = Client(f"{service}:7400", cluster_name="waybill", **options)
    counters = Table("counters", Counter)
    client.create_table(counters)
    options["socket_timeout"] = options["socket_connect_timeout"] = 1
    primary = Sentinel([(service, 7400)], sentinel_kwargs=options, **options).master_for("waybill")
    writers = [
        Writer(
            "native",
            lambda key, commit_id: client.commit(
                Transaction().increment(counters, key, "count"), commit_id
            ),
        ),
        Writer(
            "stock",
            lambda key, commit_id: primary.execute_command(
                "COMMIT", commit_id, "INCR", "counters", key, "count", 1
            ),
        ),
    ]

    def fetch_infos() -> dict[int, dict[str, Any]]:
        hosts = {index: f"waybill-{index}.waybill.{NAMESPACE}.svc" for index in cluster.pods}
        return {index: redis.Redis(host, 7400, **options).info() for index, host in hosts.items()}

    def have_all_pods_votes() -> bool:
        infos = fetch_infos().values()
        node_ids = {str(info["node_id"]) for info in infos}
        return all(
            info["voter_change_pending"] == 0
            and node_ids == {str(info.get(f"voter{index}", {}).get("node_id")) for index in indexes}
            for info in infos
        )

    def finish_step(description: str) -> None:
        start_time = time.monotonic()
        cluster.wait_until_ready()
        for writer, count in [(writer, writer.count) for writer in writers]:
            wait_until(f"{writer.key} commits", lambda: writer.count > count + 5)  # noqa: B023
        print(f"{description}: commits after {time.monotonic() - start_time:.1f} s", flush=True)
        if len(cluster.pods) == len(indexes):
            wait_until("all pods vote", have_all_pods_votes)

    def find_primary() -> int:
        infos = fetch_infos()
        return max(
            infos, key=lambda index: (infos[index]["log_term"], infos[index]["role"] == "primary")
        )

    finish_step("first start")
    database_id = fetch_infos()[0]["database_id"]

    for index in reversed(indexes):
        cluster.delete_pod(index, signal.SIGTERM)
        cluster.start_pod(index)
        finish_step(f"rolling update of pod {index}")

    lost_index = find_primary()
    cluster.delete_pod(lost_index, signal.SIGKILL)
    finish_step("loss of the primary's machine")
    cluster.start_pod(lost_index)
    finish_step("its return")

    for index in indexes:
        cluster.delete_pod(index, signal.SIGKILL)
    for index in indexes:
        cluster.start_pod(index)
    finish_step("restart of all pods")

    for index in (0, find_primary()):
        cluster.delete_pod(index, signal.SIGKILL)
        shutil.rmtree(f"waybill-{index}")
        cluster.start_pod(index)
        finish_step(f"loss of the volume of pod {index}")

    for writer in writers:
        writer.is_stopping = True
        writer.thread.join(TIMEOUT_S)
        assert client.start_latest_session().get(counters, writer.key).value.count == writer.count
    states = {(info["database_id"], info["sync_followers"]) for info in fetch_infos().values()}
    assert states == {(database_id, 1)}, states
    assert [info["zone"] for _, info in sorted(fetch_infos().items())] == [
        f"zone-{it}" for it in indexes
    ]
    print("1 passed, 0 failed")


def main() -> None:
    [binary] = sys.argv[1:]
    # The end of the first process of a PID namespace ends all others.
    if os.getpid() != 1:
        user_options = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        options = ["--net", "--mount", "--pid", "--mount-proc", "--kill-child", *user_options]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    binary_path = Path(binary).resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        create_secret()
        cluster = Cluster(binary_path)
        try:
            run_life_cycle(cluster)
        except BaseException:
            run_command("tail --lines 40 waybill-*.log >&2")
            raise
        finally:
            cluster.stop_pods()


if __name__ == "__main__":
    main()
