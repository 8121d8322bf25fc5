import json
import socket
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import psycopg
import pymongo
import pymysql
import pytest
from rig import RunningCluster, command, database_server, ports, soon, unique

import cenotaph
from cenotaph.database import SqlDatabase

Connect = Callable[[], Any]

TOPOLOGY = {
    "hubs": 2,
    "stores": [{"name": "ledger", "kind": "key-value"}, {"name": "jobs", "kind": "queue"}],
    "shards": {"ledger": 2, "jobs": 2},
    "copies": {"ledger": 3},
}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RunningCluster]:
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "topology.json").write_text(json.dumps(TOPOLOGY))
    run = folder / "run"
    try:
        command(
            "up", "--dir", run, "--base-port", ports(40), "--topology", folder / "topology.json"
        )
        yield RunningCluster(folder)
    finally:
        command("down", "--dir", run)


@pytest.fixture(scope="session")
def postgresql() -> Iterator[Callable[[str], Any]]:
    port = ports()
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))

    def connect(database: str = "postgres") -> Any:
        return psycopg.connect(host="127.0.0.1", port=port, user="shop", dbname=database)

    with database_server(
        lambda at: [f"{programs}/initdb", "-D", f"{at}/data", "-U", "shop", "-E", "UTF8", "-N"],
        lambda at: [
            f"{programs}/postgres",
            "-D",
            f"{at}/data",
            "-k",
            str(at),
            "-p",
            str(port),
            "-F",
        ],
        connect,
    ):
        yield connect


@pytest.fixture(scope="session")
def mysql() -> Iterator[Callable[[str], Any]]:
    port = ports()

    def connect(database: str = "mysql") -> Any:
        return pymysql.connect(
            host="127.0.0.1", port=port, user="root", database=database, ssl_disabled=True
        )

    def options(at: Path) -> list[str]:
        return ["mysqld", "--no-defaults", f"--datadir={at}/data", f"--log-error={at}/log"]

    with database_server(
        lambda at: [*options(at), "--initialize-insecure"],
        lambda at: [
            *options(at),
            *(f"--port={port}", f"--socket={at}/socket", "--bind-address=127.0.0.1"),
            *("--mysqlx=OFF", "--skip-log-bin", "--innodb-flush-log-at-trx-commit=0"),
        ],
        connect,
    ):
        yield connect


@pytest.fixture(scope="session")
def mariadb() -> Iterator[Callable[[str], Any]]:
    port = ports()

    def connect(database: str = "") -> Any:
        return pymysql.connect(host="127.0.0.1", port=port, database=database, ssl_disabled=True)

    with database_server(
        lambda at: ["mkdir", "data"],
        lambda at: [
            *("/usr/sbin/mariadbd", "--no-defaults", f"--datadir={at}/data", f"--tmpdir={at}"),
            *(f"--port={port}", f"--socket={at}/socket", "--bind-address=127.0.0.1"),
            *("--skip-grant-tables", f"--log-error={at}/log", "--innodb-flush-log-at-trx-commit=0"),
        ],
        connect,
    ):
        yield connect


@pytest.fixture(scope="session")
def mongodb() -> Iterator[Any]:
    """A replica set of one, since a lone server has no transactions."""
    port = ports()

    def connect() -> Any:
        return pymongo.MongoClient("127.0.0.1", port, directConnection=True)

    options = ["--replSet", "one", "--nounixsocket", "--wiredTigerCacheSizeGB", "0.25"]
    with database_server(
        lambda at: ["true"],
        lambda at: ["mongod", "--dbpath", str(at), "--port", str(port), *options],
        lambda: socket.create_connection(("127.0.0.1", port)),
    ):
        with connect() as client:
            client.admin.command("replSetInitiate")
            soon(lambda: client.admin.command("hello")["isWritablePrimary"])
        # A client remembers that the server had no sessions.
        with connect() as client:
            yield client


@pytest.fixture
def new_database(
    request: pytest.FixtureRequest, tmp_path: Path
) -> Callable[[type[SqlDatabase]], Connect]:
    """Makes an empty database of a kind, and starts its server at the first need."""

    def create(kind: type[SqlDatabase]) -> Connect:
        name = unique("shop")
        if issubclass(kind, cenotaph.SQLite):
            with closing(sqlite3.connect(tmp_path / name)) as file:
                file.execute("PRAGMA journal_mode = WAL")
            return lambda: sqlite3.connect(tmp_path / name, timeout=60)
        is_mysql = issubclass(kind, cenotaph.MySQL)
        server = "mariadb" if kind.__name__ == "MariaDB" else "mysql" if is_mysql else "postgresql"
        connect = request.getfixturevalue(server)
        with closing(connect()) as connection:
            if not is_mysql:
                connection.autocommit = True
            connection.cursor().execute(f"CREATE DATABASE {name}")
        return lambda: connect(name)

    return create
