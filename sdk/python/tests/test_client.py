import array
import json
import subprocess
import sys
from collections import Counter
from typing import Any

import pytest
from rig import RunningCluster, command, ports, soon

import cenotaph
from cenotaph._http import Request, Response, Transport


def test_rows_are_written_erased_refused_and_written_again(cluster: RunningCluster) -> None:
    ledger = cluster.app.store("ledger")
    subject = "../a%2F?#"
    ledger.put(subject, 1, "..", b"\x00first")
    ledger.put(subject, 1, "gone", b"")
    ledger.delete(subject, 1, "gone")
    assert list(ledger.rows(subject)) == [cenotaph.Row("..", b"\x00first", 1)]
    assert ledger.get(subject, "gone") is None
    assert cluster.authority.export(subject) == [cenotaph.ExportedRow("ledger", "..", b"\x00first")]
    assert cluster.authority.export(subject, without=["jobs", "ledger"]) == []

    erasure = cluster.erase(subject)
    assert cluster.authority.erase(subject).id == erasure.id
    assert cluster.app.authority.subject(subject) == cenotaph.Subject(2, True)
    assert ledger.get(subject, "..") is None
    with pytest.raises(cenotaph.Refused, match="erased"):
        ledger.put(subject, 1, "late", b"")
    certificate, key = cluster.dir / "certificate.json", cluster.dir / "key.pem"
    certificate.write_bytes(cluster.authority.certificate(erasure.id))
    key.write_text(cluster.run("public-key"))
    command("verify", certificate, "--key", key)

    assert cluster.authority.reopen(subject).generation == 3
    ledger.put(subject, 3, "new", b"second")
    with pytest.raises(cenotaph.Problem, match="409"):
        cluster.authority.erase(subject)
    assert ledger.get(subject, "new") == b"second"


def test_batches_give_each_outcome_and_keep_a_subjects_order(cluster: RunningCluster) -> None:
    ledger = cluster.app.store("ledger")
    results = cluster.authority.erase_many(["batch-0", "batch-1"], ticket="T-1")
    assert [result["subject"] for result in results] == ["batch-0", "batch-1"]
    writes = [cenotaph.Write(f"batch-{i % 10}", 1, "k", b"%d" % i) for i in range(50)]
    writes += [cenotaph.Write("long", 1, f"k{i}", b"") for i in range(1100)]

    outcomes = ledger.put_many(writes)
    refused = {w.subject for w, o in zip(writes, outcomes, strict=True) if o is not None}
    assert refused == {"batch-0", "batch-1"}
    assert ledger.get("batch-7", "k") == b"47"
    assert len(list(ledger.rows("long"))) == 1100


def test_a_batch_stores_all_of_a_generator_and_of_wide_values(cluster: RunningCluster) -> None:
    ledger = cluster.app.store("ledger")
    floats: Any = memoryview(array.array("d", range(20_000)))

    assert ledger.put_many(cenotaph.Write("wide", 1, key, floats) for key in "ab") == [None, None]
    assert ledger.get("wide", "b") == floats.tobytes()


def test_batches_go_on_after_the_main_thread_has_returned(cluster: RunningCluster) -> None:
    program = """if True:
        import sys, threading, cenotaph
        def write():
            threading.main_thread().join()
            writes = [cenotaph.Write(f"late-{n}", 1, "k", bytes(10_000)) for n in range(3)]
            print(cenotaph.Cluster(sys.argv[1]).store("ledger").put_many(writes))
        threading.Thread(target=write).start()
        """
    said = subprocess.check_output([sys.executable, "-c", program, cluster.dir / "app.json"])
    assert said.strip() == b"[None, None, None]"


def test_bad_ids_held_subjects_and_wrong_roles_are_told_apart(cluster: RunningCluster) -> None:
    with pytest.raises(ValueError, match="no space"):
        cluster.authority.erase_many(["fine", "two words"])
    assert not cluster.authority.subject("fine").erased
    with pytest.raises(cenotaph.Problem, match="403"):
        cluster.app.authority.erase("fine")
    cluster.run("hold", "place", "held", "--reason", "Case 7")
    with pytest.raises(cenotaph.Held):
        cluster.authority.erase("held")


@pytest.mark.parametrize("status", [207, 413])
def test_a_write_that_a_batch_leaves_open_goes_alone_and_is_stored_once(
    status: int, cluster: RunningCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = Transport._send
    alone: set[str] = set()

    def doubting_batches(self: Transport, url: str, request: Request, limit: float) -> Response:
        response = send(self, url, request, limit)
        if request.method == "PUT":
            alone.add(request.path)
        if request.path != "/v1/writes" or response.status != 200:
            return response
        writes = json.loads(request.body or b"")["writes"]
        failures = [{"index": i, "status": 503 if i else 421} for i in range(len(writes))]
        return Response(status, json.dumps({"failures": failures}).encode())

    monkeypatch.setattr(Transport, "_send", doubting_batches)
    jobs = cluster.app.store("jobs")
    # The last value is too large for a batch.
    writes = [cenotaph.Write(f"open-{status}-{i}", 1, "job", b"x" * 10**i) for i in range(5)]

    assert jobs.put_many(writes) == [None] * 5
    assert len(alone) == 5
    for write in writes:
        assert [row.value for row in jobs.rows(write.subject)] == [write.value]
        cluster.erase(write.subject)


def test_a_job_whose_answer_was_lost_is_enqueued_once(
    cluster: RunningCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = Transport._send
    stored: Counter[str] = Counter()

    def losing_the_first_answer(self: Transport, url: str, request: Request, limit: float) -> Any:
        response = send(self, url, request, limit)
        if request.method == "PUT" and response.status == 200:
            stored[request.path] += 1
            if stored[request.path] == 1:
                raise TimeoutError
        return response

    monkeypatch.setattr(Transport, "_send", losing_the_first_answer)
    jobs = cluster.app.store("jobs")
    for i in range(6):
        jobs.put(f"worker-{i}", 1, "job", b"pay")
    assert list(stored.values()) == [2] * 6

    taken: list[cenotaph.Job] = []
    while len(taken) < 6:
        taken += soon(lambda: jobs.take(10, visibility_s=600))
    for job in taken:
        jobs.ack(job)
    assert sorted(job.subject for job in taken) == [f"worker-{i}" for i in range(6)]
    assert jobs.take(10) == []
    assert list(jobs.rows("worker-0")) == []


def test_a_taker_follows_a_split(cluster: RunningCluster) -> None:
    jobs = cluster.app.store("jobs")
    subjects = [f"split-{i}" for i in range(24)]
    for subject in subjects:
        jobs.put(subject, 1, "job", b"pay")
    taken = jobs.take(4, visibility_s=600)
    command("store", "split", "jobs", "--yes", "--wait", "--dir", cluster.dir)

    done = set()
    while taken:
        for job in taken:
            jobs.ack(job)
            done.add(job.subject)
        taken = jobs.take(24)
    assert done == set(subjects)
    assert not any(list(jobs.rows(subject)) for subject in subjects)


def test_calls_go_on_without_an_authority_node_and_a_primary(cluster: RunningCluster) -> None:
    ledger = cluster.app.store("ledger")
    subjects = [f"failover-{i}" for i in range(8)]
    ledger.put(subjects[0], 1, "before", b"")
    with cluster.without("authority-0", "ledger-0"):
        for subject in subjects:
            ledger.put(subject, 1, "during", b"kept")
        erasure = cluster.authority.erase(subjects[0])
        with pytest.raises(TimeoutError, match="ledger"):
            cluster.authority.wait(erasure.id, 0.2)
    assert [ledger.get(subject, "during") for subject in subjects] == [None] + [b"kept"] * 7


def test_a_value_that_is_too_large_is_a_problem(cluster: RunningCluster) -> None:
    with pytest.raises(cenotaph.Problem, match="413"):
        cluster.app.store("ledger").put("large", 1, "k", bytes(32 << 20))


def test_a_cluster_that_is_down_is_unavailable() -> None:
    gate = cenotaph.Gate("shop", [f"http://127.0.0.1:{ports()}"], "any", timeout_s=0.3)
    with pytest.raises(cenotaph.Unavailable, match="ConnectionRefused"):
        gate.judge(reads=["ann"])
