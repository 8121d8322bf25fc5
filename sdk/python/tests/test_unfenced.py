"""Counted and attested services, against `cenotaph check-service` and a real cluster."""

import json
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import cache
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from rig import TOKEN, RunningCluster, command, ports, serving, unique

import cenotaph
from cenotaph.unfenced import Unfenced


@pytest.fixture(scope="module")
def port() -> int:
    return ports()


def counted(spell: Callable[[str], str] = str) -> cenotaph.CountedService:
    rows: Counter[str] = Counter()

    def delete(subject: str, limit: int) -> int:
        removed = min(limit, rows[spell(subject)])
        rows[spell(subject)] -= removed
        return removed

    return cenotaph.CountedService(
        delete,
        count=lambda subject: rows[spell(subject)],
        export=lambda subject, after, limit: [(f"k{n}", b"v") for n in range(rows[subject])],
        test_write=lambda subject: rows.update([spell(subject)]),
    )


def remembering(service: cenotaph.CountedService) -> cenotaph.CountedService:
    """It answers a repeated request from memory, unless the request is for one row."""
    once = cache(service.delete)
    return replace(service, delete=lambda s, n: service.delete(s, n) if n == 1 else once(s, n))


@pytest.mark.parametrize(
    ("service", "level", "failing"),
    [
        (counted(), "counted", []),
        (counted(str.lower), None, ["look-alike ids"]),
        (remembering(counted()), None, ["rows that come back"]),
        (cenotaph.AttestedService(lambda r: r.identifiers["email"], ["email"]), "attested", []),
        (cenotaph.AttestedService(lambda r: ""), None, ["unknown subjects and repeats"]),
    ],
)
def test_check_service_gives_the_level_that_is_earned(
    service: Unfenced, level: str | None, failing: list[str], port: int, tmp_path: Path
) -> None:
    (tmp_path / "token").write_text(TOKEN)
    with serving(cenotaph.application(service, TOKEN), port):
        words = ("check-service", f"http://127.0.0.1:{port}", "--token-file", tmp_path / "token")
        report = json.loads(command(*words, "--json", exit_code=0 if level else 1))
    assert report["level"] == level
    assert [one["check"] for one in report["checks"] if one["failure"]] == failing


def test_a_vendor_that_declares_no_needs_logs_no_address(
    port: int, caplog: pytest.LogCaptureFixture
) -> None:
    def erase(request: cenotaph.EraseRequest) -> str:
        raise LookupError(request.identifiers["email"])

    target = {"subject": "ann", "generation": 2, "identifiers": {"email": "ann@example.com"}}
    call = Request(
        f"http://127.0.0.1:{port}/cenotaph/v1/erase",
        json.dumps({"limit": 1, "targets": [target]}).encode(),
        {"Authorization": f"Bearer {TOKEN}"},
    )
    vendor = cenotaph.application(cenotaph.AttestedService(erase), TOKEN)
    with serving(vendor, port), pytest.raises(HTTPError, match="504") as failure:
        build_opener(ProxyHandler({})).open(call)
    failure.value.close()
    assert "LookupError" in caplog.text
    assert "ann@example.com" not in caplog.text


def test_a_counted_service_is_exported_and_erased(cluster: RunningCluster, port: int) -> None:
    name, ann, service = unique("legacy"), unique("ann"), counted()
    assert service.test_write
    service.test_write(ann)
    with serving(cenotaph.application(service, TOKEN), port):
        cluster.join(name, port, "counted")
        try:
            assert cluster.authority.export(ann) == [cenotaph.ExportedRow(name, "k0", b"v")]
            assert cluster.erase(ann).state == "settled"
            assert service.count(ann) == 0
        finally:
            cluster.retire(name)


def test_a_vendor_that_fails_and_waits_holds_up_a_reopening(
    cluster: RunningCluster, port: int
) -> None:
    name, ann = unique("vendor"), unique("ann")
    calls: Counter[str] = Counter()

    def erase(request: cenotaph.EraseRequest) -> str | cenotaph.Waiting:
        calls[request.subject] += 1
        if request.subject != ann or calls[ann] > 2:
            return "case-7"
        if calls[ann] == 1:
            raise TimeoutError
        return cenotaph.Waiting(retry_after_s=1)

    with serving(cenotaph.application(cenotaph.AttestedService(erase), TOKEN), port):
        cluster.join(name, port, "attested")
        try:
            assert cluster.erase(ann).evidence[name].reference == "case-7"
            with pytest.raises(cenotaph.Problem, match="under way"):
                cluster.authority.reopen(ann)
        finally:
            cluster.retire(name)
