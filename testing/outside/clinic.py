"""The rules of clinic.sql, and its app's writes. Every personal value names its subject."""

import itertools
import re
from pathlib import Path

import copiers


def _via(table, own, theirs="id", **more):
    return {"table": "public." + table, "on": {own: theirs}, **more}


TABLES = {
    "users": {"subject": "id", "reference": ["friend"], "blank": {"name": "gone:{id}"}},
    "homes": {"via": _via("users", "id", "home"), "owned": {}},
    "profiles": {"subject": "user_id", "via": _via("users", "invited_by", "email", reference=True)},
    "cases": {"subject": "user_id", "moves": True},
    "notes": {"via": _via("cases", "case_id")},
    "note_log": {"via": _via("cases", "case_id")},
    "visits": {"subject": "user_id", "anonymize": ["place"]},
    "chats": {"subject": ["a", "b"], "owned": {"a": ["a_sig"], "b": ["b_sig"]}},
    "chat_log": {"subject": ["a", "b"], "owned": {"a": ["before"], "b": ["before"]}},
    "pins": {"via": _via("chats", "chat_id"), "owned": {}},
    "tickets": {"subject": "user_id", "anonymize": ["news"]},
    "files": {"via": _via("tickets", "ticket_id")},
    "carts": {"subject": "user_id"},
    "orders": {"via": _via("carts", "cart_id")},
    "bills": {"subject": "user_id", "keep": {"for": "5 years", "why": "tax"}},
    "order_log": {"via": _via("carts", "cart_id")},
    "gifts": {"subject": "user_id"},
    "letters": {"subject": "user_id", "anonymize": ["sender"]},
}
_SCHEMA = Path(__file__).with_suffix(".sql").read_text()
COLUMNS = set(re.findall(r"(\w+) (?:big|int|text|varchar)", _SCHEMA))
_numbers = itertools.count(100_000)


def rules(asked):
    """The rules, once the team has dealt with the columns that attach has asked about."""
    copies = [name.split(".")[2] for name in asked if name.startswith("public.letters.")]
    tables = {**TABLES, "letters": {**TABLES["letters"], "anonymize": ["sender", *copies]}}
    return {
        "impersonal": ["public.wards"],
        "tables": [{"name": "public." + name, **rule} for name, rule in tables.items()],
        "accept": sorted({"public.chat_log.id"} & set(asked)),
    }


def schema(random):
    timings = random.choice([[""], ["DEFERRABLE INITIALLY DEFERRED"], ["", "INITIALLY DEFERRED"]])
    return re.sub("@", lambda _: random.choice(timings), _SCHEMA) + copiers.draw(random)


def is_billed(user):
    """Bills are kept, and with them the rows that they lead to."""
    return user % 4 == 0


def mark(user, kept=False):
    """A value that is written once. K is for one that the rules may keep."""
    return f"'{'K' if kept else 'M'}ARK_{user}_{next(_numbers)}_'"


def _email(user):
    return f"'{'K' if is_billed(user) else 'M'}ARK_{user}_0_'"


def marks(text):
    return set(re.findall(r"[KM]ARK_\d+_\d+_", text))


def whose(found):
    return int(found.split("_")[1])


def _home(number, user, ward):
    street = mark(user, is_billed(user))
    return f"INSERT INTO homes (id, street, ward) VALUES ({number}, {street}, {ward});"


def sign_up(u):
    columns = "id, name, email, home"
    return (
        _home(u, u, 1) + f"INSERT INTO users ({columns}) VALUES ({u}, {mark(u)}, {_email(u)}, {u})"
    )


def _case(i, owner, about):
    return (
        f"INSERT INTO cases (id, user_id, title) VALUES ({i}, {owner}, {mark(about)});"
        f"INSERT INTO notes (id, case_id, body) VALUES ({i}, {i}, {mark(about)});"
    )


def addition(random, u, v):
    """A transaction about one or two users that removes no marked value."""
    i = next(_numbers)
    case = _case(i, u, u)
    chat = (
        f"INSERT INTO chats (id, a, b, a_sig, b_sig) VALUES ({i}, {u}, {v}, {mark(u)}, {mark(v)});"
        f"INSERT INTO pins (id, chat_id) VALUES ({i}, {i});"
    )
    ticket = (
        f"INSERT INTO tickets (id, user_id) VALUES ({i}, {u});"
        f"INSERT INTO files (id, ticket_id, name) VALUES ({i}, {i}, {mark(u)});"
    )
    order = (
        f"INSERT INTO carts (id, user_id) VALUES ({i}, {u});"
        f"INSERT INTO orders (id, cart_id, ship_to) VALUES ({i}, {i}, {mark(u)});"
    )
    friend = v if is_billed(v) or not is_billed(u) else "NULL"
    return random.choice(
        [
            case,
            case + f"UPDATE notes SET body = {mark(u)} WHERE id = {i}",
            case + f"DELETE FROM notes WHERE id = {i}",
            # The division fails the transaction if v's erasure has hidden the case from the update.
            _case(i, v, u) + f"UPDATE cases SET user_id = {u} WHERE id = {i};"
            f"SELECT 1 / count(*) FROM cases WHERE id = {i} AND user_id = {u}",
            "INSERT INTO visits (id, user_id, zone, place) "
            f"VALUES ({i}, {u}, {random.randint(1, 3)}, {mark(u)})",
            f"UPDATE visits SET zone = zone % 3 + 1 WHERE user_id = {u}",
            chat,
            chat + f"UPDATE chats SET n = 1 WHERE id = {i}",
            ticket,
            ticket + f"DELETE FROM files WHERE id = {i}",
            order,
            order + f"DELETE FROM carts WHERE id = {i}",
            f"INSERT INTO gifts (id, card) VALUES ({i}, {mark(u)}) ON CONFLICT DO NOTHING;"
            f"UPDATE gifts SET user_id = {u} WHERE id = {i}",
            f"INSERT INTO letters (id, user_id, sender) VALUES ({i}, {u}, {mark(u)})",
            f"INSERT INTO profiles (id, user_id, invited_by) VALUES ({i}, {u}, {_email(v)})",
            f"UPDATE users SET friend = {friend}, name = name, home = home WHERE id = {u}",
            _home(i, u, 2) + f"UPDATE users SET home = {i} WHERE id = {u}",
            f"INSERT INTO bills (id, user_id, memo) VALUES ({i}, {u}, {mark(u, kept=True)})"
            if is_billed(u)
            else case,
        ]
    )


def mistake(random, u):
    """A transaction that one of the clinic's own constraints refuses."""
    i = next(_numbers)
    return random.choice(
        [
            _home(i, u, 99) + f"UPDATE users SET home = {i} WHERE id = {u}",
            f"INSERT INTO cases (id, user_id) VALUES ({i}, {i})",
            f"INSERT INTO users (id, name, email) VALUES ({i}, 'again', {_email(u)})",
        ]
    )
