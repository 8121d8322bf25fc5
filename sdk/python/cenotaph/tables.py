"""What a service says of the tables that its `count` does not read."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from datetime import date, datetime, timezone
from typing import Any, Generic, TypeVar

from .database import Table
from .errors import CenotaphError

Tx = TypeVar("Tx")

# Migration tools and frameworks make these, and put no person in them.
_BOOKKEEPING = {
    "__drizzle_migrations",
    "_prisma_migrations",
    "alembic_version",
    "ar_internal_metadata",
    "auth_group",
    "auth_group_permissions",
    "auth_permission",
    "databasechangelog",
    "databasechangeloglock",
    "django_content_type",
    "django_migrations",
    "django_site",
    "flyway_schema_history",
    "knex_migrations",
    "knex_migrations_lock",
    "pgmigrations",
    "schema_migrations",
    "sequelizemeta",
}


@dataclass(frozen=True)
class Kept(Generic[Tx]):
    """A table whose rows outlast an erasure, which is only settled while there are any.

    `why` goes on the certificate. `count(tx, subject)` counts the subject's rows in this table.

    With the next two, a hub has the rows deleted when they fall due, unless a legal hold saves
    them. `dates(tx, subject)` gives when the first and the last fall due, in UTC unless they have
    a zone. `delete_due(tx, subject, limit)` deletes up to `limit` of those that are due now.
    """

    table: str
    why: str
    count: Callable[[Tx, str], int]
    dates: Callable[[Tx, str], Sequence[date | str]] | None = None
    delete_due: Callable[[Tx, str, int], int] | None = None

    def describe(self, tx: Tx, subject: str) -> dict[str, Any] | None:
        """None if the subject has no row here."""
        if not (rows := int(self.count(tx, subject))):
            return None
        described = {"table": self.table, "rows": rows, "why": self.why}
        if self.dates:
            described["first_due"], described["until"] = map(_time, self.dates(tx, subject))
        return described

    def __post_init__(self) -> None:
        if (self.dates is None) != (self.delete_due is None):
            raise ValueError("A kept table has both `dates` and `delete_due`, or neither")
        if not all(0 < len(text) <= 200 and text.isprintable() for text in (self.table, self.why)):
            raise ValueError("A kept table's name and reason have 1 to 200 printable characters")


def _time(given: date | str) -> str:
    time = datetime.fromisoformat(str(given).replace("Z", "+00:00"))
    return time.replace(tzinfo=time.tzinfo or timezone.utc).isoformat()


class UnlistedTables(CenotaphError):
    """No count is given, since these tables may have rows of the subject."""

    def __init__(self, tables: Sequence[str]) -> None:
        super().__init__(
            f"`count` does not read these tables: {list(tables)}. Add each to `delete` and `count`,"
            " or to `kept` as cenotaph.Kept(table, why, count) if its rows are to stay,"
            " or to `impersonal` if it has no personal data"
        )
        self.tables = tables


def require_listed(unread: Collection[Table], listed: Collection[str]) -> None:
    """A name with no schema stands only for the table that a statement would find by it."""
    names = {name.lower() for name in listed}
    unlisted = sorted(
        f"{table.label} ({table.unread_part})" if table.unread_part else table.label
        for table in unread
        if table.name.lower() not in _BOOKKEEPING
        and not table.name.startswith("cenotaph_")
        and not table.is_among(names)
        and f"{table.schema.lower()}.*" not in names
    )
    if unlisted:
        raise UnlistedTables(unlisted)
