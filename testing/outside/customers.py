"""What apps were told about one store, and the check that the store agrees."""

import base64
import contextlib
import itertools
import threading
import urllib.parse
import zlib
from concurrent.futures import ThreadPoolExecutor

from cluster import TRY_AGAIN, eventually, require

STORE = "ledger"
GENERATION = {"Cenotaph-Generation": "1"}


def value_of(subject, key):
    return f"<row {key} of {subject}>".encode() * 20


class Customers:
    def __init__(self, cluster, random):
        self.cluster, self.random = cluster, random
        self.rows = {f"cus-{n}": set() for n in range(24)}
        self.erased = []
        self.numbers = itertools.count()
        # The load has subjects of its own, so that it changes none of the seed's choices.
        self.busy = {f"busy-{n}": set() for n in range(8)}

    def _call(self, store, subject, method, target, body=None, headers=()):
        def once():
            for shard in self.cluster.listed("/v1/shards?store=" + store):
                modulus = shard["modulus"]
                owns = modulus and zlib.crc32(subject.encode()) % modulus == shard["residue"]
                for copy in shard["copies"]:
                    leads = copy["node"] == shard["primary"] or store != STORE
                    if owns and leads and copy["http"]:
                        path = f"/v1/subjects/{subject}/rows{target}"
                        got = self.cluster.call(copy["http"], method, path, body, "writer", headers)
                        return got[0] not in TRY_AGAIN and got

        return eventually(f"{store} answers a {method} for {subject}", once)

    def _put(self, subject, key):
        headers = {**GENERATION, "Idempotency-Key": key}
        return self._call(STORE, subject, "PUT", "/" + key, value_of(subject, key), headers)

    def _add_row(self, subject, keys):
        key = f"k{next(self.numbers)}"
        answer = self._put(subject, key)
        require(answer[0] == 200, f"A write for {subject}, who is live, gave {answer}")
        keys.add(key)

    def write(self):
        """Gives each subject two rows, and takes one row from one of them."""
        for subject, keys in [*self.rows.items()] * 2:
            self._add_row(subject, keys)
        subject, key = self.any_row()
        answer = self._call(STORE, subject, "DELETE", "/" + key, headers=GENERATION)
        require(answer[0] < 300, f"A delete for {subject}, who is live, gave {answer}")
        self.rows[subject].remove(key)

    def any_row(self):
        subject = self.random.choice(sorted(self.rows))
        return subject, self.random.choice(sorted(self.rows[subject]))

    def erase(self):
        subject = self.random.choice(sorted(self.rows))
        self.cluster.erase(subject)
        del self.rows[subject]
        self.erased.append(subject)

    @contextlib.contextmanager
    def writing(self):
        """Keeps writing during the block."""
        ended = threading.Event()

        def load():
            for subject, keys in itertools.cycle(self.busy.items()):
                if ended.wait(0.02):
                    return
                self._add_row(subject, keys)

        with ThreadPoolExecutor() as pool:
            writer = pool.submit(load)
            try:
                yield
            finally:
                ended.set()
            writer.result()

    def _served(self, store, subject):
        rows, cursor = [], ""
        while True:
            status, page = self._call(store, subject, "GET", "?limit=1000" + cursor)
            require(status == 200, f"Listing {subject} in {store} gave {status}: {page}")
            rows += [(row["key"], self._value(store, subject, row)) for row in page["items"]]
            if not page["next"]:
                return sorted(rows)
            cursor = "&" + urllib.parse.urlencode({"cursor": page["next"]})

    def _value(self, store, subject, row):
        if row.get("value"):
            return base64.b64decode(row["value"])
        return self._call(store, subject, "GET", "/" + row["key"])[1]

    def differences(self, store):
        """Says how the store's answers differ from what was confirmed."""
        wrong = []
        for subject, keys in {**self.rows, **self.busy, **dict.fromkeys(self.erased, ())}.items():
            served = self._served(store, subject)
            if served != sorted((key, value_of(subject, key)) for key in keys):
                odd = sorted(set(keys) ^ {key for key, _ in served})
                wrong.append(f"{subject} has {len(served)} rows for {len(keys)} confirmed: {odd}")
        return wrong

    def check(self):
        wrong = self.differences(STORE)
        require(not wrong, wrong)
        for subject in self.erased:
            answer = self._put(subject, f"late{next(self.numbers)}")
            require(answer[0] == 409, f"A write for {subject}, who is erased, gave {answer}")
