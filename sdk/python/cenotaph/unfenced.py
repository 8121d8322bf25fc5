"""Services that cannot ask the gate, and so join as counted or attested."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

Export = Callable[[str, str, int], Sequence[tuple[str, bytes]]]


@dataclass(frozen=True)
class Waiting:
    """The work has begun, and the hub is to ask again after so many seconds."""

    retry_after_s: int


@dataclass(frozen=True)
class EraseRequest:
    """The subject and the generation are the same in every repeat of a request."""

    subject: str
    generation: int
    identifiers: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True)
class CountedService:
    """`delete`, `count` and `export` are a Service's, without the transaction.

    `test_write(subject)` adds a row to every table, for `cenotaph check-service`. Never give it to
    a deployment that has real data.
    """

    delete: Callable[[str, int], int | Waiting]
    count: Callable[[str], int]
    export: Export | None = None
    test_write: Callable[[str], object] | None = None

    def answer_state(self) -> Mapping[str, Any]:
        return {"protocol": 1, "level": "counted"}

    def answer_one(self, request: EraseRequest, limit: int) -> Mapping[str, Any]:
        removed = self.delete(request.subject, limit)
        if isinstance(removed, Waiting):
            return {"status": "waiting", **vars(removed)}
        return {"status": "done" if removed < limit else "more", "removed": removed}


@dataclass(frozen=True)
class AttestedService:
    """`erase` gives a reference once the subject is erased. It goes on the certificate.

    `needs` names the kinds of identifier that `erase` must be given, such as "email".
    """

    erase: Callable[[EraseRequest], str | Waiting]
    needs: Sequence[str] = ()
    export: Export | None = None

    def answer_state(self) -> Mapping[str, Any]:
        return {"protocol": 1, "level": "attested", "needs": list(self.needs)}

    def answer_one(self, request: EraseRequest, limit: int) -> Mapping[str, Any]:
        reference = self.erase(request)
        if isinstance(reference, Waiting):
            return {"status": "waiting", **vars(reference)}
        return {"status": "done", "reference": reference}


Unfenced = CountedService | AttestedService
