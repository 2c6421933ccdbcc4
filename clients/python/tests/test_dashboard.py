"""Runs the queries of the Grafana dashboard on a Prometheus server that scrapes a node."""

import json
import math
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import suppress

import redis
from conftest import REPOSITORY, run_cluster

PANELS_WITHOUT_DATA = {"Certificate expires in"}
"""The node has no certificate."""


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def has_finite_result(server_address: str, expression: str) -> bool:
    query = expression.replace("$job", "ledger").replace("$__rate_interval", "1m")
    url = f"http://{server_address}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(url) as reply:
        series = json.load(reply)["data"]["result"]
        return any(math.isfinite(float(sample["value"][1])) for sample in series)
    return False


def test_every_query_has_a_result(tmp_path):
    panels = json.loads((REPOSITORY / "deploy/grafana-dashboard.json").read_text())["panels"]
    panels = [panel for panel in panels if panel["title"] not in PANELS_WITHOUT_DATA]
    expressions = [target["expr"] for panel in panels for target in panel["targets"]]
    assert len(expressions) > 20
    node_address, server_address = find_free_address(), find_free_address()
    job = {"job_name": "ledger", "static_configs": [{"targets": [node_address]}]}
    settings = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(settings))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=samples"]
    with (
        run_cluster(tmp_path / "data", 0, ["--http-listen", node_address]) as cluster,
        redis.Redis.from_url(f"redis://{cluster.addresses[0]}") as node,
        subprocess.Popen(
            [*command, f"--web.listen-address={server_address}"], cwd=tmp_path
        ) as server,
    ):
        try:
            for request in ("TABLE.CREATE t n INT", "COMMIT - PUT t old 0", "DB.CHECKPOINT"):
                node.execute_command(*request.split())
            node.execute_command("BACKUP.REPORT", 1)
            deadline = time.monotonic() + 120
            while expressions := [
                it for it in expressions if not has_finite_result(server_address, it)
            ]:
                assert time.monotonic() < deadline, f"no result for {expressions}"
                pipeline = node.pipeline(transaction=False)
                for request in (
                    "COMMIT - INCR t k n 1",
                    "READ GET t old",
                    "READ GET absent k",
                ) * 100:
                    pipeline.execute_command(*request.split())
                pipeline.execute(raise_on_error=False)
                time.sleep(0.2)
        finally:
            server.terminate()
