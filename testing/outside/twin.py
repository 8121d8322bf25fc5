"""Runs the same writes and migrations on an attached database and a plain one.

Nobody is erased, so their errors, waits and rows must agree. An erasure must then still complete.
"""

import clinic
import migrations
from cluster import require
from database import STORE, attached

PEOPLE = range(1, 21)


def _saves_side_by_side(database, name):
    """The errors of two open transactions that each add a child, when one then saves the parent."""
    first, second = database.session("app", name), database.session("app", name)
    first.run("INSERT INTO carts (id, user_id) VALUES (1, 1); SET lock_timeout = '20s'")
    first.run("BEGIN; INSERT INTO orders (id, cart_id) VALUES (1, 1)")
    second.run("BEGIN; INSERT INTO orders (id, cart_id) VALUES (2, 1)")
    save = "UPDATE carts SET user_id = 1, n = 1 WHERE id = 1; COMMIT"
    return [_code(session.failure(save)) for session in (first, second)]


def _code(error):
    return error and error.sqlstate


def check(random, folder, port):
    schema, differences = clinic.schema(random), []
    with attached(folder, port, schema, clinic.rules) as database:
        database.create("twin", schema)
        apps = [database.session("app", name) for name in (STORE, "twin")]
        owners = [database.session("owner", name) for name in (STORE, "twin")]

        def on_both(sessions, sql):
            fenced, plain = sessions
            got = fenced.failure(sql)
            # What fails on one is undone on the other, so that a difference is told once.
            wanted = plain.failure(f"BEGIN; {sql}; SET CONSTRAINTS ALL IMMEDIATE" if got else sql)
            plain.run("ROLLBACK")
            if _code(got) != _code(wanted):
                differences.append(f"{sql}\n  attached: {got!r}\n  plain: {wanted!r}")

        for user in PEOPLE:
            on_both(apps, clinic.sign_up(user))
        got, wanted = (_saves_side_by_side(database, name) for name in (STORE, "twin"))
        if got != wanted:
            differences.append(f"Two saves gave {got}, and {wanted} on the plain database")
        for migration in migrations.draw(random):
            on_both(owners, migration)
            on_both(apps, clinic.mistake(random, random.choice(PEOPLE)))
            for _ in range(5):
                on_both(apps, clinic.addition(random, *random.sample(PEOPLE, 2)))
        for table in clinic.TABLES:
            columns = ", ".join(c.name for c in apps[1].link.execute(f"TABLE {table}").description)
            query = f"SELECT ROW({columns})::text FROM {table} ORDER BY 1"
            if apps[0].rows(query) != apps[1].rows(query):
                differences.append(f"The rows of {table} differ")
        require(not differences, f"{len(differences)} differences:\n" + "\n".join(differences[:8]))

        others = {found for found in clinic.marks(database.dump()) if clinic.whose(found) != 1}
        database.await_confirmed(database.cluster.erase(1))
        wrong = clinic.marks(database.dump()) ^ others
        require(not wrong, f"The erasure of user 1 left or took {sorted(wrong)[:10]}")
