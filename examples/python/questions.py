"""Asks the six questions of docs/tutorial.md, each in one request.

Usage: python questions.py [ADDRESS...]
"""

import sys
from dataclasses import dataclass
from datetime import datetime, timedelta
from decimal import Decimal
from typing import Annotated

from waybill import Client, Count, Find, Scale, Table


@dataclass
class Shipment:
    """Has only the columns to transfer."""

    status: str | None


@dataclass
class Revenue:
    amount: Annotated[Decimal, Scale(2)]


shipments, revenue = Table("shipments", Shipment), Table("revenue", Revenue)

with Client(sys.argv[1:] or ["127.0.0.1:7400", "127.0.0.1:7401"]) as client:
    for index, values in [
        ("by_customer", ["acme"]),
        ("by_order", ["A-1002"]),
        ("by_depot", ["BER", "sorted"]),
    ]:
        rows = client.find(Find(shipments, index=index, equal=values, limit=100))
        print(f"{index}:", *(f"{row.key.decode()}={row.value.status}" for row in rows))

    deadline = datetime.fromisoformat("2027-01-03T12:00:00+01:00") - timedelta(hours=24)
    print("stuck:", client.count(Find(shipments, index="by_idle_time", end_before=deadline)))

    depots = ["AMS", "BER"]
    counts = [Count(Find(shipments, index="by_depot", equal=[depot])) for depot in depots]
    reply = client.read(*counts)
    for depot, count in zip(depots, counts, strict=True):
        # A count with a cursor is partial, and `client.count` adds the rest.
        assert reply[count].cursor is None
        print(f"{depot}:", reply[count].count)

    day = client.get(revenue, "2026-12-31")
    print("revenue:", day.value.amount if day else 0)
