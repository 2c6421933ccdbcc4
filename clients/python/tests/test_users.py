"""Named users."""

from collections.abc import Iterator
from datetime import datetime, timedelta, timezone

import pytest
from conftest import Cluster, Shipment, run_cluster
from proxy import Proxy

from waybill import Client, Grant, Scan, ServerError, Table, Transaction, User

SHIPMENTS = Table("shipments", Shipment)


@pytest.fixture(scope="module")
def secured_cluster(tmp_path_factory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("users")
    (directory / "admin").write_text("admin-secret\n")
    options = [f"--admin-password-file={directory / 'admin'}"]
    with run_cluster(directory / "data", 1, options, waits_for_voters=False) as cluster:
        yield cluster


@pytest.fixture
def admin(secured_cluster) -> Iterator[Client]:
    with Client(secured_cluster.addresses, password="admin-secret") as client:
        client.create_table(SHIPMENTS)
        yield client
        for user in client.list_users():
            client.drop_user(user.name)


@pytest.mark.parametrize("username", [None, "ams"])
def test_user_works_within_its_grants(secured_cluster, admin, username):
    secret = admin.create_user("ams")
    admin.grant_right("ams", "READ", SHIPMENTS, "AMS/")
    lsn = admin.grant_right("ams", "WRITE", "shipments", "AMS/")
    grants = tuple(Grant(right, "shipments", b"AMS/") for right in ["READ", "WRITE"])
    assert admin.list_users() == [User("ams", grants, ())]

    with Client(secured_cluster.addresses, username=username, password=secret) as depot:
        depot.observe_lsn(lsn)
        feed = depot.open_feed(tables=[(SHIPMENTS, "AMS/")])
        with depot.begin_import() as batch:
            batch.put(SHIPMENTS, "AMS/1", Shipment())
            batch.commit()
        assert [transaction.user for transaction in feed.read_page()] == ["ams"]
        assert len(depot.scan(Scan(SHIPMENTS, limit=10, prefix="AMS/"))) == 1
        with pytest.raises(ServerError, match="NOPERM"):
            depot.get(SHIPMENTS, "RTM/1")
        admin.revoke_right("ams", "WRITE")
        with pytest.raises(ServerError, match="NOPERM"):
            depot.commit(Transaction().delete(SHIPMENTS, "AMS/1"), "own-id")


def test_secret_whose_reply_is_lost_is_replaced(secured_cluster, admin):
    secret_replies = []

    def is_reply_lost(chunk: bytes) -> bool:
        is_lost = b"wbu_" in chunk and len(secret_replies) in {0, 2}
        secret_replies.extend([chunk] if b"wbu_" in chunk else [])
        return is_lost

    with (
        Proxy(secured_cluster.addresses[0]) as proxy,
        Client(proxy.address, password="admin-secret") as client,
    ):
        proxy.is_reply_lost = is_reply_lost
        secrets = [client.create_user("rtm"), client.rotate_secret("rtm", timedelta(hours=1))]
    assert len(secret_replies) == 4
    for secret in secrets:
        with Client(secured_cluster.addresses, password=secret) as depot:
            assert depot.list_indexes() == []
    [user] = admin.list_users()
    assert min(user.grace_end_times) > datetime.now(timezone.utc)
