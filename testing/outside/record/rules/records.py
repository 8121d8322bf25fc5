"""Rules about holds, the audit trail and webhooks."""

from collections import Counter, defaultdict

from rules.times import INF


def holds(run):
    """Holds, and the requests that wait for them."""
    rule, by, mono, looked, outcomes = run.rule, run.by, run.mono, run.looked, run.outcomes
    shown, floor = run.shown, run.floor
    for name in ("hold", "lift", "cancel", "erase", "batch", "holds", "reopen"):
        by[name + " of"] = defaultdict(list)
        for o in by[name]:
            by[name + " of"][o["s"]].append(o)
    kept = {h["id"]: h for o in by["allHolds"] if o["code"] == 200 for h in o["body"]["items"]}
    ends = {
        o["s"]: o["body"]["generation"]
        for o in by["subject"]
        if o.get("final") and o["code"] == 200
    }
    for s, g in ends.items():
        erased_at = min((t1 for _, t1, gen, _, _ in shown[s] if gen == 2), default=INF)
        for o in by["hold of"][s]:
            if o["code"] == 201:
                expiry = mono(o["body"]["expires_at"]) if o["body"]["expires_at"] else INF
                lifts = [x for x in by["lift of"][s] if x["hold"] == o["body"]["id"]]
                rule(
                    "nobody is erased under a hold",
                    erased_at == INF
                    or any(x["t0"] < erased_at for x in lifts)
                    or expiry < erased_at + 3000,
                    o,
                    erased_at,
                )
                state = kept.get(o["body"]["id"], {}).get("state")
                rule(
                    "a hold lasts until it is lifted",
                    state == ("lifted" if any(x["code"] == 200 for x in lifts) else "active")
                    and (lifts or expiry > looked)
                    or lifts
                    and state
                    or state == "expired"
                    and expiry < INF,
                    o,
                    state,
                )
                for x in by["holds of"][s]:
                    if (
                        x["code"] == 200
                        and x["t0"] > o["t1"]
                        and x["t1"] < expiry
                        and not any(y["t0"] < x["t1"] for y in lifts)
                    ):
                        rule(
                            "a listing shows every hold",
                            o["body"]["id"] in [h["id"] for h in x["body"]["items"]],
                            o,
                            x,
                        )
        cancels, active = (
            by["cancel of"][s],
            any(h["subject"] == s and h["state"] == "active" for h in kept.values()),
        )
        if any(o["code"] == 200 for o in cancels):
            unknown = any(
                o["code"] not in (202, 207, 423, -1) and not outcomes.get(o.get("key"))
                for o in by["erase of"][s] + by["batch of"][s]
            )
            rule(
                "a cancelled request erases nobody",
                g == 1 or unknown,
                s,
                by["erase of"][s],
                cancels,
            )
        elif any(o["code"] == 409 for o in cancels):
            rule("a cancellation is refused only after the tombstone", g == 2, s, cancels)
        elif not cancels and not active and any(o["code"] == 423 for o in by["erase of"][s]):
            rule("lifting the last hold starts the request", g == 2, s, by["lift of"][s])
        if all(o["code"] == 201 for o in by["hold of"][s]):
            rule(
                "repeating a hold places it once",
                sum(h["subject"] == s for h in kept.values())
                in range(
                    min(1, len(by["hold of"][s])), 1 + len({o["key"] for o in by["hold of"][s]})
                ),
                s,
                by["hold of"][s],
            )

    for s in shown:
        for g in range(3, floor(s, INF) + 1, 2):
            calls = [o for o in by["reopen of"][s] if o["from"] == g - 1]
            rule(
                "a refused reopening reopens nobody",
                any(o["code"] not in (409, -1) for o in calls),
                s,
                g,
                calls,
            )
    run.kept = kept


def audit(run):
    """The audit trail."""
    rule, by, shown, floor, events = run.rule, run.by, run.shown, run.floor, run.events
    kept = run.kept
    if events:
        named, grouped, intents, flooded = defaultdict(list), Counter(), Counter(), Counter()
        for e in events:
            if e["log"] == "refusals" and "boot_id" in e:
                named[e["node"], int(e["boot_id"], 16), e["sequence"]].append(e)
            if e["type"] == "write_refused" and e["subject"][0] == "f":
                flooded[e["store"]] += 1
            elif e["type"] == "write_refused":
                grouped[
                    e["store"],
                    e["subject"],
                    e.get("observed_generation") or 0,
                    e["reason"] == "unverified",
                ] += 1
            if e["log"] == "fences":
                intents[e["subject"], e["generation"]] += 1
            rule(
                "no alarm without its cause",
                e["type"] not in ("lapse", "authority_rolled_back", "spool_damaged"),
                e,
            )
        for o in by["flood"]:
            refused, unknown = (o["flood"]["outcomes"].get(x, 0) for x in ("Unverified", "Unknown"))
            rule(
                "every refused background write has an event",
                flooded[o["st"]] >= refused,
                o,
                flooded[o["st"]],
            )
            if not unknown:
                rule(
                    "no other background write has one",
                    flooded[o["st"]] == refused,
                    o,
                    flooded[o["st"]],
                )
        for _k, v in named.items():
            rule("no event is recorded twice", len(v) == 1, v)
        for s in shown:
            for g in range(
                2, floor(s, by["allAudit"][0]["t0"]) + 1
            ):  # A hold may expire after the trail was read.
                rule(
                    "each erasure and reopening has one record of intent",
                    intents[s, g] == 1,
                    s,
                    g,
                    intents[s, g],
                )
        acts = Counter((e["type"], e["subject"]) for e in events if e["log"] == "actions")
        for s, n in Counter(o["s"] for o in by["export"] if "by" in o).items():
            rule(
                "every export is audited",
                sum(v for (t, x), v in acts.items() if x == s and "export" in t) >= n,
                s,
                n,
            )
        for s, n in Counter(h["subject"] for h in kept.values()).items():
            rule(
                "every hold is audited once",
                acts["hold_placed", s] == n,
                s,
                n,
                acts["hold_placed", s],
            )
        heard, spooled, unheard = Counter(), Counter(), Counter()
        for o in by["write"] + [
            {"g": 1 if x["what"] != "no generation" else 0, **x, "res": x["answer"], "via": "http"}
            for x in by["mistake"]
            if x["what"] in ("no generation", "key reused")
        ]:
            k = o["st"], o["s"], o["g"]
            if "ev" in o:
                node, boot, seq, reason, exp, obs, pending = o["ev"]
                e = named.get((node, int(boot, 16), seq))
                rule(
                    "a refusal's event is there, with its fields"
                    + " (spooled)" * (pending or o["res"] == "Unverified"),
                    e
                    and (
                        e[0]["subject"],
                        e[0]["store"],
                        e[0].get("observed_generation"),
                        e[0].get("expected_generation") or 0,
                    )
                    == (o["s"], o["st"], o["g"], exp),
                    o,
                    e,
                )
            if o["res"] in (409, "Erased", "Stale"):
                heard[k] += 1
            elif o["res"] in (503, "Unverified"):
                spooled[k] += 1
            # A call with no answer may have been refused unheard. So may each sending of a Java write that took long.
            unheard[k] += (
                o["res"] in (0, 504, 500)
                or o["via"] == "java"
                and (o["res"] == "Unknown" or o["t1"] - o["t0"] > 1e5)
                and 9
            )
        for k in {k[:3] for k in grouped} | set(heard) | set(spooled):
            n = grouped[(*k, False)] + grouped[(*k, True)]
            rule(
                "every 409 has an event",
                grouped[(*k, False)] >= heard[k],
                k,
                heard[k],
                grouped[(*k, False)],
            )
            if spooled[k]:
                rule(
                    "every 503 has an event", n >= heard[k] + spooled[k], k, heard[k], spooled[k], n
                )
            rule(
                "exactly one event for each refusal"
                + " (some calls unanswered)" * bool(unheard[k]),
                n <= heard[k] + spooled[k] + unheard[k],
                k,
                heard[k],
                spooled[k],
                unheard[k],
                n,
            )
        told = defaultdict(list)
        for o in by["write"]:
            if (
                o["res"] in (409, "Erased", "Stale")
                and o["s"][0] != "c"
                and not (o.get("ev") or [0] * 7)[6]
            ):
                told[o["st"], o["s"]].append(o["t1"])
        for o in by["audit"]:
            if o["code"] == 200 and not o["body"]["next"] and o["s"][0] != "c":
                rule(
                    "an event can be found as soon as its 409 is heard",
                    len(o["body"]["items"]) >= sum(t < o["t0"] for t in told[o["st"], o["s"]]),
                    o,
                )
    for o in by["audit2"]:
        if o["code"] == 200 and not o["body"]["next"]:
            rule(
                "an erasure's intent can be found, with its operator",
                any(
                    e["erasure_id"] == o["erasure"] and e["by"] == "operator"
                    for e in o["body"]["items"]
                ),
                o,
            )


def webhooks(run):
    """What the endpoint was told."""
    rule, by, stores, source, looked = run.rule, run.by, run.stores, run.source, run.looked
    bounds, complete = run.bounds, run.complete
    hooked = {}
    for o in by["hook"]:
        kind_of, data = o["message"]["type"], o["message"]["data"]
        rule("a webhook is signed", o["signed"], o)
        rule(
            "no webhook says that an erasure lapsed or is partial again",
            kind_of not in ("erasure.lapsed", "erasures.partial_again"),
            o,
        )
        first = hooked.setdefault((kind_of, data.get("subject"), data.get("generation")), o)
        if kind_of in ("erasure.acknowledged", "erasure.completed"):
            rule("a repeated webhook keeps its id", first["id"] == o["id"], first, o)
        if kind_of == "erasure.completed":
            rule(
                "completed follows acknowledged",
                ("erasure.acknowledged", data["subject"], data["generation"]) in hooked,
                o,
            )
            rule(
                "no webhook says nothing_found of a subject that had rows",
                not (
                    data["nothing_found"]
                    and any(
                        bounds(st, data["subject"], data["generation"] - 1, INF - 1, INF - 1)[0]
                        for st in stores
                        if source[st] == st
                    )
                ),
                o,
            )
    for (s, g), t in complete.items() if by["hook"] else ():
        if t < looked - 15e6:
            rule(
                "every completion reaches the webhook",
                ("erasure.completed", s, g) in hooked,
                s,
                g,
                t,
            )
    run.hooked = hooked
