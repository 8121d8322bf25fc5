"""A service's side of an erasure: its fenced writes and reads, and its answers to the hubs."""

import logging
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar, cast

from ._ids import checked
from ._local import Local, LocalFence, Moved
from ._pages import PAGE_ROWS, page_of
from ._statements import Overheard
from ._tally import Tally
from ._unanswered import Unanswered
from .database import EPOCH, Cursor, Database, Purpose, SqlDatabase, Standing
from .errors import CenotaphError, Refused, Unavailable
from .gate import Gate, ReadVerdict, Verdict
from .tables import Kept, require_listed

Tx = TypeVar("Tx")
T = TypeVar("T")

_LEFTOVERS_AT_ONCE = 10_000
# A shared guard takes a place in PostgreSQL's table of locks, which is small.
_MOST_SHARED = 64
_UNDATED = (
    "The reopened subject has rows of unknown age. Once the store is fenced,"
    " say whether they are old or new with cenotaph store reopened-rows"
)
_UNEXPLAINED = (
    "The reopened subject has more rows than its last write left, so a restore may have brought"
    " erased ones back. Delete those that are old, and call the service's accept_rows"
)
_KEPT = (
    "The reopened subject has kept rows from before its erasure, which would pass for new ones."
    " Delete them, or give the person a new subject id"
)
_MAYBE_KEPT = (
    "The subject was reopened under an earlier library, and its kept rows may be from before its"
    " erasure. Delete those that are, and call the service's accept_rows"
)
_LOST = (
    "The subject's guard has changed during the write, after a rollback or a deadlock."
    " Nothing was written"
)
_LOG = logging.getLogger("cenotaph")

# With these reasons the gate has not judged the write, or has yet to record its refusal.
_UNDECIDED = {"unverified", "audit_pending"}


@dataclass(frozen=True)
class Reading(Generic[T]):
    """`value` is None if the subject is erased, or has written nothing since it was reopened.

    A write that follows from the value must carry `generation`.
    """

    generation: int
    erased: bool
    value: T | None


@dataclass(frozen=True)
class Directory(Generic[Tx]):
    """What the service that is the directory adds. None of these asks the gate.

    `resolve(tx, kind, value)` gives the subjects that have an identifier, such as an "email".
    `identifiers(tx, subject)` gives a subject's identifiers by kind, for the stores that need them.
    `linked(tx, subject)` gives the same person's other subjects, also once this one is erased.
    """

    resolve: Callable[[Tx, str, str], Sequence[str]]
    identifiers: Callable[[Tx, str], Mapping[str, str | Sequence[str]]] | None = None
    linked: Callable[[Tx, str], Sequence[str]] | None = None


class _Overtaken(Exception):
    """An erasure reached the guard before the write did."""


class _ForTheGate(Exception):
    """The guards alone cannot decide."""


class _Guarded(Exception):
    """The guards refuse these writes. Each has its subject, its generation and its guard."""

    def __init__(self, refused: Sequence[tuple[str, int, int]]) -> None:
        self.refused = refused


class _LowRows(Exception):
    """These reopened subjects have rows under a guard that is below their generation."""

    def __init__(self, claims: Sequence[tuple[str, int]], kept: bool) -> None:
        self.claims = claims
        self.kept = kept


class _Unexplained(Exception):
    """These reopened subjects have more rows than their tallies."""

    def __init__(self, claims: Sequence[tuple[str, int]]) -> None:
        self.claims = claims


def _require_accepted(verdicts: Sequence[Verdict]) -> None:
    for verdict in verdicts:
        if not verdict.accepted and verdict.reason not in _UNDECIDED:
            raise Refused(str(verdict.reason), verdict.expected_generation)
    if not all(verdict.accepted for verdict in verdicts):
        raise Unavailable("The gate could not judge the write. Nothing was written")


class Service(Generic[Tx]):
    """Fences one database. It creates its own tables there. Any thread may use it.

    `delete(tx, subject, limit)` deletes the subject's rows, and returns how many. It stops at
    `limit`, and deletes fewer only if none is left. `count(tx, subject)` counts them in every table,
    and shares no code with `delete`. `export(tx, subject, after, limit)` gives the next keys and
    values in the order of the keys, which begin after the empty string.

    In a SQL database, every table that `count` does not read must be in `kept` or `impersonal`.
    The latter names those that have no personal data, and takes "schema.*" for a whole schema.
    """

    def __init__(
        self,
        gate: Gate,
        database: Database[Tx],
        *,
        delete: Callable[[Tx, str, int], int],
        count: Callable[[Tx, str], int],
        export: Callable[[Tx, str, str, int], Sequence[tuple[str, bytes]]] | None = None,
        directory: Directory[Tx] | None = None,
        kept: Collection[Kept[Tx]] = (),
        impersonal: Collection[str] = (),
    ) -> None:
        if isinstance(kept, str) or isinstance(impersonal, str):
            raise TypeError("kept and impersonal are lists")
        self._kept = [one for one in kept if isinstance(one, Kept)]
        if len(self._kept) < len(kept):
            _LOG.warning("`kept` has a name alone. Give a cenotaph.Kept, or erasures stay partial")
        self._impersonal = list(impersonal)
        self._listed = [*impersonal, *(one.table for one in self._kept)]
        self._gate = gate
        self._directory = directory
        self._database = database
        self._delete = delete
        self._count = count
        self._export = export
        self._tally = Tally(database, count)
        sql = database if isinstance(database, SqlDatabase) else None
        self._sql = sql
        self._unanswered = Unanswered(sql, gate) if sql else None
        database.prepare()
        self._local = None
        if sql and sql.SERVER and self._unanswered:
            self._local = LocalFence(sql, gate, self._unanswered)

    @property
    def fence(self) -> Literal["local", "gate"]:
        """Whether this process now goes by its database's guards, or asks the gate."""
        return "local" if self._trust() else "gate"

    @contextmanager
    def write(self, subject: str, generation: int = 1) -> Iterator[Tx]:
        """A transaction for the subject's rows, which commits when the block ends.

        It raises Refused if the subject is erased or has another generation, and Unavailable if the
        gate cannot tell. Nothing is written then. The block must not commit or roll back. A
        deadlock also releases the guard's lock, so the guard is checked again before the commit.
        """
        with self.write_all({subject: generation}) as tx:
            yield tx

    @contextmanager
    def write_all(self, generations: Mapping[str, int]) -> Iterator[Tx]:
        """Like `write`, for several subjects and with one call to the gate. All pass, or none."""
        with self.write_and_pause(generations, lambda: None) as tx:
            yield tx

    @contextmanager
    def write_and_pause(
        self, generations: Mapping[str, int], pause: Callable[[], None]
    ) -> Iterator[Tx]:
        """For `check-service`. It pauses after the last check, which would hide a missing lock."""
        claims = sorted(generations.items())
        if (trust := self._trust()) and all(type(g) is int and g > 0 for _, g in claims):
            try:
                with self._database.transaction(Purpose.WRITE) as tx:
                    self._enter_locally(tx, claims, trust)
                    self._note_kept_rows(tx, claims)
                    yield tx
                    self._check_again(tx, claims, trust)
                    self._leave(tx, claims, fenced=True)
                    pause()
                return
            except _Guarded as guarded:
                raise self._refusal(guarded.refused) from None
            except _ForTheGate:
                pass
        undated = self._pass_gate(claims)
        fenced = self._is_fenced([claim for claim in claims if claim[0] in undated])
        tallied = claims if fenced else []
        for swept in (False, True):
            try:
                with self._database.transaction(Purpose.WRITE) as tx:
                    self._enter(tx, claims)
                    if more := [one for one in tallied if self._tally.is_exceeded(tx, *one)]:
                        raise _Unexplained(more)
                    self._note_kept_rows(tx, claims)
                    yield tx
                    self._check_again(tx, claims, None)
                    self._leave(tx, claims, fenced)
                    pause()
                return
            except _Guarded as guarded:
                raise self._refusal(guarded.refused) from None
            except _Unexplained as unexplained:
                self._judge(writes=unexplained.claims, undated="found")
                raise Unavailable(_UNEXPLAINED) from None
            except _Overtaken:
                # Asking again puts the refusal on record.
                self._pass_gate(claims)
                raise Unavailable(
                    "The subject's guard is above its generation at the gate"
                ) from None
            except _LowRows as low:
                if found := [claim for claim in low.claims if claim[0] in undated]:
                    self._judge(writes=found, undated="found")
                    raise Unavailable(_UNDATED) from None
                if swept:
                    left = _KEPT if low.kept else "`delete` leaves old rows that `count` finds"
                    raise Unavailable(left) from None
                for subject, generation in low.claims:
                    self._delete_leftovers(subject, generation - 1)

    def read(self, subject: str, query: Callable[[Tx], T]) -> Reading[T]:
        """Runs a query of the subject's rows, unless they must stay hidden."""
        if (trust := self._trust()) and (reading := self._read_locally(subject, query, trust)):
            return reading
        _, (now,) = self._judge(reads=[subject])
        if now.erased:
            return Reading(now.generation, True, None)
        with self._database.transaction(Purpose.READ) as tx:
            current = now.generation == 1 or self._database.guard(tx, subject) == now.generation
            if not current and now.undated and self._has_rows(tx, subject):
                raise Unavailable(_UNDATED)
            if current and not now.undated:
                self._require_new_rows(tx, subject, now.generation)
            return Reading(now.generation, False, query(tx) if current else None)

    def accept_rows(self, subject: str) -> None:
        """Says that a reopened subject's rows are all new, though some did not come by `write`."""
        with self._database.transaction(Purpose.SWEEP) as tx:
            self._accept(tx, subject, self._database.lock_guard(tx, checked(subject)))

    def _accept(self, tx: Tx, subject: str, generation: int) -> None:
        self._tally.take(tx, subject, generation)
        self._tally.call_kept_rows_new(tx, subject, generation)

    def _note_kept_rows(self, tx: Tx, claims: Sequence[tuple[str, int]]) -> None:
        """If a reopened subject has none before a write, all later ones are new."""
        for claim in claims:
            if self._has_undated_kept_rows(tx, *claim) is False:
                self._tally.call_kept_rows_new(tx, *claim)

    def _has_undated_kept_rows(self, tx: Tx, subject: str, generation: int) -> bool | None:
        """None if that is settled already. The library of 0.5.0 raised guards over kept rows."""
        reopened = generation > 1 and generation % 2
        if not reopened or self._tally.has_new_kept_rows(tx, subject, generation):
            return None
        return bool(self._retained(tx, subject))

    def _require_new_rows(self, tx: Tx, subject: str, generation: int) -> None:
        if self._tally.is_exceeded(tx, subject, generation):
            raise Unavailable(_UNEXPLAINED)
        if self._has_undated_kept_rows(tx, subject, generation):
            raise Unavailable(_MAYBE_KEPT)

    def _trust(self) -> Standing | None:
        return self._local.trust() if self._local else None

    def _lock(
        self, tx: Cursor, claims: Sequence[tuple[str, int]], trust: Standing, last: bool = False
    ) -> tuple[list[int], bool]:
        """The guards, and whether they may be trusted."""
        sql = cast(SqlDatabase, self._sql)
        subjects = [checked(subject) for subject, _ in claims]
        # A reopened subject's tally needs its writes one at a time.
        if len(claims) <= _MOST_SHARED and all(generation == 1 for _, generation in claims):
            seen = [sql.share_guard(tx, subject, last) for subject in subjects]
            guards = [one.guard for one in seen]
        else:
            guards = [sql.lock_guard(tx, subject) for subject in subjects]
            seen = [sql.standing(tx, EPOCH)]
        return guards, all(one.continues(trust) for one in seen)

    def _check_again(
        self, tx: Tx, claims: Sequence[tuple[str, int]], trust: Standing | None
    ) -> None:
        """The transaction's locks may have been released since it began."""
        if (sql := self._sql) is None:
            return
        with sql.beside(tx) as own:
            if trust:
                guards, trusted = self._lock(own, claims, trust, last=True)
            else:
                guards, trusted = [sql.lock_guard(own, subject) for subject, _ in claims], True
        judged = [(*claim, guard) for claim, guard in zip(claims, guards, strict=True)]
        if overtaken := [(s, g, guard) for s, g, guard in judged if guard > g]:
            raise _Guarded(overtaken)
        if any(guard < g for _, g, guard in judged):
            raise Unavailable(_LOST)
        if not trusted:
            # It holds a connection, and must not wait for another to save a refusal.
            _require_accepted(self._gate.judge(claims, undated="spared")[0])

    def _enter_locally(self, tx: Tx, claims: Sequence[tuple[str, int]], trust: Standing) -> None:
        guards, trusted = self._lock(cast(Cursor, tx), claims, trust)
        if not trusted:
            raise _ForTheGate
        judged = [(*claim, guard) for claim, guard in zip(claims, guards, strict=True)]
        if refused := [(s, g, guard) for s, g, guard in judged if g < guard + 1 - guard % 2]:
            raise _Guarded(refused)
        if any(g > guard or self._tally.is_exceeded(tx, s, g) for s, g, guard in judged):
            raise _ForTheGate

    def _refusal(self, refused: Sequence[tuple[str, int, int]]) -> CenotaphError:
        """The caller hears "refused" only once the event is durable."""
        keep = cast(Unanswered, self._unanswered).keep
        if not self._gate.remember([(subject, g) for subject, g, _ in refused], keep):
            return Unavailable("The write's refusal cannot be put on record. Nothing was written")
        guard = refused[0][2]
        return Refused("stale_generation" if guard % 2 else "erased", guard)

    def _read_locally(
        self, subject: str, query: Callable[[Tx], T], trust: Standing
    ) -> Reading[T] | None:
        with self._database.transaction(Purpose.READ) as tx:
            now = cast(SqlDatabase, self._sql).standing(cast(Cursor, tx), checked(subject))
            if not now.continues(trust):
                return None
            if now.guard % 2:
                self._require_new_rows(tx, subject, now.guard)
                return Reading(now.guard, False, query(tx))
        # A reopening reaches the guard only with the subject's next write.
        return None if self._gate.has_reopened(subject) else Reading(now.guard, True, None)

    def _judge(
        self,
        writes: Sequence[tuple[str, int]] = (),
        reads: Sequence[str] = (),
        undated: Literal["spared", "found"] | None = None,
    ) -> tuple[list[Verdict], list[ReadVerdict]]:
        if self._unanswered is None:
            return self._gate.judge(writes, reads, undated)
        verdicts = self._gate.judge(writes, reads, undated, self._unanswered.keep)
        self._unanswered.hand_in()
        return verdicts

    def _pass_gate(self, claims: Sequence[tuple[str, int]]) -> set[str]:
        """Gives the subjects whose rows under a lower guard are not known to be old."""
        verdicts, _ = self._judge(writes=claims, undated="spared")
        _require_accepted(verdicts)
        return {claim[0] for claim, one in zip(claims, verdicts, strict=True) if one.undated}

    def _is_fenced(self, undated: Sequence[tuple[str, int]]) -> bool:
        """In a weaker store, every reopened subject is undated, and is so for a read too."""
        if not undated:
            return True
        subject, generation = undated[0]
        _, (now,) = self._judge(reads=[subject])
        return now.generation == generation and not now.undated

    def _enter(self, tx: Tx, claims: Sequence[tuple[str, int]]) -> None:
        reopened = []
        for subject, generation in claims:
            guard = self._database.lock_guard(tx, subject)
            if guard > generation:
                raise _Overtaken
            if guard < generation:
                reopened.append((subject, generation))
        # MySQL takes its snapshot at the first plain read, so every lock comes before that.
        if with_rows := [claim for claim in reopened if self._has_rows(tx, claim[0])]:
            raise _LowRows(with_rows, any(self._retained(tx, one) for one, _ in with_rows))
        for subject, generation in reopened:
            self._database.set_guard(tx, subject, generation)

    def _has_rows(self, tx: Tx, subject: str) -> bool:
        return bool(self._count(tx, subject) or self._retained(tx, subject))

    def _retained(self, tx: Tx, subject: str) -> list[Mapping[str, Any]]:
        return [found for one in self._kept if (found := one.describe(tx, subject))]

    def _leave(self, tx: Tx, claims: Sequence[tuple[str, int]], fenced: bool) -> None:
        """A weaker store may have writers that keep no tally."""
        for subject, generation in claims:
            if generation > 1:
                settle = self._tally.take if fenced else self._tally.drop
                with self._database.beside(tx) as own:
                    settle(own, subject, generation)

    def _delete_leftovers(self, subject: str, tombstone: int) -> None:
        """Sweeps what a restore brought back. In the write itself, that could lock others out."""
        while True:
            with self._database.transaction(Purpose.SWEEP) as tx:
                if self._sweep(tx, subject, tombstone, _LEFTOVERS_AT_ONCE)["status"] == "done":
                    return

    def answer_state(self) -> Mapping[str, Any]:
        with self._database.transaction(Purpose.READ) as tx:
            mark, progress = self._database.state(tx)
            state = {"protocol": 1, "level": "fenced", "mark": mark, "progress": progress}
            if self._local:
                now, server = cast(SqlDatabase, self._sql).look(cast(Cursor, tx))
                named = {"server": server} if server else {}
                state["local"] = {"epoch": now.epoch, "guarded": now.guarded, **named}
        return state

    def answer_erase(
        self,
        expect: str,
        mark: str,
        progress: str,
        limit: int,
        targets: Sequence[tuple[str, int]],
        local: Local | None = None,
        expiring: Collection[str] = (),
    ) -> Mapping[str, Any] | None:
        """None if the mark, the server or the guards are not the expected ones.

        The `expiring` subjects also lose their kept rows that are due.
        """
        sql = self._sql if self._local and local else None
        results = {}
        try:
            with self._database.transaction(Purpose.SWEEP) as tx:
                if not self._database.replace_state(tx, expect, mark, progress):
                    return None
                if sql and local:
                    local.save_epoch(sql, cast(Cursor, tx))
                # Writers lock their subjects in this order too, so no two wait for each other.
                for index in sorted(range(len(targets)), key=lambda index: targets[index]):
                    if sql:
                        sql.stop_sharing(cast(Cursor, tx), targets[index][0])
                    results[index] = self._sweep(
                        tx, *targets[index], limit, targets[index][0] in expiring
                    )
                if sql and local:
                    local.save_guarded(sql, cast(Cursor, tx))
        except Moved:
            return None
        if self._local and local and local.epoch % 2 == 0 and not self._local.trust():
            self._local.look_soon()
        return {"results": [results[index] for index in range(len(targets))]}

    def _sweep(
        self, tx: Tx, subject: str, generation: int, limit: int, expire: bool = False
    ) -> Mapping[str, Any]:
        if (guard := self._database.lock_guard(tx, subject)) > generation:
            return {"status": "done", "removed": 0, "guard": guard}
        self._database.set_guard(tx, subject, generation)
        removed = self._delete(tx, subject, limit) if limit > 0 else 0
        for kept in self._kept if expire else ():
            if kept.delete_due and removed < limit:
                removed += kept.delete_due(tx, subject, limit - removed)
        if generation % 2:
            # An operator has said which of a reopened subject's rows are to stay.
            self._accept(tx, subject, generation)
        return {"status": "done" if removed < limit else "more", "removed": removed}

    def answer_count(self, subjects: Sequence[str]) -> Mapping[str, Any]:
        """Raises UnlistedTables unless every table is accounted for."""
        try:
            return self._count_all(subjects)
        except Exception as failure:
            if self._sql:
                require_listed(self._sql.filtered_tables(failure), self._impersonal)
            raise

    def _count_all(self, subjects: Sequence[str]) -> Mapping[str, Any]:
        with self._database.transaction(Purpose.READ) as tx:
            if self._sql:
                self._sql.forbid_filters(cast(Cursor, tx))
            statements: list[str] = []
            heard = cast(Tx, Overheard(tx, statements)) if self._sql else tx
            rows = [int(self._count(heard, subject)) for subject in subjects]
            if self._sql and subjects:
                require_listed(self._sql.unread_tables(cast(Cursor, tx), statements), self._listed)
            return {
                "results": [self._counted(tx, *one) for one in zip(subjects, rows, strict=True)]
            }

    def _counted(self, tx: Tx, subject: str, rows: int) -> Mapping[str, Any]:
        result: dict[str, Any] = {"rows": rows, "generation": self._database.guard(tx, subject)}
        if retained := self._retained(tx, subject):
            result["retained"] = retained
        if self._directory and self._directory.linked:
            result["stored_as"] = list(self._directory.linked(tx, subject))
        return result

    def answer_resolve(self, kind: str, value: str) -> Mapping[str, Any] | None:
        """None unless the service is a directory."""
        if self._directory is None:
            return None
        with self._database.transaction(Purpose.READ) as tx:
            return {"subjects": list(self._directory.resolve(tx, kind, value))}

    def answer_identifiers(self, subject: str) -> Mapping[str, Any] | None:
        """None unless the service is a directory that gives them."""
        if self._directory is None or self._directory.identifiers is None:
            return None
        with self._database.transaction(Purpose.READ) as tx:
            return {"identifiers": dict(self._directory.identifiers(tx, subject))}

    def answer_export(self, subject: str, cursor: str) -> Mapping[str, Any] | None:
        """None if the service has no export."""
        if self._export is None:
            return None
        with self._database.transaction(Purpose.READ) as tx:
            generation = self._database.guard(tx, subject)
            self._require_new_rows(tx, subject, generation)
            rows = self._export(tx, subject, cursor, PAGE_ROWS)
        return {"generation": generation, **page_of(rows)}
