"""The way in to a cluster."""

import json
import os
from pathlib import Path

from ._http import Transport
from .authority import Authority
from .gate import Gate
from .store import Store

_FORMAT = 1
_HUB = "(hub)"

# A store knows a repeated write by its key for two minutes.
_LONGEST_TIMEOUT_S = 100


class Cluster:
    """A cluster, as its app.json or cluster.json describes it. Any thread may use it.

    `token` defaults to the file's writer token. Each call tries one node after another for up to
    `timeout_s`, and then raises Unavailable.
    """

    def __init__(
        self, file: str | os.PathLike[str], token: str | None = None, timeout_s: float = 30
    ) -> None:
        described = json.loads(Path(file).read_bytes())
        if described.get("format") != _FORMAT:
            raise ValueError(f"{file} is not a cluster file of format {_FORMAT}")
        if not 0 < timeout_s <= _LONGEST_TIMEOUT_S:
            raise ValueError(f"timeout_s must be above 0, and at most {_LONGEST_TIMEOUT_S}")
        nodes = described["nodes"]
        self._token = described["tokens"]["writer"] if token is None else token
        self._ca_pem = described.get("ca_pem")
        self._transport = Transport(self._token, self._ca_pem, timeout_s)
        self._members = [node["http"] for node in nodes if node["store"] is None]
        self._hubs = [node["http"] for node in nodes if node["store"] == _HUB]
        self.authority = Authority(self._transport, self._members)

    def store(self, name: str) -> Store:
        """A built-in store. Keep the result, since it remembers where the shards are."""
        return Store(name, self._transport, self._members)

    def gate(self, service: str) -> Gate:
        """The hubs' gate for a service that has joined under this name."""
        if not self._hubs:
            raise ValueError("The cluster has no hubs")
        return Gate(service, self._hubs, self._token, self._ca_pem, self._transport.timeout_s)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()
