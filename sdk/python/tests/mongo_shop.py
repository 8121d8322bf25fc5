"""A service on MongoDB, which the library does not know, so it brings its own Database."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from pymongo import ReturnDocument
from pymongo.read_concern import ReadConcern
from rig import TOKEN

import cenotaph
from cenotaph.database import Purpose
from cenotaph.web import Wsgi

COLLECTIONS = ("state", "guards", "orders")


class MongoShop(cenotaph.Database[Any]):
    """With `bumps`, locking a guard changes it, which is what makes MongoDB lock it."""

    def __init__(self, db: Any, bumps: bool) -> None:
        self.db = db
        self.bumps = bumps
        self.saved: dict[str, list[Any]] = {}

    def application(self, gate: cenotaph.Gate) -> Wsgi:
        service = cenotaph.Service(gate, self, delete=self.delete, count=self.count)
        test = cenotaph.TestRoutes(self.fill, self.count, self.backup, self.restore)
        return cenotaph.application(service, TOKEN, test=test)

    def prepare(self) -> None:
        self.db.create_collection("guards")
        self.db.orders.create_index("customer")
        self.db.state.insert_one({"mark": "", "progress": ""})

    @contextmanager
    def transaction(self, purpose: Purpose) -> Iterator[Any]:
        with self.db.client.start_session() as tx, tx.start_transaction(ReadConcern("snapshot")):
            yield tx

    def lock_guard(self, tx: Any, subject: str) -> int:
        change = {"$setOnInsert": {"generation": 1}, **({"$inc": {"n": 1}} if self.bumps else {})}
        guard = self.db.guards.find_one_and_update(
            {"_id": subject}, change, upsert=True, return_document=ReturnDocument.AFTER, session=tx
        )
        return int(guard["generation"])

    def guard(self, tx: Any, subject: str) -> int:
        return int(
            (self.db.guards.find_one({"_id": subject}, session=tx) or {}).get("generation", 1)
        )

    def set_guard(self, tx: Any, subject: str, generation: int) -> None:
        self.db.guards.update_one(
            {"_id": subject}, {"$set": {"generation": generation}}, session=tx
        )

    def state(self, tx: Any) -> tuple[str, str]:
        state = self.db.state.find_one(session=tx)
        return state["mark"], state["progress"]

    def replace_state(self, tx: Any, expect: str, mark: str, progress: str) -> bool:
        change = {"$set": {"mark": mark, "progress": progress}}
        return bool(self.db.state.update_one({"mark": expect}, change, session=tx).matched_count)

    def fill(self, tx: Any, subject: str) -> None:
        self.db.orders.insert_one({"customer": subject}, session=tx)

    def delete(self, tx: Any, subject: str, limit: int) -> int:
        ids = [row["_id"] for row in self.db.orders.find({"customer": subject}, session=tx)][:limit]
        return int(self.db.orders.delete_many({"_id": {"$in": ids}}, session=tx).deleted_count)

    def count(self, tx: Any, subject: str) -> int:
        return int(self.db.orders.count_documents({"customer": subject}, session=tx))

    def backup(self) -> None:
        self.saved = {name: list(self.db[name].find()) for name in COLLECTIONS}

    def restore(self) -> None:
        for name, documents in self.saved.items():
            self.db[name].delete_many({})
            self.db[name].insert_many(documents)
