"""The client against a cluster that requires TLS and passwords."""

import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY, Cluster, Shipment, run_cluster
from test_sentinel_examples import COMMANDS

from waybill import Client, ConnectError, Scan, ServerError, Table, Transaction, WaybillError

SHIPMENTS = Table("shipments", Shipment)


def create_certificate(directory: Path, name: str, options: str) -> None:
    """Writes `name.pem` and `name.key`, as `docs/security.md` describes."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 1"
    command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem {options}"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


@pytest.fixture(scope="module")
def secrets_directory(tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("secrets")
    for name in ["ca", "other-ca"]:
        create_certificate(directory, name, "-addext keyUsage=critical,keyCertSign")
    extensions = "-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    create_certificate(directory, "node", f"-CA ca.pem -CAkey ca.key {extensions}")
    for role in ["admin", "write", "read"]:
        (directory / role).write_text(f"{role}-secret\n")
    return directory


@pytest.fixture(scope="module")
def secured_cluster(secrets_directory) -> Iterator[Cluster]:
    file_names = {"--tls-cert": "node.pem", "--tls-key": "node.key", "--tls-ca": "ca.pem"}
    file_names |= {f"--{role}-password-file": role for role in ["admin", "write", "read"]}
    options = [f"{flag}={secrets_directory / name}" for flag, name in file_names.items()]
    with run_cluster(secrets_directory / "data", 1, options, waits_for_voters=False) as cluster:
        yield cluster


@pytest.fixture
def tls_options(secrets_directory) -> dict[str, Any]:
    return {"ssl": True, "ssl_ca_certs": str(secrets_directory / "ca.pem")}


@pytest.mark.parametrize("username", [None, "default", "write"])
def test_writer_finds_the_primary_and_imports(secured_cluster, tls_options, username):
    follower_address = secured_cluster.addresses[1]
    with Client(
        follower_address, username=username, password="write-secret", **tls_options
    ) as client:
        client.create_table(SHIPMENTS)
        with client.begin_import() as manifest:
            for index in range(3000):
                manifest.put(SHIPMENTS, f"{username}/{index:04}", Shipment(label=bytes(1000)))
            manifest.commit()
        with client.open_snapshot() as snapshot:
            rows = snapshot.scan_all(Scan(SHIPMENTS, prefix=f"{username}/", limit=1000))
            assert sum(1 for _ in rows) == 3000


def test_role_limits_the_commands(secured_cluster, tls_options):
    with (
        Client(secured_cluster.addresses, password="write-secret", **tls_options) as writer,
        Client(secured_cluster.addresses, password="read-secret", **tls_options) as reader,
    ):
        writer.create_table(SHIPMENTS)
        lsn = writer.commit(Transaction().put(SHIPMENTS, "a", Shipment()))
        with pytest.raises(ServerError, match=r"^NOPERM .*write"):
            reader.commit(Transaction().delete(SHIPMENTS, "a"))
        with pytest.raises(ServerError, match=r"^NOPERM .*admin"):
            writer.drop_table(SHIPMENTS)
        reader.observe_lsn(writer.session_lsn)
        assert reader.get(SHIPMENTS, "a").version == lsn


@pytest.mark.parametrize(
    ("credentials", "expected_code"),
    [
        ({}, "NOAUTH"),
        ({"password": "wrong-secret"}, "WRONGPASS"),
        ({"username": "admin", "password": "read-secret"}, "WRONGPASS"),
    ],
)
def test_rejected_credentials_are_raised(secured_cluster, tls_options, credentials, expected_code):
    with pytest.raises(ServerError) as raised:
        Client(secured_cluster.addresses, **credentials, **tls_options)
    assert raised.value.code == expected_code
    assert "secret" not in str(raised.value)


def test_rejected_password_is_raised_although_a_node_is_down(secured_cluster, tls_options):
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{refusing_socket.getsockname()[1]}", *secured_cluster.addresses]
        with pytest.raises(ServerError, match=r"^WRONGPASS"):
            Client(addresses, password="wrong-secret", **tls_options)


def test_password_for_a_node_without_one_is_an_error(cluster):
    with pytest.raises(ServerError, match="no password"):
        Client(cluster.addresses, password="write-secret")


def test_certificate_of_another_authority_is_refused(secured_cluster, secrets_directory):
    with pytest.raises(ConnectError, match="certificate verify failed"):
        Client(secured_cluster.addresses, ssl=True, ssl_ca_certs=secrets_directory / "other-ca.pem")


def test_certificate_of_another_host_is_refused(secured_cluster, tls_options):
    with pytest.raises(ConnectError, match="not valid for 'localhost'"):
        Client(secured_cluster.addresses[0].replace("127.0.0.1", "localhost"), **tls_options)


def test_plain_connection_is_told_to_use_tls(secured_cluster):
    with pytest.raises(WaybillError, match="TLS"):
        Client(secured_cluster.addresses, password="write-secret")


def test_trusted_certificates_without_tls_are_refused(cluster):
    with pytest.raises(ValueError, match="ssl_ca_certs needs ssl=True"):
        Client(cluster.addresses, ssl_ca_certs="ca.pem")


def test_password_without_tls_leaves_loopback_only_with_the_option(secrets_directory, tmp_path):
    options = [f"--admin-password-file={secrets_directory / 'admin'}"]
    with run_cluster(tmp_path / "data", 0, options, waits_for_voters=False) as cluster:
        # The kernel routes this address to 127.0.0.1, although it is no loopback address.
        address = cluster.addresses[0].replace("127.0.0.1", "0.0.0.0")
        with pytest.raises(ServerError, match=r"^NOAUTH refusing to send the password without TLS"):
            Client(address, password="admin-secret")
        with Client(address, password="admin-secret", insecure_no_tls=True) as client:
            client.create_table(SHIPMENTS)
        with Client(cluster.addresses, password="admin-secret") as client:
            client.commit(Transaction().put(SHIPMENTS, "a", Shipment()))


@pytest.mark.parametrize("command", COMMANDS, ids=lambda command: Path(command[-1]).name)
def test_sentinel_example_uses_tls_and_a_password(secured_cluster, secrets_directory, command):
    key = Path(command[-1]).name
    settings = {
        "WAYBILL_TLS_CA": str(secrets_directory / "ca.pem"),
        "WAYBILL_PASSWORD": "admin-secret",
    }
    output = subprocess.check_output(
        [*command, *secured_cluster.addresses],
        cwd=REPOSITORY,
        env=os.environ | settings,
        input=f"{key}\n",
        text=True,
        timeout=120,
    )
    assert output == f"{key} 1\n"
