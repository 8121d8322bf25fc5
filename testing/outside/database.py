"""A throw-away PostgreSQL server, attached as docs/postgres.md says, and its cluster."""

import contextlib
import json
import os
import re
import subprocess
from pathlib import Path

import psycopg

from cluster import COMMAND, command, eventually, running, succeed

STORE = "clinic"
# The server refuses to run as root.
SERVERS_USER = "nobody" if os.geteuid() == 0 else None


class Session:
    def __init__(self, port, user, name):
        self.link = psycopg.connect(
            host="127.0.0.1",
            port=port,
            user=user,
            dbname=name,
            autocommit=True,
            prepare_threshold=None,
        )

    def run(self, sql):
        self.link.execute(sql)

    def rows(self, sql):
        return self.link.execute(sql).fetchall()

    def rows_when_ready(self, sql):
        """The rows, after as many tries as the manual asks of an app."""

        def once():
            try:
                return [self.rows(sql)]
            except psycopg.DatabaseError as error:
                if error.sqlstate not in ("40001", "40P01", "CE002"):
                    raise

        return eventually(f"{sql} is answered", once)[0]

    def failure(self, sql):
        """The error that the statements give, or None."""
        try:
            self.run(sql)
        except psycopg.DatabaseError as error:
            if not error.sqlstate:
                raise
            return error


class Database:
    def __init__(self, folder, port):
        self.folder, self.port, self.cluster = folder, port, None

    def tool(self, name, *words):
        return subprocess.run(
            [Path(os.environ["POSTGRES_BIN"], name), *map(str, words)],
            cwd=self.folder,
            user=SERVERS_USER,
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout

    def session(self, user, name=STORE):
        return Session(self.port, user, name)

    def create(self, name, schema):
        self.session("postgres", "postgres").run(f"CREATE DATABASE {name} OWNER owner")
        self.session("owner", name).run(
            "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app;"
            "ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO app;" + schema
        )

    def attach(self, rules):
        admin, file = self.session("postgres"), self.folder / "rules.json"
        admin.run(
            f"GRANT CREATE ON DATABASE {STORE} TO cenotaph; CREATE EXTENSION dblink;"
            "GRANT SET ON PARAMETER session_replication_role TO cenotaph;"
            "GRANT EXECUTE ON FUNCTION dblink_connect_u(text, text) TO cenotaph"
        )
        url = f"jdbc:postgresql://127.0.0.1:{self.port}/{STORE}?user=cenotaph"
        asked = []
        while True:
            file.write_text(json.dumps({"url": url, **rules(asked)}))
            said = command("postgres", "attach", file).stdout
            names = re.search(r'"accept": (\[.*\])', said)
            if not names or set(json.loads(names[1])) <= set(asked):
                break
            asked += json.loads(names[1])
        # The first attach makes the function that adds the event triggers, and asks for them.
        admin.run("SELECT cenotaph.watch_ddl()")
        succeed("postgres", "attach", file)
        return file

    def dump(self):
        return self.tool("pg_dump", "-h", "127.0.0.1", "-p", self.port, "-U", "postgres", STORE)

    def await_confirmed(self, erasure):
        def pending():
            return self.cluster.ask("GET", f"/v1/erasures/{erasure}")["pending_stores"]

        eventually(f"the database confirms erasure {erasure}", lambda: not pending())


@contextlib.contextmanager
def attached(folder, port, schema, rules):
    database = Database(folder, port + 24)
    folder.chmod(0o777)
    with contextlib.ExitStack() as stack:
        database.tool("initdb", *"-D data -U postgres -A trust -E UTF8 --locale=C -N".split())
        options = f"-h 127.0.0.1 -p {database.port} -k ''"
        database.tool("pg_ctl", "-D", "data", "-l", "server.log", "-w", "-o", options, "start")
        stack.callback(database.tool, "pg_ctl", "-D", "data", "-m", "immediate", "stop")
        database.session("postgres", "postgres").run(
            "CREATE ROLE owner LOGIN; CREATE ROLE app LOGIN;"
            "CREATE ROLE cenotaph LOGIN BYPASSRLS CREATEROLE IN ROLE owner"
        )
        database.create(STORE, schema)
        file = database.attach(rules)
        topology = {"stores": [{"name": STORE, "kind": "external"}]}
        database.cluster = cluster = stack.enter_context(running(folder, port, topology))
        node = cluster.home(STORE + "-0") / "node.json"
        log = stack.enter_context(open(folder / "agent.log", "w"))
        agent = subprocess.Popen([COMMAND, "postgres", "agent", file, node], stdout=log, stderr=log)
        stack.enter_context(agent)
        stack.callback(agent.kill)
        admin = database.session("postgres")
        eventually("the database opens", lambda: admin.rows("SELECT cenotaph.leased()")[0][0])
        yield database
