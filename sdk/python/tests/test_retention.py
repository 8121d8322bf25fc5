"""Rows that a service keeps until a date, and a legal hold on them."""

import json
import time
from datetime import datetime, timedelta, timezone
from typing import Any

from rig import TOKEN, RunningCluster, command, ports, serving, soon, unique
from shop import Shop
from test_service import NewDatabase, joined
from test_tables import execute

import cenotaph
from cenotaph import Cursor
from cenotaph.database import Purpose


class Bank:
    """A shop whose ledger's rows each have the time at which they fall due."""

    def __init__(self, gate: cenotaph.Gate, connect: Any, deletes: bool = True) -> None:
        self.shop = shop = Shop(gate, cenotaph.SQLite, connect)
        execute(shop, "CREATE TABLE ledger (customer TEXT, due TEXT)")
        delete_due = self.delete_due if deletes else lambda *asked: 0
        ledger = cenotaph.Kept("ledger", "Tax law", shop.count_kept, self.dates, delete_due)
        service = cenotaph.Service(
            gate, shop.database, delete=shop.delete, count=shop.count, kept=[ledger]
        )
        self.app = cenotaph.application(service, TOKEN)

    def keep(self, subject: str, seconds: float) -> None:
        due = datetime.now(timezone.utc) + timedelta(seconds=seconds)
        execute(self.shop, f"INSERT INTO ledger VALUES ('{subject}', '{due:%F %T}')")

    def dates(self, tx: Cursor, subject: str) -> Any:
        query = "SELECT min(due), max(due) FROM ledger WHERE customer = ?"
        return tx.execute(query, (subject,)).fetchone()

    def delete_due(self, tx: Cursor, subject: str, limit: int) -> int:
        due = "SELECT rowid FROM ledger WHERE customer = ? AND due <= datetime() LIMIT ?"
        tx.execute(f"DELETE FROM ledger WHERE rowid IN ({due})", (subject, limit))
        return tx.rowcount

    def kept(self, subject: str) -> int:
        with self.shop.database.transaction(Purpose.READ) as tx:
            return self.shop.count_kept(tx, subject)


def test_kept_rows_go_when_they_are_due_unless_a_hold_saves_them(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, bo, port = unique("bank"), unique("ann"), unique("bo"), ports()
    bank = Bank(cluster.app.gate(name), new_database(cenotaph.SQLite))
    with serving(bank.app, port), joined(cluster, name, port):
        for subject in (ann, bo):
            bank.keep(subject, 3000)
        bank.keep(bo, -10)
        held, free = cluster.erase(ann), cluster.erase(bo)
        assert (held.state, held.details["retained"][0]["until"] is None) == ("settled", False)
        soon(lambda: bank.kept(bo) == 1)
        hold = json.loads(cluster.run("hold", "place", ann, "--reason", "A court", "--json"))
        assert cluster.authority.erase(ann).id == held.id

        # The years pass, and the hubs that knew the dates are gone.
        with cluster.without("hub-0", "hub-1"):
            execute(bank.shop, "UPDATE ledger SET due = datetime('now', '-2 hours')")
        soon(lambda: cluster.authority.erasure(free.id).state == "complete")
        time.sleep(3)
        assert (bank.kept(ann), bank.kept(bo)) == (1, 0)
        assert cluster.authority.erasure(held.id).state == "settled"

        cluster.run("hold", "lift", hold["id"], "--yes")
        soon(lambda: cluster.authority.erasure(held.id).state == "complete")
        assert bank.kept(ann) == 0
        command("hold", "place", ann, "--reason", "Too late", "--dir", cluster.dir, exit_code=4)


def test_rows_that_stay_long_past_their_date_make_the_erasure_partial(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("bank"), unique("ann"), ports()
    bank = Bank(cluster.app.gate(name), new_database(cenotaph.SQLite), deletes=False)
    with serving(bank.app, port), joined(cluster, name, port):
        bank.keep(ann, -7200)
        erasure = cluster.authority.erase(ann).id
        soon(lambda: "that are due" in str(cluster.authority.erasure(erasure).details))
        soon(lambda: cluster.authority.erasure(erasure).state == "partial")
