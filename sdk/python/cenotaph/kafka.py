"""Gated sends and polls for confluent-kafka, which only this module needs."""

from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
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
)

from ._ids import is_id
from .errors import CenotaphError, Refused, Unavailable
from .gate import Gate, Verdict

_HEADER = "cenotaph"
_PROBE_HEADER = "cenotaph-probe"
_MOST_PER_CALL = 10_000
_MOST_TRIES = 4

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
    """What to store or commit afterwards. They are past the records that were left out."""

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
        for tries in range(_MOST_TRIES):
            parts = [waiting[at : at + _MOST_PER_CALL] for at in _starts(waiting)]
            try:
                answers = [self._judge([records[index] for index in part]) for part in parts]
            except CenotaphError as error:
                if tries == 0:
                    raise
                outcomes.unsent.update(dict.fromkeys(waiting, error))
                break
            for part, answer in zip(parts, answers, strict=True):
                outcomes.hand(producer, records, part, answer)
            while len(outcomes.sent) + len(outcomes.unsent) < len(records):
                producer.flush(0.1)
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
            at: (one.subject, one.generation)
            for at, (one, generation) in enumerate(zip(records, now.generations, strict=True))
            if one.generation != generation
            or generation % 2 == 0
            or type(one.generation) is not int
        }
        verdicts = self._gate.judge(list(doubted.values()))[0] if doubted else []
        judged = zip(doubted, verdicts, strict=True)
        refusals = {at: _refusal(verdict) for at, verdict in judged if not verdict.accepted}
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
        _require_own_offsets(consumer)
        polled = consumer.consume(most, timeout_s)
        messages = [message for message in polled if not message.error()]
        try:
            for error in filter(None, (message.error() for message in polled)):
                if error.code() != KafkaError._PARTITION_EOF:
                    raise KafkaException(error)
            return self._screen(consumer, messages, subject_of, _positions(consumer))
        except BaseException:
            firsts = {_place(message): message for message in reversed(messages)}
            for message in firsts.values():
                _go_back(consumer, message)
            raise

    def _screen(
        self,
        consumer: Consumer,
        messages: list[Message],
        subject_of: Callable[[Message], str | None],
        passed: dict[tuple[str, int], TopicPartition],
    ) -> Polled:
        owners = [_owner(message, subject_of) for message in messages]
        subjects = list({owner[0]: None for owner in owners if owner})
        generations: dict[str, int] = {}
        for first in _starts(subjects):
            some = subjects[first : first + _MOST_PER_CALL]
            generations.update(zip(some, self._gate.screen(some).generations, strict=True))
        live: list[Incoming] = []
        lasts: dict[tuple[str, int], Message] = {}
        stops: dict[tuple[str, int], Message] = {}
        for message, owner in zip(messages, owners, strict=True):
            place = _place(message)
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
                lasts[place] = message
            elif place in lasts:
                stops[place] = message
            else:
                raise UnlabelledRecord(*place, _offset(message))
        for message in stops.values():
            _go_back(consumer, message)
        ends = {place: _at(last, 1) for place, last in lasts.items()} | passed
        ends |= {place: _at(message) for place, message in stops.items()}
        return Polled(live, list(ends.values()))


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
        for at, index in enumerate(part):
            if at in refusals:
                unsent[index] = refusals[at]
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


def _require_own_offsets(consumer: Consumer) -> None:
    """Otherwise a commit in the background could pass over records that got no verdict."""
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


def _place(message: Message) -> tuple[str, int]:
    return message.topic() or "", message.partition() or 0


def _offset(message: Message) -> int:
    return message.offset() or 0


def _at(message: Message, ahead: int = 0) -> TopicPartition:
    """With the leader's epoch, a commit from before a log lost its end can be told apart."""
    epoch = message.leader_epoch()
    return TopicPartition(
        *_place(message), _offset(message) + ahead, leader_epoch=-1 if epoch is None else epoch
    )


def _positions(consumer: Consumer) -> dict[tuple[str, int], TopicPartition]:
    """A position also passes aborted records. A seek or a new assignment leaves none."""
    positions = consumer.position(consumer.assignment())
    return {(one.topic, one.partition): one for one in positions if one.offset >= 0}


def _go_back(consumer: Consumer, message: Message) -> None:
    """A partition that has been taken away is read again from its last commit anyway."""
    if _place(message) in {(one.topic, one.partition) for one in consumer.assignment()}:
        consumer.seek(_at(message))
