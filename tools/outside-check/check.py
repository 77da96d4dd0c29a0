"""Holds a lane's history against the promises of docs/promise-list.md, with its own solver.

usage: check.py OUT/LANE
"""

import bisect
import collections
import itertools
import json
import pickle
import re
import sys
import zlib
from pathlib import Path

import internals
import numpy as np
import records
from market import CAP, DEVICES, FLOOR, bids, connection, due, meter, per_device, power, solve, unscheduled

NOTICE_S = 12  # fault-testing.md: a host that was hit is excused for so long after
GRACE_S = 20  # home.md: a command's life beyond its interval
CONSOLE_LAG_S = 1  # it polls the ledger twice a second, and works out its health as often
FALSE_ALARMS = {"record_refused", "false_total", "out_of_balance", "ledger_diverged", "ledger_damaged"}
TIMED = {"D7", "D10", "D31"}
ROUNDED_KW = re.compile(r"((?:scheduled for|That was) (\d+\.\d) kW)")  # how consoles give a generator's line
DECIMAL = re.compile(r"(?<![\d.])\d+\.\d+(?![\d.])")


class Judge:
    def __init__(self, history):
        self.h, self.ledger, self.hosts, self.faults = (
            history,
            history["ledger"],
            history["hosts"],
            history["faults"],
        )
        self.period, self.deadline, self.end = history["period"], history["deadline"], history["end"]
        for record in self.ledger:
            record["generators"] = {int(k): v for k, v in record["generators"].items()}
        self.broken, self.notes = collections.defaultdict(list), collections.defaultdict(list)
        self.evidence, self.counts, self.worst = (
            collections.Counter(),
            collections.Counter(),
            collections.defaultdict(float),
        )
        self.acted, self.heard, self.home_bids = (
            collections.defaultdict(dict),
            collections.defaultdict(list),
            {},
        )
        self.generators = {g for host in self.hosts.values() for g in host["gens"]}

    def judge(self):
        for part in (
            self.order,
            self.consoles,
            self.audit,
            self.setpoint_files,
            self.mqtt,
            self.intervals,
            self.unconverged,
            self.nodes,
        ):
            part()
        return self

    # Helpers.

    def gate(self, n):
        return self.h["t0"] + n * self.period

    def interval_at(self, t):
        return int((t - self.h["t0"]) // self.period)

    def where(self, t, text):
        under_way = [f["name"] for f in self.faults if f["start"] - 0.5 <= t <= f["healed"] + NOTICE_S]
        return f"at {(t - self.h['t0']) / self.period:.2f}: {text}  [{'; '.join(under_way[-4:]) or 'calm'}]"

    def hold(self, promise, holds, rule, t, text=""):
        """Every test goes through here, so a promise that was never tested can be told from one
        that was kept.
        """
        if (
            not holds
            and promise in TIMED
            and sum(t - 3 <= at <= t + self.period for at in self.h["overloaded"]) >= 0.5 * self.period
        ):
            return self.note(f"not held against it, as the machine was overloaded: {promise} {rule}", t, text)
        self.evidence[promise] += 1
        if not holds:
            self.broken[promise, rule].append(self.where(t, text))
        return holds

    def note(self, what, t, text=""):
        self.notes[what].append(self.where(t, text))

    def hit(self, host, since, until, key="hit", linger=NOTICE_S):
        return any(
            host in f[key] and f["start"] <= until and since <= f["healed"] + linger for f in self.faults
        )

    def lost_disk(self, host, t):
        return self.hit(host, t, t, "tainted", 14 * self.period + NOTICE_S)

    def is_alone_since_a_boot(self, host, t):
        """Returns whether it is in case M4 of fault-model.md: no record could have reached it since.

        One that has given its devices anything since the boot must go on doing so.
        """
        boots = [f for f in self.faults if host in f["nodes_lost_power"] + f["tainted"] and f["healed"] < t]
        booted_at = max((f["healed"] for f in boots), default=None)
        if booted_at is None or any(booted_at < at <= t for at, _ in self.heard[host]):
            return False
        commits = [at for at in self.h["seen"].values() if booted_at < at < t - 1]
        return all(self.hit(host, at, at, linger=4) or self.hit(host, at, at, "behind", 4) for at in commits)

    def clock_errors(self, name, t, back_s):
        steps = [(at, s) for at, who, s in self.h["clocks"] if who == name and at <= t]
        return [s for at, s in steps if at > t - back_s] + [
            ([0] + [s for at, s in steps if at <= t - back_s])[-1]
        ]

    def committed(self, n, digest):
        return 0 <= n < len(self.ledger) and self.ledger[n]["hash"] == digest

    def agent(self, i):
        return (self.hosts[i]["homes"] + self.hosts[i]["gens"])[0]

    def rows(self, i, n):
        host = self.hosts[i]
        return self.home_bids.get((i, n)) if host["feed"] == "mqtt" else bids(self.h["seed"], i, host, n)

    def fed(self, i, t):
        return next((n for at, n in reversed(self.h["feeds"][i]) if at <= t), 0)

    def fed_late(self, i, n):
        """This rig's own fault, on an overloaded machine."""
        return self.fed(i, self.gate(n) - 0.1) < n - (self.hosts[i]["feed"] == "window")

    def ledger_lost(self, t):
        return any(f["lost_ledger"] and f["start"] <= t <= f["over"] for f in self.faults)

    # The ledger.

    def order(self):
        h, ledger = self.h, self.ledger
        self.hold(
            "B4",
            ledger and not h["verify"],
            "the ledger verifies",
            self.end,
            f"exit {h['verify']}, {len(ledger)} records",
        )
        for member, hashes in h["stored"].items():
            same = all(hashes.get(n) == r["hash"] for n, r in enumerate(ledger))
            self.hold("B4", same, "every member holds every record", self.end, member)
        for n, r in enumerate(ledger):
            before = ledger[n - 1] if n else {"hash": None, "price": None, "homes_kw": 0, "generators": {}}
            self.counts[r["reason"] or f"fresh by {r['consensus']}"] += 1
            self.evidence["D37"] += r["consensus"] == "gossip"
            self.hold(
                "B3",
                r["interval"] == n and r["prev_hash"] == before["hash"],
                "once, in order",
                self.gate(n),
                f"record {n}",
            )
            rebuilt = records.record_hash(r) == r["hash"]
            rebuilt &= not r["lists_root"] or r["lists_root"] == records.lists_root(r)
            self.hold("D16", rebuilt, "the hash is of the documented bytes", self.gate(n), f"record {n}")
            if r["status"] != "fresh":
                repeats = r["reason"] and all(r[k] == before[k] for k in ("price", "homes_kw", "generators"))
                self.hold(
                    "B6",
                    repeats,
                    "a stale record repeats the last, and says why",
                    self.gate(n),
                    f"record {n}",
                )
                self.hold(
                    "B7",
                    all(r[k] is None for k in ("price_lo", "price_hi", "fill")),
                    "no new prices when stale",
                    self.gate(n),
                )
        for (n, digest), t in h["seen"].items():
            self.hold(
                "B4",
                self.committed(n, digest),
                "no record is lost or changed",
                t,
                f"a client read record {n}, {digest[:8]}",
            )
            self.hold(
                "D6",
                t >= self.gate(n) - (10 if h["clocks"] else 0.02),
                "no record before its gate",
                t,
                f"record {n}",
            )
        ends = sorted((ended, n) for _, ended, _, n in h["reads"])
        newest = np.maximum.accumulate([n for _, n in ends] or [0])
        for began, _, member, n in h["reads"]:
            if k := bisect.bisect_left(ends, (began, -9)):
                self.hold(
                    "B3",
                    n >= newest[k - 1] or self.ledger_lost(began),
                    "reads never go back",
                    began,
                    f"{member} said {n} after {newest[k - 1]}",
                )
        for t, n, digest, found in h["confirms"]:
            self.hold(
                "B5",
                found == digest or self.ledger_lost(t),
                "committed before acted on",
                t,
                f"interval {n}: the ledger had {found}",
            )

    def consoles(self):
        last = {}
        for t, node, path, status, text in sorted(self.h["api"]):
            if status != 200:
                self.hold("D12", status != 500, "no internal error", t, f"{node} {path}")
                continue
            route, shown = path.split("?")[0], []
            if route == "/metrics":
                found = [
                    re.search(rf"^hushgrid_{name} (\S+)", text, re.M)
                    for name in ("interval", "price_per_mwh")
                ]
                shown = (
                    [{"interval": int(float(found[0][1])), "price": float(found[1][1])}] if all(found) else []
                )
            elif route == "/openadr3/events":
                for event in reversed(json.loads(text)):
                    if event["programID"] == "price-forecast":
                        continue
                    values = {p["type"]: p["values"][0] for p in event["intervals"][0]["payloads"]}
                    price = {"price": values["PRICE"] * 1000} if "PRICE" in values else {}
                    shown.append(
                        dict(
                            interval=int(event["id"].split("-")[1]),
                            reason=values.get("HUSHGRID_STALE"),
                            reissued=event["eventName"].endswith("reissued"),
                            **price,
                        )
                    )
            elif route == "/api/history":
                shown = json.loads(text)["intervals"]
            elif route == "/api/health":
                shown = self.health(t, node, json.loads(text))
            else:
                shown = [json.loads(text)]
            reissues = [each for each in shown if each.get("reissued") or each.get("hash", "") is None]
            for each in reissues:
                self.reissue(t, node, path, each)
            if route == "/api/schedule" and not any(self.clock_errors(node, t, 5)):
                on_time = t < self.gate(shown[0]["interval"] + 1) + self.deadline + 3
                self.hold("D20", on_time, "a schedule is reissued at the deadline", t, f"{node}: {text[:60]}")
            shown = [each for each in shown if each not in reissues]
            for each in shown:
                n = each["interval"]
                r = self.ledger[n] if n < len(self.ledger) else {}
                same = r and all(
                    each[k] == r[k] or (k == "price" and abs(each[k] - (r[k] or 0)) < 1e-9)
                    for k in ("status", "reason", "price", "homes_kw", "hash", "left_out", "imbalance_kw")
                    if k in each
                )
                self.hold(
                    "D19", same, "only committed records are shown", t, f"{node} {path}: {str(each)[:120]}"
                )
            if shown and not route[-1].isdigit() and route != "/api/stream":
                n, was = shown[-1]["interval"], last.get((node, route), -1)
                still_tells_of_the_loss = self.ledger_lost(t - CONSOLE_LAG_S) and '"ledger_diverged"' in text
                self.hold(
                    "D19",
                    n >= was or self.ledger_lost(t) or (route == "/api/health" and still_tells_of_the_loss),
                    "a console never goes back",
                    t,
                    f"{node} {path}: {n} after {was}",
                )
                last[node, route] = n
                if (
                    route == "/api/schedule"
                    and t > self.gate(n + 1) + self.deadline + 12
                    and not any(self.clock_errors(node, t, 5))
                ):
                    self.hold(
                        "D20",
                        shown[0]["warnings"],
                        "an old schedule carries a warning",
                        t,
                        f"{node} showed {n}",
                    )

    def reissue(self, t, node, path, shown):
        """It is stale, gives a reason, comes no sooner than the deadline, and holds a committed price."""
        n, price = shown["interval"], shown.get("price")
        held = [r for r in self.ledger[:n] if r["hash"] == shown.get("prev_hash", r["hash"])]
        is_held = price is None or any(abs(price - (r["price"] or 0)) < 1e-9 for r in held)
        is_timed = path == "/api/stream" and not any(self.clock_errors(node, t, 5))  # others are as asked
        is_due = not is_timed or t >= self.gate(n) + self.deadline
        is_marked = shown["reason"] and shown.get("status", "stale") == "stale"
        example = f"{node} {path}: {str(shown)[:120]}"
        self.hold("D19", is_held and is_due and is_marked, "a reissue repeats a record", t, example)

    def health(self, t, node, health):
        codes, newest = {p["code"] for p in health["problems"]}, health["newest"]
        was_lost = self.ledger_lost(t) or self.ledger_lost(t - CONSOLE_LAG_S)
        allowed = {"ledger_diverged"} if was_lost else set()
        allowed |= {"false_total"} if t >= self.h.get("server_lied_at", float("inf")) else set()
        for fault in self.faults:
            if fault["start"] <= t <= fault["over"] + CONSOLE_LAG_S:
                allowed |= fault.get("true_alarms", set())
        self.hold(
            "D20",
            not codes & FALSE_ALARMS - allowed,
            "no false alarm",
            t,
            f"{node}: {[p['message'][:90] for p in health['problems']]}",
        )
        if newest and newest["status"] != "fresh":
            self.hold("D20", "stale" in codes, "a stale interval is a problem", t, node)
        if "hosts_misbehaving" in codes or "hosts_cut_off" in codes:
            for p in health["problems"]:
                if re.search("spoiled|nonsense|cut off:|disagree", p["message"]) and p["code"].startswith(
                    "hosts_"
                ):
                    self.hold(
                        "D20",
                        self.h["altered_host"],
                        "no honest host is accused",
                        t,
                        f"{node}: {p['message'][:160]}",
                    )
        return [newest] if newest else []

    def audit(self):
        pages = collections.defaultdict(list)
        for _, page in self.h["audit"]:
            pages[page["interval"], page["begun_at"]].append(page)
        for (n, _), versions in pages.items():
            page, t = versions[-1], self.gate(n) + 1
            sets, r = page["sets"], self.ledger[n] if n < len(self.ledger) else None
            which, exact = f"interval {n}", [s for s in sets if s["prices"]]
            for how in ("prices", "blurred"):
                prices = [[p for s in v["sets"] for p in s[how]] for v in versions]
                grows = all(a == b[: len(a)] for a, b in itertools.pairwise(prices))
                self.hold("D17", grows, "the log only grows", t, which)
                self.hold("D17", len(prices[-1]) <= 16, "16 exact openings, and 16 blurred", t, which)
            count = len({p for s in sets for p in s["prices"] + s["blurred"]})
            self.hold("D17", count <= 24, "24 prices in all", t, f"{which}: {count}")
            self.hold("D17", len({s["pass"] for s in sets}) == len(sets), "a pass has one set", t, which)
            self.hold("D17", len(exact) <= 1, "one set is opened exactly", t, which)
            for s in sets:
                share = 0.45 if n >= self.h.get("low_share_from", n + 1) else 0.5
                homes = s["homes"] + len(set(s["left_out"]) - self.generators)
                fewest = max(self.h["min_homes"], share * homes)
                self.hold("D17", s["homes"] >= fewest, "a set has enough homes", t, which)
            for a, b in itertools.pairwise(sets):
                shrinks = set(a["left_out"]) - self.generators <= set(b["left_out"])
                self.hold("D17", shrinks, "sets only shrink", t, which)
            self.hold("D17", exact in ([], sets[-1:]), "the exact set is the last", t, which)
            if page["countersigned"] and r and r["status"] == "fresh":
                named = [(s["homes"], {r["price_lo"], r["price_hi"]} <= set(s["prices"])) for s in exact]
                self.hold("D17", named == [(r["homes"], True)], "the record is of what was opened", t, which)
                between = r["price_lo"] - 0.01 <= r["price"] <= r["price_hi"] + 0.01
                self.hold("D17", between, "the price is between two that were opened", t, which)
            if page.get("price") is not None and r:
                is_committed = r["status"] == "fresh" and page["price"] == r["price"]
                self.hold("B7", is_committed, "the members' log shows only committed prices", t, which)
        opened = collections.Counter(
            n
            for (n, _), versions in pages.items()
            if any(s["prices"] or s["blurred"] for s in versions[-1]["sets"])
        )
        for n, logs in opened.items():
            self.hold(
                "D17",
                logs == 1,
                "an interval is opened once, even if the log is lost",
                self.gate(n) + 1,
                f"interval {n}",
            )
        for r in self.ledger:
            t, directory = self.gate(r["interval"]), self.h["directory"]
            is_signed = records.is_countersigned(r, directory, is_newest=r is self.ledger[-1])
            self.hold("D17", is_signed, "the auditor has signed each record", t)
            self.hold("D17", records.is_requested(r, directory), "a coordinator has signed each record", t)
        logged = {page["interval"]: page for page in self.h["last_audit"]}
        lost_until = max((f["over"] for f in self.faults if f["lost_log"]), default=0)
        for n, r in enumerate(self.ledger):
            if r["status"] == "fresh" and lost_until < self.gate(n) < self.end - self.deadline - 3:
                prices = {p for s in logged.get(n, {"sets": []})["sets"] for p in s["prices"]}
                in_the_log = {r["price_lo"], r["price_hi"]} <= prices
                self.hold("D18", in_the_log, "what was opened is in the log at the end", self.gate(n))

    # Devices.

    def setpoint_files(self):
        newest = {}
        for t, i, packed, rewound in self.h["acts"]:
            cells = [
                line.split(",") for line in zlib.decompress(packed).decode(errors="replace").splitlines()[1:]
            ]
            self.counts["setpoint rows"] += len(cells)
            if not cells or len(cells[-1]) < 8:
                self.heard[i].append((t, 1e18))
                self.note("setpoints.csv has no rows", t, f"h{i}")
                continue
            n, digest = int(cells[0][0]), cells[0][7]
            self.heard[i].append((t, n))
            key = np.array([int(c[1]) * 8 + DEVICES.index(c[2]) for c in cells])
            kw, age, expired = (np.array([float(c[k]) for c in cells]) for k in (3, 4, 5))
            fresh, who = age == 0, f"h{i} interval {n}" + " (after a power cut)" * rewound
            was, from_record = newest.get(i, (-1, False))
            from_record &= bool(digest) or not self.lost_disk(
                i, t
            )  # promises.md lets an old disk hold what it has
            self.hold(
                "D3",
                n >= was or not (fresh.any() or from_record),
                "devices never go back",
                t,
                f"{who} after {was}, fresh={fresh.any()}",
            )
            newest[i] = n, bool(digest)
            if digest and not self.hold(
                "B5", self.committed(n, digest), "devices act only on committed records", t, who
            ):
                continue
            prices = {str(r["price"]) for r in self.ledger[: n + 1]} | {"", "None"}
            self.hold(
                "B7",
                cells[0][6] in prices,
                "devices are shown only committed prices",
                t,
                f"{who}: {cells[0][6]}",
            )
            if fresh.any():
                self.fresh_rows(t, i, n, digest, who, key[fresh], kw[fresh])
            if not fresh.all():
                self.held_rows(t, i, n, who, key[~fresh], kw[~fresh], age[~fresh], expired[~fresh] > 0)

    def fresh_rows(self, t, i, n, digest, who, key, kw):
        self.hold(
            "D4",
            t <= self.gate(n) + max(self.period, self.deadline) + 0.3 or self.hit(i, t - 1, t, "stalled", 1),
            "nothing is fresh after its time",
            t,
            who,
        )
        r = self.ledger[n] if digest else None
        if not self.hold(
            "B5",
            r and r["status"] == "fresh" and not np.isin(key // 8, r["left_out"]).any(),
            "fresh only if scheduled",
            t,
            who,
        ):
            return
        if self.fed_late(i, n):
            self.acted[n][i] = t, key, kw
            return
        b, tolerance = self.rows(i, n), max(0.005 * abs(r["price"]), 0.01)
        (keys, most), (_, least) = (
            per_device(b, power(b, r["price"] - tolerance, True)),
            per_device(b, power(b, r["price"] + tolerance, False)),
        )
        if self.hold("D1", np.isin(key, keys).all(), "rows only for devices that bid", t, who):
            at = np.searchsorted(keys, key)
            off = np.maximum.reduce(
                [kw - most[at], least[at] - kw, np.abs(kw - per_device(b, due(b, r))[1][at])]
            )
            self.hold(
                "D1",
                (off <= 1e-5).all(),
                "a setpoint follows from the bid",
                t,
                f"{who}: agent {key[off.argmax()] // 8} is {off.max():.4g} kW off",
            )
            self.acted[n][i] = self.acted[n].get(i, (t,))[0], key, kw

    def held_rows(self, t, i, n, who, key, kw, age, expired):
        """Present limits are those of its interval's bid, or of the file that the gateway has put
        there since.
        """
        if self.hit(i, self.gate(n) - self.period, t, "spoiled") or (
            self.gate(n) < t and self.fed_late(i, n)
        ):
            return
        feed, fed = self.hosts[i]["feed"], self.fed(i, t)
        if feed == "window" and not fed - 3 <= n <= fed + 1:
            return self.note("a hold for an interval that is not under way, so with no limits", t, who)
        faults = []
        for k in {n} if feed == "window" else {n, fed, self.fed(i, t - 2), self.fed(i, self.gate(n) + 0.05)}:
            b = self.rows(i, k)
            (keys, most), (_, least) = per_device(b, b[:, 2]), per_device(b, b[:, 3])
            at = np.minimum(np.searchsorted(keys, key), len(keys) - 1)
            over = np.maximum(kw - most[at], least[at] - kw) * (key % 8 != 0)  # nobody steers the base load
            faults.append((over.max(), over.argmax(), least[at], most[at]))
        over, worst, least, most = min(faults, key=lambda f: f[0])
        limits = f"{least[worst]:g} to {most[worst]:g}"
        text = f"{who}: {DEVICES[key[worst] % 8]} told {kw[worst]:.3f} kW, limits {limits}"
        within = self.hold("D5", over <= 1e-6, "a hold keeps to present limits", t, text)
        for a in np.unique(age[~expired]) if within and not self.lost_disk(i, t) else ():
            these = ~expired & (age == a) & (key % 8 != 0)
            k = n if a == 1 and self.have_run_out(t, i, n, key[these]) else n - int(a)
            if not self.hold("D5", a <= 12, "a hold expires after 12", t, who) or (
                a == 1 and self.hit(i, t, t)
            ):
                continue  # restarted with record n saved, it may hold that
            true = 0 <= k < len(self.ledger) and self.ledger[k]["status"] == "fresh"
            if self.hold("D5", true, "stale_for is true", t, f"{who}: {a}") and not self.fed_late(i, k):
                keys, values = per_device(self.rows(i, k), due(self.rows(i, k), self.ledger[k]))
                last = values[np.minimum(np.searchsorted(keys, key[these]), len(keys) - 1)]
                cut = np.clip(last, least[these], most[these])  # once cut to a limit, it may stay there
                off = (
                    np.abs(cut - kw[these])
                    if a == 1
                    else np.maximum(kw[these] - np.maximum(cut, 0), np.minimum(cut, 0) - kw[these])
                )
                for since in range(n + 1, self.interval_at(t + 0.1) + 1):  # a later gate's limits are present
                    b = self.rows(i, since)
                    later = [per_device(b, b[:, column])[1] for column in (3, 2)]
                    at = np.searchsorted(keys, key[these])
                    off = np.minimum(off, np.abs(np.clip(cut, later[0][at], later[1][at]) - kw[these]))
                self.hold(
                    "D5",
                    (off <= 1e-4).all() or feed != "window",
                    "a hold is the last setpoint",
                    t,
                    f"{who}: {off.max(initial=0):.4g} kW off",
                )
        recent = [k for k in range(max(0, n - 11), n) if i in self.acted.get(k, ())]
        if (
            recent
            and not self.lost_disk(i, t)
            and not self.hit(i, self.gate(recent[-1]), t, "nodes_lost_power")
        ):
            self.hold(
                "D5", not expired.all(), "a hold does not expire early", t, f"{who}, fresh in {recent[-1]}"
            )

    def have_run_out(self, t, i, n, key):
        """Returns whether these devices were told fresh setpoints of an interval that is now over."""
        _, fresh, _ = self.acted.get(n, {}).get(i, (None, (), None))
        is_over = t >= self.gate(n) + max(self.period, self.deadline) - 0.02
        return is_over and len(fresh) > 0 and np.isin(key, fresh).all()

    def bid_when_hit(self, i, n, shown_at):
        """What a real home had saved, if it was hit before its first status of that gate.

        After a restart, its status has its devices' present limits, which it never bid.
        """
        hits = [f["start"] for f in self.faults if i in f["hit"] and self.gate(n) <= f["start"] <= shown_at]
        saved = [
            data
            for at, *whose, data in self.h["saved_bids"]
            if whose == [i, n] and hits and self.gate(n) - 0.05 <= at <= min(hits)
        ]
        rows = internals.saved_bid(saved[-1]) if saved else []
        if not rows or not np.isfinite([segment for _, *segment in rows]).all():
            return None
        if any(name == "base" and kw != meter(i, n) for name, kw, *_ in rows):
            return None
        self.counts["bids read from a home's journal"] += 1
        return np.array([[self.agent(i), DEVICES.index(name), *segment] for name, *segment in rows])

    def mqtt(self):
        messages = [(t, topic.split("/"), payload) for t, topic, payload in self.h["mqtt"]]
        for (
            t,
            topic,
            payload,
        ) in messages:  # What real homes bid, by their own word. The base load shows when it was read.
            if topic[-1] == "status":
                i, n, home = int(topic[1][1:]), self.interval_at(t), json.loads(payload)["household"]
                devices = home["devices"]
                if "base" in devices:
                    is_of_this_gate = devices["base"]["bid"] and devices["base"]["bid"][0][0] == meter(i, n)
                else:
                    is_of_this_gate = home["interval"] == n and not self.hit(i, t, t)
                if is_of_this_gate and t < self.gate(n) + 6 and (i, n) not in self.home_bids:
                    rows = [
                        [self.agent(i), DEVICES.index(k), *segment]
                        for k, v in devices.items()
                        for segment in v["bid"]
                    ]
                    saved = self.bid_when_hit(i, n, t)
                    self.home_bids[i, n] = np.array(rows) if saved is None else saved
                shown = home["price"] is None or any(home["price"] == r["price"] for r in self.ledger)
                self.hold(
                    "B7", shown, "a home shows only committed prices", t, f"{topic[1]}: {home['price']}"
                )
        streams, told = collections.defaultdict(list), collections.defaultdict(dict)
        for t, topic, payload in messages:
            if topic[-1] == "setpoint":
                streams[int(topic[1][1:]), topic[2]].append((t, json.loads(payload)))
        for (i, device), stream in streams.items():
            last = None
            for (t, m), (replaced_at, _) in zip(stream, [*stream[1:], (self.end, None)], strict=False):
                if m["setpoint_kw"] is None:
                    continue
                who, stalled = f"h{i} {device}", self.hit(i, t - 1, t, "stalled", 1)
                self.hold(
                    "D30",
                    m["valid_for_s"] <= self.period + GRACE_S + 0.2,
                    "a command lapses within a period and 20 s",
                    t,
                    who,
                )
                if m["stale"]:
                    if last and not self.hit(i, self.gate(last[0]), t):
                        self.hold(
                            "D5",
                            t <= self.gate(last[0] + 14) + self.deadline + 3,
                            "a held command expires after 12",
                            t,
                            who,
                        )
                    continue
                if stalled:
                    continue  # it may have been on its way when the process froze
                ends_at = t + m["valid_for_s"] - GRACE_S
                known = [
                    k
                    for k, r in enumerate(self.ledger)
                    if r["status"] == "fresh" and self.gate(k) <= t and self.first_known(k) <= t
                ]
                n = known[-1] if known else -1
                if last and abs(m["valid_until"] - last[1]) < 0.2:
                    n = last[0]  # repeated, or running on while the next is cleared
                r = self.ledger[n]
                if not self.hold(
                    "B5",
                    known and self.agent(i) not in r["left_out"],
                    "a fresh command is scheduled",
                    t,
                    f"{who} {n}",
                ):
                    continue
                over_at = self.gate(n) + max(self.period, self.deadline)
                self.hold(
                    "D3", not last or n >= last[0], "commands never go back", t, f"{who}: {n} after {last}"
                )
                self.hold(
                    "D30",
                    ends_at <= over_at + 0.1 * self.period + 1,
                    "a fresh command lapses 20 s after its interval",
                    t,
                    f"{who} interval {n}: {ends_at + GRACE_S - over_at:.1f} s after",
                )
                if not self.hit(i, t, over_at + 3, linger=0):
                    self.hold(
                        "D31",
                        replaced_at <= over_at + 0.1 * self.period + 1.2,
                        "a command turns stale on time",
                        t,
                        f"{who} interval {n}: fresh for {replaced_at - over_at:.1f} s after it",
                    )
                if (
                    (b := self.rows(i, n)) is not None
                    and t < self.gate(n + 1) - 0.05
                    and not (device == "base" and self.hit(i, t, t))
                ):
                    owed = due(b[b[:, 1] == DEVICES.index(device)], r).sum()
                    self.hold(
                        "D1",
                        abs(owed - m["setpoint_kw"]) <= 1e-5,
                        "a command follows from the bid",
                        t,
                        f"{who} {n}: {m['setpoint_kw']} for {owed}",
                    )
                    told[n, i].setdefault(device, (t, m["setpoint_kw"]))
                last = n, m["valid_until"]
        for (n, i), commands in told.items():
            if len(commands) == self.hosts[i]["devices"]:
                self.acted[n][i] = (
                    max(t for t, _ in commands.values()),
                    np.full(len(commands), 8 * self.agent(i)),
                    np.array([kw for _, kw in commands.values()]),
                )

    def first_known(self, n):
        """The earliest that record n can have been committed, by the true clock."""
        r = self.ledger[n]
        return self.gate(n) if self.h["clocks"] else r["committed_at"] - 0.02

    # Each interval, solved again.

    def intervals(self):
        first = min(
            (n for n, r in enumerate(self.ledger) if r["status"] == "fresh"), default=len(self.ledger)
        )
        self.streak, self.true_price = collections.Counter(), {}
        for n in range(first + 1, self.interval_at(self.end - self.deadline - 12)):
            if not any(
                f["start"] <= self.end and self.gate(n) <= f["over"]
                for f in self.faults
                if not f["recovered"]
            ):
                self.hold(
                    "B3", n < len(self.ledger), "every interval gets a record", self.gate(n), f"interval {n}"
                )
            for i, host in self.hosts.items():
                by = self.gate(n) + self.deadline + 10
                if (
                    host["feed"] != "mqtt"
                    and host["at"] < self.gate(n) - 12
                    and not self.hit(i, self.gate(n), by, "nodes_down", 4)
                    and not self.is_alone_since_a_boot(i, by)
                ):
                    self.hold(
                        "D5",
                        any(k >= n and t <= by for t, k in self.heard[i]),
                        "devices hear, or mark themselves stale",
                        by,
                        f"h{i} interval {n}",
                    )
        for n, r in enumerate(self.ledger):
            if n < first or self.gate(n) + 4 > self.end:
                continue
            # A directory that comes in mid-clearing may count from this interval or the next.
            # `homes_enrolled` says which.
            retired = [
                a
                for a, t in self.h["retired"].items()
                if t <= self.gate(n) + self.deadline or r["status"] != "fresh"
            ]
            ways = [
                ([i for i, x in self.hosts.items() if i < k or not x["homes"]], retired[:count])
                for k in range(len(self.hosts), 0, -1)
                for count in range(len(retired) + 1)
            ]
            fits = [
                (e, x)
                for e, x in ways
                if sum(len(self.hosts[i]["homes"]) for i in e) - len(x) == r["homes_enrolled"]
            ]
            if self.hold("D2", fits, "homes_enrolled is true", self.gate(n), f"interval {n}"):
                if n > first:
                    self.availability(n, r, fits[0][0])
                self.answer(n, r, *fits[0])

    def availability(self, n, r, enrolled):
        opens, closes = self.gate(n), self.gate(n) + self.deadline
        touching = [f for f in self.faults if f["start"] <= closes and opens <= f["over"]]
        if not touching:
            self.hold(
                "D10",
                r["status"] == "fresh",
                "a calm interval is fresh",
                opens,
                f"interval {n}: {r['reason']}",
            )
        elif all(f["free"] for f in touching):
            self.hold(
                touching[0]["free"],
                r["status"] == "fresh",
                "it costs no interval",
                touching[0]["start"],
                f"interval {n}: {r['reason']}",
            )
        if touching and all(f.get("changes_nothing") for f in touching):
            self.same_answer(n, r, enrolled)
        if r["status"] != "fresh":
            return
        closes = min(closes, self.h["seen"].get((n, r["hash"]), closes))
        well = [
            i
            for i in enrolled
            if self.hosts[i]["at"] < opens - 12
            and not self.hit(i, opens, closes)
            and not self.hit(i, opens, closes, "behind")
        ]
        healthy = {a for i in well for a in self.hosts[i]["homes"] if a not in self.h["retired"]}
        missing = healthy & set(r["left_out"])
        hosts = [i for i in well if missing & set(self.hosts[i]["homes"])]
        self.hold(
            "D7",
            len(missing) <= 0.005 * len(healthy),
            "participation",
            opens + 0.5,
            f"interval {n}: {len(missing)} of {len(healthy)} healthy homes left out, on hosts {hosts}",
        )
        for a in healthy:
            self.streak[a] = (self.streak[a] + 1) * (a in missing)
        self.hold(
            "D7",
            all(self.streak[a] < 3 for a in missing),
            "nobody is left out three times running",
            opens + 0.5,
            f"interval {n}",
        )

    def same_answer(self, n, r, enrolled):
        """The price must be that of all the bids that were fed, whoever the record says took part."""
        grid = connection(self.h["connection"], r["residual_kw"], records.shape(r))
        lo, hi = solve(np.concatenate([*(self.rows(i, n) for i in enrolled), grid]))
        nearest = min(max(r["price"], lo), hi)
        self.hold(
            "D11",
            r["status"] == "fresh" and abs(r["price"] - nearest) <= max(0.005 * abs(nearest), 0.01),
            "a server's fault changes no price",
            self.gate(n) + 0.5,
            f"interval {n}: {r['reason'] or r['price']} for {nearest}, without agents {r['left_out'][:6]}",
        )

    def unrounded_residual(self, n, r):
        """Returns the meter's residual if the record rounds it as grid.md allows, or else its own."""
        may_round = self.h["connection"] and r["status"] == "fresh" and r["homes_enrolled"] >= 3000
        if may_round and r["residual_kw"] % 100 == 0 and abs(r["residual_kw"] - unscheduled(n - 1)) <= 50.001:
            return unscheduled(n - 1)
        return r["residual_kw"]

    def answer(self, n, r, enrolled, retired):
        t, gone = self.gate(n) + 0.5, np.array(r["left_out"] + retired, int)
        parts = {
            i: self.rows(i, n)
            for i in enrolled
            if not np.isin(self.hosts[i]["homes"] + self.hosts[i]["gens"], gone).all()
        }
        unknown = [i for i, b in parts.items() if b is None or self.fed_late(i, n)]
        parts = {i: b[~np.isin(b[:, 0], gone)] for i, b in parts.items() if b is not None}
        b = np.concatenate(list(parts.values()))
        terms = self.h.get("event_terms", {}).get(n, self.h["connection"])
        grid = connection(terms, r["residual_kw"], shape := records.shape(r))
        lo, hi = solve(np.concatenate([b, connection(terms, self.unrounded_residual(n, r), shape)]))
        self.true_price[n] = lo
        if r["status"] != "fresh" and r["reason"] not in ("shortage", "surplus"):
            return
        if unknown:
            return self.note(
                "not solved: a real home never showed this gate's bid, or this rig was late with one",
                t,
                f"interval {n}, hosts {unknown}",
            )
        if r["status"] != "fresh":
            kw = power(b, CAP, False).sum() if r["reason"] == "shortage" else power(b, FLOOR, True).sum()
            margin = 0.001 * b[:, 3].clip(0).sum()
            true = (kw > 0) == (r["reason"] == "shortage") and abs(kw - r["imbalance_kw"]) <= margin
            true &= not len(grid)  # a connection always balances the market
            return self.hold(
                "D2",
                true,
                "a shortage or surplus is true",
                t,
                f"interval {n}: {r['imbalance_kw']}, truly {kw:.3f}",
            )
        error = max(lo - r["price"], r["price"] - hi, 0) / max(abs(min(max(r["price"], lo), hi)), 2)
        self.hold(
            "B2", error <= 0.005, "price", t, f"interval {n}: {r['price']:.3f}, central {lo:.3f} to {hi:.3f}"
        )
        totals = power(b, r["price_lo"], True).sum(), power(b, r["price_hi"], False).sum()
        off = max(abs(totals[0] - r["total_lo_kw"]), abs(totals[1] - r["total_hi_kw"]))
        self.hold(
            "D2",
            off <= r["bound_kw"] + 0.001,
            "the record's totals are true",
            t,
            f"interval {n}: {off:.3f} kW off",
        )
        net = demand = 0
        if len(grid):
            net, imported = r["residual_kw"] - r["import_kw"], -due(grid[1:], r).sum()
            text = f"interval {n}: {r['import_kw']}, truly {imported:.3f}"
            self.hold("D2", abs(imported - r["import_kw"]) <= 0.001, "the import follows the terms", t, text)
            residuals = unscheduled(n - 1), self.ledger[n - 1]["residual_kw"] if n else 0
            is_metered, is_held = (abs(self.unrounded_residual(n, r) - kw) <= 0.001 for kw in residuals)
            self.hold("D2", is_metered or is_held, "the residual follows the meter", t, f"interval {n}")
            self.counts["residuals from the meter"] += is_metered
            if "last_kw" in shape and (before := self.ledger[n - 1])["status"] == "fresh":
                last_kw = before["homes_kw"] + sum(before["generators"].values())
                text = f"interval {n}: {shape['last_kw']}, truly {last_kw:.3f}"
                self.hold(
                    "D56", abs(shape["last_kw"] - last_kw) <= 0.01, "a ramp starts where it was", t, text
                )
        wholly_told = True
        # A host that never acted counts as if it had. The next record must then name it.
        # So do the homes of one that has lost their bids: only its generators are in the record.
        for i, rows in parts.items():
            at, key, kw = self.acted[n].get(i) or (None, *per_device(rows, due(rows, r)))
            idle = rows[: 0 if at else None]
            lost_these_bids = at and self.hit(i, self.gate(n), at, "tainted", linger=0)
            if lost_these_bids and set((key // 8).tolist()) <= set(self.hosts[i]["gens"]):
                idle = rows[~np.isin(rows[:, 0], self.hosts[i]["gens"])]
                idle_key, idle_kw = per_device(idle, due(idle, r))
                key, kw = np.concatenate([key, idle_key]), np.concatenate([kw, idle_kw])
            wholly_told &= not len(idle)
            net, demand = net + kw.sum(), demand + kw[kw > 0].sum()
            for g in set(self.hosts[i]["gens"]) - set(gone.tolist()):
                self.hold(
                    "D1",
                    abs(kw[key // 8 == g].sum() - r["generators"].get(g, 0)) <= 0.001,
                    "a generator follows the record",
                    t,
                    f"interval {n}, agent {g}",
                )
            overtaken = any(k > n and at < self.gate(n + 1) for at, k in self.heard[i]) or self.hit(
                i, t, self.gate(n + 1), "nodes_lost_power"
            )
            if len(idle) and self.hosts[i]["feed"] != "mqtt" and n + 1 < len(self.ledger) and not overtaken:
                after = self.ledger[n + 1]
                is_unknown = after["not_acted"] is None and self.ledger[n]["version"] < 6
                named = is_unknown or set(idle[:, 0].astype(int).tolist()) <= set(after["not_acted"] or ())
                self.hold("D20", named, "not_acted names those that did not act", t, f"h{i} interval {n}")
        self.hold(
            "B1", abs(net) <= 0.001 * demand, "balance", t, f"interval {n}: {net:.1f} kW of {demand:.0f}"
        )
        self.counts["intervals balanced wholly from what devices were told"] += wholly_told
        self.worst["price error %"] = max(self.worst["price error %"], round(100 * float(error), 3))
        self.worst["imbalance %"] = max(self.worst["imbalance %"], round(100 * float(abs(net) / demand), 4))

    def unconverged(self):
        """In all that the operator's side wrote or served: by name, and by nearness to the price
        that a stale interval would have had.
        """
        fields = (
            "price",
            "price_lo",
            "price_hi",
            "homes_kw",
            "imbalance_kw",
            "total_lo_kw",
            "total_hi_kw",
            "fill",
            "wholesale_price",
            "residual_kw",
            "import_kw",
        )
        known = np.array(
            sorted(
                {
                    abs(v)
                    for r in self.ledger
                    for v in (*map(r.get, fields), *r["generators"].values())
                    if v is not None
                }
                | {abs(r["homes_kw"] + sum(r["generators"].values())) for r in self.ledger}
                | {0}
            )
        )
        texts = [(t, name, text) for t, name, text in self.h["logs"] if name[0] in "ckm" and t < self.end]
        thief, since, until = self.h.get("thiefs_log", ("", 0, 0))  # it logs the records that it forges
        texts = [(t, name, text) for t, name, text in texts if not (name == thief and since <= t <= until)]
        for t, name, text in texts:
            for key, number in re.findall(r'"(\w*(?:price|_kw|fill|total)\w*)": \[?(-?\d+\.\d+)', text):
                self.hold(
                    "B7",
                    np.abs(known - abs(float(number))).min() < 1e-6,
                    "a logged price or total is committed",
                    t,
                    f"{name}: {key} {number}",
                )
        texts += [
            (t, f"{node} {path}", text) for t, node, path, status, text in self.h["api"] if status == 200
        ]
        for t, name, text in texts:
            n = self.interval_at(t)
            if (
                n in self.true_price
                and self.ledger[n]["status"] != "fresh"
                and self.true_price[n] > 2 * self.deadline
            ):
                text = re.sub(
                    r'(?m)"?\w*(_s|_seconds|unscheduled_kw|generators\w*_kw)"?(\{.*?\})?[: ]+[-\d.e+]+'
                    r"|by [\d.,]+ [kM]W|T[\d:.]+|\d+\.0$",
                    "",
                    text,
                )
                for words, kw in ROUNDED_KW.findall(text):
                    if np.abs(known - float(kw)).min() <= 0.05:
                        text = text.replace(words, "")
                near = [
                    x
                    for x in map(float, DECIMAL.findall(text))
                    if abs(x / self.true_price[n] - 1) < 0.01 and np.abs(known - x).min() > 0.006
                ]
                self.hold(
                    "B7", not near, "nothing near a stale interval's price is shown", t, f"{name}: {near}"
                )
                self.counts["texts searched in stale intervals"] += 1

    def nodes(self):
        for t, name, code, asked_by, line in self.h["exits"]:
            excused = not asked_by and self.hit(name, t, t, "may_exit", 3)
            self.hold(
                "D12",
                excused or (asked_by and code == 0),
                "no node ends by itself, and SIGTERM exits 0",
                t,
                f"{name} exit {code} {asked_by or line}",
            )
        for t, name, text in self.h["logs"]:
            self.hold(
                "D12",
                "Traceback" not in text or self.hit(name, t, t, "may_exit", 3),
                "no exception is logged",
                t,
                f"{name} {text[-200:]}",
            )
        for f in self.faults:
            if f["awaited"]:
                self.hold("D10", f["recovered"], "it recovers unaided", f["healed"], f["name"])
        for t, promise, holds, what in self.h["expected"]:
            self.hold(promise, holds, what.split(":")[0], t, what)

    def report(self):
        print(
            f"\n{len(self.ledger)} intervals, {len(self.faults)} faults:", dict(self.counts), dict(self.worst)
        )
        print("tests by promise:", dict(sorted((+self.evidence).items())))
        for title, found in (("BROKEN", self.broken), ("note", self.notes)):
            for rule, cases in found.items():
                print(f"{title}: {rule if title == 'note' else ' '.join(rule)}: {len(cases)}")
                for case in cases[:: max(1, len(cases) // 4)][: 5 if title == "BROKEN" else 2]:
                    print("    ", case[:330])


def load(folder):
    return pickle.loads((Path(folder) / "history.pickle").read_bytes())


if __name__ == "__main__":
    judge = Judge(load(sys.argv[1])).judge()
    judge.report()
    sys.exit(bool(judge.broken))
