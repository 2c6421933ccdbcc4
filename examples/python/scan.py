"""Records a scan with the Python client and reads it back from a follower.

Usage: python scan.py [ADDRESS...]
"""

import sys
from dataclasses import dataclass
from uuid import uuid4

from waybill import Client, ConflictError, Table, Transaction


@dataclass
class Parcel:
    status: str
    scan_count: int = 0


parcels = Table("parcels", Parcel)

with Client(sys.argv[1:] or ["127.0.0.1:7400", "127.0.0.1:7401"]) as client:
    client.create_table(parcels)

    key, commit_id = str(uuid4()), str(uuid4())
    scan = Transaction().insert(parcels, key, Parcel("accepted"))
    scan.increment(parcels, key, "scan_count")
    lsn = client.commit(scan, commit_id)
    print(f"resend returned the same LSN: {client.commit(scan, commit_id) == lsn}")

    # Without an id the client generates one. The insert conflicts, and nothing is applied.
    try:
        client.commit(scan)
    except ConflictError as error:
        print(f"second insert: {error.code}")

    # A read goes to a follower, which first waits for this session's commits.
    if row := client.get(parcels, key):
        print(f"status={row.value.status} scan_count={row.value.scan_count}")
