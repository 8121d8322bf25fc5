"""An app of a released library, which testing/compatibility/run points at a new cluster."""

import json
import sys
from pathlib import Path

import pytest

import cenotaph

folder = Path(sys.argv[1])
operator = json.loads((folder / "cluster.json").read_bytes())["tokens"]["operator"]
store = cenotaph.Cluster(folder / "app.json", timeout_s=100).store("spare")
authority = cenotaph.Cluster(folder / "app.json", operator, 100).authority

assert store.put_many([cenotaph.Write(s, 1, "k", b"v") for s in ("bo", "cy")]) == [None, None]
assert list(store.rows("bo")) == [cenotaph.Row("k", b"v", 1)]
assert authority.wait(authority.erase("bo").id, 100).state == "complete"
assert [result["subject"] for result in authority.erase_many(["cy"])] == ["cy"]
assert store.get("cy", "k") is None
with pytest.raises(cenotaph.Refused):
    store.put("bo", 1, "late", b"v")
assert authority.reopen("bo").generation == 3
