"""Gated sends and polls for confluent-kafka, which only this module needs."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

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
from .gate import Gate, ReadVerdict, Verdict

_HEADER = "cenotaph"
_PROBE_HEADER = "cenotaph-probe"
_MOST_PER_CALL = 10_000
_MOST_TRIES = 4

# A broker refuses a record whose stamp has grown too old, and the rest of its batch with it.
_TURNED_AWAY = {"INVALID_TIMESTAMP", "INVALID_RECORD", "_INVALID_DIFFERENT_RECORD"}


@dataclass(frozen=True)
class Outgoing:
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


@dataclass(frozen=True)
class Incoming:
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
        outcomes: dict[int, Message | Exception] = {}
        waiting = list(range(len(records)))
        for tries in range(_MOST_TRIES):
            try:
                verdicts = self._judge([records[index] for index in waiting])
            except CenotaphError as error:
                if tries == 0:
                    raise
                outcomes.update(dict.fromkeys(waiting, error))
                break
            for index, verdict in zip(waiting, verdicts, strict=True):
                outcomes.pop(index, None)
                _hand(producer, records[index], verdict, partial(outcomes.__setitem__, index))
            while len(outcomes) < len(records):
                producer.flush(0.1)
            waiting = [index for index in waiting if _was_turned_away(outcomes[index])]
        result = [outcomes[index] for index in range(len(records))]
        if _first_failure(result):
            raise SendFailed(result)
        return result

    def _judge(self, records: list[Outgoing]) -> list[Verdict]:
        verdicts: list[Verdict] = []
        for first in range(0, len(records), _MOST_PER_CALL):
            some = records[first : first + _MOST_PER_CALL]
            verdicts += self._gate.judge([(one.subject, one.generation) for one in some])[0]
        if verdicts and not verdicts[0].closed:
            raise ValueError("The gate gives no stamps for this store. Is it of kind kafka?")
        return verdicts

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
            return self._screen(consumer, messages, subject_of)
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
    ) -> Polled:
        owners = [_owner(message, subject_of) for message in messages]
        subjects = list({owner[0]: None for owner in owners if owner})
        readings: dict[str, ReadVerdict] = {}
        for first in range(0, len(subjects), _MOST_PER_CALL):
            some = subjects[first : first + _MOST_PER_CALL]
            readings.update(zip(some, self._gate.judge(reads=some)[1], strict=True))
        live: list[Incoming] = []
        ends: dict[tuple[str, int], int] = {}
        stops: dict[tuple[str, int], Message] = {}
        for message, owner in zip(messages, owners, strict=True):
            place = _place(message)
            if place in stops:
                continue
            judged = _header(message, _PROBE_HEADER) is not None if owner is None else True
            if owner and not (now := readings[owner[0]]).erased:
                generation = owner[1] or 1
                if generation >= now.generation:
                    live.append(Incoming(owner[0], generation, message))
                elif owner[1] is None:
                    # It may be from before the subject's erasure, or from after the reopening.
                    judged = False
            if judged:
                ends[place] = _offset(message) + 1
            elif place in ends:
                stops[place] = message
            else:
                raise UnlabelledRecord(*place, _offset(message))
        for message in stops.values():
            _go_back(consumer, message)
        return Polled(live, [TopicPartition(*place, end) for place, end in ends.items()])


def _hand(
    producer: Producer,
    record: Outgoing,
    verdict: Verdict,
    ended: Callable[[Message | Exception], None],
) -> None:
    if verdict.reason in ("unverified", "audit_pending"):
        return ended(Unavailable(f"The hub could not tell: {verdict.reason}"))
    if not verdict.accepted:
        return ended(Refused(str(verdict.reason), verdict.expected_generation))
    headers = [header for header in record.headers if header[0] != _HEADER]
    headers.append((_HEADER, f"{record.generation} {verdict.closed} {record.subject}"))
    while True:
        try:
            producer.produce(
                record.topic,
                record.value,
                record.key,
                record.partition,
                on_delivery=lambda error, sent: ended(KafkaException(error) if error else sent),
                timestamp=verdict.stamp,
                headers=headers,
            )
            return None
        except BufferError:
            producer.poll(0.1)
        except KafkaException as error:
            return ended(error)


def _was_turned_away(outcome: Message | Exception) -> bool:
    return isinstance(outcome, KafkaException) and outcome.args[0].name() in _TURNED_AWAY


def _first_failure(outcomes: list[Message | Exception]) -> Exception | None:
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


def _go_back(consumer: Consumer, message: Message) -> None:
    """A partition that has been taken away is read again from its last commit anyway."""
    if _place(message) in {(one.topic, one.partition) for one in consumer.assignment()}:
        consumer.seek(TopicPartition(*_place(message), _offset(message)))
