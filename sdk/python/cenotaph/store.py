"""A built-in store's rows and jobs. The calls need a writer's token."""

import base64
import itertools
import uuid
import zlib
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from ._http import Request, Response, Transport
from ._ids import checked, segment
from .errors import CenotaphError, Refused

_CALLS_AT_ONCE = 16

# So many values of this size fit in the 4 MiB of one call.
_BATCH_WRITES = 250
_BATCHED_VALUE_BYTES = 8192


@dataclass(frozen=True)
class Write:
    """`generation` is the subject's at the time when the data was first read."""

    subject: str
    generation: int
    key: str
    value: bytes


@dataclass(frozen=True)
class Row:
    key: str
    value: bytes
    generation: int


@dataclass(frozen=True)
class Job:
    """Write a job's results with its own `generation`."""

    id: str
    subject: str
    generation: int
    key: str
    value: bytes


@dataclass(frozen=True)
class _Shard:
    """`urls` begins with the primary's."""

    number: int
    modulus: int
    residue: int
    urls: Sequence[str]


class _Split(Exception):
    """The shard has been split since the request was made up."""


@dataclass
class _Pending:
    """`once` is the idempotency key of each of the write's sendings."""

    write: Write
    once: str = field(default_factory=lambda: uuid.uuid4().hex)
    ended: bool = False
    error: CenotaphError | None = None

    def entry(self) -> dict[str, object]:
        value = base64.b64encode(self.write.value).decode()
        return {**vars(self.write), "value": value, "idempotency_key": self.once}


class Store:
    def __init__(self, name: str, transport: Transport, members: Sequence[str]) -> None:
        self._name = name
        self._transport = transport
        self._members = members
        self._table: list[_Shard] = []
        self._turns = itertools.count()

    def put(self, subject: str, generation: int, key: str, value: bytes) -> None:
        """Returns once the row is durable, or raises Refused. A resent write is stored once."""
        self._change(subject, generation, key, value or b"", uuid.uuid4().hex)

    def delete(self, subject: str, generation: int, key: str) -> None:
        self._change(subject, generation, key, None, uuid.uuid4().hex)

    def put_many(self, writes: Sequence[Write]) -> list[CenotaphError | None]:
        """Gives each write's error, or None if it is stored.

        Different subjects share calls, and each subject's writes are made in order.
        """
        # A write that is tried again must not follow a later one of its subject.
        waves: dict[int, list[int]] = {}
        counts: Counter[str] = Counter()
        for index, write in enumerate(writes):
            checked(write.key)
            counts[checked(write.subject)] += 1
            waves.setdefault(counts[write.subject], []).append(index)
        pending = [_Pending(write) for write in writes]
        with ThreadPoolExecutor(_CALLS_AT_ONCE) as threads:
            for wave in waves.values():
                due = [pending[index] for index in wave]
                list(threads.map(self._put_batch, self._batches(due)))
                list(threads.map(self._put_alone, [one for one in due if not one.ended]))
        return [one.error for one in pending]

    def get(self, subject: str, key: str) -> bytes | None:
        """None if there is no such row, or the subject is erased."""
        response = self._call(subject, Request("GET", _path(subject, key)))
        return None if response.status == 404 else response.ok()

    def rows(self, subject: str) -> Iterator[Row]:
        path = f"/v1/subjects/{segment(subject)}/rows"
        for row in self._transport.items(self._owners(subject), path):
            # A listing leaves out a large value.
            listed = row.get("value")
            value = self.get(subject, row["key"]) if listed is None else base64.b64decode(listed)
            if value is not None:
                yield Row(row["key"], value, row["generation"])

    def take(self, most: int = 1, visibility_s: float = 30) -> list[Job]:
        """Takes jobs from the next shard that has any. One that is not acknowledged comes back."""
        shards = self._shards()
        first = next(self._turns)
        for shard in (shards[(first + step) % len(shards)] for step in range(len(shards))):
            path = f"/v1/jobs/take?shard={shard.number}&modulus={shard.modulus}"
            request = Request.post(path, {"max": most, "visibility_s": visibility_s})
            try:
                jobs = self._transport.call(self._copies(shard), request).json()["items"]
            except _Split:
                return self.take(most, visibility_s)
            if jobs:
                return [_job(job) for job in jobs]
        return []

    def ack(self, job: Job) -> None:
        path = f"/v1/jobs/{segment(job.id)}/ack?shard={self._shard_of(job.subject).number}"
        self._call(job.subject, Request("POST", path)).ok()

    def _batches(self, due: list[_Pending]) -> list[list[_Pending]]:
        by_shard: dict[int, list[_Pending]] = {}
        with suppress(CenotaphError):  # Each write then goes alone, and gets its own error.
            for one in due:
                if len(one.write.value) <= _BATCHED_VALUE_BYTES:
                    by_shard.setdefault(self._shard_of(one.write.subject).number, []).append(one)
        return [
            own[at : at + _BATCH_WRITES]
            for own in by_shard.values()
            for at in range(0, len(own), _BATCH_WRITES)
        ]

    def _put_batch(self, batch: list[_Pending]) -> None:
        """Ends the writes that are stored or refused, and leaves the others to go alone."""
        request = Request.post("/v1/writes", {"writes": [one.entry() for one in batch]})
        try:
            response = self._call(batch[0].write.subject, request)
        except CenotaphError as error:
            for one in batch:
                one.ended, one.error = True, error
            return
        if response.status not in (200, 207):
            return
        failures = {failure["index"]: failure for failure in response.json()["failures"]}
        for index, one in enumerate(batch):
            if index not in failures:
                one.ended = True
            elif failures[index]["status"] == 409:
                one.ended, one.error = True, _refused(failures[index])
        if any(failure["status"] == 421 for failure in failures.values()):
            with suppress(CenotaphError):
                self._shards(afresh=True)

    def _put_alone(self, one: _Pending) -> None:
        write = one.write
        try:
            self._change(write.subject, write.generation, write.key, write.value, one.once)
        except CenotaphError as error:
            one.error = error

    def _change(
        self, subject: str, generation: int, key: str, value: bytes | None, once: str
    ) -> None:
        method = "DELETE" if value is None else "PUT"
        headers = {"Cenotaph-Generation": str(generation), "Idempotency-Key": once}
        response = self._call(subject, Request(method, _path(subject, key), value, headers))
        if response.status == 409:
            raise _refused(response.details())
        response.ok()

    def _call(self, subject: str, request: Request) -> Response:
        return self._transport.call(self._owners(subject), request)

    def _owners(self, subject: str) -> Callable[[bool], Sequence[str]]:
        return lambda failed: self._shard_of(subject, afresh=failed).urls

    def _copies(self, shard: _Shard) -> Callable[[bool], Sequence[str]]:
        def urls(failed: bool) -> Sequence[str]:
            for now in self._shards(failed):
                if (now.number, now.modulus) == (shard.number, shard.modulus):
                    return now.urls
            raise _Split

        return urls

    def _shard_of(self, subject: str, afresh: bool = False) -> _Shard:
        crc = zlib.crc32(checked(subject).encode("ascii"))
        return next(one for one in self._shards(afresh) if crc % one.modulus == one.residue)

    def _shards(self, afresh: bool = False) -> list[_Shard]:
        if afresh or not self._table:
            path = f"/v1/shards?store={segment(self._name)}"
            table = [_shard(one) for one in self._transport.items(lambda _: self._members, path)]
            if not table:
                raise ValueError(f"{self._name} is no built-in store")
            # Part-way through a split, a shard may serve no subject yet.
            self._table = [shard for shard in table if shard.modulus]
        return self._table


def _refused(details: Any) -> Refused:
    return Refused(details["reason"], details["expected_generation"])


def _shard(shard: Any) -> _Shard:
    copies = sorted(shard["copies"], key=lambda copy: copy["node"] != shard["primary"])
    urls = [copy["http"] for copy in copies if copy["http"]]
    return _Shard(shard["shard"], shard["modulus"], shard["residue"], urls)


def _path(subject: str, key: str) -> str:
    return f"/v1/subjects/{segment(subject)}/rows/{segment(key)}"


def _job(job: Any) -> Job:
    value = base64.b64decode(job["value"])
    return Job(job["id"], job["subject"], job["generation"], job["key"], value)
