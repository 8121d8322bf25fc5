"""Rules about writes, generations and jobs."""

import itertools
import re
from collections import Counter, defaultdict

from rules.times import INF, Before


def background(run):
    """The background load is judged by its tallies."""
    rule, by, source, brief = run.rule, run.by, run.source, run.brief
    for o in by["flood"]:
        rule(
            "every background write is answered",
            sum(o["flood"]["outcomes"].values()) == o["flood"]["sent"],
            o,
        )
        rule(
            "no background write is refused as erased, stale or invalid",
            not {"Erased", "Stale", "Invalid"} & set(o["flood"]["outcomes"]),
            o,
        )
    for o in by["scan"]:
        if "flood" in o:
            for what, name in {
                "lost": "no confirmed background write is missing",
                "unwanted": "no background write that was turned away is stored",
                "wrong": "background rows have their own bytes",
                "twice": "no background write is stored twice",
            }.items():
                rule(
                    "" + name + " (replica)" * (source[o["st"]] != o["st"]),
                    not o["flood"][what][0],
                    brief(o),
                )


def gather_writes(run):
    """One entry for each write. It takes effect between t0 and end, if it does."""
    notes, rule, by = run.notes, run.rule, run.by
    writes = {}
    for o in sorted(by["write"], key=lambda o: o["t0"]):
        w = writes.get(o["id"])
        if not w:
            w = writes[o["id"]] = {k: o[k] for k in ("id", "st", "s", "g", "k", "del", "via")} | {
                "t0": INF,
                "end": INF,
                "ok": False,
                "maybe": False,
                "tries": [],
                "burst": o.get("burst"),
                "calls": set(),
            }
        w["tries"].append((o["t0"], o["t1"], o["res"], o.get("at")))
        # A resend that an erasure refuses may have been stored, and seen, before that erasure.
        if (
            o["res"] in (200, "Accepted", 0, 500, 504, "Unknown")
            or o["res"] in ("Erased", "Stale")
            and o["ev"][4] > o["g"]
        ):
            w["t0"], w["maybe"] = min(w["t0"], o["t0"]), True
            if not o.get("again"):
                w["calls"].add(o.get("call"))
        if o["res"] in (200, "Accepted"):
            w["ok"], w["end"] = True, min(w["end"], o["t1"])
        notes[f"write {o['via']} {o['res']}"] += 1

    for w in (
        writes.values()
    ):  # A batch's writes are in order if one call carried them, and so are a job's.
        if len(w["calls"]) == 1 and None not in w["calls"]:
            (w["burst"],) = w["calls"]
    for o in by["pair"]:
        for i in o["ids"]:
            if i in writes:
                writes[i]["burst"] = -o["ids"][0]
    for o in by["writes"]:
        if o["code"] in (200, 207):
            rule(
                "a batch's answer accounts for each write",
                o["accepted"] + o["failed"] == o["n"] and (o["code"] == 200) == (not o["failed"]),
                o,
            )
    run.writes = writes


def gather_reads(run):
    """Each is (call, store, subject, rows, the key if only one was asked for)."""
    rule, by, stores, source, covers = run.rule, run.by, run.stores, run.source, run.covers
    brief, writes = run.brief, run.writes
    reads = []
    for o in by["get"] + by["list"] + by["search"]:
        if "rows" in o:
            reads.append((o, o["st"], o["s"], o["rows"], o.get("k")))
    written = defaultdict(set)
    for w in writes.values():
        written[w["st"]].add(w["s"])
    for o in by["scan"]:
        if (
            rule(
                "every shard can be read at the end",
                "rows" in o
                or any(
                    "rows" in p
                    and (p["st"], p["sh"]) == (o["st"], o["sh"])
                    and not p.get("slow")
                    and 0 < p["t0"] - o["t0"] < 45e6
                    for p in by["scan"]
                )
                or source[o["st"]] != o["st"],
                brief(o),
            )
            and "rows" in o
        ):
            found = defaultdict(list)
            for r in o["rows"]:
                found[r[1]].append(r)
            rule(
                "a scan gives only its own shard's subjects",
                all(covers(o, s) for s in found),
                brief(o),
            )
            for s in written[source[o["st"]]] | set(found):
                if covers(o, s):
                    reads.append((o, o["st"], s, found[s], None))
    for o in by["export"]:
        for st in stores if "by" in o else ():
            reads.append((o, st, o["s"], o["by"].get(st, []), None))
    handed = [
        (o, o["st"], r[1], [r], None) for o in by["take"] + by["dead"] for r in o.get("rows", ())
    ]

    tailed = [(o, o["st"], r[1], [r], None) for o in by["tail"] for r in o.get("rows", ())]
    run.reads, run.handed, run.tailed = reads, handed, tailed


def generations(run):
    """No answer shows a generation that is older than one which was shown before."""
    ops, judged, rule, by, source = run.ops, run.judged, run.rule, run.by, run.source
    brief, writes, reads, handed, tailed = run.brief, run.writes, run.reads, run.handed, run.tailed
    shown, asked, sent = (
        defaultdict(list),
        {},
        {o["key"]: o["t0"] for o in reversed(ops) if o.get("key")},
    )
    for o in by["hook"]:
        if o["message"]["type"] == "erasure.acknowledged":
            shown[o["message"]["data"]["subject"]].append(
                (
                    0,
                    o["t1"],
                    o["message"]["data"]["generation"],
                    "an acknowledgement by webhook binds like any other",
                    o,
                )
            )
    for o in by["erase"] + by["batch"] + by["reopen"]:
        asked[o["s"], o["from"] + 1] = min(asked.get((o["s"], o["from"] + 1), INF), o["t0"])
    # A recovery is told to erase those who are in doubt, and names them in the audit trail.
    trail = [e for o in by["allAudit"] if o["code"] == 200 for e in o["body"]["items"]]
    recoveries = [f["t"] for f in run.faults if f["what"] == "recovering"]
    rulings = [e["notes"] for e in trail if e["type"] == "authority_recovered"]
    for t, ruling in zip(reversed(recoveries), reversed(rulings), strict=False):
        for s in re.findall(r"Erased on the operator's word: \S+ has (\w+) erased", ruling):
            asked[s, next(g for g in itertools.count(2, 2) if asked.get((s, g), INF) > t)] = t
    for name in ("subject", "erase", "reopen", "preview", "batch"):
        for o in by[name]:
            body = o.get("body") or {}
            body = body["items"][0] if name == "batch" and body.get("items") else body
            if o["code"] in (200, 202) and body.get("generation"):
                o = {**o, "t0": sent[o["key"]]} if o.get("key") else o
                # An erasure's own generation is only a lower bound: the subject may have been reopened before the answer.
                shown[o["s"]].append(
                    (
                        o["t0"],
                        o["t1"],
                        body["generation"],
                        "the authority's answers are never older than an earlier answer",
                        o,
                    )
                )
                if "erased" in body:
                    rule(
                        "even generations are tombstones",
                        body["erased"] == (body["generation"] % 2 == 0),
                        o,
                    )
    for o in by["write"]:
        if o["res"] in (200, "Accepted"):
            shown[o["s"]].append(
                (o["t0"], o["t1"], o["g"], "no write is accepted after its generation ended", o)
            )
        elif o["res"] in (409, "Erased", "Stale"):
            exp, reason = (
                (o["exp"], o["reason"]) if o["via"] == "http" else (o["ev"][4], o["ev"][3].lower())
            )
            shown[o["s"]].append(
                (o["t0"], o["t1"], exp, "a refusal names the current generation", o)
            )
            rule(
                "a refusal has the right reason",
                (
                    "erased"
                    if exp % 2 == 0
                    else "stale"
                    if o["g"] < exp
                    else "future"
                    if o["g"] > exp
                    else "none"
                )
                in reason,
                o,
            )
    for o, st, s, rows, _ in reads + handed + tailed:
        for r in rows:
            if r[0] == 0:
                continue
            w = writes.get(r[0])
            if not rule(
                "a row is one that was written, byte for byte",
                w
                and (w["st"], w["s"], w["k"]) == (source[st], s, r[2])
                and r[3] in (0, w["g"])
                and not w["del"],
                brief(o),
                r,
            ):
                continue
            rule(
                "a write that was refused or turned away is never read",
                w["maybe"] and w["t0"] < o["t1"],
                brief(o),
                w,
            )
            w["end"] = min(w["end"], o["t1"])
        for g in {writes[r[0]]["g"] if r[0] in writes else r[3] for r in rows} - {0}:
            shown[s].append(
                (
                    o["t0"],
                    o["t1"],
                    g,
                    f"no row is shown after its erasure ({o['op']}{', replica' * (source[st] != st)})",
                    o,
                )
            )
    newest = {s: Before((t1, g, o) for _, t1, g, _, o in v) for s, v in shown.items()}

    def floor(s, t):
        return max(1, newest[s](t)[0]) if s in newest else 1

    for s, v in shown.items():
        for t0, t1, g, name, o in v:
            best = newest[s](t0)
            rule(name, g >= best[0], s, g, brief(o), best[0], best[1] and brief(best[1]))
            rule(
                "a generation exists only once it was asked for",
                g == 1 or asked.get((s, g), INF) < t1,
                s,
                g,
                brief(o),
            )
    for o, _st, s, rows, _ in reads:
        if floor(s, o["t0"]) % 2 == 0 and not rows:
            judged["reads after an acknowledgement that were empty"] += 1

    def stable(s, g, t):
        return asked.get((s, g + 1), INF) > t

    for end in by["tailed"]:
        times = Counter(r[0] for o, st, _, (r,), _ in tailed if st == end["st"])
        for w in writes.values():
            if w["st"] == source[end["st"]] and w["ok"] and not w["del"]:
                rule("a log's reader sees no row twice", times[w["id"]] <= 1, end, w)
        for o, st, _s, rows, _ in reads:
            for r in rows if st == end["st"] and o["op"] == "scan" and o.get("final") else ():
                rule("a log's reader misses no row", times[r[0]] >= 1, end, r, writes.get(r[0]))
    run.shown, run.asked, run.floor, run.stable = shown, asked, floor, stable


def jobs(run):
    """Queues and their workers."""
    faults, rule, by, source, kind = run.faults, run.rule, run.by, run.source, run.kind
    covers, looked, brief, writes, reads = run.covers, run.looked, run.brief, run.writes, run.reads
    handed, stable = run.handed, run.stable
    acked, ackers, takes, dead = {}, {}, defaultdict(list), {}
    for o in by["ack"]:
        rule("a job that was handed out can be acknowledged", o["code"] != 404, o)
        for j in o["jobs"]:
            ackers[j] = min(ackers.get(j, INF), o["t0"])
            if o["code"] == 200:
                acked[j] = min(acked.get(j, INF), o["t1"])
    for o, _st, _s, (r,), _ in handed:
        if o["op"] == "take":
            takes[r[0]].append((o, r))
        else:
            dead[r[0]] = min(dead.get(r[0], INF), o["t1"])
    for o, st, _s, rows, _ in reads + handed:
        if kind[st] == "queue" and (source[st] == st or o["t0"] > looked):
            for r in rows:
                rule(
                    "an acknowledged job never comes back",
                    acked.get(r[0], INF) > o["t0"],
                    brief(o),
                    r,
                    acked.get(r[0]),
                )
    owner = {}
    for j, v in takes.items():
        v.sort(key=lambda x: x[0]["t1"])
        rule(
            "a job keeps its id, which no other has",
            len({r[4] for _, r in v}) == 1
            and owner.setdefault((v[0][0]["st"], v[0][1][4]), j) == j,
            [(brief(o), r) for o, r in v],
        )
        for o, r in v:
            rule("a dead letter is never handed out", dead.get(j, INF) > o["t0"], brief(o), r)
            rule("at most five deliveries are counted", 1 <= r[5] <= 5, brief(o), r)
        for (p, x), (o, r) in zip(v, v[1:], strict=False):
            if r[5] > x[5] and not any(
                f["what"] == "reshaping"
                or f["what"] in ("fault", "dead")
                and p["t0"] - 25e6 < f["t"] < o["t1"]
                and any(n.startswith(o["st"]) or n.startswith("auth") for n in f["nodes"])
                for f in faults
            ):
                rule(
                    "a taken job is hidden for its visibility",
                    o["t1"] - p["t0"] >= p["vis"] * 1000,
                    brief(p),
                    x,
                    brief(o),
                    r,
                )
    deleting = {w["s"] for w in writes.values() if w["del"]}
    for o in by["dead"]:
        if "rows" in o:
            have = {r[0] for r in o["rows"]}
            for j, t in dead.items():
                w = writes.get(j)
                if (
                    w
                    and t < o["t0"]
                    and w["st"] == o["st"]
                    and covers(o, w["s"])
                    and w["s"][0] == "b"
                    and w["s"] not in deleting
                    and stable(w["s"], 1, o["t1"])
                    and j not in ackers
                ):
                    rule("a dead letter stays one", j in have, brief(o), w)
    run.acked, run.ackers = acked, ackers
