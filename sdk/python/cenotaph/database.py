"""A service's guards and mark, in its own database.

Each subject's guard is locked by an upsert. A plain read, or SELECT FOR UPDATE of a guard that is
not there yet, locks nothing, and lets a write commit after the sweep has passed.
"""

import enum
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from dataclasses import dataclass
from typing import Any, ClassVar, Generic, Protocol, TypeVar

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
class Column:
    """A column that could hold a subject's id. The SQL is ready for `SqlDatabase.query`.

    `table` has a schema's name only if it is off the search path. `parent` is the table and column
    that a foreign key leads to, as in "users.id", or is empty.
    """

    table: str
    name: str
    table_sql: str
    value_sql: str
    integer: bool
    parent: str


_UNANSWERED = (
    "CREATE TABLE IF NOT EXISTS cenotaph_unanswered (id VARCHAR(36) PRIMARY KEY,"
    " subject VARCHAR(128) NOT NULL, generation BIGINT NOT NULL, taken_until BIGINT NOT NULL)"
)


class SqlDatabase(Database[Cursor]):
    """A database behind a DB-API driver whose rows are tuples.

    `connect` is called for each transaction, and the connection is closed after it. Most pools
    take a connection back that way.
    """

    PLACEHOLDER: ClassVar[str] = "%s"
    PREPARE: ClassVar[Sequence[str]]
    BEGIN: ClassVar[Mapping[Purpose, Sequence[str]]]
    END: ClassVar[Mapping[Purpose, Sequence[str]]] = {}
    UPSERT: ClassVar[str]
    COLUMNS: ClassVar[str | None] = None
    EXACTLY: ClassVar[str] = "{}"
    """A value under no collation that would take two ids for one."""
    LOCKING: ClassVar[str] = " FOR UPDATE"

    def __init__(self, connect: Callable[[], Any]) -> None:
        self._connect = connect

    def prepare(self) -> None:
        with self.transaction(Purpose.WRITE) as tx:
            for statement in self.PREPARE:
                tx.execute(statement)

    @contextmanager
    def transaction(self, purpose: Purpose) -> Iterator[Cursor]:
        with closing(self._connect()) as connection, closing(connection.cursor()) as tx:
            self._check(connection)
            try:
                for statement in self.BEGIN[purpose]:
                    tx.execute(statement)
                yield tx
                connection.commit()
            except BaseException:
                connection.rollback()
                raise
            finally:
                for statement in self.END.get(purpose, ()):
                    tx.execute(statement)

    def lock_guard(self, tx: Cursor, subject: str) -> int:
        self.run(tx, self.UPSERT, subject)
        return self._guard(tx, subject, self.LOCKING)

    def guard(self, tx: Cursor, subject: str) -> int:
        return self._guard(tx, subject, "")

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

    def columns(self, tx: Cursor) -> list[Column]:
        """The text, JSON and integer columns of the service's own tables."""
        if self.COLUMNS is None:
            return []
        tx.execute(self.COLUMNS)
        percent = "%%" if self.PLACEHOLDER == "%s" else "%"
        return [
            Column(
                table,
                name,
                source.replace("%", percent),
                value.replace("%", percent),
                bool(integer),
                parent or "",
            )
            for table, name, source, value, integer, parent in tx.fetchall()
            if not table.rpartition(".")[2].startswith("cenotaph_")
        ]

    def run(self, tx: Cursor, statement: str, *values: object) -> None:
        """Each question mark stands for a value."""
        tx.execute(statement.replace("?", self.PLACEHOLDER), values)

    def query(self, tx: Cursor, statement: str, *values: object) -> Sequence[Any]:
        """The rows of a statement that has the driver's own placeholders."""
        tx.execute(statement, values)
        return list(tx.fetchall())

    def _check(self, connection: Any) -> None:
        """Raises ValueError for a connection on which BEGIN would not begin a transaction."""

    def _guard(self, tx: Cursor, subject: str, locking: str) -> int:
        self.run(tx, "SELECT generation FROM cenotaph_guard WHERE subject = ?" + locking, subject)
        rows = tx.fetchall()
        return int(rows[0][0]) if rows else 1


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
    EXACTLY = "{} COLLATE BINARY"
    COLUMNS = """
        SELECT t.name, c.name, printf('"%w"', t.name), printf('"%w"', c.name), c.type LIKE '%INT%',
            (SELECT min(k."table" || '.' || coalesce(k."to",
                    (SELECT name FROM pragma_table_info(k."table") WHERE pk = k.seq + 1)))
                FROM pragma_foreign_key_list(t.name) k WHERE k."from" = c.name COLLATE NOCASE)
        FROM sqlite_master t, pragma_table_info(t.name) c
        WHERE t.type = 'table' AND t.rootpage > 0 AND t.name NOT GLOB 'sqlite_*'
    """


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
        ],
        Purpose.READ: ["SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"],
    }
    UPSERT = (
        "INSERT INTO cenotaph_guard VALUES (?, 1)"
        " ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation"
    )
    # A schema with guards of its own is another service's.
    COLUMNS = """
        SELECT CASE WHEN pg_table_is_visible(c.oid) THEN '' ELSE n.nspname || '.' END || c.relname,
            a.attname, c.oid::regclass::text,
            quote_ident(a.attname) || CASE t.typcategory WHEN 'N' THEN '' ELSE '::text' END,
            t.typcategory = 'N',
            (SELECT min(p.attrelid::regclass::text || '.' || p.attname)
                FROM pg_constraint k JOIN pg_attribute p ON p.attrelid = k.confrelid
                    AND p.attnum = k.confkey[array_position(k.conkey, a.attnum)]
                WHERE k.conrelid = c.oid AND k.conparentid = 0)
        FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_type t ON t.oid = a.atttypid
            JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND a.attnum > 0
            AND n.nspname !~ '^(pg_|information_schema$|cenotaph(_private)?$)'
            AND (pg_table_is_visible(c.oid) OR has_schema_privilege(n.oid, 'USAGE') AND n.oid NOT IN
                (SELECT relnamespace FROM pg_class WHERE relname = 'cenotaph_guard'))
            AND has_column_privilege(c.oid, a.attnum, 'SELECT') AND NOT row_security_active(c.oid)
            AND (t.typcategory = 'S' OR t.typname IN ('uuid', 'int4', 'int8', 'json', 'jsonb'))
    """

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
    EXACTLY = "CAST({} AS BINARY)"
    COLUMNS = """
        SELECT table_name, column_name, CONCAT('`', REPLACE(table_name, '`', '``'), '`'),
            CONCAT(IF(data_type = 'json', 'CAST(`', '`'), REPLACE(column_name, '`', '``'),
                IF(data_type = 'json', '` AS CHAR)', '`')),
            data_type IN ('int', 'bigint'), parent
        FROM information_schema.columns JOIN information_schema.tables
            USING (table_schema, table_name)
        LEFT JOIN (SELECT table_name AS child, column_name AS link,
                MIN(CONCAT(referenced_table_name, '.', referenced_column_name)) AS parent
            FROM information_schema.key_column_usage WHERE table_schema = DATABASE() GROUP BY 1, 2
        ) AS links ON child = table_name AND link = column_name
        WHERE table_schema = DATABASE() AND table_type = 'BASE TABLE'
            AND FIND_IN_SET('select', privileges)
            AND data_type IN ('char', 'varchar', 'varbinary', 'tinytext', 'text', 'mediumtext',
                'longtext', 'json', 'int', 'bigint')
    """
