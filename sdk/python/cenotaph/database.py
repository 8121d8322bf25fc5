"""A service's guards and mark, in its own database.

Each subject's guard is locked by an upsert. A plain read, or SELECT FOR UPDATE of a guard that is
not there yet, locks nothing, and lets a write commit after the sweep has passed.
"""

import enum
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from dataclasses import dataclass, replace
from typing import Any, ClassVar, Generic, Protocol, TypeVar

from ._statements import histories_read, tables_read

Tx = TypeVar("Tx")


class Purpose(enum.Enum):
    WRITE = enum.auto()
    """The service's own write, at whatever isolation level its connection has."""

    SWEEP = enum.auto()
    """It waits at most 2 s for a lock, and holds up no other subject.

    It locks the mark, so the server should end it if its connection falls silent.
    """

    READ = enum.auto()
    """All that it reads is from one snapshot."""


class Database(ABC, Generic[Tx]):
    """Implement this for a database that the library does not know."""

    @abstractmethod
    def prepare(self) -> None:
        """Creates the guards' table and the state's one row, unless they exist."""

    @abstractmethod
    def transaction(self, purpose: Purpose) -> AbstractContextManager[Tx]:
        """Commits durably at its end, unless that is an exception."""

    @abstractmethod
    def lock_guard(self, tx: Tx, subject: str) -> int:
        """Locks the guard until the transaction ends, creating it at 1, and gives it."""

    @abstractmethod
    def guard(self, tx: Tx, subject: str) -> int: ...

    @abstractmethod
    def set_guard(self, tx: Tx, subject: str, generation: int) -> None: ...

    @abstractmethod
    def state(self, tx: Tx) -> tuple[str, str]:
        """The mark and the progress."""

    @abstractmethod
    def replace_state(self, tx: Tx, expect: str, mark: str, progress: str) -> bool:
        """Changes nothing, and returns False, unless the mark is the expected one."""

    def beside(self, tx: Tx) -> AbstractContextManager[Tx]:
        """The same transaction, for statements that must not change the results that `tx` holds."""
        return nullcontext(tx)


class Cursor(Protocol):
    """The part of a DB-API cursor that most code needs."""

    @property
    def rowcount(self) -> int: ...
    def execute(self, operation: Any, parameters: Any = ..., /) -> Any: ...
    def fetchone(self) -> Any: ...
    def fetchall(self) -> Any: ...
    def close(self) -> None: ...


@dataclass(frozen=True)
class Table:
    """`visible` says whether a statement finds it by its name alone.

    `unread_part` says what a count has missed, if it is not the whole table.
    """

    schema: str
    name: str
    visible: bool
    unread_part: str = ""

    @property
    def label(self) -> str:
        return self.name if self.visible else f"{self.schema}.{self.name}"

    def is_among(self, lower_case_names: Collection[str]) -> bool:
        names = (self.label, f"{self.schema}.{self.name}")
        return any(name.lower() in lower_case_names for name in names)


@dataclass(frozen=True)
class Standing:
    """A guard, and what tells whether it may be trusted, from one statement.

    `process` is the server's, or None on a read-only replica. `started` may drift by one.
    """

    guard: int
    epoch: int
    guarded: int
    process: str | None
    started: int

    def continues(self, earlier: "Standing") -> bool:
        """Whether it is the same server in the same epoch, and has lost no guard."""
        same = (self.epoch, self.process) == (earlier.epoch, earlier.process)
        return same and self.guarded >= earlier.guarded and abs(self.started - earlier.started) <= 1


# The local fence keeps its two numbers as guards. No subject's id has a space.
EPOCH = " epoch"
GUARDED = " guarded"
_EPOCH = f"(SELECT generation FROM cenotaph_guard WHERE subject = '{EPOCH}')"
_GUARDED = f"(SELECT generation FROM cenotaph_guard WHERE subject = '{GUARDED}')"
_INSUFFICIENT_PRIVILEGE = "42501"
_UNREAD = str(2**63 - 1)
_MOST_KNOWN_GUARDS = 100_000

_UNANSWERED = (
    "CREATE TABLE IF NOT EXISTS cenotaph_unanswered (id VARCHAR(36) PRIMARY KEY,"
    " subject VARCHAR(128) NOT NULL, generation BIGINT NOT NULL, taken_until BIGINT NOT NULL)"
)


class SqlDatabase(Database[Cursor]):
    """A database behind a DB-API driver whose rows are tuples.

    `connect` is called for each transaction, and the connection is closed after it. Most pools
    take a connection back that way. It may also be a pool's `getconn`, or give a context manager,
    as psycopg's `pool.connection` does.
    """

    PLACEHOLDER: ClassVar[str] = "%s"
    PREPARE: ClassVar[Sequence[str]]
    BEGIN: ClassVar[Mapping[Purpose, Sequence[str]]]
    END: ClassVar[Mapping[Purpose, Sequence[str]]] = {}
    UPSERT: ClassVar[str]
    TABLES: ClassVar[str | None] = None
    """Gives the fields of a Table, for each of the service's."""
    LOCKING: ClassVar[str] = " FOR UPDATE"
    SERVER: ClassVar[str | None] = None
    """Selects the last two fields of a Standing. Without it there is no local fence."""
    NAME: ClassVar[str | None] = None
    """Gives a name that outlasts a restart, and that no replica or promoted standby has."""

    def __init__(self, connect: Callable[[], Any]) -> None:
        self._connect = connect

    def prepare(self) -> None:
        with self.transaction(Purpose.WRITE) as tx:
            for statement in self.PREPARE:
                tx.execute(statement)

    @contextmanager
    def transaction(self, purpose: Purpose) -> Iterator[Cursor]:
        with self._connection() as connection, closing(connection.cursor()) as tx:
            self._check(connection)
            try:
                for statement in self.BEGIN[purpose]:
                    tx.execute(statement)
                yield tx
                self._commit(connection)
            except BaseException:
                self._roll_back(connection)
                raise
            finally:
                for statement in self.END.get(purpose, ()):
                    tx.execute(statement)

    def _commit(self, connection: Any) -> None:
        connection.commit()

    def _roll_back(self, connection: Any) -> None:
        connection.rollback()

    @contextmanager
    def _connection(self) -> Iterator[Any]:
        opened = self._connect()
        if not hasattr(opened, "cursor"):
            with opened as connection:
                yield connection
            return
        # Closing a connection from `getconn` would not give it back, and the pool would run dry.
        put_back = getattr(getattr(self._connect, "__self__", None), "putconn", None)
        try:
            yield opened
        finally:
            if put_back:
                put_back(opened)
            else:
                opened.close()

    def lock_guard(self, tx: Cursor, subject: str) -> int:
        self.run(tx, self.UPSERT, subject)
        return self._guard(tx, subject, self.LOCKING)

    def guard(self, tx: Cursor, subject: str) -> int:
        return self._guard(tx, subject, "")

    def standing(self, tx: Cursor, subject: str) -> Standing:
        guard = "(SELECT generation FROM cenotaph_guard WHERE subject = ?)"
        self.run(tx, f"SELECT {guard}, {_EPOCH}, {_GUARDED}, {self.SERVER}", subject)
        return _standing(tx.fetchall()[0])

    def server(self, tx: Cursor) -> str | None:
        if self.NAME is None:
            return None
        tx.execute(self.NAME)
        name: str | None = tx.fetchall()[0][0]
        return name

    def look(self, tx: Cursor) -> tuple[Standing, str | None]:
        """The server has no name until the fence has first been local."""
        now = self.standing(tx, GUARDED)
        return now, self.server(tx) if now.epoch > 1 else None

    def share_guard(self, tx: Cursor, subject: str, last: bool = False) -> Standing:
        """Keeps the guard as it is until the transaction ends. Other writers may do the same.

        `last` says that only the commit follows.
        """
        self.lock_guard(tx, subject)
        return self.standing(tx, subject)

    def stop_sharing(self, tx: Cursor, subject: str) -> None:
        """Makes later writers wait behind this transaction, if `lock_guard` does not."""

    def set_guard(self, tx: Cursor, subject: str, generation: int) -> None:
        update = "UPDATE cenotaph_guard SET generation = ? WHERE subject = ?"
        self.run(tx, update, generation, subject)

    def state(self, tx: Cursor) -> tuple[str, str]:
        tx.execute("SELECT mark, progress FROM cenotaph_state")
        ((mark, progress),) = tx.fetchall()
        return mark, progress

    def replace_state(self, tx: Cursor, expect: str, mark: str, progress: str) -> bool:
        tx.execute("SELECT mark FROM cenotaph_state" + self.LOCKING)
        ((found,),) = tx.fetchall()
        if found != expect:
            return False
        self.run(tx, "UPDATE cenotaph_state SET mark = ?, progress = ?", mark, progress)
        return True

    def beside(self, tx: Any) -> AbstractContextManager[Cursor]:
        connection = getattr(tx, "connection", None)
        return closing(connection.cursor()) if connection else nullcontext(tx)

    def unread_tables(self, tx: Cursor, statements: Sequence[str]) -> list[Table]:
        """Those that the transaction, whose statements these were, has not read."""
        read = tables_read(statements)
        return [table for table in self._tables(tx, self.TABLES) if not table.is_among(read)]

    def forbid_filters(self, tx: Cursor) -> None:
        """Makes a query fail if the database would hide rows from it."""

    def filtered_tables(self, failure: Exception) -> list[Table]:
        """Those that may have made a query fail so."""
        return []

    def _tables(self, tx: Cursor, query: str | None) -> list[Table]:
        if query is None:
            return []
        tx.execute(query)
        return [Table(schema, name, bool(visible)) for schema, name, visible in tx.fetchall()]

    def run(self, tx: Cursor, statement: str, *values: object) -> None:
        """Each question mark stands for a value."""
        tx.execute(statement.replace("?", self.PLACEHOLDER), values)

    def _check(self, connection: Any) -> None:
        """Raises ValueError for a connection on which BEGIN would not begin a transaction."""

    def _guard(self, tx: Cursor, subject: str, locking: str) -> int:
        self.run(tx, "SELECT generation FROM cenotaph_guard WHERE subject = ?" + locking, subject)
        rows = tx.fetchall()
        return int(rows[0][0]) if rows else 1


def _standing(row: Sequence[Any]) -> Standing:
    guard, epoch, guarded, process, started = row
    return Standing(int(guard or 1), int(epoch or 1), int(guarded or 1), process, int(started))


class SQLite(SqlDatabase):
    """For the sqlite3 module. A write locks the whole database."""

    PLACEHOLDER = "?"
    PREPARE: ClassVar[Sequence[str]] = (
        "CREATE TABLE IF NOT EXISTS cenotaph_guard"
        " (subject TEXT PRIMARY KEY, generation INTEGER NOT NULL) WITHOUT ROWID",
        "CREATE TABLE IF NOT EXISTS cenotaph_state"
        " (id INTEGER PRIMARY KEY CHECK (id = 1), mark TEXT NOT NULL, progress TEXT NOT NULL)",
        _UNANSWERED,
        "INSERT OR IGNORE INTO cenotaph_state VALUES (1, '', '')",
    )
    BEGIN = {
        Purpose.WRITE: ["BEGIN IMMEDIATE"],
        Purpose.SWEEP: ["PRAGMA busy_timeout = 2000", "BEGIN IMMEDIATE"],
        Purpose.READ: ["BEGIN"],
    }
    UPSERT = "INSERT OR IGNORE INTO cenotaph_guard VALUES (?, 1)"
    LOCKING = ""
    SERVER = "'sqlite', 0"
    # A virtual table, such as a text index, keeps its rows in tables that are named after it.
    TABLES = """
        SELECT 'main', name, 1 FROM sqlite_master t WHERE type = 'table' AND name NOT GLOB 'sqlite_*'
            AND NOT EXISTS (SELECT 1 FROM sqlite_master v WHERE v.type = 'table' AND v.rootpage = 0
                AND substr(t.name, 1, length(v.name)) = v.name
                AND substr(t.name, length(v.name) + 1) IN ('_config', '_content', '_data', '_docsize',
                    '_idx', '_node', '_parent', '_rowid', '_segdir', '_segments', '_stat'))
    """

    def share_guard(self, tx: Cursor, subject: str, last: bool = False) -> Standing:
        return self.standing(tx, subject)

    def _commit(self, connection: Any) -> None:
        """In SQL, as it began. With `autocommit=True`, the connection's own methods do nothing."""
        connection.execute("COMMIT")

    def _roll_back(self, connection: Any) -> None:
        if connection.in_transaction:
            connection.execute("ROLLBACK")


class PostgreSQL(SqlDatabase):
    """For psycopg, on connections that are not in autocommit mode."""

    PREPARE: ClassVar[Sequence[str]] = (
        # Two processes that create one table at once would otherwise collide.
        "SELECT pg_advisory_xact_lock(hashtext('cenotaph_guard'))",
        "CREATE TABLE IF NOT EXISTS cenotaph_guard"
        ' (subject text COLLATE "C" PRIMARY KEY, generation bigint NOT NULL)',
        "CREATE TABLE IF NOT EXISTS cenotaph_state"
        " (id int PRIMARY KEY CHECK (id = 1), mark text NOT NULL, progress text NOT NULL)",
        _UNANSWERED,
        "INSERT INTO cenotaph_state VALUES (1, '', '') ON CONFLICT DO NOTHING",
    )
    BEGIN = {
        Purpose.WRITE: [],
        Purpose.SWEEP: [
            "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
            "SET LOCAL lock_timeout = '2s'",
            "SET LOCAL idle_in_transaction_session_timeout = '30s'",
            # An erasure is acknowledged on this commit, so a crash must not undo it.
            "SELECT set_config('synchronous_commit', 'local', true)"
            " WHERE current_setting('synchronous_commit') = 'off'",
        ],
        Purpose.READ: ["SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"],
    }
    UPSERT = (
        "INSERT INTO cenotaph_guard VALUES (?, 1)"
        " ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation"
    )
    # A transaction holds a lock on each table that it has read, also through a view or a function.
    # A schema with guards of its own is another service's.
    TABLES = """
        SELECT n.nspname, c.relname, pg_table_is_visible(c.oid)
        FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relkind IN ('r', 'p', 'm') AND NOT c.relispartition
            AND n.nspname !~ '^(pg_|information_schema$|cenotaph(_private)?$)'
            AND (n.nspname = ANY(current_schemas(false)) OR has_schema_privilege(n.oid, 'USAGE')
                AND n.oid NOT IN (SELECT relnamespace FROM pg_class WHERE relname = 'cenotaph_guard'))
            AND c.oid NOT IN
                (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
            AND c.oid NOT IN
                (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')
    """

    SERVER = (
        "CASE WHEN NOT pg_is_in_recovery()"
        " THEN extract(epoch FROM pg_postmaster_start_time())::text END, 0"
    )
    NAME = """
        SELECT CASE WHEN NOT pg_is_in_recovery() THEN concat_ws(' ', system_identifier,
            left(pg_walfile_name(pg_current_wal_lsn()), 8), current_database()) END
        FROM pg_control_system()
    """
    FILTERED: ClassVar[str] = """
        SELECT n.nspname, c.relname, pg_table_is_visible(c.oid)
        FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relrowsecurity AND row_security_active(c.oid)
    """
    # A new sharer of a row passes a sweep that waits for it. An advisory lock has a fair queue.
    # Its seed keeps it apart from an app's own lock on the same id.
    SHARE: ClassVar[str] = f"""
        WITH turn AS MATERIALIZED (SELECT pg_advisory_xact_lock_shared(hashtextextended(?, 6207))),
        held AS (SELECT generation FROM cenotaph_guard
            WHERE subject = ? AND EXISTS (TABLE turn) FOR SHARE),
        made AS (INSERT INTO cenotaph_guard SELECT ?, 1 FROM turn WHERE NOT EXISTS (TABLE held)
            ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation
            RETURNING generation)
        SELECT generation, {_EPOCH}, {_GUARDED}, {SERVER}
        FROM (TABLE held UNION ALL TABLE made) AS guard
    """

    def share_guard(self, tx: Cursor, subject: str, last: bool = False) -> Standing:
        self.run(tx, self.SHARE, subject, subject, subject)
        return _standing(tx.fetchall()[0])

    def stop_sharing(self, tx: Cursor, subject: str) -> None:
        self.run(tx, "SELECT pg_advisory_xact_lock(hashtextextended(?, 6207))", subject)

    def unread_tables(self, tx: Cursor, statements: Sequence[str]) -> list[Table]:
        return self._tables(tx, self.TABLES)

    def forbid_filters(self, tx: Cursor) -> None:
        tx.execute("SET LOCAL row_security = off")

    def filtered_tables(self, failure: Exception) -> list[Table]:
        if getattr(failure, "sqlstate", None) != _INSUFFICIENT_PRIVILEGE:
            return []
        with self.transaction(Purpose.READ) as tx:
            hidden = "the rows that row-level security hides"
            return [replace(one, unread_part=hidden) for one in self._tables(tx, self.FILTERED)]

    def _check(self, connection: Any) -> None:
        if connection.autocommit:
            raise ValueError("In autocommit mode, no lock would outlast its statement")


class MySQL(SqlDatabase):
    """For PyMySQL and drivers like it. The service's own tables must be InnoDB too."""

    PREPARE: ClassVar[Sequence[str]] = (
        # Under the default collation, erasing Ann would fence ann.
        "CREATE TABLE IF NOT EXISTS cenotaph_guard"
        " (subject VARBINARY(128) PRIMARY KEY, generation BIGINT NOT NULL) ENGINE=InnoDB",
        "CREATE TABLE IF NOT EXISTS cenotaph_state"
        " (id INT PRIMARY KEY, mark TEXT NOT NULL, progress LONGTEXT NOT NULL) ENGINE=InnoDB",
        _UNANSWERED + " ENGINE=InnoDB",
        "INSERT IGNORE INTO cenotaph_state VALUES (1, '', '')",
    )
    BEGIN = {
        Purpose.WRITE: ["START TRANSACTION"],
        # At REPEATABLE READ, a delete locks the gaps in which other subjects' rows would go.
        Purpose.SWEEP: [
            "SET @cenotaph_wait = @@innodb_lock_wait_timeout, innodb_lock_wait_timeout = 2",
            "SET @cenotaph_idle = @@wait_timeout, wait_timeout = 30",
            "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
            "START TRANSACTION",
        ],
        Purpose.READ: ["SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "START TRANSACTION"],
    }
    END = {
        Purpose.SWEEP: [
            "SET innodb_lock_wait_timeout = @cenotaph_wait, wait_timeout = @cenotaph_idle"
        ]
    }
    UPSERT = (
        "INSERT INTO cenotaph_guard VALUES (?, 1) ON DUPLICATE KEY UPDATE generation = generation"
    )
    TABLES = """
        SELECT table_schema, table_name, 1 FROM information_schema.tables
        WHERE table_schema = DATABASE() AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')
    """
    # UUID_SHORT holds the server's start in seconds, plus one for every 16 million calls.
    SERVER = (
        "IF(CONCAT(@@read_only) IN ('0', 'OFF'), CONCAT_WS(' ', @@server_id, @@hostname, @@port),"
        " NULL), UUID_SHORT() >> 24"
    )
    # Only MariaDB runs the first comment, and only MySQL the second.
    NAME = (
        "SELECT CONCAT_WS(' ', @@server_id, DATABASE()"
        " /*M! , @@hostname, @@port */ /*!80000 , @@server_uuid */)"
    )
    VERSIONED: ClassVar[str] = """
        SELECT table_schema, table_name, 1 FROM information_schema.tables
        WHERE table_schema = DATABASE() AND table_type = 'SYSTEM VERSIONED'
    """
    # A plain read would take the transaction's snapshot before the service's own locks. Every
    # erasure changes `guarded`, so that is not locked, and is read only in the last step.
    SHARE: ClassVar[str] = (
        f"SELECT g.generation, e.generation, {{}}, {SERVER}"
        " FROM cenotaph_guard e JOIN cenotaph_guard g"
        f" WHERE e.subject = '{EPOCH}' AND g.subject = ? LOCK IN SHARE MODE"
    )

    def __init__(self, connect: Callable[[], Any]) -> None:
        super().__init__(connect)
        self._known: set[str] = set()

    def unread_tables(self, tx: Cursor, statements: Sequence[str]) -> list[Table]:
        read = histories_read(statements)
        return super().unread_tables(tx, statements) + [
            replace(table, unread_part="its history, FOR SYSTEM_TIME ALL")
            for table in self._tables(tx, self.VERSIONED)
            if not table.is_among(read)
        ]

    def share_guard(self, tx: Cursor, subject: str, last: bool = False) -> Standing:
        """Locking a missing guard locks its gap, in which two first writes would deadlock."""
        if subject not in self._known:
            self.run(tx, "INSERT IGNORE INTO cenotaph_guard VALUES (?, 1)", subject)
            if len(self._known) >= _MOST_KNOWN_GUARDS:
                self._known.clear()
            if tx.rowcount == 0:
                self._known.add(subject)
        self.run(tx, self.SHARE.format(_GUARDED if last else _UNREAD), subject)
        if rows := tx.fetchall():
            return _standing(rows[0])
        self._known.clear()
        return super().share_guard(tx, subject)
