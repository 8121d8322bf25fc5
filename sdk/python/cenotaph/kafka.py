"""Gated sends and polls for confluent-kafka, which only this module needs."""

from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from confluent_kafka import (
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    Producer,
    TopicPartition,
    libversion,
)

from ._ids import is_id
from ._kafka_account import Account, Partition, Stretch, account_of, at, offset_of, partition_of
from .errors import CenotaphError, Refused, Unavailable
from .gate import Gate, Verdict

_HEADER = "cenotaph"
_PROBE_HEADER = "cenotaph-probe"
_MOST_PER_CALL = 10_000
_MOST_TRIES = 4
# In older releases an error or an event moves a consumer's position past a record.
_OLDEST_LIBRDKAFKA = 0x020D0200

# A broker refuses a record whose stamp has grown too old, and the rest of its batch with it.
_TURNED_AWAY = {"INVALID_TIMESTAMP", "INVALID_RECORD", "_INVALID_DIFFERENT_RECORD"}


class Outgoing(NamedTuple):
    """A record of one subject, under the generation that its work began with.

    Its timestamp is the gate's stamp, so an event's own time belongs in its value.
    """

    subject: str
    generation: int
    topic: str
    value: str | bytes | None
    key: str | bytes | None = None
    headers: Sequence[tuple[str, str | bytes | None]] = ()
    partition: int = -1


class Incoming(NamedTuple):
    """A record whose subject was live after it was polled. Pass its generation to every write."""

    subject: str
    generation: int
    message: Message


@dataclass(frozen=True)
class Polled:
    records: list[Incoming]
    next_offsets: list[TopicPartition]
    """What to store or commit afterwards. They are past the records that were left out, and their
    metadata tells the hub what the group has been given."""

    def __iter__(self) -> Iterator[Incoming]:
        return iter(self.records)


class SendFailed(CenotaphError):
    """Some records were neither sent nor refused. In a transaction, abort it."""

    def __init__(self, outcomes: list[Message | Exception]) -> None:
        super().__init__(outcomes)
        self.outcomes = outcomes

    def __str__(self) -> str:
        return f"Not every record was sent or refused: {_first_failure(self.outcomes)}"


class UnlabelledRecord(CenotaphError):
    """Nothing says whether a record's subject is erased. To go on without it, seek past it."""

    def __init__(self, topic: str, partition: int, offset: int) -> None:
        super().__init__(topic, partition, offset)
        self.topic, self.partition, self.offset = topic, partition, offset

    def __str__(self) -> str:
        place = f"{self.topic}-{self.partition}"
        return f"The record at offset {self.offset} of {place} has no cenotaph header"


class KafkaGate:
    """Sends to and polls from one Kafka store's topics. Any thread may use it."""

    def __init__(self, gate: Gate) -> None:
        self._gate = gate

    def send(self, producer: Producer, records: Sequence[Outgoing]) -> list[Message | Exception]:
        """Sends the records that the gate accepts, and waits for the brokers.

        It gives a Message or a Refused for each record, or raises SendFailed. If it raises
        Unavailable, nothing was sent.
        """
        outcomes = _Outcomes()
        waiting: Sequence[int] = range(len(records))
        # A record that was turned away is judged again even if it is not repeated, for the audit.
        for tries in range(_MOST_TRIES + 1):
            parts = [waiting[first : first + _MOST_PER_CALL] for first in _starts(waiting)]
            try:
                answers = [self._judge([records[index] for index in part]) for part in parts]
            except CenotaphError as error:
                if tries == 0:
                    raise
                outcomes.unsent.update(dict.fromkeys(waiting, error))
                break
            for part, answer in zip(parts, answers, strict=True):
                outcomes.unsent.update((part[n], why) for n, why in answer.refusals.items())
                if tries < _MOST_TRIES:
                    outcomes.hand(producer, records, part, answer)
            outcomes.await_reports(producer, len(records))
            waiting = sorted(i for i, why in outcomes.unsent.items() if _was_turned_away(why))
            if not waiting:
                break
        return outcomes.in_order()

    def _judge(self, records: list[Outgoing]) -> "_Answer":
        """Only the records that the screen leaves in doubt go to the gate, which audits them."""
        try:
            now = self._gate.screen([one.subject for one in records])
        except Unavailable:
            self._gate.remember([(one.subject, one.generation) for one in records], None)
            raise
        doubted = {
            n: (one.subject, one.generation)
            for n, (one, generation) in enumerate(zip(records, now.generations, strict=True))
            if one.generation != generation
            or generation % 2 == 0
            or type(one.generation) is not int
        }
        verdicts = self._gate.judge(list(doubted.values()))[0] if doubted else []
        judged = zip(doubted, verdicts, strict=True)
        refusals = {n: _refusal(verdict) for n, verdict in judged if not verdict.accepted}
        return _Answer(refusals, now.stamp, now.closed)

    def poll(
        self,
        consumer: Consumer,
        most: int = 500,
        timeout_s: float = 1,
        subject_of: Callable[[Message], str | None] = lambda message: None,
    ) -> Polled:
        """Polls, and then leaves out the records of erased subjects and of ended generations.

        If it raises, the consumer is back where it was. `subject_of` says whose a record is that
        was sent before its producer used the gate. It counts as generation 1.
        """
        _require_sound(consumer)
        account = account_of(consumer)
        try:
            polled = account.consume(most, timeout_s)
            for error in filter(None, (message.error() for message in polled)):
                if error.code() != KafkaError._PARTITION_EOF:
                    raise KafkaException(error)
            return self._screen(account, [one for one in polled if not one.error()], subject_of)
        except BaseException:
            # If that fails, no later poll goes on before it has succeeded.
            with suppress(KafkaException):
                account.go_back()
            raise

    def _screen(
        self,
        account: Account,
        messages: list[Message],
        subject_of: Callable[[Message], str | None],
    ) -> Polled:
        passed = account.positions()
        owners = [_owner(message, subject_of) for message in messages]
        subjects = list({owner[0]: None for owner in owners if owner})
        generations: dict[str, int] = {}
        for first in _starts(subjects):
            some = subjects[first : first + _MOST_PER_CALL]
            generations.update(zip(some, self._gate.screen(some).generations, strict=True))
        live: list[Incoming] = []
        given: dict[Partition, list[Message]] = {}
        stops: dict[Partition, Message] = {}
        for message, owner in zip(messages, owners, strict=True):
            place = partition_of(message)
            if place in stops:
                continue
            judged = _header(message, _PROBE_HEADER) is not None if owner is None else True
            if owner and (now := generations[owner[0]]) % 2:
                generation = owner[1] or 1
                if generation >= now:
                    live.append(Incoming(owner[0], generation, message))
                elif owner[1] is None:
                    # It may be from before the subject's erasure, or from after the reopening.
                    judged = False
            if judged:
                given.setdefault(place, []).append(message)
            elif place in given:
                stops[place] = message
            else:
                # A record that is raised has been given too, so a seek past it skips nothing.
                account.enter({place: Stretch([message], at(message, 1))})
                raise UnlabelledRecord(*place, offset_of(message))
        ends = {place: at(some[-1], 1) for place, some in given.items()} | passed
        for place, message in stops.items():
            ends[place] = at(message)
            account.seek(ends[place])
        stretches = {place: Stretch(given.get(place, []), end) for place, end in ends.items()}
        return Polled(live, account.close(stretches))


class _Answer(NamedTuple):
    refusals: dict[int, Exception]
    stamp: int
    closed: str


class _Outcomes:
    """What has become of one send's records, by index. Any thread that polls the producer adds."""

    def __init__(self) -> None:
        self.sent: dict[int, Message] = {}
        self.unsent: dict[int, Exception] = {}

    def hand(
        self, producer: Producer, records: Sequence[Outgoing], part: Sequence[int], answer: _Answer
    ) -> None:
        refusals, stamp, closed = answer
        produce, ended, unsent = producer.produce, self._ended, self.unsent
        for n, index in enumerate(part):
            if n in refusals:
                continue
            if index in unsent:
                del unsent[index]
            subject, generation, topic, value, key, given, partition = records[index]
            headers = [header for header in given if header[0] != _HEADER] if given else []
            headers.append((_HEADER, f"{generation} {closed} {subject}".encode()))
            report = partial(ended, index)
            while True:
                try:
                    produce(topic, value, key, partition, report, None, stamp, headers)
                except BufferError:
                    producer.poll(0.1)
                    continue
                except KafkaException as error:
                    unsent[index] = error
                break

    def await_reports(self, producer: Producer, records: int) -> None:
        drained = False
        while len(self.sent) + len(self.unsent) < records:
            if drained:
                why = ValueError("The producer gave no report. Unset delivery.report.only.error")
                for index in set(range(records)) - self.sent.keys():
                    self.unsent.setdefault(index, why)
            drained = producer.flush(0.1) == 0

    def _ended(self, index: int, error: KafkaError | None, message: Message) -> None:
        if error is None:
            self.sent[index] = message
        else:
            self.unsent[index] = KafkaException(error)

    def in_order(self) -> list[Message | Exception]:
        each: dict[int, Message | Exception] = {**self.sent, **self.unsent}
        outcomes = [each[index] for index in range(len(each))]
        if _first_failure(self.unsent.values()):
            raise SendFailed(outcomes)
        return outcomes


def _starts(items: Sized) -> range:
    return range(0, len(items), _MOST_PER_CALL)


def _refusal(verdict: Verdict) -> Exception:
    if verdict.reason in ("unverified", "audit_pending"):
        return Unavailable(f"The hub could not tell: {verdict.reason}")
    return Refused(str(verdict.reason), verdict.expected_generation)


def _was_turned_away(outcome: Message | Exception) -> bool:
    return isinstance(outcome, KafkaException) and outcome.args[0].name() in _TURNED_AWAY


def _first_failure(outcomes: Iterable[Message | Exception]) -> Exception | None:
    failures = (one for one in outcomes if isinstance(one, Exception))
    return next((one for one in failures if not isinstance(one, Refused)), None)


def _require_sound(consumer: Consumer) -> None:
    """Otherwise a commit could pass over records that got no verdict."""
    name, number = libversion()
    if number < _OLDEST_LIBRDKAFKA:
        raise ValueError(
            f"librdkafka {name} can skip a record. Install confluent-kafka 2.13.2 or later"
        )
    try:
        consumer.store_offsets(offsets=[])
    except KafkaException as error:
        if error.args[0].code() == KafkaError._INVALID_ARG:
            raise ValueError(
                "Set enable.auto.offset.store to false, and store each poll's next_offsets"
            ) from None
        raise


def _header(message: Message, name: str) -> bytes | None:
    value = dict(message.headers() or ()).get(name)
    return value.encode() if isinstance(value, str) else value


def _owner(
    message: Message, subject_of: Callable[[Message], str | None]
) -> tuple[str, int | None] | None:
    """The subject, and the generation if the record has one."""
    parts = (_header(message, _HEADER) or b"").split(b" ")
    if len(parts) == 3 and parts[0].isdigit() and 0 < len(parts[0].lstrip(b"0")) < 19:
        if is_id(labelled := parts[2].decode("latin-1")):
            return labelled, int(parts[0])
    subject = subject_of(message) if _header(message, _PROBE_HEADER) is None else None
    return (subject, None) if subject is not None and is_id(subject) else None
