"""Rules about erasures, their certificates and counts."""

from collections import defaultdict

from rules.times import INF


def gather_erasures(run):
    """Statuses, listings and certificates."""
    faults, rule, by = run.faults, run.rule, run.by
    views = defaultdict(list)
    for o in (
        by["erase"] + by["status"] + by["request"] + by["cert"] + by["erasures"] + by["allErasures"]
    ):
        body = o.get("body") or {}
        for e in body.get("items", [body]) if o["code"] in (200, 202) else ():
            if e.get("generation") and "state" in e:
                views[e["subject"], e["generation"]].append((o, e))
    events = [e for o in by["allAudit"] if o["code"] == 200 for e in o["body"]["items"]]
    complete, ids = {}, {}
    in_files = {f["node"]: f["found"] for f in faults if f["what"] == "bytes"}
    wipes = [f for f in faults if f["what"] == "wiped" and not f["parts"]]
    down = []
    for i, f in enumerate(faults):
        for n in f["nodes"] if f["what"] in ("dead", "paused") else ():
            down.append(
                (
                    n,
                    f["t"],
                    next(
                        (
                            x["t"]
                            for x in faults[i:]
                            if x["what"] in ("starting", "resuming", "writing_off")
                            and n in x["nodes"]
                            or x["what"] == "recovered"
                        ),
                        INF,
                    ),
                )
            )
    refusals = defaultdict(list)
    for e in events:
        if e["type"] in ("write_refused", "replay_refused"):
            refusals[e["subject"]].append(e)
    for o in by["erase"]:
        if o["code"] == 202:
            rule(
                "erasing again gives the same erasure",
                ids.setdefault((o["s"], o["body"]["generation"]), o["body"]["id"])
                == o["body"]["id"],
                o,
            )
    run.views, run.events, run.complete, run.ids, run.in_files = (
        views,
        events,
        complete,
        ids,
        in_files,
    )
    run.wipes, run.down, run.refusals = wipes, down, refusals


def erasures(run):
    """What is said of each erasure is true, and stays so."""
    faults, notes, rule, begin, stores = run.faults, run.notes, run.rule, run.begin, run.stores
    source, kind, holders, mono, brief = run.source, run.kind, run.holders, run.mono, run.brief
    shown, asked, floor, history, bounds = run.shown, run.asked, run.floor, run.history, run.bounds
    views, complete, ids, in_files, wipes = (
        run.views,
        run.complete,
        run.ids,
        run.in_files,
        run.wipes,
    )
    down, refusals = run.down, run.refusals
    for (s, g), v in views.items():
        done = [o["t1"] for o, e in v if e["state"] == "complete"]
        complete[s, g] = first = min(done, default=INF)
        ids.setdefault((s, g), v[0][1].get("id") or v[0][1]["erasure_id"])
        for field in ("ticket", "due_at", "requested_at", "first_completed_at"):
            rule(
                "an erasure keeps its " + field,
                len({e[field] for _, e in v if e.get(field)}) <= 1,
                s,
                g,
                [(o["op"], o["t0"], o.get("at"), e.get(field)) for o, e in v],
            )
        exact, start = {}, asked.get((s, g), INF)
        span = {st: None for st in stores}
        for o, e in v:
            rule(
                "erasing again gives the same erasure",
                (e.get("id") or e["erasure_id"]) == ids[s, g],
                brief(o),
                e,
            )
            if first < o["t0"]:
                rule(
                    "a complete erasure stays complete",
                    e["state"] == "complete",
                    s,
                    g,
                    first,
                    brief(o),
                    e.get("pending_nodes"),
                    e.get("pending_stores"),
                )
            if e["state"] == "complete" and "first_completed_at" in e:
                rule(
                    "a complete erasure has a first_completed_at, which is neither too early nor too late",
                    e["first_completed_at"]
                    and start - 5000 < mono(e["first_completed_at"]) < first + 5000,
                    s,
                    g,
                    start,
                    first,
                    brief(o),
                    e["first_completed_at"] and mono(e["first_completed_at"]),
                )
            if "pending_stores" in e:
                rule(
                    "a partial erasure names a pending node",
                    bool(e.get("pending_nodes", e["pending_stores"])) == bool(e["pending_stores"]),
                    brief(o),
                    e,
                )
                rule(
                    "partial names its pending stores, and complete has none",
                    (e["state"] == "complete") == (not e["pending_stores"]),
                    brief(o),
                    e,
                )
            if e["state"] != "complete":
                rule("nothing_found needs completion", not e["nothing_found"], brief(o), e)
                continue
            for n, t0, t1 in down:
                if (
                    t0 < start < t1
                    and (st := n.rsplit("-", 1)[0]) in stores
                    and n in holders(st, s, t0, t1)
                ):
                    rule(
                        "no erasure completes while one of its copies is down",
                        o["t1"] > t1,
                        brief(o),
                        n,
                        s,
                    )
            for st in stores:
                if span[st] is None and source[st] == st:
                    span[st] = (
                        bounds(st, s, g - 1, start, first)[0],
                        bounds(st, s, g - 1, start, first)[1],
                    )
                    # A write that was accepted came before the tombstone, however late its answer was.
                    span[st] = (
                        max(span[st][0], bounds(st, s, g - 1, INF - 1, INF - 1)[0]),
                        span[st][1],
                    )
            rule(
                "nothing_found is never said of a subject that had rows",
                not (e["nothing_found"] and any(x and x[0] for x in span.values())),
                brief(o),
                s,
                g,
                span,
            )
            if not any(history[st, s, g - 1] for st in stores):
                notes["never written, nothing_found " + str(e["nothing_found"])] += 1
            for st, p in e.get("stores", {}).items():
                rule(
                    "complete has each store's verified zero",
                    p.get("verified_at") or p.get("verified") and p["verified"]["rows"] == 0,
                    brief(o),
                    s,
                    st,
                    p,
                )
                rule(
                    "nothing comes back, so there is no lapse", not p["lapses"], brief(o), s, st, p
                )
                if "copies" in p:
                    live = [x for x in p["copies"] if x["status"] != "written_off"]
                    rule(
                        "a certificate lists every copy",
                        {x["node"] for x in p["copies"]} >= holders(st, s, o["t0"], o["t1"])
                        and all(x["verified"] for x in live if x["status"] == "confirmed"),
                        brief(o),
                        s,
                        st,
                        p,
                    )
                    rule(
                        "verification follows the request",
                        mono(p["verified"]["at"]) > start - 3000,
                        brief(o),
                        s,
                        st,
                        p,
                    )
                if span[st]:
                    notes["count_exact " + str(p["count_exact"])] += 1
                    if o.get("final") and p["rows_removed"] < span[st][0]:
                        notes[
                            "certificates with a short rows_removed, count_exact "
                            + str(p["count_exact"])
                        ] += 1
                    if p["count_exact"]:
                        rule(
                            "an exact rows_removed is not short",
                            p["rows_removed"] >= span[st][0],
                            brief(o),
                            s,
                            g,
                            st,
                            span[st],
                            p,
                        )
                        rule(
                            "an exact rows_removed stays the same",
                            exact.setdefault(st, p["rows_removed"]) == p["rows_removed"],
                            brief(o),
                            s,
                            g,
                            st,
                            exact[st],
                            p,
                        )
                most = sum(
                    (sum(not w["del"] for w in ws) if kind[st] in ("append-log", "queue") else 1)
                    for ws in history[source[st], s, g - 1].values()
                )
                rule(
                    "rows_removed is at most what was ever written",
                    p["rows_removed"] <= most,
                    brief(o),
                    s,
                    g,
                    st,
                    most,
                    p,
                )
                # A follower whose replay of a delete was refused does sweep the deleted row, so this holds for one copy only.
                if (
                    span[st]
                    and p["count_exact"]
                    and len(begin["copies"][st + "0"]) == 1
                    and not any(f.get("store") == st for f in faults)
                ):
                    rule(
                        "an exact rows_removed is not too large",
                        p["rows_removed"] <= span[st][1],
                        brief(o),
                        s,
                        g,
                        st,
                        span[st],
                        p,
                    )
            if o["op"] == "cert":
                at = e["acknowledged_at"] and mono(e["acknowledged_at"])
                late = (
                    [x for t0, _, gen, _, x in shown[s] if gen < g and at and t0 > at + 3000]
                    if s[0] != "c" or o.get("final")
                    else []
                )
                rule(
                    "acknowledged_at is never early",
                    at and not late,
                    s,
                    g,
                    at,
                    late and brief(late[0]),
                )
                for st, p in e["stores"].items() if o.get("final") else ():
                    if p["purged_at"] and s[0] != "c":
                        gone = {d["node"] for d in e["written_off_disks"]}
                        files = [
                            (n, f)
                            for n, found in in_files.items()
                            if n.rsplit("-", 1)[0] == st and n not in gone
                            for f in found.get(s, ())
                            if not f.startswith("backups")
                        ]
                        rule(
                            "no value is left on any node of a store once that is purged",
                            not files,
                            s,
                            st,
                            p["purged_at"],
                            files,
                        )
                    for x in p["copies"]:
                        files = in_files.get(x["node"], {}).get(s, [])
                        if (
                            x["purged_at"]
                            and x["status"] != "written_off"
                            and x["node"] in in_files
                            and history[source[st], s, g - 1]
                            and s[0] != "c"
                        ):
                            rule(
                                "no value is left in a copy's data or log once it is purged",
                                all(f.startswith("backups") for f in files),
                                s,
                                x,
                                files,
                            )
                        if x["status"] != "written_off" and any(
                            f.startswith("backups") for f in files
                        ):
                            rule(
                                "a backup that holds the subject is on its certificate",
                                any(b.get("node") == x["node"] for b in p["backups"]),
                                s,
                                x["node"],
                                files,
                                p["backups"],
                            )
                    for f in wipes:
                        if (
                            f["nodes"][0] in holders(st, s, f["t"] - 20e6, f["t"])
                            and any(
                                w["ok"] and w["end"] < f["t"] - 3e6
                                for ws in history[source[st], s, g - 1].values()
                                for w in ws
                            )
                            and f["t"] < start
                        ):
                            rule(
                                "a disk that left with the subject's rows is named",
                                f["nodes"][0] in [d["node"] for d in e["written_off_disks"]],
                                s,
                                g,
                                f,
                                e["written_off_disks"],
                            )
                if o.get("final"):
                    mine = [
                        x
                        for x in refusals[s]
                        if x["type"] == "write_refused"
                        and x.get("expected_generation") == g
                        and x["reason"] == "erased"
                    ]
                    more = [x for x in refusals[s] if x["type"] == "write_refused"]
                    rule(
                        "a certificate counts the tombstone's refusals",
                        len(mine) <= e["refused_writes"]["count"] <= len(more),
                        s,
                        g,
                        len(mine),
                        e["refused_writes"],
                    )
                    rule(
                        "a certificate shows the reopening",
                        bool(e["reopened"]) == (floor(s, INF) > g)
                        or asked.get((s, g + 1))
                        and floor(s, INF) == g,
                        s,
                        g,
                        e["reopened"],
                    )


def counts(run):
    """Rechecks, previews, reopenings and counts."""
    rule, by, stores, source, holders = run.rule, run.by, run.stores, run.source, run.holders
    brief, asked, floor, stable, history = run.brief, run.asked, run.floor, run.stable, run.history
    bounds, complete, down = run.bounds, run.complete, run.down
    for o in by["cert"] + by["status"]:
        rule("an acknowledged erasure is never unknown", o["code"] != 404, o)
    for o in by["recheck"]:
        if o["code"] == 200:
            rule(
                "a recheck of a complete erasure finds no row",
                all(not x["rows"] for x in o["body"]["stores"].values()),
                o,
            )
    for o in by["preview"]:
        for st, x in o["body"]["stores"].items() if o["code"] == 200 else ():
            if source[st] == st and x["rows"] is not None and stable(o["s"], 1, o["t1"]):
                low, high = bounds(st, o["s"], 1, o["t0"], o["t1"])
                rule(
                    "a preview counts the confirmed rows",
                    low <= x["rows"] <= high,
                    brief(o),
                    st,
                    low,
                    high,
                    x,
                    o["body"]["warnings"],
                )
    for o in by["reopen"]:
        if o["code"] == 200 and o["body"]["generation"] == o["from"] + 1:
            s = o["s"]
            complete[s, o["from"]] = min(complete.get((s, o["from"]), INF), o["t1"])
            for n, t0, t1 in down:
                if (
                    t0 < asked.get((s, o["from"]), INF) < t1
                    and (st := n.rsplit("-", 1)[0]) in stores
                    and n in holders(st, s, t0, t1)
                ):
                    rule("no reopening while a copy is pending", o["t1"] > t1, o, n)
    for o in by["hook"]:
        if o["message"]["type"] == "erasure.completed":
            s, g = o["message"]["data"]["subject"], o["message"]["data"]["generation"]
            complete[s, g] = min(complete.get((s, g), INF), o["t1"])
            for n, t0, t1 in down:
                if (
                    t0 < asked.get((s, g), INF) < t1
                    and (st := n.rsplit("-", 1)[0]) in stores
                    and n in holders(st, s, t0, t1)
                ):
                    rule("no webhook says completed while a copy is down", o["t1"] > t1, o, n)
    counts = [(o, o["s"], o["n"]) for o in by["count"] if "n" in o] + [
        (o, s, n)
        for o in by["countEach"]
        if "n" in o
        for s, n in zip(o["subjects"], o["n"], strict=False)
    ]
    for o, s, n in counts:
        g, st = floor(s, o["t0"]), o["st"]
        if g % 2 == 0 and complete.get((s, g), INF) < o["t0"] and stable(s, g, o["t1"]):
            rule("the count stays zero on every copy", n == 0, brief(o) | {"n": n}, s)
        elif g % 2 and stable(s, g, o["t1"]):
            if o["op"] == "countEach":
                low, high = bounds(source[st], s, g, o["t0"], o["t1"])
                rule(
                    "each copy and replica ends with the confirmed rows",
                    low <= n <= high,
                    brief(o) | {"n": n},
                    s,
                    low,
                    high,
                )
            elif g > 1:
                rule(
                    "a reopened subject's count is of the new generation",
                    n <= sum(len(ws) for ws in history[source[st], s, g].values()),
                    o,
                )
    final = defaultdict(set)
    for o, s, n in counts:
        if o["op"] == "countEach":
            final[source[o["st"]], s].add(n)
    for k, v in final.items():
        rule("copies and replicas end with equal counts", len(v) == 1, k, v)
