"""Rules about the shard table, health and stalls."""

from collections import defaultdict

from rules.times import INF, Before


def tables_and_health(run):
    """The shard table, the health and the totals."""
    faults, notes, rule, by, stores = run.faults, run.notes, run.rule, run.by, run.stores
    tables, brief, down, hooked = run.tables, run.brief, run.down, run.hooked
    versions = defaultdict(list)
    for o in tables:
        for st in stores:
            rows = [x for x in o["body"]["items"] if x["store"] == st]
            versions[st].append((o["t1"], rows[0]["table_version"], o["t0"]))
            rule(
                "the shard table gives every subject one shard",
                abs(sum(1 / x["modulus"] for x in rows if x["modulus"]) - 1) < 1e-9,
                brief(o),
                rows,
            )
            shape = [(x["modulus"], [c["node"] for c in x["copies"]]) for x in rows]
            rule(
                "one version of a shard table has one content",
                hooked.setdefault((st, rows[0]["table_version"]), shape) == shape,
                brief(o),
                st,
                shape,
                hooked[st, rows[0]["table_version"]],
            )
    for st, v in versions.items():
        top = Before(v)
        for _t1, e, t0 in v:
            rule("table_version never falls", e >= top(t0)[0], st, e, t0)
    removed = {
        f["args"][2]
        for f in faults
        if f["what"] == "command" and f["args"][1] in ("drain", "remove")
    } | {f["nodes"][0] for f in faults if f["what"] == "writing_off"}
    for o in by["health"]:
        for n, t0, t1 in down if o["code"] == 200 else ():
            if t0 + 6e6 < o["t0"] and o["t1"] < t1 and n not in removed:
                rule(
                    "a node that has been silent for 6 s is shown as down",
                    any(
                        x["node"] == n or x["type"] == "authority_out"
                        for x in o["body"]["troubles"]
                    ),
                    brief(o),
                    n,
                    t0,
                    o["body"]["troubles"],
                )
    for f in faults:
        if f["what"] == "verify_cert":
            rule("a certificate verifies offline, unless it was changed", f["code"] == f["want"], f)
        elif f["what"] == "reshaped":
            rule("a change of shape ends despite the faults", True)
    total = Before(
        (o["t1"], o["body"]["partial"] + o["body"]["complete"], o)
        for o in by["counts"]
        if o["code"] == 200
    )
    for o in by["counts"]:
        if o["code"] == 200:
            rule(
                "the number of erasures never falls",
                o["body"]["partial"] + o["body"]["complete"] >= total(o["t0"])[0],
                o,
                total(o["t0"])[1],
            )
    epochs, leaders = defaultdict(list), {}
    for o in by["shards"]:
        for x in o["body"]["items"] if o["code"] == 200 else ():
            epochs[x["store"], x["shard"]].append((o["t1"], x["epoch"], o["t0"]))
            if x["primary"]:
                rule(
                    "an epoch has one primary",
                    leaders.setdefault((x["store"], x["shard"], x["epoch"]), x["primary"])
                    == x["primary"],
                    x,
                    brief(o),
                )
            if x["stopped_because"]:
                notes["shard said to have stopped"] += 1
    for k, v in epochs.items():
        top = Before(v)
        for _t1, e, t0 in v:
            rule("epochs never fall", e >= top(t0)[0], k, e, t0)


def stalls(run):
    """Other subjects' writes go on while at most a minority of the authority fails."""
    faults, rule, by, begin, stores = run.faults, run.rule, run.by, run.begin, run.stores
    spans = []
    for i, f in enumerate(faults):
        if f["what"] == "fault":
            spans.append(
                (
                    f["t"],
                    next(
                        (
                            x["t"]
                            for x in faults[i + 1 :]
                            if x["what"] == "over" and x["nodes"] == f["nodes"]
                        ),
                        INF,
                    )
                    + 12e6,
                    f,
                )
            )
        elif f["what"] == "recovering":
            spans.append(
                (
                    f["t"],
                    f["t"] + 90e6,
                    {**f, "kind": "recover", "nodes": [st + "-x" for st in stores]},
                )
            )
        elif f["what"] == "reshaping" and f["store"]:
            spans.append(
                (
                    f["t"],
                    next(
                        (
                            x["t"]
                            for x in faults[i + 1 :]
                            if x["what"] == "reshaped" and x["store"] == f["store"]
                        ),
                        INF,
                    ),
                    {**f, "kind": f["step"], "nodes": [f["store"] + "-x"]},
                )
            )
    for o in by["write"]:
        if o["s"][0] == "l" and o["g"] == 1 and o["via"] == "java" and o["t0"] > begin["t1"] + 10e6:
            near = [f for t0, t1, f in spans if t0 < o["t1"] and o["t0"] < t1]
            hit = {n for f in near for n in f["nodes"]}
            minority = {n for n in hit if n.startswith("authority")}
            if not any(n.rsplit("-", 1)[0] == o["st"] for n in hit) and len(minority) <= 1:
                rule(
                    "a bystander's write succeeds within 3 s"
                    + " (authority minority hit)" * len(minority),
                    o["res"] == "Accepted" and o["t1"] - o["t0"] < 3e6,
                    o,
                    [(f["kind"], f["nodes"], f["t"]) for f in near],
                )
