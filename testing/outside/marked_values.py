"""Erases people while an app writes and migrates, and then searches a superuser's dump.

Stale writers first repeat their transactions, whole and in part, and save the rows that they read. No erased person's
value may be in the dump, unless a rule keeps it. Everyone else's must be.
"""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

import clinic
import migrations
from cluster import require
from database import attached

PEOPLE = range(1, 101)


class App:
    def __init__(self, database):
        self.database, self.ended = database, threading.Event()
        self.committed, self.loaded, self.erasures = [], set(), {}
        self.jobs, self.wrong = [], {}

    def object_to(self, kind, found):
        """Keeps the first case of each kind, so that one bug hides no other."""
        if found:
            self.wrong.setdefault(kind, sorted(found)[:5])

    def of_erased(self, text, erased=None):
        erased = self.erasures if erased is None else erased
        return {found for found in clinic.marks(text) if clinic.whose(found) in erased}

    def write(self, session, random):
        sql, erased = clinic.addition(random, *random.sample(PEOPLE, 2)), set(self.erasures)
        if not session.failure(sql):
            self.committed.append(sql)
            self.object_to("Accepted after the erasure", self.of_erased(sql, erased) and [sql])

    def read(self, session, table):
        erased = set(self.erasures)
        for (row,) in session.rows_when_ready(f"SELECT to_jsonb(t)::text FROM {table} t"):
            self.object_to(f"Shown in {table} after the erasure", self.of_erased(row, erased))
            self.loaded.add((table, row))

    def work(self, seed):
        session, random = self.database.session("app"), Random(seed)
        while not self.ended.wait(0.03):
            self.write(session, random)
            if random.random() < 0.2:
                self.read(session, random.choice([*clinic.TABLES]))

    def race(self):
        """Delivers a guest's order again and again, while the person who claimed it is erased."""
        session = self.database.session("app")
        while not self.ended.wait(0.002):
            newest = list(self.erasures)[-1:]
            for job in self.jobs:
                if self.of_erased(job, newest):
                    session.failure(job)

    def replay(self, session):
        for sql in filter(self.of_erased, self.committed):
            session.failure(sql)
            # A queue may repeat the first step alone, as it was before a claim or a move.
            session.failure(sql.split(";")[0])
        saves = {_save(table, row) for table, row in self.loaded if self.of_erased(row)}
        for update, insert in sorted(saves):
            session.failure(update)
            session.failure(insert)


def _save(table, row):
    """What an ORM sends to save a row. Its model has only the columns of clinic.sql."""
    fields = {name: value for name, value in json.loads(row).items() if name in clinic.COLUMNS}
    names = ", ".join(fields)
    values = f"SELECT {names} FROM jsonb_populate_record(NULL::{table}, '{json.dumps(fields)}')"
    return (
        f"UPDATE {table} SET ({names}) = ({values}) WHERE id = {fields['id']}",
        f"INSERT INTO {table} ({names}) {values}",
    )


def _search(app, when):
    dump = app.database.dump()
    for part in dump.split("\nCOPY "):
        left = {found for found in app.of_erased(part) if found.startswith("M")}
        app.object_to(f"Left in {part.split()[0]} {when}", left)
    written = " ".join(app.committed)
    lost = clinic.marks(written) - app.of_erased(written) - clinic.marks(dump)
    app.object_to(f"Live people's values are gone {when}", lost)


def check(random, folder, port):
    with attached(folder, port, clinic.schema(random), clinic.rules) as database:
        app, session, owner = App(database), database.session("app"), database.session("owner")
        for user in PEOPLE:
            app.committed.append(clinic.sign_up(user))
            session.run(app.committed[-1])
        for _ in range(1000):
            app.write(session, random)
        require(len(app.committed) == len(PEOPLE) + 1000, "A write failed, with nobody erased")
        for table in clinic.TABLES:
            app.read(session, table)

        app.jobs = [sql.split(";")[0] for sql in app.committed if "INTO gifts" in sql]

        changes = iter(migrations.draw(random))
        with ThreadPoolExecutor() as pool:
            workers = [pool.submit(app.work, random.random()) for _ in range(2)]
            workers.append(pool.submit(app.race))
            try:
                for user in random.sample(PEOPLE, 30):
                    # The twin judges whether a migration may fail.
                    owner.failure(next(changes))
                    app.erasures[user] = database.cluster.erase(user)
                    app.ended.wait(0.3)
            finally:
                app.ended.set()
            for worker in workers:
                worker.result()
        for erasure in app.erasures.values():
            database.await_confirmed(erasure)
        _search(app, "after the sweeps")
        app.replay(session)
        _search(app, "after the stale writes")
        require(not app.wrong, "".join(f"\n{kind}: {some}" for kind, some in app.wrong.items()))
