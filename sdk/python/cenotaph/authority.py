"""The authority's calls. All but `subject` need an operator's token, or an auditor's to read."""

import base64
import json
import time
import uuid
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode

from ._http import Request, Response, Rounds, Transport
from ._ids import checked, segment

_BATCH = 10_000


@dataclass(frozen=True)
class Subject:
    generation: int
    erased: bool


@dataclass(frozen=True)
class Evidence:
    """What one store has shown. `level` is "fenced", "sealed", "counted" or "attested"."""

    level: str
    not_checked: bool
    reference: str | None


@dataclass(frozen=True)
class Erasure:
    """`details` has every field of the HTTP API's answer.

    `weaker_stores` have confirmed with no fence. With any, `state` is at best "settled".
    """

    id: str
    subject: str
    state: str
    pending_stores: Sequence[str]
    weaker_stores: Sequence[str]
    evidence: Mapping[str, Evidence] = field(repr=False)
    details: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True)
class ExportedRow:
    store: str
    key: str
    value: bytes


class Authority:
    def __init__(self, transport: Transport, urls: Sequence[str]) -> None:
        self._transport = transport
        self._urls = urls

    def subject(self, subject: str) -> Subject:
        return _subject(self._get(f"/v1/subjects/{segment(subject)}").json())

    def resolve(self, kind: str, value: str) -> list[str]:
        """The subjects that the directory has for an identifier, such as an "email"."""
        return list(self._change("/v1/resolve", {"kind": kind, "value": value})["subjects"])

    def erase(
        self,
        subject: str,
        generation: int = 1,
        ticket: str | None = None,
        *,
        literal_ids: bool = False,
    ) -> Erasure:
        """Ends this generation of the subject, and returns once that is acknowledged.

        Asking again gives the same erasure. It raises Held under a legal hold. An id that looks
        like an e-mail address, and has no row, needs `literal_ids`.
        """
        body = {"subject": checked(subject), "expected_generation": generation, **_ticket(ticket)}
        return _erasure(self._change("/v1/erasures", {**body, "literal_ids": literal_ids}))

    def erase_many(
        self,
        subjects: Iterable[str],
        generations: Mapping[str, int] | None = None,
        ticket: str | None = None,
        *,
        literal_ids: bool = False,
    ) -> list[Mapping[str, Any]]:
        """Gives the HTTP API's result for each subject. Some may be held, or left as reopened.

        `generations` has the generation to end, for each subject where that is not 1.
        """
        if isinstance(subjects, str):
            raise TypeError("erase_many takes a list of ids. For one id, call erase")
        ids = [checked(subject) for subject in subjects]
        # The authority may refuse an e-mail address, which must happen before anyone is erased.
        for start in range(_BATCH, len(ids), _BATCH):
            addresses = [s for s in ids[start : start + _BATCH] if "@" in s]
            if addresses and not literal_ids:
                self._change("/v1/erasures/check", {"subjects": addresses})
        terms = {"batch_key": uuid.uuid4().hex, "literal_ids": literal_ids, **_ticket(ticket)}
        results: list[Mapping[str, Any]] = []
        for start in range(0, len(ids), _BATCH):
            batch = ids[start : start + _BATCH]
            expected = {s: generations[s] for s in batch if generations and s in generations}
            body = {"subjects": batch, "expected_generations": expected, **terms}
            to_follow = len(ids) - start - len(batch)
            answer = self._change("/v1/erasures/batch", {**body, "subjects_to_follow": to_follow})
            results += answer["items"]
        return results

    def erasure(self, erasure_id: str) -> Erasure:
        return _erasure(self._get(f"/v1/erasures/{segment(erasure_id)}").json())

    def wait(self, erasure_id: str, timeout_s: float = 60) -> Erasure:
        """Returns the erasure once it is complete or settled, or raises TimeoutError."""
        deadline = time.monotonic() + timeout_s
        rest_s = 0.02
        while (erasure := self.erasure(erasure_id)).state not in ("complete", "settled"):
            if time.monotonic() >= deadline:
                waiting = ", ".join(erasure.pending_stores) or "no store"
                raise TimeoutError(f"Erasure {erasure.id} is {erasure.state}, awaiting {waiting}")
            time.sleep(rest_s)
            rest_s = min(1.0, rest_s * 1.5)
        return erasure

    def certificate(self, erasure_id: str) -> bytes:
        """The signed JSON document, as `cenotaph verify` takes it."""
        return self._get(f"/v1/erasures/{segment(erasure_id)}/certificate").ok()

    def reopen(self, subject: str, generation: int = 2) -> Subject:
        """Ends the complete or settled erasure that has this generation."""
        body = {"expected_generation": generation}
        return _subject(self._change(f"/v1/subjects/{segment(subject)}/reopen", body))

    def export(self, subject: str, without: Sequence[str] = ()) -> list[ExportedRow]:
        """The subject's rows in every store but those named. One that is cut short is begun again."""
        if isinstance(without, str):
            raise TypeError("without is a list of stores' names")
        query = "?" + urlencode({"without": without}, doseq=True) if without else ""
        rounds = Rounds(self._transport)
        path = f"/v1/subjects/{segment(subject)}"

        def answers(url: str) -> bool:
            return rounds.ask([url], Request("GET", path)) is not None

        # A node may be silent for long while it reads slow stores.
        request = Request("GET", path + "/export" + query, patience=1, lives=answers)
        lines = rounds.call(lambda failed: self._urls, request).ok().splitlines()
        rows = [json.loads(line) for line in lines]
        return [ExportedRow(r["store"], r["key"], base64.b64decode(r["value"])) for r in rows]

    def _get(self, path: str) -> Response:
        return self._transport.call(lambda failed: self._urls, Request("GET", path))

    def _change(self, path: str, body: object) -> Any:
        """Every sending has one key, so the change takes effect once."""
        request = Request.post(path, body, {"Idempotency-Key": uuid.uuid4().hex})
        return self._transport.call(lambda failed: self._urls, request).json()


def _ticket(ticket: str | None) -> Mapping[str, str]:
    return {} if ticket is None else {"ticket": ticket}


def _subject(answer: Any) -> Subject:
    return Subject(answer["generation"], answer["erased"])


def _erasure(answer: Any) -> Erasure:
    evidence = {
        name: Evidence(store["level"], store["not_checked"], store["reference"])
        for name, store in answer["stores"].items()
        if store["verified_at"] is not None
    }
    stores = answer["pending_stores"], answer["weaker_stores"]
    return Erasure(answer["id"], answer["subject"], answer["state"], *stores, evidence, answer)
