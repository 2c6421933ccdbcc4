"""Decides which database a list of addresses stands for.

One of them may lead to another database, and be the only one that answers.
`crates/client/src/database_choice.rs` has the same rules.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Sequence

NodeIdentity = tuple[str, str]
"""A node's database id and cluster name, each of which is empty if it has none."""


class UndecidedDatabaseError(Exception):
    """The message says what is missing."""


def choose_database(answers: Sequence[NodeIdentity | None], cluster_name: str | None) -> str:
    """Returns the id of the database that most listed nodes with `cluster_name` have.

    Without a name, a majority of the listed nodes must have it. `answers` has one entry for each.
    """
    members = [answer for answer in answers if answer and answer[0]]
    ids = Counter(database_id for database_id, name in members if cluster_name in (None, name))
    if not ids:
        raise UndecidedDatabaseError(
            "no listed node has a database yet"
            if cluster_name is None
            else f"no listed node has reported the cluster name {cluster_name!r} and a database"
        )
    (best, best_count), *others = ids.most_common(2)
    if others and others[0][1] == best_count:
        raise UndecidedDatabaseError(
            f"the listed nodes hold different databases, {best} and {others[0][0]}"
        )
    # A node that waits for its first seed belongs to no database.
    node_count = len(members) + answers.count(None)
    if cluster_name is None and 2 * best_count <= node_count:
        raise UndecidedDatabaseError(
            f"only {best_count} of {node_count} listed nodes have reported database {best}; "
            "without a cluster name to check, a majority must"
        )
    return best
