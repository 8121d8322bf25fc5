"""A built-in store's rows and jobs. The calls need a writer's token."""

import base64
import itertools
import uuid
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from ._http import Request, Response, Transport
from ._ids import checked, segment
from .errors import CenotaphError, Refused

_CALLS_AT_ONCE = 16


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


class Store:
    def __init__(self, name: str, transport: Transport, members: Sequence[str]) -> None:
        self._name = name
        self._transport = transport
        self._members = members
        self._table: list[_Shard] = []
        self._turns = itertools.count()

    def put(self, subject: str, generation: int, key: str, value: bytes) -> None:
        """Returns once the row is durable, or raises Refused. A resent write is stored once."""
        self._change("PUT", subject, generation, key, value)

    def delete(self, subject: str, generation: int, key: str) -> None:
        self._change("DELETE", subject, generation, key, None)

    def put_many(self, writes: Sequence[Write]) -> list[CenotaphError | None]:
        """Gives each write's error, or None if it is stored.

        Subjects are written side by side, and each subject's writes in order.
        """
        by_subject: dict[str, list[int]] = {}
        for index, write in enumerate(writes):
            checked(write.key)
            by_subject.setdefault(checked(write.subject), []).append(index)
        outcomes: list[CenotaphError | None] = [None] * len(writes)

        def put_each(indexes: list[int]) -> None:
            for index in indexes:
                write = writes[index]
                try:
                    self.put(write.subject, write.generation, write.key, write.value)
                except CenotaphError as error:
                    outcomes[index] = error

        with ThreadPoolExecutor(_CALLS_AT_ONCE) as threads:
            list(threads.map(put_each, by_subject.values()))
        return outcomes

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
        for shard in (shards[(first + step) % len(shards)].number for step in range(len(shards))):
            body = {"max": most, "visibility_s": visibility_s}
            request = Request.post(f"/v1/jobs/take?shard={shard}", body)
            jobs = self._transport.call(self._copies(shard), request).json()["items"]
            if jobs:
                return [_job(job) for job in jobs]
        return []

    def ack(self, job: Job) -> None:
        path = f"/v1/jobs/{segment(job.id)}/ack?shard={self._shard_of(job.subject).number}"
        self._call(job.subject, Request("POST", path)).ok()

    def _change(
        self, method: str, subject: str, generation: int, key: str, value: bytes | None
    ) -> None:
        headers = {"Cenotaph-Generation": str(generation), "Idempotency-Key": uuid.uuid4().hex}
        response = self._call(subject, Request(method, _path(subject, key), value, headers))
        if response.status == 409:
            details = response.details()
            raise Refused(details["reason"], details["expected_generation"])
        response.ok()

    def _call(self, subject: str, request: Request) -> Response:
        return self._transport.call(self._owners(subject), request)

    def _owners(self, subject: str) -> Callable[[bool], Sequence[str]]:
        return lambda failed: self._shard_of(subject, afresh=failed).urls

    def _copies(self, number: int) -> Callable[[bool], Sequence[str]]:
        return lambda failed: [
            url for shard in self._shards(failed) if shard.number == number for url in shard.urls
        ]

    def _shard_of(self, subject: str, afresh: bool = False) -> _Shard:
        crc = zlib.crc32(checked(subject).encode("ascii"))
        return next(one for one in self._shards(afresh) if crc % one.modulus == one.residue)

    def _shards(self, afresh: bool = False) -> list[_Shard]:
        if afresh or not self._table:
            path = f"/v1/shards?store={segment(self._name)}"
            table = [_shard(one) for one in self._transport.items(lambda _: self._members, path)]
            if not table:
                raise ValueError(f"{self._name} is no built-in store")
            self._table = table
        return self._table


def _shard(shard: Any) -> _Shard:
    copies = sorted(shard["copies"], key=lambda copy: copy["node"] != shard["primary"])
    urls = [copy["http"] for copy in copies if copy["http"]]
    return _Shard(shard["shard"], shard["modulus"], shard["residue"], urls)


def _path(subject: str, key: str) -> str:
    return f"/v1/subjects/{segment(subject)}/rows/{segment(key)}"


def _job(job: Any) -> Job:
    value = base64.b64decode(job["value"])
    return Job(job["id"], job["subject"], job["generation"], job["key"], value)
