"""The hubs' gate, which judges a service's writes and reads."""

import random
import time
import uuid
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Literal

from ._http import Request, Rounds, Transport
from ._ids import checked, joined, segment
from ._merging import Merging
from .authority import Subject
from .errors import CenotaphError, Unavailable

_MOST_UNANSWERED = 10_000
# Fewer gain more by sharing a call with other threads.
_LEAST_SCREENED = 64
_HASTE_S = 1
_REST_S = 10
_NO_SUCH_STORE = 404


@dataclass(frozen=True)
class Verdict:
    accepted: bool
    reason: str | None
    expected_generation: int
    undated: bool = False
    """Rows under a lower guard may be the live subject's, and must not be deleted."""


@dataclass(frozen=True)
class ReadVerdict(Subject):
    undated: bool = False
    """Rows under a lower guard may be the live subject's, and must not be hidden."""


@dataclass(frozen=True)
class Screened:
    """Where the subjects of a Kafka store's records stand."""

    generations: list[int]
    stamp: int
    closed: str
    """These two go into each record that is sent."""


@dataclass(frozen=True)
class Vouch:
    """A hub's word on a database."""

    vouched: bool
    needs: int | None = None
    """For the next question. None if no guards would do."""
    server: str | None = None
    """The only one that may be trusted, if the hubs know its name."""


def _undated(verdict: Mapping[str, object]) -> bool:
    """Only an explicit false lets old rows be deleted."""
    return verdict.get("undated") is not False


def _claims(writes: Sequence[tuple[str, int]]) -> list[dict[str, object]]:
    return [{"subject": checked(s), "generation": g} for s, g in writes]


class Gate:
    """Asks whichever hub answers. No answer may be kept for a later write or read."""

    def __init__(
        self,
        service: str,
        hubs: Sequence[str],
        token: str,
        ca_pem: str | None = None,
        timeout_s: float = 30,
    ) -> None:
        self._path = f"/v1/stores/{segment(service)}/gate"
        self._hubs = urls = random.sample(list(hubs), len(hubs))
        self._transport = Transport(token, ca_pem, timeout_s)
        self._hasty = Transport(token, ca_pem, _HASTE_S)
        self._hasty_hubs = urls
        self._rest_until = float("-inf")
        self._merging = Merging(partial(self._transport.call, lambda failed: urls))
        self._unanswered: deque[tuple[str, tuple[str, int]]] = deque(maxlen=_MOST_UNANSWERED)

    def judge(
        self,
        writes: Sequence[tuple[str, int]] = (),
        reads: Sequence[str] = (),
        undated: Literal["spared", "found"] | None = None,
        keep: Callable[[Sequence[tuple[str, int]]], bool] | None = None,
    ) -> tuple[list[Verdict], list[ReadVerdict]]:
        """Takes up to 10,000 writes, each a subject and a generation, and reads together.

        `undated` says that the caller deletes no undated rows, or that it has found some. If no
        hub answers, the writes wait in memory for their audit events, unless `keep` has saved them.
        """
        path = f"{self._path}?undated={undated}" if undated else self._path
        body: dict[str, list[Any]] = {"writes": _claims(writes), "reads": list(map(checked, reads))}
        try:
            response = self._merging.call(path, body)
        except Unavailable:
            self.remember(writes, keep)
            raise
        self.hand_in()
        try:
            answer = response.json()
            verdicts = [
                Verdict(w["accepted"] is True, w["reason"], w["expected_generation"], _undated(w))
                for w in answer["writes"]
            ]
            subjects = [
                ReadVerdict(r["generation"], r["erased"] is not False, _undated(r))
                for r in answer["reads"]
            ]
        except (ValueError, LookupError, TypeError) as error:
            raise Unavailable("The gate's answer is malformed") from error
        if (len(verdicts), len(subjects)) != (len(writes), len(reads)):
            raise Unavailable("The gate did not answer for every subject")
        return verdicts, subjects

    def screen(self, subjects: Sequence[str]) -> Screened:
        """Takes 1 to 10,000 subjects of a Kafka store. It refuses and audits nothing."""
        few = len(subjects) < _LEAST_SCREENED
        if few:
            body: dict[str, list[Any]] = {"writes": [], "reads": list(map(checked, subjects))}
            response = self._merging.call(self._path, body)
        else:
            path = self._path.removesuffix("gate") + "screen"
            request = Request.post(path, {"subjects": joined(subjects)})
            response = self._transport.call(lambda failed: self._hubs, request)
        self.hand_in()
        try:
            answer = response.json()
            if few:
                generations = [read["generation"] for read in answer["reads"]]
            else:
                generations = [1] * answer["subjects"]
                for fenced in answer["fenced"]:
                    generations[fenced["index"]] = fenced["generation"]
        except (ValueError, LookupError, TypeError) as error:
            raise Unavailable("The gate's answer is malformed") from error
        if len(generations) != len(subjects):
            raise Unavailable("The gate did not answer for every subject")
        if not answer.get("closed"):
            raise ValueError("The gate gives no stamps for this store. Is it of kind kafka?")
        return Screened(generations, answer["stamp"], answer["closed"])

    def remember(
        self,
        writes: Sequence[tuple[str, int]],
        keep: Callable[[Sequence[tuple[str, int]]], bool] | None,
    ) -> bool:
        """Saves refused writes for their audit events. False if they are only in memory."""
        # A hub would refuse a whole batch for one malformed generation.
        sound = [(s, g) for s, g in writes if type(g) is int and 0 <= g < 2**63]
        if sound and not (keep and keep(sound)):
            self._unanswered.extend((uuid.uuid4().hex, write) for write in sound)
            return False
        return True

    def has_reopened(self, subject: str) -> bool:
        """False also if no hub says within a second, which they share. Then they get a rest."""
        if time.monotonic() < self._rest_until:
            return False
        request = Request.post(self._path, {"reads": [checked(subject)]})
        rounds, hubs = Rounds(self._hasty), self._hasty_hubs
        with suppress(CenotaphError, ValueError, LookupError, TypeError):
            for at, hub in enumerate(hubs):
                if response := rounds.ask([hub], replace(request, patience=1 / (len(hubs) - at))):
                    self._hasty_hubs = hubs[at:] + hubs[:at]
                    return response.json()["reads"][0]["erased"] is False
        self._rest_until = time.monotonic() + _REST_S
        return False

    def vouch(self, epoch: int, guarded: int, needs: int | None) -> Vouch:
        """Whether a database in this state has every acknowledged fence."""
        body = {"epoch": epoch, "guarded": guarded, "needs": needs}
        request = Request.post(self._path.removesuffix("gate") + "vouch", body)
        response = self._transport.once(self._hubs, request)
        if response.status == _NO_SUCH_STORE:
            return Vouch(False)
        answer = response.json()
        self._rest_until = float("-inf")
        return Vouch(answer["vouched"] is True, answer["needs"], answer.get("server"))

    def record(self, writes: Sequence[tuple[str, int]], ids: Sequence[str] = ()) -> bool:
        """Puts writes that got no verdict on record, in one try, since a caller waits.

        With a unique id for each, a write is audited once however often it is sent.
        """
        claims = _claims(writes)
        for claim, key in zip(claims, ids, strict=False):
            claim["id"] = key
        request = Request.post(f"{self._path}?unanswered=true", {"writes": claims})
        try:
            status = self._transport.once(self._hubs, request).status
        except Unavailable:
            return False
        # A malformed batch would never pass, and would hold up the others.
        return status in (200, 400)

    def hand_in(self) -> None:
        """Puts the writes that wait in memory on record, if a hub answers."""
        late: dict[str, tuple[str, int]] = {}
        with suppress(IndexError):
            while len(late) < _MOST_UNANSWERED:
                key, write = self._unanswered.popleft()
                late[key] = write
        if late and not self.record(list(late.values()), list(late)):
            self._unanswered.extend(late.items())
