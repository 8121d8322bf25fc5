"""Rules about which rows a read may give."""

import bisect
from collections import defaultdict

from rules.times import INF, Before


def keys(run):
    """What each key may hold, and whether reads agree."""
    rule, source, kind, looked, brief = run.rule, run.source, run.kind, run.looked, run.brief
    writes, reads, floor, stable, acked = run.writes, run.reads, run.floor, run.stable, run.acked
    ackers = run.ackers
    history = defaultdict(lambda: defaultdict(list))
    for w in writes.values():
        if w["maybe"]:
            history[w["st"], w["s"], w["g"]][w["k"]].append(w)
    index = {}

    def key(st, s, g, k):
        if (st, s, g, k) not in index:
            ws = history[st, s, g].get(k, [])
            sure = [w for w in ws if w["end"] < INF]
            puts = sorted((w for w in sure if not w["del"]), key=lambda w: w["end"])
            index[st, s, g, k] = dict(
                any=Before((w["end"], w["t0"], w) for w in sure),
                puts=Before((w["end"], w["t0"], w) for w in puts),
                dels=Before((w["end"], w["t0"], w) for w in sure if w["del"]),
                bursts={
                    (w["burst"], d): w
                    for w in sorted(sure, key=lambda w: w["id"])
                    if w["burst"] and w["ok"]
                    for d in {False, w["del"]}
                },
                t0s=sorted((w["t0"], w["id"]) for w in puts),
                lastdel=Before((w["t0"], w["end"], w) for w in ws if w["del"]),
            )
        return index[st, s, g, k]

    def must_have(st, s, g, k, t0, t1):
        """The puts that were over by t0, and that no delete sent by t1 can have followed."""
        x = key(st, s, g, k)
        edge = x["lastdel"](t1)[0]
        return [
            w
            for _, i in x["t0s"][
                bisect.bisect_right(x["t0s"], (edge, INF)) : bisect.bisect_left(x["t0s"], (t0, 0))
            ]
            if (w := writes[i])["end"] < t0 and ackers.get(i, INF) > t1
        ]

    offsets = {}
    for o, st, s, rows, only in reads:
        multi, what = kind[st] in ("append-log", "queue"), o["op"]
        seen = [r[0] for r in rows if r[0] > 0]
        rule(
            "no write is stored or listed twice",
            len(seen) == len(set(seen))
            and (multi or len({r[2] for r in rows}) == len(rows) or len({r[3] for r in rows}) > 1),
            brief(o),
            s,
            rows[:6],
        )
        if kind[st] == "append-log" and what in ("list", "scan"):
            rule(
                "offsets rise and never change",
                all(x[4] < y[4] for x, y in zip(rows, rows[1:], strict=False))
                and all(offsets.setdefault(r[0], r[4]) == r[4] for r in rows if r[0] > 0),
                brief(o),
                s,
                rows[:8],
            )
            order = [writes[i] for i in seen if i in writes]
            for x, y in zip(order, order[1:], strict=False):
                rule(
                    "rows are in the order of their writes",
                    y["end"] > x["t0"]
                    and not (
                        x["burst"]
                        and x["burst"] == y["burst"]
                        and x["ok"]
                        and y["ok"]
                        and x["id"] > y["id"]
                    ),
                    brief(o),
                    x,
                    y,
                )
        if source[st] != st and not (
            o["t0"] > looked and o["t0"] < looked + 10e6 and what == "scan"
        ):
            continue
        src, g, tag = source[st], floor(s, o["t0"]), f"({what}{', replica' * (source[st] != st)})"
        for r in rows:
            if w := writes.get(r[0]):
                x = key(src, s, w["g"], w["k"])
                later = x["dels" if multi and not (only and kind[st] == "append-log") else "any"](
                    o["t0"]
                )
                rule(
                    "no overwritten or deleted row is read " + tag,
                    later[0] <= w["end"],
                    brief(o),
                    w,
                    later[1],
                )
                if w["burst"] and w["ok"]:
                    last = x["bursts"].get(
                        (w["burst"], bool(multi and not (only and kind[st] == "append-log")))
                    )
                    rule(
                        "no row is read that a later write of its batch, burst or job replaced",
                        not last or last["id"] <= w["id"] or last["end"] > o["t0"],
                        brief(o),
                        w,
                        last,
                    )
        if g % 2 == 0 or not stable(s, g, o["t1"]):
            continue
        have, keys = set(seen), {r[2] for r in rows}
        for k in [only] if only else list(history[src, s, g]):
            if (
                what == "search"
                and any(w["t0"] < o["t1"] and w["end"] > o["t0"] for w in history[src, s, g][k])
                or what == "search"
                and len(rows) >= 1000
            ):
                continue
            need = must_have(src, s, g, k, o["t0"], o["t1"])
            if need:
                lost = (
                    [w for w in need if w["id"] not in have]
                    if multi and not only
                    else []
                    if k in keys
                    else need[-1:]
                )
                rule(
                    "no confirmed write is missing " + tag,
                    not lost,
                    brief(o),
                    s,
                    len(lost),
                    lost[:2],
                )
            ws = history[src, s, g][k]
            if (
                s[0] == "b"
                and not multi
                and ws
                and all(
                    w["ok"] and w["end"] < o["t0"] and w["burst"] and w["burst"] == ws[0]["burst"]
                    for w in ws
                )
            ):
                last = max(ws, key=lambda w: w["id"])
                rule(
                    "one thread's last write wins",
                    (k not in keys) if last["del"] else last["id"] in have,
                    brief(o),
                    last,
                )

    def bounds(st, s, g, t0, t1):
        """The fewest and most rows that the store can hold between two times."""
        low = high = 0
        for k, ws in history[st, s, g].items():
            x, multi = key(st, s, g, k), kind[st] in ("append-log", "queue")
            edge = x["dels"](t0)[0]
            some, most = (
                len(must_have(st, s, g, k, t0, t1)),
                sum(
                    not w["del"]
                    and w["t0"] < t1
                    and w["end"] >= edge
                    and acked.get(w["id"], INF) > t0
                    for w in ws
                ),
            )
            low, high = (
                low + (some if multi else min(1, some)),
                high + (most if multi else min(1, most)),
            )
        return low, high

    run.history, run.bounds = history, bounds
