"""The record's indexes, and the rules about nodes and callers."""

import bisect
import datetime
import zlib
from collections import Counter, defaultdict

from rules.times import INF


def index(run):
    """Sorts the calls, and defines what the other rules ask of the record."""
    ops, faults = run.ops, run.faults
    judged, bad, notes = Counter(), defaultdict(list), Counter()

    # A recovery forgets confirmations. One from old disks also forgets holds, tokens, outcomes, dates and audit events.
    recoveries = [f for f in faults if f["what"] == "recovering"]
    waived = [
        "stays complete",
        "partial again",
        "first_completed_at",
        "table_version",
        "one version of",
        "epoch",
        "rows_removed stays",
        "repeated webhook",
    ] * bool(recoveries)
    if any(f["old"] for f in recoveries):
        waived += [
            "hold",
            "cancel",
            "event",
            "audited",
            "keyed change",
            "new token",
            "keeps its",
            "intent",
            "alarm",
            "erasing again",
            "refusals",
            "never unknown",
            "webhook",
            "refused reopening",
        ]

    def rule(name, ok, *evidence):
        if waived and any(x in name for x in waived):
            return ok
        judged[name] += 1
        if not ok:
            bad[name].append(evidence)
        return ok

    by = defaultdict(list)
    for o in ops:
        by[o["op"]].append(o)
    begin = by["begin"][0]
    stores = {s["name"]: s for s in begin["stores"]}
    source = {n: s["primary"] or n for n, s in stores.items()}
    kind = {n: s["kind"] for n, s in stores.items()}

    def crc(s):
        return zlib.crc32(s.encode())

    def covers(o, s):
        return crc(s) % o["mod"] == o["sh"]

    tables = sorted((o for o in by["shards"] if o["code"] == 200), key=lambda o: o["t1"])
    table_ends = [o["t1"] for o in tables]

    def holders(st, s, t0, t1):
        """The nodes that had a copy of the subject's shard both before one time and after another."""
        after = next(
            (o for o in tables[bisect.bisect(table_ends, t1) :][:50] if o["t0"] > t1), tables[-1]
        )
        return set.intersection(
            *[
                {
                    c["node"]
                    for x in o["body"]["items"]
                    if x["store"] == st and x["modulus"] and crc(s) % x["modulus"] == x["residue"]
                    for c in x["copies"]
                    if not c["written_off"]
                }
                for o in (tables[max(0, bisect.bisect(table_ends, t0) - 1)], after)
            ]
        )

    def mono(text):
        return (
            int(datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1e6)
            - begin["wall"] * 1000
            + begin["t1"]
        )

    looked = next((f["t"] for f in faults if f["what"] == "look"), INF)

    def brief(o):
        return {k: v for k, v in o.items() if k not in ("rows", "by", "body", "subjects")}

    run.judged, run.bad, run.notes, run.rule, run.by = judged, bad, notes, rule, by
    run.begin, run.stores, run.source, run.kind, run.covers = begin, stores, source, kind, covers
    run.tables, run.holders, run.mono, run.looked, run.brief = tables, holders, mono, looked, brief


def nodes(run):
    """What the diary of faults itself shows."""
    faults, judged, rule = run.faults, run.judged, run.rule
    for f in faults:
        if f["what"] in ("DIED", "STUCK", "STUCK_PARTIAL", "start_failed", "slow_stop"):
            rule("no node dies, fails to start or stays out", False, f)
        elif f["what"] == "starting":
            rule("no node dies, fails to start or stays out", True)
        elif f["what"] == "verify":
            rule("the audit export verifies", f["code"] == 0, f)
        elif f["what"] == "alerts":
            # A power cut of two copies may raise writes_lost though nothing was lost.
            blackout = {
                n.rsplit("-", 1)[0]
                for x in faults
                if x["what"] == "powerless" and len(x["nodes"]) > 1
                for n in x["nodes"]
            }
            rule(
                "no alert stays open",
                not [
                    x
                    for x in (f["items"] or {}).get("items", ())
                    if not (
                        x["store"] in blackout
                        and (x.get("fault") or {}).get("kind") == "writes_lost"
                    )
                ],
                f,
            )
        elif f["what"] == "searched":
            judged["a node's files have no value that a certificate calls purged"] += f["purged"]
            rule("a node's files have no value that a certificate calls purged", not f["left"], f)
        elif f["what"] == "purged":
            rule("a purge on request ends", f["code"] == 0, f)
        elif f["what"] == "upgraded":
            rule("the upgrade raises the level", f["code"] == 0, f)
    rule("the run reached its end", faults[-1]["what"] == "quit", faults[-1])


def errors(run):
    """Every call ends, and as the manual says that it may."""
    ops, faults, rule, by, looked = run.ops, run.faults, run.rule, run.by, run.looked
    brief = run.brief
    for o in by["trouble"]:
        rule("every future completes", False, o)
    damaged = min((f["t"] for f in faults if f["what"] == "damaged"), default=INF)
    for o in ops:
        if (
            o["t1"] > damaged
            and o["op"] in ("get", "list", "scan", "page", "search", "tail", "export", "use")
            and o["t0"] < looked
        ):
            continue  # Reads of a damaged row fail on that copy.
        expiry = o["op"] == "hold" and o["req"].get("expires_at")
        if expiry and o["code"] == 400 and run.mono(expiry) < o["t1"]:
            continue  # The hold's end passed while the call waited.
        if (
            500 in (o.get("code"), o.get("res"))
            or any(
                x in (o.get("err") or "")
                for x in ("INTERNAL", "UNKNOWN", "ENDLESS", "GARBLED", "INVALID_ARG")
            )
            or o.get("answer") == 500
            or o.get("res") in ("Invalid", 400)
            or o.get("code") == 400
        ):
            rule("errors are the documented ones", False, brief(o), o.get("body"))


def callers(run):
    """Mistakes, tokens and repeated changes."""
    ops, rule, by, brief = run.ops, run.rule, run.by, run.brief
    for o in by["mistake"]:
        want = {
            "no generation": 409,
            "malformed batch": 400,
            "wrong role": 403,
            "no token": 401,
            "key reused": 400,
            "write to a replica": 405,
            "unknown job": 404,
            "bad id in a batch": 400,
            "wrong generation": 409,
        }[o["what"]]
        if o["answer"] not in (-1, 0, 421, 429, 503, 504):
            rule(
                f"a mistake is turned away: {o['what']}",
                o["answer"] == want or o["what"] == "key reused" and o["answer"] == 409,
                o,
            )
    revoking, revoked = (
        {o["name"]: o["t0"] for o in reversed(by["revoke"])},
        {o["name"]: o["t1"] for o in reversed(by["revoke"]) if o["code"] == 200},
    )
    for o in by["use"]:
        if revoked.get(o["name"], INF) < o["t0"]:
            rule("a revoked token opens nothing", o["answer"] != 200, o)
        elif revoking.get(o["name"], INF) > o["t1"]:
            rule(
                "a new token works at once, in its own store alone",
                o["answer"] not in ((401, 403) if o["own"] else (200,)),
                o,
            )
    outcomes = defaultdict(list)
    for o in ops:
        if o.get("key") and 0 < o["code"] < 500 and o["code"] != 429:
            outcomes[o["key"]].append(o)
    for v in outcomes.values():
        if len(v) > 1:
            rule(
                f"a keyed change always gets its first outcome ({v[0]['op']})",
                len(
                    {
                        (
                            o["code"],
                            (o["body"] or {}).get("id")
                            if o["op"] in ("erase", "hold")
                            else (o["body"] or {}).get("generation")
                            if o["op"] == "reopen"
                            else 0,
                        )
                        for o in v
                    }
                )
                == 1,
                [(brief(o), str(o["body"])[:200]) for o in v],
            )
    run.outcomes = outcomes
