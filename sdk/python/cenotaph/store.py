"""A built-in store's rows and jobs. The calls need a writer's token."""

import base64
import itertools
import threading
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from ._http import Request, Response, Rounds, Transport, items
from ._ids import checked, segment
from ._keys import Key, Keys
from .errors import CenotaphError, Problem, Refused, Unavailable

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


@dataclass
class _Pending:
    """`once` is the idempotency key of each of the write's sendings, once there has been one."""

    write: Write
    once: Key | None = None
    ended: bool = False
    error: CenotaphError | None = None

    def entry(self, once: Key) -> dict[str, object]:
        self.once = once
        value = base64.b64encode(self.write.value).decode()
        return {**vars(self.write), "value": value, "idempotency_key": once.text}

    def give_up(self, earlier: Unavailable) -> None:
        """A write that has gone out in a batch may still land."""
        state = "In doubt" if self.once else "Not sent"
        error = Unavailable(f"{state}, since an earlier write failed. {earlier}")
        error.unsent = self.once is None
        self.ended, self.error = True, error

    @property
    def batchable(self) -> bool:
        return len(self.write.value) <= _BATCHED_VALUE_BYTES

    def may_join(self, run: "list[_Pending]") -> bool:
        return (
            len(run) < _BATCH_WRITES
            and self.batchable
            and run[0].batchable
            and self.write.generation == run[0].write.generation
        )


def _waves(pending: list[_Pending]) -> list[list[list[_Pending]]]:
    """Cuts each subject's writes into runs that fit in one call. A wave has one run of each."""
    runs: dict[str, list[list[_Pending]]] = {}
    for one in pending:
        own = runs.setdefault(one.write.subject, [])
        if not (own and one.may_join(own[-1])):
            own.append([])
        own[-1].append(one)
    waves: dict[int, list[list[_Pending]]] = {}
    for own in runs.values():
        for number, run in enumerate(own):
            waves.setdefault(number, []).append(run)
    return list(waves.values())


class _Outage:
    """What has been unavailable in one `put_many`.

    A write in doubt may still land, and would then replace a later one of its subject.
    """

    def __init__(self, shard_of: Callable[[str], int | None]) -> None:
        self._shard_of = shard_of
        self._by_subject: dict[str, Unavailable] = {}
        self._by_shard: dict[int | None, Unavailable] = {}

    def note(self, sent: list[_Pending]) -> None:
        for one in sent:
            if isinstance(one.error, Unavailable):
                self._by_subject[one.write.subject] = one.error
                self._by_shard[self._shard_of(one.write.subject)] = one.error

    def spare(self, due: list[_Pending]) -> list[_Pending]:
        """Ends the writes that must not be sent, and gives the others."""
        for one in due if self._by_subject else []:
            subject = one.write.subject
            if why := self._by_subject.get(subject) or self._by_shard.get(self._shard_of(subject)):
                one.give_up(why)
        return [one for one in due if not one.ended]


class Store:
    def __init__(self, name: str, transport: Transport, members: Sequence[str]) -> None:
        self._name = name
        self._transport = transport
        self._members = members
        self._table: list[_Shard] = []
        self._doubted = False
        self._turns = itertools.count()
        self._keys = Keys()

    def put(self, subject: str, generation: int, key: str, value: bytes) -> None:
        """Returns once the row is durable, or raises Refused. A resent write is stored once."""
        self._change(subject, generation, key, _whole(value))

    def delete(self, subject: str, generation: int, key: str) -> None:
        self._change(subject, generation, key, None)

    def put_many(self, writes: Iterable[Write]) -> list[CenotaphError | None]:
        """Gives each write's error, or None if it is stored.

        Writes share calls, and each subject's are made in order. Once a write is Unavailable, those
        that are still to go to its shard are Unavailable too, and say whether they are `unsent`.
        """
        pending = [
            _Pending(Write(checked(w.subject), w.generation, checked(w.key), _whole(w.value)))
            for w in writes
        ]
        outage = _Outage(self._known_shard)

        def send(put: Callable[[list[_Pending]], None], group: list[_Pending]) -> None:
            if group := outage.spare(group):
                put(group)
                outage.note(group)

        def send_singly(run: list[_Pending]) -> None:
            for one in run:
                send(self._put_singly, [one])

        for wave in _waves(pending):
            due = [run for run in wave if outage.spare(run)]
            _side_by_side(partial(send, self._put_batch), self._batches(due))
            left = ([one for one in run if not one.ended] for run in due)
            _side_by_side(send_singly, filter(None, left))
        return [one.error for one in pending]

    def get(self, subject: str, key: str) -> bytes | None:
        """None if there is no such row, or the subject is erased."""
        response = self._call(subject, Request("GET", _path(subject, key)))
        return None if response.status == 404 else response.ok()

    def rows(self, subject: str) -> Iterator[Row]:
        path = f"/v1/subjects/{segment(subject)}/rows"
        for row in items(partial(self._call, subject), path):
            # A listing leaves out a large value.
            listed = row.get("value")
            value = self.get(subject, row["key"]) if listed is None else base64.b64decode(listed)
            if value is not None:
                yield Row(row["key"], value, row["generation"])

    def take(self, most: int = 1, visibility_s: float = 30) -> list[Job]:
        """Takes jobs from the next shard that has any. One that is not acknowledged comes back.

        The list is empty only if every shard has said that it has none.
        """
        first = next(self._turns)
        rounds = Rounds(self._transport)
        while True:
            shards = self._shards(afresh=rounds.failed or self._doubted, within=rounds)
            silent = False
            for shard in (shards[(first + step) % len(shards)] for step in range(len(shards))):
                path = f"/v1/jobs/take?shard={shard.number}&modulus={shard.modulus}"
                request = Request.post(path, {"max": most, "visibility_s": visibility_s})
                # A take that is given up hides its jobs, so no repeat may be more patient.
                request = replace(request, patience=0.5, lives=partial(self._leads, shard.number))
                response = rounds.ask(shard.urls, self._named(request))
                if response is None:
                    silent = self._doubted = True
                elif jobs := response.json()["items"]:
                    return [_job(job) for job in jobs]
            if not silent:
                return []
            rounds.rest()

    def ack(self, job: Job) -> None:
        path = f"/v1/jobs/{segment(job.id)}/ack?shard="
        self._call_shard(job.subject, lambda shard: Request("POST", f"{path}{shard}")).ok()

    def _batches(self, runs: list[list[_Pending]]) -> list[list[_Pending]]:
        by_shard: dict[int, list[list[_Pending]]] = {}
        with suppress(CenotaphError):  # Each write then goes alone, and gets its own error.
            for run in runs:
                if run[0].batchable:
                    own = by_shard.setdefault(self._shard_of(run[0].write.subject).number, [[]])
                    if len(own[-1]) + len(run) > _BATCH_WRITES:
                        own.append([])
                    own[-1] += run
        return [batch for own in by_shard.values() for batch in own]

    def _put_batch(self, batch: list[_Pending]) -> None:
        """Ends the writes that are stored or refused, and leaves the others to go alone.

        One that a later write of its subject has overtaken ends with its error instead.
        """
        entries = map(_Pending.entry, batch, self._keys.series())
        request = Request.post("/v1/writes", {"writes": list(entries)})
        try:
            response = self._call(batch[0].write.subject, request)
        except CenotaphError as error:
            for one in batch:
                one.ended, one.error = True, error
            return
        if response.status not in (200, 207):
            return
        failures = {failure["index"]: failure for failure in response.json()["failures"]}
        stored: set[str] = set()
        for index, one in reversed(list(enumerate(batch))):
            failure = failures.get(index)
            if failure is None:
                one.ended = True
                stored.add(one.write.subject)
            elif failure["status"] == 409:
                one.ended, one.error = True, _refused(failure)
            elif one.write.subject in stored:
                one.ended, one.error = True, Problem(failure["status"], failure)
        if any(failure["status"] == 421 for failure in failures.values()):
            with suppress(CenotaphError):
                self._shards(afresh=True)

    def _put_singly(self, writes: list[_Pending]) -> None:
        for one in writes:
            write = one.write
            try:
                self._change(write.subject, write.generation, write.key, write.value, one.once)
            except CenotaphError as error:
                one.error = error

    def _change(
        self, subject: str, generation: int, key: str, value: bytes | None, once: Key | None = None
    ) -> None:
        method = "DELETE" if value is None else "PUT"
        path = _path(subject, key)

        def send(once: Key) -> Response:
            headers = {"Cenotaph-Generation": str(generation), "Idempotency-Key": once.text}
            return self._call(subject, Request(method, path, value, headers))

        once = once or self._keys.new()
        response = send(once)
        if redated := self._keys.instead_of(once, response):
            response = send(redated)
        if response.status == 409:
            raise _refused(response.details())
        response.ok()

    def _call(self, subject: str, request: Request) -> Response:
        return self._call_shard(subject, lambda shard: request)

    def _call_shard(self, subject: str, request: Callable[[int], Request]) -> Response:
        """Each round makes the request afresh, for the shard that has the subject by then."""
        rounds = Rounds(self._transport)
        while True:
            shard = self._shard_of(subject, afresh=rounds.failed, within=rounds)
            if response := rounds.ask(shard.urls, self._named(request(shard.number))):
                return response
            rounds.rest()

    def _named(self, request: Request) -> Request:
        """An address can pass to another store's node, which then turns the call away."""
        return replace(request, headers={**request.headers, "Cenotaph-Store": self._name})

    def _leads(self, shard: int, url: str) -> bool:
        return any(one.number == shard and url in one.urls[:1] for one in self._shards(afresh=True))

    def _known_shard(self, subject: str) -> int | None:
        return self._shard_of(subject).number if self._table else None

    def _shard_of(self, subject: str, afresh: bool = False, within: Rounds | None = None) -> _Shard:
        crc = zlib.crc32(checked(subject).encode("ascii"))
        return next(one for one in self._shards(afresh, within) if crc % one.modulus == one.residue)

    def _shards(self, afresh: bool = False, within: Rounds | None = None) -> list[_Shard]:
        if not self._table:
            self._read_table(partial(self._transport.call, lambda failed: self._members))
        elif afresh:
            # A store with a lease serves while the authority is away.
            with suppress(Unavailable):
                self._read_table(partial(self._transport.once, self._members, within=within))
        return self._table

    def _read_table(self, ask: Callable[[Request], Response]) -> None:
        self._doubted = False
        table = [_shard(one) for one in items(ask, f"/v1/shards?store={segment(self._name)}")]
        if not table:
            raise ValueError(f"{self._name} is no built-in store")
        # Part-way through a split, a shard may serve no subject yet.
        self._table = [shard for shard in table if shard.modulus]


def _side_by_side(call: Callable[[list[_Pending]], None], groups: Iterable[list[_Pending]]) -> None:
    """It has threads of its own, since Python closes every executor when the main thread ends."""
    queue = deque(groups)
    raised: list[BaseException] = []

    def take() -> list[_Pending] | None:
        with suppress(IndexError):
            return queue.popleft()
        return None

    def work() -> None:
        try:
            while group := take():
                call(group)
        except BaseException as error:
            queue.clear()
            raised.append(error)

    others = [threading.Thread(target=work) for _ in range(min(_CALLS_AT_ONCE, len(queue)) - 1)]
    for thread in others:
        thread.start()
    work()
    for thread in others:
        thread.join()
    if raised:
        raise raised[0]


def _whole(value: object) -> bytes:
    """A file or an iterator would be partly used up when its write is sent again."""
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"A value is bytes, not {type(value).__name__}")
    return bytes(value)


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
