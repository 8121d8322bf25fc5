"""The gate's own account of a Kafka consumer: what it has judged, and where it must go back to."""

import re
import sys
import threading
from collections.abc import Iterable
from typing import NamedTuple

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Message, TopicPartition

Partition = tuple[str, int]

_PATIENCE_S = 60
# Kafka keeps 4,096 bytes of a commit's metadata.
_MOST_JUMPS = 64
_RECEIPT = re.compile(r"cenotaph( -| \d+@-?\d+){2}( \d+-\d+)*", re.ASCII)


class _Receipt(NamedTuple):
    """What a group has been given of a partition. The hub trims no further than it proves.

    `first` and `last` name a record each, as OFFSET@STAMP. `jumps` are the ranges of offsets that
    the group passed for no known reason.
    """

    first: str = "-"
    last: str = "-"
    jumps: tuple[tuple[int, int], ...] = ()

    @staticmethod
    def parse(metadata: str | None) -> "_Receipt":
        if not metadata or not _RECEIPT.fullmatch(metadata):
            return _Receipt()
        _, first, last, *words = metadata.split(" ")
        ranges = (word.split("-") for word in words)
        return _Receipt(first, last, tuple((int(start), int(end)) for start, end in ranges))

    def moved(self, was: int, to: int, log_start: int) -> "_Receipt":
        if to <= log_start:
            return _Receipt()
        jumps = [(a, min(b, to)) for a, b in self.jumps if b > log_start and a < to]
        if to > was:
            jumps.append((was, to))
        if len(jumps) > _MOST_JUMPS:
            jumps[:2] = [(jumps[0][0], jumps[1][1])]
        passed = self.last != "-" and int(self.last.split("@")[0]) < to
        return _Receipt(self.first, self.last if passed else "-", tuple(jumps))

    def given(self, records: list[Message]) -> "_Receipt":
        if not records:
            return self
        first, last = (f"{one.offset()}@{one.timestamp()[1]}" for one in (records[0], records[-1]))
        return _Receipt(first if self.first == "-" else self.first, last, self.jumps)

    def __str__(self) -> str:
        return " ".join(["cenotaph", self.first, self.last, *(f"{a}-{b}" for a, b in self.jumps)])


class _Place(NamedTuple):
    next: int = 0
    receipt: _Receipt = _Receipt()


class Stretch(NamedTuple):
    """What one poll has judged of a partition."""

    records: list[Message]
    next: TopicPartition

    def start(self) -> int:
        return offset_of(self.records[0]) if self.records else self.next.offset


class Account:
    def __init__(self, consumer: Consumer) -> None:
        self.consumer = consumer
        self._judged: dict[Partition, _Place] = {}
        self._before: dict[Partition, TopicPartition] = {}
        self._owed: dict[Partition, TopicPartition] = {}
        self._sought: dict[Partition, TopicPartition] = {}
        # Whether the consumer may have passed records that nobody has seen.
        self._blind = False

    def consume(self, most: int, timeout_s: float) -> list[Message]:
        """Unless `close` follows, `go_back` undoes it. That is tried again here."""
        self.go_back()
        self._before = self.positions()
        self._sought = {one: to for one, to in self._sought.items() if one not in self._before}
        # A signal or a callback that raises makes the client drop what it has gathered.
        self._blind = True
        polled: list[Message] = self.consumer.consume(most, timeout_s)
        firsts = {partition_of(one): one for one in reversed(polled) if not one.error()}
        self._owed = {partition: at(message) for partition, message in firsts.items()}
        self._blind = False
        return polled

    def positions(self) -> dict[Partition, TopicPartition]:
        """A position also passes aborted records. A seek or a new assignment leaves none."""
        return _by_partition(self.consumer.position(self.consumer.assignment()))

    def go_back(self) -> None:
        if self._blind:
            self._owed = self._starts_of_lost_poll()
            self._blind = False
        for partition, place in list(self._owed.items()):
            self.seek(place)
            del self._owed[partition]

    def seek(self, place: TopicPartition) -> None:
        """A partition that has been taken away is read again from its last commit anyway."""
        if place in self.consumer.assignment():
            self.consumer.seek(place)
            self._sought[place.topic, place.partition] = place

    def _starts_of_lost_poll(self) -> dict[Partition, TopicPartition]:
        """Where a start is not known, it repeats records rather than lose one."""
        moved = {
            partition: now.offset
            for partition, now in self.positions().items()
            if partition not in self._before or now.offset != self._before[partition].offset
        }
        log_starts = self._log_starts(moved)
        known = self._sought | self._before
        guessed = self._last_places([one for one in moved if one not in known])
        starts = {}
        for partition, now in moved.items():
            start = known.get(partition) or TopicPartition(*partition, guessed[partition].next)
            in_range = log_starts[partition] <= start.offset < now
            starts[partition] = (
                start if in_range else TopicPartition(*partition, log_starts[partition])
            )
        return starts

    def enter(self, stretches: dict[Partition, Stretch]) -> None:
        starts = {partition: stretch.start() for partition, stretch in stretches.items()}
        broken = [one for one, start in starts.items() if not self._follows(one, start)]
        log_starts = self._log_starts(broken)
        places = self._judged | self._last_places([one for one in broken if not self._stood(one)])
        for partition, stretch in stretches.items():
            was, receipt = places[partition]
            if partition in log_starts:
                start, log_start = starts[partition], log_starts[partition]
                # A consumer that was not out of range has passed only aborted records and markers.
                fetched_on = self._stood(partition) and log_start <= was
                receipt = receipt.moved(start if fetched_on else was, start, log_start)
            places[partition] = _Place(stretch.next.offset, receipt.given(stretch.records))
        self._judged = places

    def close(self, stretches: dict[Partition, Stretch]) -> list[TopicPartition]:
        """Enters a poll's stretches, and gives what to commit for them."""
        self.enter(stretches)
        offsets = [
            _place(one, end.offset, end.leader_epoch, str(self._judged[one].receipt))
            for one, (_, end) in stretches.items()
        ]
        self._owed = {}
        return offsets

    def _follows(self, partition: Partition, start: int) -> bool:
        """One offset may lie between, since it is either a marker or has left the log."""
        place = self._judged.get(partition)
        return place is not None and (
            start == place.next or (start == place.next + 1 and self._stood(partition))
        )

    def _stood(self, partition: Partition) -> bool:
        """Whether this poll began where the last one ended."""
        place, before = self._judged.get(partition), self._before.get(partition)
        return place is not None and before is not None and before.offset == place.next

    def _last_places(self, partitions: list[Partition]) -> dict[Partition, _Place]:
        """How far this consumer or, by its commits, another of its group has come."""
        places = {one: self._judged.get(one, _Place()) for one in partitions}
        if partitions:
            asked = [TopicPartition(*one) for one in partitions]
            for one, commit in _by_partition(self.consumer.committed(asked, _PATIENCE_S)).items():
                if commit.offset >= places[one].next:
                    places[one] = _Place(commit.offset, _Receipt.parse(commit.metadata))
        return places

    def _log_starts(self, partitions: Iterable[Partition]) -> dict[Partition, int]:
        asked = [TopicPartition(*one, OFFSET_BEGINNING) for one in partitions]
        found = _by_partition(self.consumer.offsets_for_times(asked, _PATIENCE_S)) if asked else {}
        return {partition: start.offset for partition, start in found.items()}


_accounts: dict[int, Account] = {}
_lock = threading.Lock()


def account_of(consumer: Consumer) -> Account:
    """A consumer allows no weak reference, so its account ends once nothing else refers to it."""
    with _lock:
        for key in list(_accounts):
            if sys.getrefcount(_accounts[key].consumer) <= 2:
                del _accounts[key]
        if id(consumer) not in _accounts:
            _accounts[id(consumer)] = Account(consumer)
        return _accounts[id(consumer)]


def partition_of(message: Message) -> Partition:
    return message.topic() or "", message.partition() or 0


def offset_of(message: Message) -> int:
    return message.offset() or 0


def at(message: Message, ahead: int = 0) -> TopicPartition:
    return _place(partition_of(message), offset_of(message) + ahead, message.leader_epoch())


def _place(partition: Partition, offset: int, epoch: int | None, text: str = "") -> TopicPartition:
    """With the leader's epoch, a consumer can tell that a log has lost its end."""
    return TopicPartition(*partition, offset, text, -1 if epoch is None else epoch)


def _by_partition(places: list[TopicPartition]) -> dict[Partition, TopicPartition]:
    for one in places:
        if one.error:
            raise KafkaException(one.error)
    return {(one.topic, one.partition): one for one in places if one.offset >= 0}
