import sqlite3
from contextlib import closing
from pathlib import Path

import cenotaph

with closing(sqlite3.connect("crm.db")) as db:
    db.execute("CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, customer, text)")


def delete(tx: cenotaph.Cursor, subject: str, limit: int) -> int:
    chosen = "SELECT id FROM notes WHERE customer = ? LIMIT ?"
    tx.execute(f"DELETE FROM notes WHERE id IN ({chosen})", (subject, limit))
    return tx.rowcount


def count(tx: cenotaph.Cursor, subject: str) -> int:
    tx.execute("SELECT count(*) FROM notes WHERE customer = ?", (subject,))
    return int(tx.fetchone()[0])


def add_note(customer: str, text: str) -> None:
    with crm.write(customer) as tx:
        tx.execute("INSERT INTO notes (customer, text) VALUES (?, ?)", (customer, text))


gate = cenotaph.Cluster("run/app.json").gate("crm")
database = cenotaph.SQLite(lambda: sqlite3.connect("crm.db"))
crm = cenotaph.Service(gate, database, delete=delete, count=count)

if __name__ == "__main__":
    cenotaph.serve(cenotaph.application(crm, Path("crm.token").read_text().strip()), 8080)
